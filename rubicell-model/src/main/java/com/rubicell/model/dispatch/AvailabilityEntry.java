package com.rubicell.model.dispatch;

import java.util.List;

/** Changes of batteries' availability. */
public record AvailabilityEntry(List<RegionAvailability> regions) implements DispatchEntry {}
