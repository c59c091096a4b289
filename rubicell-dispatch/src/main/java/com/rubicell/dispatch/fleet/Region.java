package com.rubicell.dispatch.fleet;

import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.OwnUseEntry;
import com.rubicell.model.dispatch.PowerLimits;
import com.rubicell.model.dispatch.RegionAvailability;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** The columns of one region that a split reads, by region offset. An offset is never reused. */
public final class Region {

  private final String regionId;
  private final BitSet vacatedOffsets = new BitSet();
  private final BitSet excludedOffsets = new BitSet();
  private final NavigableMap<Integer, Long> moveIndexByOffset = new TreeMap<>();
  private long lastMoveIndex;
  private int offsetCount;
  private int plannedTransferCount;

  private final BatteryClasses classes = new BatteryClasses();
  private final OwnUseTable ownUse = new OwnUseTable();
  private final OwnUseExpiries expiries = new OwnUseExpiries();

  /** The offsets whose state is neither offline nor slow link. */
  private final BitSet reachableOffsets = new BitSet();

  /**
   * The offsets in each state, with every charge level under {@link RegionAvailability#AVAILABLE}.
   */
  private final int[] stateCounts = new int[RegionAvailability.AVAILABLE + 1];

  private byte[] states;

  /** {@link PowerLimits} by offset. */
  private byte[] limits = {};

  /** The offsets whose limits are not {@link PowerLimits#NONE}. */
  private final BitSet limitedOffsets = new BitSet();

  /** Counts changes on this replica. It is not replicated state. */
  private long changeCount;

  private long enrolmentVersion;

  /** Creates a region with one vacated offset for each state. */
  Region(String regionId, byte[] states) {
    this.regionId = regionId;
    this.states = new byte[states.length];
    extendTo(states.length);
    for (int offset = 0; offset < states.length; offset++) {
      setState(offset, states[offset]);
    }
    vacatedOffsets.set(0, offsetCount);
  }

  public String getRegionId() {
    return regionId;
  }

  public int getOffsetCount() {
    return offsetCount;
  }

  public long getChangeCount() {
    return changeCount;
  }

  /** Records a change of something else that a split reads, such as a restriction. */
  public void markChanged() {
    changeCount++;
  }

  BatteryClasses getClasses() {
    return classes;
  }

  /** Returns the rating of a battery that is in service, whatever its state, and otherwise 0. */
  public int getRatedWatts(int offset, Direction direction) {
    return classes.getRatedWatts(offset, direction);
  }

  /** Returns the greatest rating that this replica has seen in service in the region. */
  public int getMaxRatedWatts() {
    return classes.getMaxRatedWatts();
  }

  public void removeOffsetsOutOfService(BitSet offsets) {
    offsets.andNot(vacatedOffsets);
    offsets.andNot(excludedOffsets);
  }

  /** Returns the availability states without copying. The array may have spare capacity. */
  public byte[] getStates() {
    return states;
  }

  /** Returns the offsets that are neither offline nor on a slow link, without copying. */
  public BitSet getReachableOffsets() {
    return reachableOffsets;
  }

  /** Returns the reachable offsets whose batteries have not left. */
  public BitSet copyConnectedOffsets() {
    var offsets = (BitSet) reachableOffsets.clone();
    offsets.andNot(vacatedOffsets);
    return offsets;
  }

  /** Returns the offsets whose batteries have moved or retired, without copying. */
  public BitSet getVacatedOffsets() {
    return vacatedOffsets;
  }

  /** Writes the battery's limits at its offset, which may be the next new one. */
  void putBattery(Battery battery, int reserveWattHours) {
    int offset = battery.regionOffset();
    extendTo(Math.max(offsetCount, offset + 1));
    vacatedOffsets.clear(offset);
    if (battery.moveIndex() > 0) {
      moveIndexByOffset.put(offset, battery.moveIndex());
      lastMoveIndex = Math.max(lastMoveIndex, battery.moveIndex());
    }
    excludedOffsets.set(offset, battery.excluded());
    setRating(battery, reserveWattHours);
    changeCount++;
  }

  /** Writes the rating, reserve and planned region of a battery that has its offset. */
  void setRating(Battery battery, int reserveWattHours) {
    int offset = battery.regionOffset();
    enrolmentVersion++;
    if (battery.excluded()) {
      classes.removeFromService(offset);
    } else {
      classes.setRating(battery, reserveWattHours, states[offset], limits[offset]);
    }
  }

  /** Returns whether a journaled change will make a battery leave or join the region. */
  public boolean hasPlannedTransfer() {
    return plannedTransferCount > 0;
  }

  /** Returns whether a battery has moved to {@code firstOffset} or a later offset. */
  public boolean hasArrivalFrom(int firstOffset) {
    return moveIndexByOffset.ceilingKey(firstOffset) != null;
  }

  void addPlannedTransfers(int increment) {
    plannedTransferCount += increment;
    enrolmentVersion++;
  }

  void vacateOffset(int offset) {
    enrolmentVersion++;
    vacatedOffsets.set(offset);
    excludedOffsets.clear(offset);
    classes.removeFromService(offset);
    ownUse.setValue(offset, OwnUseTable.UNKNOWN);
    expiries.setPeriod(offset, OwnUseExpiries.NEVER);
    changeCount++;
  }

  /** Gives a battery that has moved to {@code offset} its state and limits from {@code source}. */
  void copyAvailability(int offset, Region source, int sourceOffset) {
    setStateAndLimits(offset, source.states[sourceOffset], source.limits[sourceOffset]);
    changeCount++;
  }

  /** Returns the batteries' own use without copying. Only the fleet may modify it. */
  public OwnUseTable getOwnUse() {
    return ownUse;
  }

  public OwnUseExpiries getExpiries() {
    return expiries;
  }

  /** Skips a battery that has left, returned or been measured since the value was decided. */
  void applyOwnUse(OwnUseEntry.Region changes) {
    int[] offsets = IntColumn.decode(changes.offsets());
    int[] watts = IntColumn.decode(changes.watts());
    for (int row = 0; row < offsets.length; row++) {
      int offset = offsets[row];
      boolean isOutdated =
          watts[row] == OwnUseTable.UNKNOWN
              ? !expiries.hasExpiry(offset)
              : watts[row] == OwnUseTable.NO_OUTPUT && ownUse.isKnown(offset);
      if (!vacatedOffsets.get(offset) && !isOutdated) {
        ownUse.setValue(offset, watts[row]);
        expiries.setPeriod(offset, OwnUseExpiries.NEVER);
      }
    }
  }

  /** Skips a battery that has left or returned since the leader created the entry. */
  void applyExpiry(OwnUseEntry.Expiry expiry) {
    for (int offset : expiry.offsets()) {
      if (ownUse.isKnown(offset) && states[offset] == RegionAvailability.OFFLINE) {
        expiries.setPeriod(offset, expiry.period());
      }
    }
  }

  public void applyAvailability(RegionAvailability changes) {
    for (int i = 0; i < changes.offsets().length; i++) {
      setState(changes.offsets()[i], changes.states()[i]);
    }
    changeCount++;
  }

  /** Returns the energy that the battery can move, or 0 if it has no capacity. */
  public long getUsableJoules(int offset, Direction direction) {
    return classes.getUsableJoules(offset, direction);
  }

  public EnergyHistogram getHistogram() {
    return classes.getHistogram();
  }

  /** See {@link BatteryClasses#copyLimits}. */
  public LimitSnapshot copyLimits(IntPredicate destinationFilter) {
    return classes.copyLimits(destinationFilter);
  }

  /** Returns a count of the changes to its batteries, their ratings and their planned moves. */
  public long getEnrolmentVersion() {
    return enrolmentVersion;
  }

  /** Returns the battery's rated energy, or 0 if it has no capacity. */
  public int getCapacityWattHours(int offset) {
    return classes.getCapacityWattHours(offset);
  }

  /** Returns the power limits without copying. The array may have spare capacity. */
  public byte[] getPowerLimits() {
    return limits;
  }

  void applyPowerLimits(RegionAvailability changes) {
    for (int i = 0; i < changes.offsets().length; i++) {
      int offset = changes.offsets()[i];
      setStateAndLimits(offset, states[offset], changes.states()[i]);
    }
    changeCount++;
  }

  /** Returns what {@link #applyPowerLimits} needs to restore the limits. */
  RegionAvailability listPowerLimits(int regionIndex) {
    int[] offsets = limitedOffsets.stream().toArray();
    byte[] values = new byte[offsets.length];
    for (int i = 0; i < offsets.length; i++) {
      values[i] = limits[offsets[i]];
    }
    return new RegionAvailability(regionIndex, offsets, values);
  }

  /**
   * Returns {@link RegionAvailability#AVAILABLE}, or the reason why the battery is unavailable. One
   * that is not delivering may still have capacity in the other direction.
   */
  public byte getCategory(int offset) {
    return RegionAvailability.isAvailable(states[offset])
            && PowerLimits.selectFailures(limits[offset]) != PowerLimits.NONE
        ? RegionAvailability.NOT_DELIVERING
        : RegionAvailability.getCategory(states[offset]);
  }

  /** It ignores restrictions, so setpoints must come from a {@link LimitedRegion}. */
  public Capacity computeCapacity(Direction direction, long durationMillis) {
    return classes.computeCapacity(direction, durationMillis);
  }

  /**
   * As {@link BatteryClasses#computeCapacity(Direction, long, boolean)}, without the batteries that
   * moved here after the instruction. A newer one may have been acknowledged for them in their
   * previous region.
   */
  Capacity computeResplitCapacity(
      Direction direction, long durationMillis, long instructionIndex, boolean countsPresentLevel) {
    Capacity capacity = classes.computeCapacity(direction, durationMillis, countsPresentLevel);
    if (lastMoveIndex <= instructionIndex) {
      return capacity;
    }
    return capacity.removeOffsets(
        moveIndexByOffset.entrySet().stream()
            .filter(move -> move.getValue() > instructionIndex)
            .mapToInt(Map.Entry::getKey)
            .toArray());
  }

  /**
   * Counts the batteries that are not excluded by state, with every charge level under {@link
   * RegionAvailability#AVAILABLE}.
   */
  public int[] countByState() {
    int[] counts = stateCounts.clone();
    for (BitSet offsets : List.of(vacatedOffsets, excludedOffsets)) {
      for (int i = offsets.nextSetBit(0); i >= 0; i = offsets.nextSetBit(i + 1)) {
        counts[getCategory(i)]--;
      }
    }
    return counts;
  }

  /** Returns whether a battery that is excluded, or has left the region, has power. */
  public boolean hasSetpointOutOfService(int[] setpoints) {
    for (BitSet offsets : List.of(vacatedOffsets, excludedOffsets)) {
      for (int i = offsets.nextSetBit(0);
          i >= 0 && i < setpoints.length;
          i = offsets.nextSetBit(i + 1)) {
        if (setpoints[i] != 0) {
          return true;
        }
      }
    }
    return false;
  }

  /** Clears the offsets that have failed in either direction. */
  public void removeFailedOffsets(BitSet offsets) {
    limitedOffsets.stream()
        .filter(offset -> getCategory(offset) != RegionAvailability.AVAILABLE)
        .forEach(offsets::clear);
  }

  public boolean hasOffsetOutOfService(BitSet offsets) {
    return offsets.intersects(vacatedOffsets) || offsets.intersects(excludedOffsets);
  }

  /**
   * Returns the offsets whose class has changed since the last call. It is not replicated state.
   */
  public BitSet takeChangedOffsets() {
    return classes.takeChangedOffsets();
  }

  /** Returns the rated power that is not dispatched because its links are too slow. */
  public long sumSlowLinkWatts(Direction direction) {
    long watts = 0;
    for (int offset = reachableOffsets.nextClearBit(0);
        offset < offsetCount;
        offset = reachableOffsets.nextClearBit(offset + 1)) {
      watts +=
          states[offset] == RegionAvailability.SLOW_LINK
              ? classes.getRatedWatts(offset, direction)
              : 0;
    }
    return watts;
  }

  /** Returns the number of batteries that are available and in service. */
  public int countAvailable() {
    return classes.countMembers();
  }

  public int countExcluded() {
    return excludedOffsets.cardinality();
  }

  /** Adds offline offsets until there are {@code newOffsetCount}. */
  private void extendTo(int newOffsetCount) {
    states = ByteArrays.grow(states, newOffsetCount);
    limits = ByteArrays.grow(limits, newOffsetCount);
    classes.extendTo(newOffsetCount);
    stateCounts[RegionAvailability.OFFLINE] += newOffsetCount - offsetCount;
    offsetCount = newOffsetCount;
  }

  private void setState(int offset, byte state) {
    setStateAndLimits(offset, state, limits[offset]);
  }

  private void setStateAndLimits(int offset, byte state, byte newLimits) {
    stateCounts[getCategory(offset)]--;
    if (newLimits != limits[offset]) {
      limitedOffsets.set(offset, newLimits != PowerLimits.NONE);
    }
    if (state != RegionAvailability.OFFLINE) {
      expiries.setPeriod(offset, OwnUseExpiries.NEVER);
    }
    states[offset] = state;
    limits[offset] = newLimits;
    stateCounts[getCategory(offset)]++;
    reachableOffsets.set(
        offset, state != RegionAvailability.OFFLINE && state != RegionAvailability.SLOW_LINK);
    classes.setState(offset, state, newLimits);
  }
}
