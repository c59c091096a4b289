/** The dispatch node's spans, profiles and bookings, and their energy projection. */
package com.rubicell.dispatch.schedule;
