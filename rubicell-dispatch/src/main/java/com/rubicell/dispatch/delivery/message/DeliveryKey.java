package com.rubicell.dispatch.delivery.message;

/** Names one region's setpoints of one entry. */
public record DeliveryKey(int regionIndex, long setpointIndex) implements Comparable<DeliveryKey> {
  @Override
  public int compareTo(DeliveryKey other) {
    return regionIndex != other.regionIndex
        ? Integer.compare(regionIndex, other.regionIndex)
        : Long.compare(setpointIndex, other.setpointIndex);
  }
}
