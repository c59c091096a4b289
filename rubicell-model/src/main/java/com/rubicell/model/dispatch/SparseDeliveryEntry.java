package com.rubicell.model.dispatch;

import java.util.List;

/** Delivery records that also name the batteries that needed no setpoint. */
public record SparseDeliveryEntry(List<Region> regions) implements DispatchEntry {
  /**
   * One region's record. Its five bitmaps are disjoint.
   *
   * @param idle the batteries that were idle and have 0 W
   * @param continued the batteries that had confirmed the same power under an earlier entry
   */
  public record Region(RegionDelivery delivery, byte[] idle, byte[] continued) {}

  /** Returns the equivalent of an entry of version 1. */
  public static SparseDeliveryEntry convertEntry(DeliveryEntry entry) {
    return new SparseDeliveryEntry(
        entry.regions().stream()
            .map(delivery -> new Region(delivery, new byte[0], new byte[0]))
            .toList());
  }
}
