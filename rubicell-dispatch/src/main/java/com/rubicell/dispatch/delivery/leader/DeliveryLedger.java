package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.leader.DeliverySnapshot.ClosedDelivery;
import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.delivery.message.DeliveryKey;
import com.rubicell.model.dispatch.RegionDelivery;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The committed setpoints whose outcomes are not yet final. Identical on every replica. */
final class DeliveryLedger {
  private static final byte[] EMPTY_BITMAP = {};

  private final DeliveryHost host;
  private final NavigableMap<DeliveryKey, OpenDelivery> deliveries = new TreeMap<>();

  /** A page of the feed counts the open setpoints of each of its instructions. */
  private final Map<Long, Set<DeliveryKey>> keysByInstruction = new TreeMap<>();

  /** The closed delivery with the highest index in each region. */
  private final Map<Integer, ClosedDelivery> closedByRegion = new TreeMap<>();

  DeliveryLedger(DeliveryHost host) {
    this.host = host;
  }

  /**
   * Opens the delivery of {@code setpoints}, which supersede the region's previous ones at {@code
   * timeMillis}. {@code listener} gets the superseded delivery and the new one.
   */
  void openDelivery(RegionSetpoints setpoints, long timeMillis, Consumer<OpenDelivery> listener) {
    DeliveryKey key = new DeliveryKey(setpoints.regionIndex(), setpoints.setpointIndex());
    Map.Entry<DeliveryKey, OpenDelivery> lower = deliveries.lowerEntry(key);
    if (lower != null
        && lower.getKey().regionIndex() == key.regionIndex()
        && timeMillis < lower.getValue().finishMillis()) {
      OpenDelivery superseded = lower.getValue().supersedeAt(timeMillis);
      putDelivery(superseded);
      listener.accept(superseded);
    }
    var opened =
        new OpenDelivery(
            key,
            setpoints.instructionIndex(),
            setpoints.batteryCount(),
            setpoints.getEndMillis(),
            false,
            EMPTY_BITMAP,
            EMPTY_BITMAP,
            EMPTY_BITMAP,
            EMPTY_BITMAP,
            EMPTY_BITMAP,
            /* isReserveHold= */ setpoints.heldOffsets().length > 0
                && !host.hasLevelInForce(key.regionIndex(), timeMillis));
    putDelivery(opened);
    listener.accept(opened);
  }

  void applyDelivery(SparseDeliveryEntry.Region region) {
    RegionDelivery delivery = region.delivery();
    OpenDelivery open =
        deliveries.remove(new DeliveryKey(delivery.regionIndex(), delivery.setpointIndex()));
    if (open == null) {
      return;
    }
    host.handleDeliveryRecord(open, region);
    OpenDelivery updated = open.withOutcomes(region);
    if (!delivery.closed()) {
      putDelivery(updated);
      return;
    }
    keysByInstruction.computeIfPresent(
        open.instructionIndex(),
        (_, keys) -> keys.remove(open.key()) && keys.isEmpty() ? null : keys);
    DeliveryCounts counts = countFinalOutcomes(updated, delivery.superseded());
    if (!open.isReserveHold()) {
      host.addClosedDelivery(open.instructionIndex(), counts);
    }
    putClosedDelivery(new ClosedDelivery(open.key(), counts));
  }

  /**
   * Records which batteries have just left their regions. They have setpoints in the open
   * deliveries, unlike those that left earlier.
   *
   * @param formerVacatedOffsets the vacated offsets before those departures, by region index
   */
  void recordDepartures(List<BitSet> formerVacatedOffsets) {
    deliveries.replaceAll(
        (key, open) -> {
          BitSet offsets = host.getVacatedOffsets(key.regionIndex()).get(0, open.batteryCount());
          offsets.andNot(formerVacatedOffsets.get(key.regionIndex()));
          offsets.or(BitSet.valueOf(open.departed()));
          return open.withDeparted(offsets.toByteArray());
        });
  }

  DeliveryCounts countOpenSetpoints(long instructionIndex) {
    return keysByInstruction.getOrDefault(instructionIndex, Set.of()).stream()
        .map(deliveries::get)
        .filter(open -> !open.isReserveHold())
        .map(this::countProvisionalOutcomes)
        .reduce(DeliveryCounts.ZERO, DeliveryCounts::add);
  }

  /** Counts the region's latest setpoints, so each battery counts once. */
  DeliveryCounts countLatestSetpoints(int regionIndex) {
    Map.Entry<DeliveryKey, OpenDelivery> open =
        deliveries.floorEntry(new DeliveryKey(regionIndex, Long.MAX_VALUE));
    ClosedDelivery closed = closedByRegion.get(regionIndex);
    if (open != null
        && open.getKey().regionIndex() == regionIndex
        && (closed == null || closed.key().compareTo(open.getKey()) < 0)) {
      return countProvisionalOutcomes(open.getValue());
    }
    return closed == null ? DeliveryCounts.ZERO : closed.counts();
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

  List<OpenDelivery> getOpenDeliveries() {
    return List.copyOf(deliveries.values());
  }

  List<ClosedDelivery> getLastClosedDeliveries() {
    return List.copyOf(closedByRegion.values());
  }

  void restoreSnapshot(DeliverySnapshot snapshot) {
    deliveries.clear();
    keysByInstruction.clear();
    snapshot.openDeliveries().forEach(this::putDelivery);
    closedByRegion.clear();
    snapshot.lastClosedDeliveries().forEach(this::putClosedDelivery);
  }

  /** A departed battery's setpoint is undelivered, unless a later record says otherwise. */
  private DeliveryCounts countProvisionalOutcomes(OpenDelivery open) {
    int applied = countBits(open.applied());
    int idle = countBits(open.idle());
    int continued = countBits(open.continued());
    BitSet departed = removeConfirmedOffsets(BitSet.valueOf(open.departed()), open);
    departed.andNot(BitSet.valueOf(open.unconfirmed()));
    int undelivered = departed.cardinality();
    int setpointCount = open.batteryCount() - selectUnusedOffsets(open).cardinality();
    int pending = setpointCount - applied - idle - continued - undelivered;
    return new DeliveryCounts(applied, 0, undelivered, 0, pending, idle, continued);
  }

  private DeliveryCounts countFinalOutcomes(OpenDelivery closed, byte[] supersededBitmap) {
    BitSet unusedOffsets = selectUnusedOffsets(closed);
    int applied = countBits(closed.applied());
    int idle = countBits(closed.idle());
    int continued = countBits(closed.continued());
    int superseded = countBitsExcept(supersededBitmap, unusedOffsets);
    int unconfirmed = countBitsExcept(closed.unconfirmed(), unusedOffsets);
    int setpointCount = closed.batteryCount() - unusedOffsets.cardinality();
    int undelivered = setpointCount - applied - superseded - unconfirmed - idle - continued;
    return new DeliveryCounts(applied, superseded, undelivered, unconfirmed, 0, idle, continued);
  }

  /**
   * Returns the offsets that were vacated before the entry. A snapshot before format version 6
   * lacks the later departures, which then count only if they were confirmed.
   */
  private BitSet selectUnusedOffsets(OpenDelivery open) {
    BitSet offsets = host.getVacatedOffsets(open.key().regionIndex()).get(0, open.batteryCount());
    offsets.andNot(BitSet.valueOf(open.departed()));
    return removeConfirmedOffsets(offsets, open);
  }

  private static BitSet removeConfirmedOffsets(BitSet offsets, OpenDelivery open) {
    if (!offsets.isEmpty()) {
      for (byte[] bitmap : List.of(open.applied(), open.idle(), open.continued())) {
        offsets.andNot(BitSet.valueOf(bitmap));
      }
    }
    return offsets;
  }

  private void putClosedDelivery(ClosedDelivery closed) {
    closedByRegion.merge(
        closed.key().regionIndex(),
        closed,
        (previous, _) -> previous.key().compareTo(closed.key()) > 0 ? previous : closed);
  }

  private static int countBitsExcept(byte[] bitmap, BitSet excludedOffsets) {
    BitSet offsets = BitSet.valueOf(bitmap);
    offsets.andNot(excludedOffsets);
    return offsets.cardinality();
  }

  private void putDelivery(OpenDelivery delivery) {
    deliveries.put(delivery.key(), delivery);
    keysByInstruction
        .computeIfAbsent(delivery.instructionIndex(), _ -> new TreeSet<>())
        .add(delivery.key());
  }

  private static int countBits(byte[] bitmap) {
    return BitSet.valueOf(bitmap).cardinality();
  }
}
