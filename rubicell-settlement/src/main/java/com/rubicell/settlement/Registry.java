package com.rubicell.settlement;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRetirement;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.HouseholdChange;
import com.rubicell.model.dispatch.RatingChange;
import com.rubicell.model.dispatch.RatingRestatement;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.model.dispatch.ShardRebalance;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.period.Eligibility;
import com.rubicell.settlement.period.EnergyLimits;
import com.rubicell.settlement.period.PeriodFleet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The dispatch entries that never expire: genesis, the fleet and the rulesets.
 *
 * <p>A change may take effect only in a period that begins after its entry. The registry at a later
 * seal therefore describes a closed period as before, except for batteries enrolled since. Every
 * method throws an {@link IllegalArgumentException} for entries that break a rule. Once all entries
 * are applied, any thread may read it.
 */
public final class Registry {
  private static final List<Integer> ENTRY_TYPES =
      List.of(
          DispatchEntryType.GENESIS.getNumber(),
          DispatchEntryType.ENROLMENT.getNumber(),
          DispatchEntryType.BATTERY_MOVE.getNumber(),
          DispatchEntryType.BATTERY_RETIREMENT.getNumber(),
          DispatchEntryType.RATING_CHANGE.getNumber(),
          DispatchEntryType.RULESET.getNumber(),
          DispatchEntryType.RULESET_WITHDRAWAL.getNumber(),
          DispatchEntryType.RATING_RESTATEMENT.getNumber(),
          DispatchEntryType.HOUSEHOLD_CHANGE.getNumber(),
          DispatchEntryType.SHARD_REBALANCE.getNumber());

  private final List<String> regionIds = new ArrayList<>();
  private final LongArrayList regionCreationMillis = new LongArrayList();
  private final List<String> batteryIds = new ArrayList<>();
  private final IntArrayList initialRegionIndexes = new IntArrayList();
  private final IntArrayList shards = new IntArrayList();
  private final LongArrayList enrolledFromSeconds = new LongArrayList();
  private final NavigableMap<Long, List<BatteryMove>> movesByPeriod = new TreeMap<>();
  private final List<BatteryRetirement> retirements = new ArrayList<>();
  private final List<HouseholdChange> householdChanges = new ArrayList<>();
  private final RatingHistory ratings = new RatingHistory();
  private RulesetTimeline rulesets = new RulesetTimeline();
  private final NavigableMap<Long, DispatchEntry> rulesetEntryByIndex = new TreeMap<>();
  private @Nullable Genesis genesis;
  private boolean isRebalanced;
  private int[] indexesSortedById = new int[0];

  /** {@link CarriedState#isRegistryEntry} decides for one entry of such a type. */
  static boolean includesType(int entryType) {
    return ENTRY_TYPES.contains(entryType);
  }

  /** Returns the registry digest after the entry with {@code header}. It starts at zero. */
  public static Digest extendDigest(Digest registryDigest, EntryHeader header) {
    return CarriedState.extendChain(registryDigest, header.encode());
  }

  /** Returns a registry to which further entries can be applied without changing this one. */
  public Registry copy() {
    var copy = new Registry();
    copy.regionIds.addAll(regionIds);
    copy.regionCreationMillis.addAll(regionCreationMillis);
    copy.batteryIds.addAll(batteryIds);
    copy.initialRegionIndexes.addAll(initialRegionIndexes);
    copy.shards.addAll(shards);
    copy.enrolledFromSeconds.addAll(enrolledFromSeconds);
    movesByPeriod.forEach(
        (period, moves) -> copy.movesByPeriod.put(period, new ArrayList<>(moves)));
    copy.retirements.addAll(retirements);
    copy.householdChanges.addAll(householdChanges);
    copy.ratings.addAll(ratings);
    copy.rulesets = rulesets.copy();
    copy.rulesetEntryByIndex.putAll(rulesetEntryByIndex);
    copy.genesis = genesis;
    copy.isRebalanced = isRebalanced;
    copy.indexesSortedById = sortBatteries();
    return copy;
  }

  public void applyPayload(EntryHeader header, DispatchEntry payload) {
    if ((genesis == null) != (payload instanceof Genesis)) {
      throw new IllegalArgumentException("the first registry entry, and no other, must be genesis");
    }
    switch (payload) {
      case Genesis first -> genesis = first;
      case Enrolment enrolment -> applyEnrolment(header, enrolment);
      case BatteryMove move -> {
        checkFleetChange(header, move.effectivePeriod(), move.batteryIndexes());
        addRegions(header, move.newRegionIds());
        Arrays.stream(move.regionIndexes()).forEach(this::checkRegionIndex);
        movesByPeriod.computeIfAbsent(move.effectivePeriod(), _ -> new ArrayList<>()).add(move);
      }
      case BatteryRetirement retirement -> {
        checkFleetChange(header, retirement.effectivePeriod(), retirement.batteryIndexes());
        retirements.add(retirement);
      }
      case HouseholdChange change -> {
        Fields.requireRange(
            "effectivePeriod", change.effectivePeriod(), computePeriod(header), Long.MAX_VALUE);
        checkBatteryIndexes(change.batteryIndexes());
        householdChanges.add(change);
      }
      case ShardRebalance _ -> isRebalanced = true;
      case RulesetEntry entry -> applyRuleset(header, entry);
      case RulesetWithdrawal withdrawal -> {
        checkFuturePeriod(header, withdrawal.effectivePeriod());
        rulesets.removeRuleset(withdrawal.effectivePeriod());
        rulesetEntryByIndex.put(header.index(), withdrawal);
      }
      case RatingChange change when rulesets.hasSpanRule() -> ratings.addChange(header, change);
      case RatingRestatement restatement -> {
        if (rulesets.hasSpanRule()) {
          throw new IllegalArgumentException("a rating restatement cannot follow a /2 ruleset");
        }
        ratings.addRestatement(restatement);
      }
      default ->
          throw new IllegalArgumentException("type " + header.type() + " is not a registry entry");
    }
  }

  public Genesis getGenesis() {
    if (genesis == null) {
      throw new IllegalArgumentException("the registry has no genesis entry");
    }
    return genesis;
  }

  public int getRegionCount() {
    return regionIds.size();
  }

  public Ruleset findRuleset(long period) {
    return rulesets
        .findRuleset(period)
        .orElseThrow(
            () -> new IllegalArgumentException("no ruleset is in effect in period " + period));
  }

  /**
   * Returns the ruleset that {@code period} had after each ruleset entry or withdrawal, by entry
   * index.
   */
  public NavigableMap<Long, Ruleset> listRulesetHistory(long period) {
    var timeline = new RulesetTimeline();
    var history = new TreeMap<Long, Ruleset>();
    rulesetEntryByIndex.forEach(
        (index, entry) -> {
          timeline.applyEntry(entry);
          timeline.findRuleset(period).ifPresent(ruleset -> history.put(index, ruleset));
        });
    return history;
  }

  public Eligibility createEligibility(PeriodInterval interval, PeriodFleet fleet) {
    Ruleset ruleset = findRuleset(interval.period());
    return ruleset.hasSpanRule()
        ? ratings.createEligibility(
            interval, fleet, ruleset.hasBaselineRule() ? Ruleset.METER_STEP_JOULES : 0)
        : Eligibility.EVERY_READING;
  }

  public EnergyLimits createEnergyLimits(PeriodInterval interval, PeriodFleet fleet) {
    return ratings.createEligibility(interval, fleet, 0).computeLimits();
  }

  /** Rejects an entry that follows the close of {@code period}, but is dated before its end. */
  public void requireTimeAfterPeriod(EntryHeader header, long period) {
    if (period >= rulesets.getFirstSpanRulePeriod()) {
      long endMillis = new PeriodInterval(period + 1, getGenesis().periodSeconds()).toMillis(0);
      Fields.requireRange("time_ms", header.timeMillis(), endMillis, Long.MAX_VALUE);
    }
  }

  public PeriodFleet createFleet(PeriodInterval interval) {
    int[] regionIndexes = initialRegionIndexes.toIntArray();
    for (List<BatteryMove> moves : movesByPeriod.headMap(interval.period(), true).values()) {
      for (BatteryMove move : moves) {
        for (int i = 0; i < move.batteryIndexes().length; i++) {
          regionIndexes[move.batteryIndexes()[i]] = move.regionIndexes()[i];
        }
      }
    }
    int[] expectedCounts = new int[batteryIds.size()];
    Arrays.setAll(
        expectedCounts,
        i -> interval.seconds() - interval.clampToOffset(enrolledFromSeconds.getLong(i)));
    for (BatteryRetirement retirement : retirements) {
      if (retirement.effectivePeriod() <= interval.period()) {
        Arrays.stream(retirement.batteryIndexes()).forEach(battery -> expectedCounts[battery] = 0);
      }
    }
    int[] partitionKeys = new int[regionIndexes.length];
    Arrays.setAll(
        partitionKeys,
        i -> PeriodFleet.encodePartitionKey(regionIndexes[i], isRebalanced ? 0 : shards.getInt(i)));
    return new PeriodFleet(
        regionIds,
        regionCreationMillis.toLongArray(),
        batteryIds,
        regionIndexes,
        shards.toIntArray(),
        partitionKeys,
        expectedCounts,
        sortBatteries(),
        isRebalanced);
  }

  /** Returns the changes in journal order. */
  public List<HouseholdChange> getHouseholdChanges() {
    return Collections.unmodifiableList(householdChanges);
  }

  /** Returns the household of each battery in {@code period}, or an empty string, by index. */
  public List<String> listHouseholdIds(long period) {
    var householdIds = new ArrayList<>(Collections.nCopies(batteryIds.size(), ""));
    for (HouseholdChange change : householdChanges) {
      for (int i = 0;
          change.effectivePeriod() <= period && i < change.batteryIndexes().length;
          i++) {
        householdIds.set(change.batteryIndexes()[i], change.householdIds().get(i));
      }
    }
    return householdIds;
  }

  private void applyEnrolment(EntryHeader header, Enrolment enrolment) {
    Fields.requireEqual("firstBatteryIndex", enrolment.firstBatteryIndex(), batteryIds.size());
    addRegions(header, enrolment.newRegionIds());
    ratings.addEnrolment(header, enrolment);
    for (Enrolment.Battery battery : enrolment.batteries()) {
      checkRegionIndex(battery.regionIndex());
      batteryIds.add(battery.batteryId());
      initialRegionIndexes.add(battery.regionIndex());
      shards.add(battery.shard());
      enrolledFromSeconds.add(enrolment.enrolledFromSecond());
    }
  }

  private void applyRuleset(EntryHeader header, RulesetEntry entry) {
    if (!rulesets.isEmpty()) {
      checkFuturePeriod(header, entry.effectivePeriod());
    }
    Ruleset ruleset = Ruleset.parseCanonical(entry.canonicalJson());
    ruleset.checkPeriodSeconds(getGenesis().periodSeconds());
    rulesets.addRuleset(entry.effectivePeriod(), ruleset);
    rulesetEntryByIndex.put(header.index(), entry);
  }

  private void addRegions(EntryHeader header, List<String> newRegionIds) {
    newRegionIds.forEach(_ -> regionCreationMillis.add(header.timeMillis()));
    if (regionIds.addAll(newRegionIds) && new TreeSet<>(regionIds).size() < regionIds.size()) {
      throw new IllegalArgumentException("newRegionIds " + newRegionIds + " repeat a region id");
    }
  }

  private void checkRegionIndex(int regionIndex) {
    Fields.requireRange("regionIndex", regionIndex, 0, regionIds.size() - 1L);
  }

  private void checkFleetChange(EntryHeader header, long effectivePeriod, int[] batteryIndexes) {
    checkFuturePeriod(header, effectivePeriod);
    checkBatteryIndexes(batteryIndexes);
  }

  private long computePeriod(EntryHeader header) {
    return header.timeMillis() / PeriodInterval.MILLIS_PER_SECOND / getGenesis().periodSeconds();
  }

  private void checkBatteryIndexes(int[] batteryIndexes) {
    for (int batteryIndex : batteryIndexes) {
      Fields.requireRange("batteryIndex", batteryIndex, 0, batteryIds.size() - 1L);
    }
  }

  private void checkFuturePeriod(EntryHeader header, long effectivePeriod) {
    long entryPeriod = computePeriod(header);
    if (effectivePeriod <= entryPeriod) {
      throw new IllegalArgumentException(
          "effectivePeriod must be after the entry's period "
              + entryPeriod
              + ", but was "
              + effectivePeriod);
    }
  }

  /**
   * Rejects a {@code payload} that changes a period up to {@code lastClosedPeriod}. The entry's own
   * time cannot show this, because a dishonest journal may backdate the first entries of a range.
   */
  public static void requireOpenPeriod(DispatchEntry payload, long lastClosedPeriod) {
    long effectivePeriod =
        switch (payload) {
          case BatteryMove move -> move.effectivePeriod();
          case BatteryRetirement retirement -> retirement.effectivePeriod();
          case HouseholdChange change -> change.effectivePeriod();
          case RulesetEntry ruleset -> ruleset.effectivePeriod();
          case RulesetWithdrawal withdrawal -> withdrawal.effectivePeriod();
          default -> Long.MAX_VALUE;
        };
    if (effectivePeriod <= lastClosedPeriod) {
      throw new IllegalArgumentException(
          "effectivePeriod is "
              + effectivePeriod
              + ", but period "
              + lastClosedPeriod
              + " is already closed");
    }
  }

  private synchronized int[] sortBatteries() {
    if (indexesSortedById.length != batteryIds.size()) {
      int[] indexes = IntStream.range(0, batteryIds.size()).toArray();
      IntArrays.mergeSort(indexes, (a, b) -> batteryIds.get(a).compareTo(batteryIds.get(b)));
      for (int i = 1; i < indexes.length; i++) {
        String batteryId = batteryIds.get(indexes[i]);
        if (batteryId.equals(batteryIds.get(indexes[i - 1]))) {
          throw new IllegalArgumentException("battery_id " + batteryId + " is enrolled twice");
        }
      }
      indexesSortedById = indexes;
    }
    return indexesSortedById;
  }
}
