package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.GatewayReport;
import com.rubicell.model.dispatch.PowerLimitEntry;
import com.rubicell.model.dispatch.PowerLimits;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Finds the differences between the power limits that gateways report and the journaled ones. A
 * gateway sees that a battery delivers nothing only while it has a setpoint, so that finding stays
 * in the journal until a retry is due, whichever gateway holds the battery and whichever replica
 * leads.
 */
final class PowerLimitCollector {
  private static final long RETRY_DELAY_MILLIS = 300_000;

  /** Gateways examine each battery once in this many ticks, so nothing changes more often. */
  private static final int INTERVAL_TICKS = 10;

  private final DeliveryHost host;

  /** By region and offset, when a failure that no gateway reports any more is cleared. */
  private final Map<Integer, Map<Integer, Long>> retryMillisByRegion = new TreeMap<>();

  private int phase;

  PowerLimitCollector(DeliveryHost host) {
    this.host = host;
  }

  /** Returns the next changes to journal. The previous entry must have been applied. */
  Optional<PowerLimitEntry> createEntry(Collection<GatewayFeed> feeds, long timeMillis) {

    phase = (phase + 1) % INTERVAL_TICKS;
    List<RegionAvailability> changes = new ArrayList<>();
    for (int regionIndex = phase;
        regionIndex < host.getRegionCount();
        regionIndex += INTERVAL_TICKS) {
      SortedMap<Integer, Byte> changedLimits = findChanges(regionIndex, feeds, timeMillis);
      if (!changedLimits.isEmpty()) {
        changes.add(RegionAvailability.createFromMap(regionIndex, changedLimits));
      }
    }
    return changes.isEmpty() ? Optional.empty() : Optional.of(new PowerLimitEntry(changes));
  }

  private SortedMap<Integer, Byte> findChanges(
      int regionIndex, Collection<GatewayFeed> feeds, long timeMillis) {
    // A gateway that has not reported may hold any battery, so limits can then only tighten.
    byte[] limits =
        Arrays.copyOf(
            feeds.stream().allMatch(GatewayFeed::hasReported)
                ? new byte[0]
                : host.getPowerLimits(regionIndex),
            host.getBatteryCount(regionIndex));
    for (GatewayFeed feed : feeds) {
      GatewayReport.Limits reported = feed.getLimits(regionIndex);
      for (int i = 0; i < reported.offsets().length && reported.offsets()[i] < limits.length; i++) {
        int offset = reported.offsets()[i];
        limits[offset] = PowerLimits.combineLimits(limits[offset], reported.limits()[i]);
      }
    }
    byte[] journaledLimits = host.getPowerLimits(regionIndex);
    Map<Integer, Long> earlierRetries = retryMillisByRegion.getOrDefault(regionIndex, Map.of());
    Map<Integer, Long> retries = new TreeMap<>();
    SortedMap<Integer, Byte> changedLimits = new TreeMap<>();
    for (int offset = 0; offset < limits.length; offset++) {
      int equalCount =
          Arrays.mismatch(limits, offset, limits.length, journaledLimits, offset, limits.length);
      if (equalCount < 0) {
        break;
      }
      offset += equalCount;
      byte retained =
          PowerLimits.combineLimits(
              limits[offset], PowerLimits.selectFailures(journaledLimits[offset]));
      long retryMillis = earlierRetries.getOrDefault(offset, timeMillis + RETRY_DELAY_MILLIS);
      if (retained != limits[offset] && timeMillis < retryMillis) {
        retries.put(offset, retryMillis);
        limits[offset] = retained;
      }
      if (limits[offset] != journaledLimits[offset]) {
        changedLimits.put(offset, limits[offset]);
      }
    }
    retryMillisByRegion.put(regionIndex, retries);
    return changedLimits;
  }
}
