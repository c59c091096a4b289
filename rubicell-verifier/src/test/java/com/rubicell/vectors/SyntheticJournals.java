package com.rubicell.vectors;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.dispatch.OfflineBatteries;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.ShardAddition;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.CarriedState;
import com.rubicell.settlement.Ruleset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Writes hash-chained journals in the product's format, without a cluster. It applies none of the
 * dispatch leader's rules, so it can also write journals that a verifier must reject.
 */
public final class SyntheticJournals {
  public static final String CALLER = "administrator:example";

  private static final BatteryRating RATING = new BatteryRating(5000, 5000, 13_500, "");

  private final Genesis genesis;
  private final Consumer<Entry> consumer;
  private final List<Cut> lastEntries = new ArrayList<>();
  private final List<String> regionIds = new ArrayList<>();
  private final SortedSet<Long> unsealedPeriods = new TreeSet<>();
  private final CarriedState carriedState = new CarriedState();
  private boolean usesCurrentTypes;
  private long timeMillis;
  private int batteryCount;
  private long sealCount;
  private long nextOpenPeriod;
  private Digest previousSealHash = Digest.ZERO;

  /** Journals {@code genesis} and {@code ruleset}, one period before settlement starts. */
  public SyntheticJournals(Genesis genesis, Ruleset ruleset, Consumer<Entry> consumer) {
    this.genesis = genesis;
    this.consumer = consumer;
    nextOpenPeriod = genesis.settlementStartSecond() / genesis.periodSeconds();
    timeMillis = getPeriodStartMillis(nextOpenPeriod - 1);
    while (lastEntries.size() <= genesis.shardCount()) {
      addJournal();
    }
    appendConsensusEntry(JournalIds.DISPATCH);
    appendEntry(genesis);
    // As in a new cluster, the span rule is in force from the first instruction.
    appendRuleset(nextOpenPeriod - (ruleset.hasSpanRule() ? 1 : 0), ruleset);
  }

  public long getPeriodStartMillis(long period) {
    return period * genesis.periodSeconds() * 1000;
  }

  public long getNextOpenPeriod() {
    return nextOpenPeriod;
  }

  public long getTimeMillis() {
    return timeMillis;
  }

  public int getShardCount() {
    return lastEntries.size() - 1;
  }

  public int getRegionCount() {
    return regionIds.size();
  }

  /** Sets the time of the following entries, unless that is already later. */
  public void advanceTime(long newTimeMillis) {
    timeMillis = Math.max(timeMillis, newTimeMillis);
  }

  /** Appends a dispatch entry and returns its index. */
  public long appendEntry(DispatchEntry payload) {
    DispatchEntryType type = selectType(payload);
    Entry entry =
        appendPayload(
            JournalIds.DISPATCH,
            type.getNumber(),
            payload.getHeaderPeriod(),
            type.encodePayload(payload));
    carriedState.applyPayload(entry.header(), payload);
    if (payload instanceof Seal) {
      previousSealHash = entry.header().computeHash();
    }
    return entry.header().index();
  }

  /** Writes later instructions and cancellations as a leader of format version 6 does. */
  public void useCurrentEntryTypes() {
    usesCurrentTypes = true;
  }

  /** The released vectors have the types 43 and 44. */
  private DispatchEntryType selectType(DispatchEntry payload) {
    return switch (payload) {
      case SpanInstruction _ when !usesCurrentTypes -> DispatchEntryType.SPAN_INSTRUCTION;
      case Cancellation _ when !usesCurrentTypes -> DispatchEntryType.CANCELLATION;
      case OfflineBatteries offline when offline.ownUseWatts().length == 0 ->
          DispatchEntryType.OFFLINE_BATTERIES;
      default -> DispatchEntryType.findByNumber(payload.getType()).orElseThrow();
    };
  }

  /** Appends a dispatch entry with an earlier time than its predecessor's, as no leader does. */
  public void appendBackdatedEntry(DispatchEntry payload, long entryTimeMillis) {
    long currentTimeMillis = timeMillis;
    timeMillis = entryTimeMillis;
    appendEntry(payload);
    timeMillis = currentTimeMillis;
  }

  public void appendConsensusEntry(int journalId) {
    appendPayload(journalId, 0, EntryHeader.NO_PERIOD, new byte[0]);
  }

  public void appendRuleset(long effectivePeriod, Ruleset ruleset) {
    appendEntry(new RulesetEntry(CALLER, effectivePeriod, ruleset.toCanonicalJson()));
  }

  public void appendReadings(int shard, long period, byte[] payload) {
    appendPayload(JournalIds.forShard(shard), ReadingBatch.ENTRY_TYPE, period, payload);
  }

  /** Appends a period's entry of an approved correction, and returns its proposal. */
  public MeterCorrectionProposal appendMeterCorrection(
      long period, String correctionId, List<MeterCorrectionProposal.Row> rows) {
    var proposal = new MeterCorrectionProposal(CALLER, correctionId, "faulty meter", rows);
    appendEntry(new MeterCorrection("operator:example", period, proposal));
    return proposal;
  }

  public void addShard() {
    appendEntry(new ShardAddition(CALLER, getShardCount()));
    addJournal();
  }

  /** Enrols batteries named {@code battery-<index>}, and returns the first index. */
  public int enrolBatteries(String regionId, int shard, int count, long enrolledFromSecond) {
    return enrolBatteries(regionId, shard, count, enrolledFromSecond, RATING);
  }

  public int enrolBatteries(
      String regionId, int shard, int count, long enrolledFromSecond, BatteryRating rating) {
    List<String> newRegionIds = regionIds.contains(regionId) ? List.of() : List.of(regionId);
    regionIds.addAll(newRegionIds);
    int firstIndex = batteryCount;
    int regionIndex = regionIds.indexOf(regionId);
    var batteries = new ArrayList<Enrolment.Battery>();
    while (batteries.size() < count) {
      batteries.add(new Enrolment.Battery("battery-" + batteryCount++, regionIndex, shard, rating));
    }
    appendEntry(new Enrolment(CALLER, enrolledFromSecond, newRegionIds, firstIndex, batteries));
    return firstIndex;
  }

  /** Enrols one battery in {@code shard} for each of {@code regionIndexes}, which must exist. */
  public void enrolBatteries(int[] regionIndexes, int shard, BatteryRating rating) {
    int firstIndex = batteryCount;
    var batteries = new ArrayList<Enrolment.Battery>();
    for (int regionIndex : regionIndexes) {
      batteries.add(new Enrolment.Battery("battery-" + batteryCount++, regionIndex, shard, rating));
    }
    appendEntry(new Enrolment(CALLER, 0, List.of(), firstIndex, batteries));
  }

  /**
   * Appends an instruction that has no request digest, and returns its index. {@code regions}
   * ascend by index. It is a span instruction if the span rule is in force, and a placeholder if it
   * has a restore's id.
   */
  public long appendInstruction(
      String instructionId,
      long price,
      long startMillis,
      int[] pointOffsetsMillis,
      List<RegionSplit> regions) {
    long[] totalWatts = new long[pointOffsetsMillis.length];
    Arrays.setAll(
        totalWatts,
        point -> regions.stream().mapToLong(region -> region.levelWatts()[point]).sum());
    var instruction =
        new Instruction(
            instructionId,
            "operator:example",
            Digest.ZERO,
            timeMillis,
            price,
            false,
            Optional.of(startMillis),
            startMillis,
            pointOffsetsMillis,
            totalWatts,
            regions);
    if (instructionId.startsWith(Instruction.RESTORE_ID_PREFIX)) {
      return appendEntry(SpanInstruction.createPlaceholder(instruction));
    }
    return appendEntry(isSpanRuleInForce() ? SpanInstruction.of(instruction) : instruction);
  }

  public boolean isSpanRuleInForce() {
    return carriedState.isSpanRuleInForce(timeMillis);
  }

  public void appendCancellation(String targetId, long targetIndex) {
    appendEntry(
        new Cancellation(
            "cancel-" + targetId,
            "operator:example",
            Digest.ZERO,
            timeMillis,
            targetId,
            targetIndex,
            List.of(),
            List.of(),
            Optional.empty()));
  }

  /** Appends an instruction of constant power in region 0. */
  public long appendBooking(
      String instructionId, long startMillis, long watts, int durationSeconds, long price) {
    return appendInstruction(
        instructionId,
        price,
        startMillis,
        new int[] {0, durationSeconds * 1000},
        List.of(splitLevels(0, watts, watts)));
  }

  /** Appends an instruction of constant power in one region that starts at once. */
  public long appendConstantInstruction(
      String instructionId, int regionIndex, long watts, int durationSeconds, long price) {
    return appendInstruction(
        instructionId,
        price,
        timeMillis,
        new int[] {0, durationSeconds * 1000},
        List.of(splitLevels(regionIndex, watts, watts)));
  }

  /** Divides each level into the fewest 32-bit setpoints. Settlement checks only their sum. */
  public static RegionSplit splitLevels(int regionIndex, long... levelWatts) {
    byte[] columnIndexes = new byte[levelWatts.length];
    var columns = new ArrayList<byte[]>();
    for (long watts : levelWatts) {
      int[] setpoints = new int[Math.toIntExact(Math.abs(watts) / Integer.MAX_VALUE + 1)];
      Arrays.fill(setpoints, Long.signum(watts) * Integer.MAX_VALUE);
      setpoints[0] = (int) (watts % Integer.MAX_VALUE);
      columnIndexes[columns.size()] = (byte) columns.size();
      columns.add(IntColumn.encode(setpoints));
    }
    return new RegionSplit(regionIndex, levelWatts, columnIndexes, columns);
  }

  /**
   * Cuts every journal at its last entry, and advances the time to the end of {@code
   * lastClosedPeriod}. The caller appends the seal before it takes the next cut.
   */
  public Seal cutJournals(long lastClosedPeriod, boolean reviseAll) {
    advanceTime(getPeriodStartMillis(lastClosedPeriod + 1));
    var seal =
        new Seal(
            ++sealCount,
            previousSealHash,
            nextOpenPeriod,
            lastClosedPeriod,
            List.copyOf(lastEntries),
            unsealedPeriods.stream().mapToLong(Long::longValue).toArray(),
            reviseAll,
            carriedState.computeDigest(lastClosedPeriod));
    unsealedPeriods.clear();
    nextOpenPeriod = lastClosedPeriod + 1;
    return seal;
  }

  /** Closes every open period up to {@code lastClosedPeriod} with one seal. */
  public void sealPeriods(long lastClosedPeriod) {
    appendEntry(cutJournals(lastClosedPeriod, false));
  }

  private void addJournal() {
    lastEntries.add(new Cut(lastEntries.size(), 0, Digest.ZERO));
  }

  /** Appends any bytes, so also a payload that no record can hold. */
  public Entry appendPayload(int journalId, int type, long period, byte[] payload) {
    Cut last = lastEntries.get(journalId);
    Entry entry =
        Entry.create(
            journalId, last.index() + 1, 1, timeMillis, type, period, payload, last.hash());
    lastEntries.set(journalId, new Cut(journalId, last.index() + 1, entry.header().computeHash()));
    if (period != EntryHeader.NO_PERIOD) {
      unsealedPeriods.add(period);
    }
    consumer.accept(entry);
    return entry;
  }
}
