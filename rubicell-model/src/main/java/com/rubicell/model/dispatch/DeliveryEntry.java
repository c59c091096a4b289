package com.rubicell.model.dispatch;

import java.util.List;

/** What became of committed setpoints. */
public record DeliveryEntry(List<RegionDelivery> regions) implements DispatchEntry {}
