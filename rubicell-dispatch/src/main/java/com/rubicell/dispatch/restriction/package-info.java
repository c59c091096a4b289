/** Timed limits of zones and batteries. See docs/restrictions.md and journal/restrictions.md. */
package com.rubicell.dispatch.restriction;
