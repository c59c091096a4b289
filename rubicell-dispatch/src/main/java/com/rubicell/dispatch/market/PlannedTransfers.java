package com.rubicell.dispatch.market;

import com.rubicell.dispatch.fleet.Battery;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.Region;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Sums the batteries and the own use that journaled moves and retirements will bring to each region
 * or take from it. A region is read again only after its enrolment, or the set of batteries that
 * are held at their reserve or whose own use expires, has changed. Those transfer 0 W.
 */
final class PlannedTransfers {
  private final Fleet fleet;
  private final OutputSource source;
  private final Map<Integer, Departures> departuresBySource = new HashMap<>();
  private final Map<Integer, Transfer> totalByRegion = new HashMap<>();
  private long changeCount;

  /** A net change of a region. */
  record Transfer(int batteryCount, long watts) {
    static final Transfer NONE = new Transfer(0, 0);

    Transfer add(Transfer other, int sign) {
      return new Transfer(batteryCount + sign * other.batteryCount, watts + sign * other.watts);
    }
  }

  /** A destination can be {@link Battery#NO_REGION}. */
  private record Departures(
      long enrolmentVersion, BitSet zeroOffsets, Map<Integer, Transfer> byDestination) {}

  PlannedTransfers(Fleet fleet, OutputSource source) {
    this.fleet = fleet;
    this.source = source;
  }

  /** Returns a count that rises whenever a sum changes. */
  long getChangeCount() {
    return changeCount;
  }

  /** Returns the change of the region from now until the start of {@code period}. */
  Transfer getTransfer(int regionIndex, long period) {
    return fleet.getRegion(regionIndex).hasPlannedTransfer()
            && fleet.findTransferPeriod().orElse(Long.MAX_VALUE) <= period
        ? totalByRegion.getOrDefault(regionIndex, Transfer.NONE)
        : Transfer.NONE;
  }

  /** Reads the batteries that will leave the region. */
  void updateRegion(int regionIndex, long timeMillis) {
    Region region = fleet.getRegion(regionIndex);
    Departures previous =
        departuresBySource.getOrDefault(regionIndex, new Departures(-1, new BitSet(), Map.of()));
    var zeroOffsets = new BitSet();
    if (region.hasPlannedTransfer()) {
      zeroOffsets.or(source.findReserveHeldOffsets(regionIndex, timeMillis));
      zeroOffsets.or(
          region.getExpiries().selectExpiredOffsets(fleet.findTransferPeriod().orElse(0)));
    }
    if (previous.enrolmentVersion() == region.getEnrolmentVersion()
        && previous.zeroOffsets().equals(zeroOffsets)) {
      return;
    }
    Map<Integer, Transfer> departures =
        region.hasPlannedTransfer() ? sumDepartures(regionIndex, zeroOffsets) : Map.of();
    departuresBySource.put(
        regionIndex, new Departures(region.getEnrolmentVersion(), zeroOffsets, departures));
    if (!departures.equals(previous.byDestination())) {
      addDepartures(regionIndex, previous.byDestination(), -1);
      addDepartures(regionIndex, departures, 1);
      changeCount++;
    }
  }

  private Map<Integer, Transfer> sumDepartures(int regionIndex, BitSet zeroOffsets) {
    Region region = fleet.getRegion(regionIndex);
    Map<Integer, Transfer> departures = new HashMap<>();
    BitSet vacatedOffsets = region.getVacatedOffsets();
    for (int offset = vacatedOffsets.nextClearBit(0);
        offset < region.getOffsetCount();
        offset = vacatedOffsets.nextClearBit(offset + 1)) {
      int destination =
          fleet.getBattery(fleet.getBatteryIndex(regionIndex, offset)).plannedRegionIndex();
      if (destination != regionIndex) {
        int watts = zeroOffsets.get(offset) ? 0 : region.getOwnUse().getWatts(offset);
        addTransfer(departures, destination, new Transfer(1, watts), 1);
      }
    }
    return departures;
  }

  private void addDepartures(int sourceIndex, Map<Integer, Transfer> departures, int sign) {
    departures.forEach(
        (destination, transfer) -> {
          addTransfer(totalByRegion, destination, transfer, sign);
          addTransfer(totalByRegion, sourceIndex, transfer, -sign);
        });
  }

  private static void addTransfer(
      Map<Integer, Transfer> sums, int regionIndex, Transfer transfer, int sign) {
    sums.put(regionIndex, sums.getOrDefault(regionIndex, Transfer.NONE).add(transfer, sign));
  }
}
