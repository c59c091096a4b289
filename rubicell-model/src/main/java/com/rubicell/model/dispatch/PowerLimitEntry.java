package com.rubicell.model.dispatch;

import java.util.List;

/** Gives each listed battery new {@link PowerLimits}, which take the position of its state. */
public record PowerLimitEntry(List<RegionAvailability> regions) implements DispatchEntry {}
