package com.rubicell.openadr;

import java.util.Optional;

/** A request of an event that is not followed. */
record Refusal(String eventId, Optional<TimeRange> range, String reason, String detail) {}
