package com.rubicell.simulation;

import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.metering.EarlyReading;
import com.rubicell.metering.EarlyReadingChange;
import com.rubicell.metering.ReadingRefusal;
import com.rubicell.model.reading.ReadingBatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks that the metering journals hold each acknowledged reading once, and nothing invented. */
final class ReadingChecker {
  private record ReadingKey(String batteryId, long second) {}

  private final RunContext context;
  private final FleetModel fleet;
  private final ReadingBatch batch = new ReadingBatch();
  private final Set<Reading> validReadings = new HashSet<>();
  private final Set<ReadingKey> committedKeys = new HashSet<>();
  private final Set<ReadingKey> earlyKeys = new HashSet<>();

  ReadingChecker(RunContext context, CommittedJournals journals, FleetModel fleet) {
    this.context = context;
    this.fleet = fleet;
    journals.addEntryListener(
        entry -> {
          if (entry.header().type() == ReadingBatch.ENTRY_TYPE) {
            checkCommittedBatch(entry);
          } else if (entry.header().type() == EarlyReadingChange.ENTRY_TYPE) {
            for (EarlyReading reading : EarlyReadingChange.decode(entry.payload()).added()) {
              context.statistics().incrementCount("early readings committed");
              earlyKeys.add(
                  new ReadingKey(fleet.getBatteryId(reading.batteryIndex()), reading.second()));
            }
          }
        });
  }

  void recordValidReading(Reading reading) {
    validReadings.add(reading);
  }

  boolean isAwaitingCommit(Reading reading) {
    return validReadings.contains(reading)
        && !committedKeys.contains(new ReadingKey(reading.batteryId(), reading.second()));
  }

  void checkRefusal(Reading reading, String reason) {
    int ratedWatts = fleet.findRatedWatts(reading.batteryId(), reading.second()).orElseThrow();
    Check.P3_READING.require(
        Math.abs(reading.energyJoules()) > ratedWatts * 110 / 100
            || (reason.equals(ReadingRefusal.AFTER_RETIREMENT.getLabel())
                && fleet.isRetiredAt(reading.batteryId(), reading.second())),
        () -> "the valid " + reading + " was refused as " + reason);
  }

  void checkAcknowledgement(String batteryId, long second) {
    var key = new ReadingKey(batteryId, second);
    context.statistics().incrementCount("readings acknowledged");
    Check.P3_READING.require(
        committedKeys.contains(key) || earlyKeys.contains(key),
        () -> key + " was acknowledged, but is not committed");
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
    int journalId = entry.header().journalId();
    for (Reading reading : decodeReadings(entry)) {
      Check.P3_READING.require(
          committedKeys.add(new ReadingKey(reading.batteryId(), reading.second())),
          () -> reading + " is committed twice");
      Check.P3_READING.require(
          validReadings.contains(reading),
          () -> reading + " is committed, but is not a valid metered value");
      Check.P3_READING.require(
          journalId == JournalIds.forShard(fleet.getShard(reading.batteryId())),
          () -> reading + " is in journal " + journalId + ", which is not its shard's");
    }
  }
}
