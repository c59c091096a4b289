package com.rubicell.simulation;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.metering.EarlyReading;
import com.rubicell.metering.EarlyReadingChange;
import com.rubicell.metering.ReadingRefusal;
import com.rubicell.model.battery.ProtocolLimits;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.reading.ReadingBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that the metering journals hold each acknowledged reading, at most one value of each rank
 * in a shard, and nothing invented. Only a gateway that lacks a rebalance may use another shard.
 */
final class ReadingChecker {
  private record ReadingKey(String batteryId, long second) {}

  private record JournaledKey(int journalId, ReadingKey key) {}

  private final RunContext context;
  private final ShardModel shards;
  private final FleetModel fleet;
  private final ReadingBatch batch = new ReadingBatch();
  private final Set<Reading> validReadings = new HashSet<>();
  private final Set<Reading> replacementReadings = new HashSet<>();
  private final Set<Reading> alteredCopies = new HashSet<>();

  /** {@link ShardModel#computeKnownIndex} at the time at which each second was first metered. */
  private final Map<ReadingKey, Long> knownIndexByKey = new HashMap<>();

  private final Map<Integer, Long> cutIndexByJournal = new HashMap<>();

  /** The index of the first reading batch that holds each committed reading. */
  private final Map<JournaledKey, Long> batchIndexByKey = new HashMap<>();

  /** The readings in batches that are not early. */
  private final Set<JournaledKey> finalKeys = new HashSet<>();

  /** The journal of the first batch that holds each reading. */
  private final Map<ReadingKey, Integer> batchJournalByKey = new HashMap<>();

  /** The journal of the first entry of each early reading. */
  private final Map<ReadingKey, Integer> earlyJournalByKey = new HashMap<>();

  /** The first entry of each early reading. */
  private final Map<JournaledKey, EntryHeader> earlyHeaderByKey = new LinkedHashMap<>();

  ReadingChecker(
      RunContext context, CommittedJournals journals, FleetModel fleet, ShardModel shards) {
    this.shards = shards;
    this.context = context;
    this.fleet = fleet;
    journals.addEntryListener(
        entry -> {
          if (entry.header().type() == ReadingBatch.ENTRY_TYPE) {
            checkCommittedBatch(entry);
          } else if (entry.header().type() == EarlyReadingChange.ENTRY_TYPE) {
            checkEarlyReadings(entry);
          }
        });
    journals.addDispatchListener(
        (_, payload) -> {
          if (payload instanceof Seal seal) {
            seal.cuts().forEach(cut -> checkCut(seal, cut));
          }
        });
  }

  void recordValidReading(Reading reading) {
    validReadings.add(reading);
    knownIndexByKey.putIfAbsent(
        new ReadingKey(reading.batteryId(), reading.second()), shards.computeKnownIndex());
  }

  /**
   * Records a second value of an acknowledged reading. Only a batch that is not early may hold it,
   * and only if the acknowledged value was early. So may a shard that the acknowledged value
   * missed, where {@link StatementChecker} requires that it does not count.
   */
  void recordAlteredCopy(Reading copy) {
    var key = new ReadingKey(copy.batteryId(), copy.second());
    alteredCopies.add(copy);
    Integer journalId = earlyJournalByKey.get(key);
    if (journalId != null && !finalKeys.contains(new JournaledKey(journalId, key))) {
      replacementReadings.add(copy);
    }
  }

  boolean isAlteredCopy(Reading reading) {
    return alteredCopies.contains(reading);
  }

  boolean isAwaitingCommit(Reading reading) {
    return validReadings.contains(reading)
        && !batchJournalByKey.containsKey(new ReadingKey(reading.batteryId(), reading.second()));
  }

  void checkRefusal(Reading reading, String reason) {
    int ratedWatts = fleet.findRatedWatts(reading.batteryId(), reading.second()).orElseThrow();
    Check.P3_READING.require(
        Math.abs(reading.energyJoules()) > ratedWatts * 110 / 100 + ProtocolLimits.METER_STEP_JOULES
            || (reason.equals(ReadingRefusal.AFTER_RETIREMENT.getLabel())
                && fleet.isRetiredAt(reading.batteryId(), reading.second())),
        () -> "the valid " + reading + " was refused as " + reason);
  }

  void checkAcknowledgement(String batteryId, long second) {
    var key = new ReadingKey(batteryId, second);
    context.statistics().incrementCount("readings acknowledged");
    Check.P3_READING.require(
        batchJournalByKey.containsKey(key) || earlyJournalByKey.containsKey(key),
        () -> key + " was acknowledged, but is not committed");
  }

  boolean isEarlyBatch(Entry entry) {
    batch.decode(entry.payload(), context.settings().periodSeconds());
    return batch.isEarly();
  }

  List<Reading> decodeReadings(Entry entry) {
    int periodSeconds = context.settings().periodSeconds();
    batch.decode(entry.payload(), periodSeconds);
    List<Reading> readings = new ArrayList<>();
    for (int group = 0; group < batch.getGroupCount(); group++) {
      for (int row = batch.getGroupStart(group); row < batch.getGroupEnd(group); row++) {
        readings.add(
            new Reading(
                fleet.getBatteryId(batch.getBatteryIndexes()[row]),
                entry.header().period() * periodSeconds + batch.getSecondOffsets()[row],
                batch.getEnergyJoules()[row],
                batch.getInstructionIndex(group)));
      }
    }
    return readings;
  }

  private void checkCommittedBatch(Entry entry) {
    boolean isEarly = isEarlyBatch(entry);
    for (Reading reading : decodeReadings(entry)) {
      var key =
          new JournaledKey(
              entry.header().journalId(), new ReadingKey(reading.batteryId(), reading.second()));
      batchJournalByKey.putIfAbsent(key.key(), key.journalId());
      boolean isFirst = batchIndexByKey.putIfAbsent(key, entry.header().index()) == null;
      Check.P3_READING.require(
          isEarly ? isFirst : finalKeys.add(key), () -> reading + " is committed twice");
      if (!isFirst) {
        context.statistics().incrementCount("early readings outranked after their batch");
      }
      if (!isEarly && replacementReadings.contains(reading)) {
        context.statistics().incrementCount("early readings replaced");
      } else {
        checkValue(reading, key);
      }
      checkShard(reading, entry.header().journalId());
    }
  }

  private void checkEarlyReadings(Entry entry) {
    var change = EarlyReadingChange.decode(entry.payload());
    for (EarlyReading early : change.added()) {
      context.statistics().incrementCount("early readings committed");
      JournaledKey journaledKey = createKey(entry, early);
      ReadingKey key = journaledKey.key();
      if (!batchIndexByKey.containsKey(journaledKey)) {
        earlyHeaderByKey.putIfAbsent(journaledKey, entry.header());
        earlyJournalByKey.putIfAbsent(key, journaledKey.journalId());
        var reading =
            new Reading(
                key.batteryId(), key.second(), early.energyJoules(), early.instructionIndex());
        checkValue(reading, journaledKey);
        checkShard(reading, entry.header().journalId());
      }
    }
    for (EarlyReading early : change.removed()) {
      Check.P3_READING.require(
          batchIndexByKey.containsKey(createKey(entry, early)),
          () -> early + " is removed, but is in no reading batch");
    }
  }

  /** A cut that advances must count the early readings below it whose periods are closed. */
  private void checkCut(Seal seal, Cut cut) {
    if (cut.index() == cutIndexByJournal.getOrDefault(cut.journalId(), 0L)) {
      return;
    }
    cutIndexByJournal.put(cut.journalId(), cut.index());
    long endSecond = (seal.lastClosedPeriod() + 1) * context.settings().periodSeconds();
    earlyHeaderByKey.forEach(
        (key, header) ->
            Check.P3_READING.require(
                header.journalId() != cut.journalId()
                    || header.index() > cut.index()
                    || key.key().second() >= endSecond
                    || batchIndexByKey.getOrDefault(key, Long.MAX_VALUE) <= cut.index(),
                () -> "seal " + seal.number() + " omits the early " + key));
  }

  private JournaledKey createKey(Entry entry, EarlyReading early) {
    return new JournaledKey(
        entry.header().journalId(),
        new ReadingKey(fleet.getBatteryId(early.batteryIndex()), early.second()));
  }

  private void checkValue(Reading reading, JournaledKey key) {
    boolean isInOtherShard =
        batchJournalByKey.getOrDefault(key.key(), key.journalId()) != key.journalId()
            || earlyJournalByKey.getOrDefault(key.key(), key.journalId()) != key.journalId();
    if (isInOtherShard) {
      context.statistics().incrementCount("readings committed in a second shard");
    }
    Check.P3_READING.require(
        validReadings.contains(reading) || (isInOtherShard && alteredCopies.contains(reading)),
        () -> reading + " is committed, but is not a valid metered value");
  }

  private void checkShard(Reading reading, int journalId) {
    if (journalId != JournalIds.forShard(fleet.getShard(reading.batteryId()))) {
      context.statistics().incrementCount("readings committed in a rebalanced shard");
    }
    long knownIndex =
        knownIndexByKey.getOrDefault(new ReadingKey(reading.batteryId(), reading.second()), 0L);
    Check.P3_READING.require(
        shards
            .listJournalIds(reading.batteryId(), reading.second(), knownIndex)
            .contains(journalId),
        () -> reading + " is in journal " + journalId + ", which is not its shard's");
  }
}
