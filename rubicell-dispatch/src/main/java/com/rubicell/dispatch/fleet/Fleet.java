package com.rubicell.dispatch.fleet;

import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRetirement;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.ExclusionById;
import com.rubicell.model.dispatch.ExclusionExpiry;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.FleetChangeBatching;
import com.rubicell.model.dispatch.OwnUseEntry;
import com.rubicell.model.dispatch.RatingChange;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.ReserveChange;
import com.rubicell.model.dispatch.ZoneChange;
import com.rubicell.protocol.Since;
import it.unimi.dsi.fastutil.ints.Int2IntRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The committed batteries and regions. */
public final class Fleet {
  private final BatteryTable batteries;
  private final ExclusionTimers exclusionTimers;
  private final ZoneTable zones;
  private final ZoneMembers zoneMembers = new ZoneMembers();
  private final HouseholdTable households;

  /** The exclusion of each id whose enrolment a restore has lost. */
  private final Map<String, ExclusionById> pendingExclusionById = new TreeMap<>();

  /** By battery index. It ends after the last battery that has had a reserve, or later. */
  private int[] reserveWattHours = {};

  private final List<Region> regions = new ArrayList<>();
  private final Map<String, Integer> indexByRegionId = new TreeMap<>();

  /** By region index and offset. The value of a vacated offset is undefined. */
  private final List<IntArrayList> batteryIndexesByRegion = new ArrayList<>();

  /** Moves and retirements that are journaled but not yet in effect, in journal order. */
  private final ArrayDeque<PlannedChange> plannedChanges = new ArrayDeque<>();

  /** Counts the batteries whose planned moves are between each pair of regions. */
  private final List<Int2IntRBTreeMap> arrivalCountBySourceByRegion = new ArrayList<>();

  private final BitSet retiredIndexes = new BitSet();

  /** Whether a {@link FleetChangeBatching} has been applied. */
  private boolean isBatching;

  /** Gives batteries new regions, or {@link Battery#NO_REGION}, from a period's start. */
  record PlannedChange(long effectivePeriod, int[] batteryIndexes, int[] regionIndexes) {}

  public record Snapshot(
      List<String> regionIds,
      List<byte[]> regionStates,
      BatteryTable.Snapshot batteries,
      List<PlannedChange> plannedChanges,
      @Since(2) List<RegionAvailability> powerLimits,
      @Since(2) int[] reserveWattHours,
      @Since(2) List<ExclusionExpiry> exclusionExpiries,
      @Since(3) List<ExclusionById> pendingExclusions,
      @Since(3) boolean isBatching,
      @Since(6) ZoneTable.Snapshot zones,
      @Since(6) List<String> householdPages,
      @Since(7) List<OwnUseTable.Snapshot> ownUseByRegion,
      @Since(7) List<OwnUseEntry.Expiry> ownUseExpiries) {
    public static final Snapshot EMPTY =
        new Snapshot(
            List.of(),
            List.of(),
            BatteryTable.Snapshot.EMPTY,
            List.of(),
            List.of(),
            new int[0],
            List.of(),
            List.of(),
            false,
            ZoneTable.Snapshot.EMPTY,
            List.of(),
            List.of(),
            List.of());
  }

  public Fleet(Snapshot snapshot) {
    for (int i = 0; i < snapshot.regionIds().size(); i++) {
      addRegion(snapshot.regionIds().get(i), snapshot.regionStates().get(i));
    }
    zones = new ZoneTable(snapshot.zones());
    var indexes = IntStream.range(0, Integer.MAX_VALUE).iterator();
    batteries =
        new BatteryTable(
            snapshot.batteries(),
            battery -> {
              updateRegion(battery, 0);
              countTransfer(battery, 1);
              indexBattery(battery, indexes.nextInt());
            });
    isBatching = snapshot.isBatching();
    households = new HouseholdTable(snapshot.householdPages());
    exclusionTimers = new ExclusionTimers(snapshot.exclusionExpiries());
    for (int index = 0; index < snapshot.reserveWattHours().length; index++) {
      if (snapshot.reserveWattHours()[index] != 0) {
        setReserve(index, snapshot.reserveWattHours()[index]);
      }
    }
    plannedChanges.addAll(snapshot.plannedChanges());
    snapshot.pendingExclusions().forEach(this::applyExclusion);
    applyPowerLimits(snapshot.powerLimits());
    for (int i = 0; i < snapshot.ownUseByRegion().size(); i++) {
      getRegion(i).getOwnUse().restoreSnapshot(snapshot.ownUseByRegion().get(i));
    }
    applyOwnUse(new OwnUseEntry(List.of(), snapshot.ownUseExpiries()));
  }

  public Snapshot captureSnapshot() {
    return new Snapshot(
        getRegionIds(),
        regions.stream()
            .map(region -> Arrays.copyOf(region.getStates(), region.getOffsetCount()))
            .toList(),
        batteries.captureSnapshot(),
        List.copyOf(plannedChanges),
        IntStream.range(0, regions.size())
            .mapToObj(index -> getRegion(index).listPowerLimits(index))
            .toList(),
        reserveWattHours.clone(),
        exclusionTimers.captureSnapshot(),
        List.copyOf(pendingExclusionById.values()),
        isBatching,
        zones.captureSnapshot(),
        households.captureSnapshot(),
        regions.stream().map(region -> region.getOwnUse().captureSnapshot()).toList(),
        IntStream.range(0, regions.size())
            .mapToObj(index -> getRegion(index).getExpiries().listExpiries(index))
            .flatMap(List::stream)
            .toList());
  }

  public void applyOwnUse(OwnUseEntry entry) {
    entry.regions().forEach(changes -> getRegion(changes.regionIndex()).applyOwnUse(changes));
    entry.expiries().forEach(expiry -> getRegion(expiry.regionIndex()).applyExpiry(expiry));
  }

  public void applyPowerLimits(List<RegionAvailability> changes) {
    changes.forEach(region -> getRegion(region.regionIndex()).applyPowerLimits(region));
  }

  public int getBatteryCount() {
    return batteries.getBatteryCount();
  }

  /** Returns the number of batteries that are not retired. */
  public int countActiveBatteries() {
    return getBatteryCount() - retiredIndexes.cardinality();
  }

  /**
   * Divides the battery indexes into ranges with equally many batteries that are not retired, and
   * returns their exclusive ends.
   */
  public int[] divideActiveBatteries(int rangeCount) {
    long activeCount = countActiveBatteries();
    int[] endIndexes = new int[rangeCount];
    int retiredCount = 0;
    int retiredIndex = retiredIndexes.nextSetBit(0);
    for (int range = 0; range < rangeCount; range++) {
      int activeEnd = (int) (activeCount * (range + 1) / rangeCount);
      while (retiredIndex >= 0 && retiredIndex <= activeEnd + retiredCount) {
        retiredCount++;
        retiredIndex = retiredIndexes.nextSetBit(retiredIndex + 1);
      }
      endIndexes[range] = activeEnd + retiredCount;
    }
    return endIndexes;
  }

  public long computeSnapshotBytes() {
    return batteries.computeSnapshotBytes()
        + (long) Integer.BYTES * reserveWattHours.length
        + Integer.BYTES * regions.stream().mapToLong(Region::getOffsetCount).sum()
        + zones.computeSnapshotBytes()
        + households.computeSnapshotBytes();
  }

  public Battery getBattery(int batteryIndex) {
    return batteries.getBattery(batteryIndex);
  }

  /** Returns the battery's index, or -1. */
  public int findBatteryIndex(String batteryId) {
    return batteries.findIndex(batteryId);
  }

  /** {@code offset} must not be vacated. */
  public int getBatteryIndex(int regionIndex, int offset) {
    return batteryIndexesByRegion.get(regionIndex).getInt(offset);
  }

  public int getRegionCount() {
    return regions.size();
  }

  public Region getRegion(int regionIndex) {
    return regions.get(regionIndex);
  }

  public List<String> getRegionIds() {
    return regions.stream().map(Region::getRegionId).toList();
  }

  /** Returns the region's index, or -1. */
  public int findRegionIndex(String regionId) {
    return indexByRegionId.getOrDefault(regionId, -1);
  }

  public void applyEnrolment(Enrolment enrolment) {
    Fields.requireEqual(
        "firstBatteryIndex", enrolment.firstBatteryIndex(), batteries.getBatteryCount());
    enrolment.newRegionIds().forEach(regionId -> addRegion(regionId, new byte[0]));
    for (Enrolment.Battery battery : enrolment.batteries()) {
      int regionIndex = battery.regionIndex();
      addBattery(
          new Battery(
              battery.batteryId(),
              regionIndex,
              getRegion(regionIndex).getOffsetCount(),
              0,
              regionIndex,
              battery.shard(),
              battery.rating(),
              enrolment.enrolledFromSecond(),
              false,
              Battery.NOT_RETIRED));
      Optional.ofNullable(pendingExclusionById.remove(battery.batteryId()))
          .ifPresent(this::applyExclusion);
    }
  }

  /** Returns the batteries of an unapplied {@code change} whose hub it changes, or the others. */
  public int[] selectBatteries(RatingChange change, boolean changesHub) {
    int[] indexes = change.batteryIndexes();
    IntPredicate keepsHub =
        i -> getBattery(indexes[i]).rating().hubId().equals(change.ratings().get(i).hubId());
    return IntStream.range(0, indexes.length)
        .filter(changesHub ? keepsHub.negate() : keepsHub)
        .map(i -> indexes[i])
        .toArray();
  }

  public void applyRatingChange(RatingChange change) {
    for (int i = 0; i < change.batteryIndexes().length; i++) {
      int index = change.batteryIndexes()[i];
      putBattery(index, getBattery(index).withRating(change.ratings().get(i)));
    }
  }

  public int getReserveWattHours(int batteryIndex) {
    return batteryIndex < reserveWattHours.length ? reserveWattHours[batteryIndex] : 0;
  }

  public void applyReserveChange(ReserveChange change) {
    for (int i = 0; i < change.batteryIndexes().length; i++) {
      setReserve(change.batteryIndexes()[i], change.reserveWattHours()[i]);
    }
  }

  public ZoneTable getZones() {
    return zones;
  }

  public void applyZoneChange(ZoneChange change) {
    zones.applyChange(change);
    for (int index : change.batteryIndexes()) {
      indexBattery(getBattery(index), index);
    }
  }

  /** Returns the batteries of each of the region's zones. */
  public List<ZoneMembers.Group> getZoneGroups(int regionIndex) {
    return zoneMembers.getGroups(regionIndex, batteryIndexesByRegion.get(regionIndex)::getInt);
  }

  /** Returns the regions that have a battery of the zone, in ascending order. */
  public int[] listZoneRegionIndexes(String zoneId) {
    return zoneMembers.listRegionIndexes(zones.findNumber(zoneId));
  }

  /** Returns the region that the zone has once every planned move is in effect. */
  public OptionalInt findPlannedRegionIndex(String zoneId) {
    return zones
        .streamBatteryIndexes(zoneId)
        .map(index -> getBattery(index).plannedRegionIndex())
        .filter(regionIndex -> regionIndex != Battery.NO_REGION)
        .findFirst();
  }

  public HouseholdTable getHouseholds() {
    return households;
  }

  public ExclusionTimers getExclusionTimers() {
    return exclusionTimers;
  }

  public void applyExclusion(BatteryExclusion exclusion) {
    for (int index : exclusion.batteryIndexes()) {
      Battery battery = getBattery(index);
      exclusionTimers.removeTimer(index);
      putBattery(index, battery.withExclusion(exclusion.excluded()));
    }
  }

  public void applyExclusion(ExclusionById exclusion) {
    var indexes = new IntArrayList();
    for (String batteryId : exclusion.batteryIds()) {
      int index = findBatteryIndex(batteryId);
      if (index >= 0) {
        indexes.add(index);
      } else {
        pendingExclusionById.put(
            batteryId,
            new ExclusionById(exclusion.caller(), List.of(batteryId), exclusion.untilMillis()));
      }
    }
    applyExclusion(new BatteryExclusion(exclusion.caller(), true, indexes.toIntArray()));
    exclusion
        .untilMillis()
        .ifPresent(
            untilMillis ->
                exclusionTimers.applyExpiry(
                    new ExclusionExpiry(untilMillis, indexes.toIntArray())));
  }

  public void planMove(BatteryMove move) {
    move.newRegionIds().forEach(regionId -> addRegion(regionId, new byte[0]));
    planChange(
        new PlannedChange(move.effectivePeriod(), move.batteryIndexes(), move.regionIndexes()));
  }

  public void planRetirement(BatteryRetirement retirement) {
    int[] regionIndexes = new int[retirement.batteryIndexes().length];
    Arrays.fill(regionIndexes, Battery.NO_REGION);
    planChange(
        new PlannedChange(
            retirement.effectivePeriod(), retirement.batteryIndexes(), regionIndexes));
  }

  /** Returns the period at whose start every planned change is in effect, if there is one. */
  public OptionalLong findTransferPeriod() {
    return plannedChanges.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(plannedChanges.getLast().effectivePeriod());
  }

  /** Returns the other regions from which batteries are planned to move to a region, in order. */
  public int[] listSourceIndexes(int regionIndex) {
    return arrivalCountBySourceByRegion.get(regionIndex).keySet().toIntArray();
  }

  /** Returns the first period of the battery's retirement, which must be journaled. */
  public long findRetirementPeriod(int batteryIndex) {
    if (getBattery(batteryIndex).retired()) {
      return getBattery(batteryIndex).retirementPeriod();
    }
    long lastPeriod = plannedChanges.getLast().effectivePeriod();
    for (PlannedChange change : plannedChanges) {
      if (change.effectivePeriod() == lastPeriod) {
        break;
      }
      for (int i = 0; i < change.batteryIndexes().length; i++) {
        if (change.batteryIndexes()[i] == batteryIndex
            && change.regionIndexes()[i] == Battery.NO_REGION) {
          return change.effectivePeriod();
        }
      }
    }
    return lastPeriod;
  }

  public boolean hasDueChange(long period) {
    return !plannedChanges.isEmpty() && plannedChanges.getFirst().effectivePeriod() <= period;
  }

  /** Returns whether a planned change would take effect under the rule of format version 2. */
  public boolean needsBatching() {
    return !isBatching && !plannedChanges.isEmpty();
  }

  public void enableBatching() {
    isBatching = true;
  }

  /**
   * Puts the next batch of due changes into effect, and returns the batteries that left their
   * regions.
   *
   * @param heldOffsetsSource takes a region index, and returns the batteries that are held at their
   *     reserve. Their output is 0 W, so they add nothing to {@link
   *     OwnUseTable#getTransferredWatts}. It is called before any battery moves.
   */
  public int[] applyDueChanges(
      long period, long entryIndex, IntFunction<BitSet> heldOffsetsSource) {
    long lastPeriod = findTransferPeriod().orElse(0);
    List<PlannedChange> changes = new ArrayList<>();
    int batteryCount = 0;
    while (batteryCount < FleetChangeBatching.MAX_BATTERY_COUNT && hasDueChange(period)) {
      changes.add(plannedChanges.removeFirst());
      batteryCount += changes.getLast().batteryIndexes().length;
      if (!isBatching) {
        break;
      }
    }
    int[] heldIndexes = selectHeldIndexes(changes, heldOffsetsSource);
    // These two corrections cancel for a battery that stays in its region.
    adjustTransferredWatts(heldIndexes, 1);
    var departedIndexes = new IntArrayList();
    for (PlannedChange change : changes) {
      applyChange(
          change,
          isBatching && change.effectivePeriod() == lastPeriod,
          entryIndex,
          departedIndexes);
    }
    adjustTransferredWatts(heldIndexes, -1);
    return departedIndexes.toIntArray();
  }

  private int[] selectHeldIndexes(
      List<PlannedChange> changes, IntFunction<BitSet> heldOffsetsSource) {
    var offsetsByRegion = new Int2ObjectOpenHashMap<BitSet>();
    return changes.stream()
        .flatMapToInt(change -> Arrays.stream(change.batteryIndexes()))
        .filter(
            index -> {
              Battery battery = getBattery(index);
              return offsetsByRegion
                  .computeIfAbsent(battery.regionIndex(), heldOffsetsSource)
                  .get(battery.regionOffset());
            })
        .distinct()
        .toArray();
  }

  /** Adds each battery's own use, times {@code sign}, to the total of its present region. */
  private void adjustTransferredWatts(int[] batteryIndexes, long sign) {
    for (int index : batteryIndexes) {
      Battery battery = getBattery(index);
      OwnUseTable ownUse = getRegion(battery.regionIndex()).getOwnUse();
      ownUse.addTransferredWatts(sign * ownUse.getWatts(battery.regionOffset()));
    }
  }

  /** A retired battery never moves. */
  private void applyChange(
      PlannedChange change,
      boolean skipsReplacedMoves,
      long entryIndex,
      IntArrayList departedIndexes) {
    for (int i = 0; i < change.batteryIndexes().length; i++) {
      int index = change.batteryIndexes()[i];
      int regionIndex = change.regionIndexes()[i];
      Battery battery = getBattery(index);
      if (regionIndex == Battery.NO_REGION || battery.retired()) {
        putBattery(
            index,
            battery.withPlannedRegion(Battery.NO_REGION).withRetirement(change.effectivePeriod()));
        departedIndexes.add(index);
      } else if (regionIndex != battery.regionIndex()
          && (!skipsReplacedMoves || regionIndex == battery.plannedRegionIndex())) {
        Region source = getRegion(battery.regionIndex());
        int offset = getRegion(regionIndex).getOffsetCount();
        int ownUseValue = source.getOwnUse().getValue(battery.regionOffset());
        long expiryPeriod = source.getExpiries().getPeriod(battery.regionOffset());
        source.vacateOffset(battery.regionOffset());
        zoneMembers.setZone(battery.regionIndex(), battery.regionOffset(), 0);
        putBattery(index, battery.withPosition(regionIndex, offset, entryIndex));
        getRegion(regionIndex).copyAvailability(offset, source, battery.regionOffset());
        getRegion(regionIndex).getOwnUse().setValue(offset, ownUseValue);
        getRegion(regionIndex).getExpiries().setPeriod(offset, expiryPeriod);
        departedIndexes.add(index);
      }
    }
  }

  private void planChange(PlannedChange change) {
    for (int i = 0; i < change.batteryIndexes().length; i++) {
      int index = change.batteryIndexes()[i];
      Battery battery = getBattery(index).withPlannedRegion(change.regionIndexes()[i]);
      setBattery(index, battery);
      if (!battery.retired()) {
        getRegion(battery.regionIndex()).setRating(battery, getReserveWattHours(index));
      }
    }
    plannedChanges.add(change);
  }

  private void setBattery(int batteryIndex, Battery battery) {
    countTransfer(getBattery(batteryIndex), -1);
    indexBattery(battery, batteryIndex);
    batteries.setBattery(batteryIndex, battery);
    countTransfer(battery, 1);
  }

  private void indexBattery(Battery battery, int batteryIndex) {
    if (battery.retired()) {
      retiredIndexes.set(batteryIndex);
    }
    IntArrayList indexes = batteryIndexesByRegion.get(battery.regionIndex());
    while (indexes.size() <= battery.regionOffset()) {
      indexes.add(0);
    }
    indexes.set(battery.regionOffset(), batteryIndex);
    zoneMembers.setZone(
        battery.regionIndex(),
        battery.regionOffset(),
        battery.retired() ? 0 : zones.getNumber(batteryIndex));
  }

  private void countTransfer(Battery battery, int increment) {
    if (!battery.retired() && battery.plannedRegionIndex() != battery.regionIndex()) {
      getRegion(battery.regionIndex()).addPlannedTransfers(increment);
      if (battery.plannedRegionIndex() != Battery.NO_REGION) {
        getRegion(battery.plannedRegionIndex()).addPlannedTransfers(increment);
        Int2IntRBTreeMap counts = arrivalCountBySourceByRegion.get(battery.plannedRegionIndex());
        if (counts.mergeInt(battery.regionIndex(), increment, Integer::sum) == 0) {
          counts.remove(battery.regionIndex());
        }
      }
    }
  }

  private void addRegion(String regionId, byte[] states) {
    indexByRegionId.put(regionId, regions.size());
    batteryIndexesByRegion.add(new IntArrayList());
    arrivalCountBySourceByRegion.add(new Int2IntRBTreeMap());
    regions.add(new Region(regionId, states));
  }

  private void addBattery(Battery battery) {
    indexBattery(battery, batteries.getBatteryCount());
    batteries.addBattery(battery);
    updateRegion(battery, 0);
  }

  private void putBattery(int batteryIndex, Battery battery) {
    setBattery(batteryIndex, battery);
    updateRegion(battery, getReserveWattHours(batteryIndex));
  }

  private void setReserve(int batteryIndex, int wattHours) {
    reserveWattHours = IntArrays.grow(reserveWattHours, batteryIndex + 1);
    reserveWattHours[batteryIndex] = wattHours;
    updateRegion(getBattery(batteryIndex), wattHours);
  }

  private void updateRegion(Battery battery, int reserve) {
    if (battery.retired()) {
      getRegion(battery.regionIndex()).vacateOffset(battery.regionOffset());
    } else {
      getRegion(battery.regionIndex()).putBattery(battery, reserve);
    }
  }
}
