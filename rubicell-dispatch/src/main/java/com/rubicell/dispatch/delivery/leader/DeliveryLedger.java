package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.model.dispatch.RegionDelivery;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The committed setpoints whose outcomes are not yet final. Identical on every replica. */
final class DeliveryLedger {
  private static final byte[] EMPTY_BITMAP = {};

  private final DeliveryHost host;
  private final NavigableMap<DeliveryKey, OpenDelivery> deliveries = new TreeMap<>();

  DeliveryLedger(DeliveryHost host) {
    this.host = host;
  }

  /**
   * Opens the delivery of {@code setpoints}, which supersede the region's previous ones at {@code
   * timeMillis}.
   */
  void openDelivery(RegionSetpoints setpoints, long timeMillis) {
    DeliveryKey key = new DeliveryKey(setpoints.regionIndex(), setpoints.setpointIndex());
    Map.Entry<DeliveryKey, OpenDelivery> lower = deliveries.lowerEntry(key);
    if (lower != null
        && lower.getKey().regionIndex() == key.regionIndex()
        && timeMillis < lower.getValue().finishMillis()) {
      OpenDelivery previous = lower.getValue();
      putDelivery(
          new OpenDelivery(
              previous.key(),
              previous.instructionIndex(),
              previous.batteryCount(),
              timeMillis,
              true,
              previous.applied(),
              previous.unconfirmed(),
              previous.idle(),
              previous.continued()));
    }
    putDelivery(
        new OpenDelivery(
            key,
            setpoints.instructionIndex(),
            setpoints.batteryCount(),
            setpoints.getEndMillis(),
            false,
            EMPTY_BITMAP,
            EMPTY_BITMAP,
            EMPTY_BITMAP,
            EMPTY_BITMAP));
  }

  void applyDelivery(SparseDeliveryEntry.Region region) {
    RegionDelivery delivery = region.delivery();
    OpenDelivery open =
        deliveries.remove(new DeliveryKey(delivery.regionIndex(), delivery.setpointIndex()));
    if (open == null) {
      return;
    }
    host.handleDeliveryRecord(open.instructionIndex(), region);
    if (!delivery.closed()) {
      putDelivery(
          new OpenDelivery(
              open.key(),
              open.instructionIndex(),
              open.batteryCount(),
              open.finishMillis(),
              open.isSuperseded(),
              delivery.applied(),
              delivery.unconfirmed(),
              region.idle(),
              region.continued()));
      return;
    }
    int applied = countBits(delivery.applied());
    int superseded = countBits(delivery.superseded());
    int unconfirmed = countBits(delivery.unconfirmed());
    int idle = countBits(region.idle());
    int continued = countBits(region.continued());
    BitSet vacatedOffsets =
        selectVacatedOffsets(
            open,
            List.of(
                delivery.applied(),
                delivery.superseded(),
                delivery.unconfirmed(),
                region.idle(),
                region.continued()));
    int setpointCount = open.batteryCount() - vacatedOffsets.cardinality();
    int undelivered = setpointCount - applied - superseded - unconfirmed - idle - continued;
    host.addClosedDelivery(
        open.instructionIndex(),
        new DeliveryCounts(applied, superseded, undelivered, unconfirmed, 0, idle, continued));
  }

  /**
   * Counts as undelivered the open setpoints of unreachable batteries that have just left their
   * regions. Later, their offsets cannot be told from those that were vacated before the entry.
   *
   * @param formerVacatedOffsets the vacated offsets before those departures, by region index
   */
  void closeDepartedSetpoints(List<BitSet> formerVacatedOffsets) {
    for (OpenDelivery open : deliveries.values()) {
      int regionIndex = open.key().regionIndex();
      BitSet offsets = selectVacatedOffsets(open);
      offsets.andNot(formerVacatedOffsets.get(regionIndex));
      offsets.andNot(host.getReachableOffsets(regionIndex));
      if (!offsets.isEmpty()) {
        host.addClosedDelivery(
            open.instructionIndex(), new DeliveryCounts(0, 0, offsets.cardinality(), 0, 0, 0, 0));
      }
    }
  }

  DeliveryCounts countOpenSetpoints(long instructionIndex) {
    DeliveryCounts counts = DeliveryCounts.ZERO;
    for (OpenDelivery open : deliveries.values()) {
      if (open.instructionIndex() == instructionIndex) {
        int applied = countBits(open.applied());
        int idle = countBits(open.idle());
        int continued = countBits(open.continued());
        int setpointCount = open.batteryCount() - selectVacatedOffsets(open).cardinality();
        int pending = setpointCount - applied - idle - continued;
        counts = counts.add(new DeliveryCounts(applied, 0, 0, 0, pending, idle, continued));
      }
    }
    return counts;
  }

  /** Returns, by region, the index below which every delivery is closed. */
  long[] computeClosedBelowIndexes(long appliedIndex) {
    long[] indexes = new long[host.getRegionCount()];
    Arrays.fill(indexes, appliedIndex + 1);
    for (DeliveryKey key : deliveries.descendingKeySet()) {
      indexes[key.regionIndex()] = key.setpointIndex();
    }
    return indexes;
  }

  @Nullable OpenDelivery findDelivery(DeliveryKey key) {
    return deliveries.get(key);
  }

  List<OpenDelivery> getOpenDeliveries() {
    return List.copyOf(deliveries.values());
  }

  void restoreSnapshot(DeliverySnapshot snapshot) {
    deliveries.clear();
    snapshot.openDeliveries().forEach(this::putDelivery);
  }

  private BitSet selectVacatedOffsets(OpenDelivery open) {
    return selectVacatedOffsets(
        open, List.of(open.applied(), open.unconfirmed(), open.idle(), open.continued()));
  }

  /** Returns the vacated offsets of {@code open} that are in none of {@code outcomeBitmaps}. */
  private BitSet selectVacatedOffsets(OpenDelivery open, List<byte[]> outcomeBitmaps) {
    BitSet offsets = host.getVacatedOffsets(open.key().regionIndex()).get(0, open.batteryCount());
    if (!offsets.isEmpty()) {
      outcomeBitmaps.forEach(bitmap -> offsets.andNot(BitSet.valueOf(bitmap)));
    }
    return offsets;
  }

  private void putDelivery(OpenDelivery delivery) {
    deliveries.put(delivery.key(), delivery);
  }

  private static int countBits(byte[] bitmap) {
    return BitSet.valueOf(bitmap).cardinality();
  }
}
