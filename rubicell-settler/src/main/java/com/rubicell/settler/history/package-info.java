/** Reads sealed journal history from the archive. */
package com.rubicell.settler.history;
