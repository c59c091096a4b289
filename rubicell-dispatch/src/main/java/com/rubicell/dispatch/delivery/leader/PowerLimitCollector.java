package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.OffsetValues;
import com.rubicell.model.dispatch.PowerLimitEntry;
import com.rubicell.model.dispatch.PowerLimits;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the differences between the power limits that gateways report and the journaled ones. A
 * gateway sees that a battery delivers nothing only while it has a setpoint, so that finding stays
 * in the journal until a retry is due, whichever gateway holds the battery and whichever replica
 * leads.
 */
final class PowerLimitCollector {
  private static final long RETRY_DELAY_MILLIS = 300_000;

  /** By region and offset, when a failure that no gateway reports any more is cleared. */
  private final Map<Integer, Map<Integer, Long>> retryMillisByRegion = new TreeMap<>();

  List<PowerLimitEntry> createEntries(
      List<ReportedGateway> gateways, JournaledStates journaled, long timeMillis) {
    // A gateway that has not reported may hold any battery, so limits can then only tighten.
    boolean hasAllReports = gateways.stream().allMatch(gateway -> gateway.hasReported);
    var changes = new StateChanges();
    for (int regionIndex = 0; regionIndex < journaled.getRegionCount(); regionIndex++) {
      byte[] journaledLimits = journaled.getPowerLimits(regionIndex);
      byte[] limits = hasAllReports ? new byte[journaledLimits.length] : journaledLimits.clone();
      for (ReportedGateway gateway : gateways) {
        addLimits(gateway.getRegion(regionIndex).limits, limits);
      }
      findChanges(regionIndex, limits, journaledLimits, timeMillis, changes);
    }
    return changes.createEntries(PowerLimitEntry::new);
  }

  private static void addLimits(OffsetValues reported, byte[] limits) {
    int[] offsets = reported.offsets();
    for (int row = 0; row < offsets.length && offsets[row] < limits.length; row++) {
      limits[offsets[row]] =
          PowerLimits.combineLimits(limits[offsets[row]], reported.values()[row]);
    }
  }

  private void findChanges(
      int regionIndex,
      byte[] limits,
      byte[] journaledLimits,
      long timeMillis,
      StateChanges changes) {
    Map<Integer, Long> earlierRetries = retryMillisByRegion.getOrDefault(regionIndex, Map.of());
    Map<Integer, Long> retries = new TreeMap<>();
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
        changes.addChange(regionIndex, offset, limits[offset]);
      }
    }
    retryMillisByRegion.put(regionIndex, retries);
  }
}
