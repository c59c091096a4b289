package com.rubicell.simulation;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.simulation.CountedValues.Totals;
import com.rubicell.verifier.replay.BundleReplay;
import com.rubicell.verifier.replay.PreparedSeal;
import com.rubicell.verifier.replay.SettledStatement;
import com.rubicell.verifier.replay.StoreSettlement;
import com.rubicell.verifier.store.RangeSpool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.file.PathUtils;

/**
 * Settles a finished run's journals with the settlers' incremental replay. Each revision must count
 * exactly the readings sealed so far, and the verifier's full replay must reproduce each period's
 * last revision from its bundle.
 */
final class StatementChecker {
  private final RunContext context;
  private final SimulatedCluster cluster;

  /** Up to {@code pay-as-instructed/3} and {@code gb-balancing/2}. */
  private final CountedValues firstSealedValues = new CountedValues((_, _) -> 0);

  /** Under {@code pay-as-instructed/4} and {@code gb-balancing/3}. */
  private final CountedValues regularFirstValues =
      new CountedValues(Comparator.comparingInt(value -> value.isEarly() ? value.journalId() : 0));

  /**
   * Promise P3, whichever shards hold the values. A battery alters a reading only after its
   * acknowledgement, so this order needs no entry's time to find the first value.
   */
  private final CountedValues firstAcknowledgedValues =
      new CountedValues(
          Comparator.comparing(CountedValues.Value::isEarly)
              .thenComparing(CountedValues.Value::isAltered));

  private final Map<Long, SettledStatement> latestByPeriod = new TreeMap<>();

  StatementChecker(RunContext context, SimulatedCluster cluster) {
    this.context = context;
    this.cluster = cluster;
  }

  void checkStatements() {
    try {
      Path directory = Files.createTempDirectory("rubicell-simulation");
      try {
        settleAndVerify(directory);
      } finally {
        PathUtils.deleteDirectory(directory);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void settleAndVerify(Path directory) throws IOException {
    Path store = directory.resolve("store");
    var spool = new RangeSpool(store, 0, List.of());
    for (int journalId = 0; journalId < cluster.getJournalCount(); journalId++) {
      for (Entry entry : cluster.journals.getEntries(journalId)) {
        spool.appendEntry(entry);
      }
    }
    var settlement = new StoreSettlement(store, store::resolve, 1);
    for (Seal seal : cluster.sealChecker.getSeals()) {
      Check.P4_STATEMENT.require(
          spool.completeNextSeal().isPresent(), () -> "seal " + seal.number() + " is incomplete");
      settleSeal(settlement, seal);
    }
    for (SettledStatement latest : latestByPeriod.values()) {
      Statement statement = latest.statement();
      Path bundle = directory.resolve("bundle-" + statement.period());
      settlement.writeBundleFiles(statement.seal().number(), statement.period(), bundle);
      Statement replayed = new BundleReplay(bundle, 1).replayStatement().statement();
      Check.P4_STATEMENT.require(
          Arrays.equals(latest.json(), replayed.toCanonicalJson()),
          () -> "the replay differs from " + statement);
      context.statistics().incrementCount("bundles verified");
      context.statistics().incrementCount("bundles verified: " + statement.ruleset().version());
    }
  }

  private void settleSeal(StoreSettlement settlement, Seal seal) throws IOException {
    seal.cuts().stream()
        .flatMap(cut -> cluster.sealChecker.getRange(seal, cut).stream())
        .filter(entry -> entry.header().type() == ReadingBatch.ENTRY_TYPE)
        .forEach(this::addSealedBatch);
    PreparedSeal prepared = settlement.prepareSeal(seal.number());
    for (long period = seal.firstClosedPeriod(); period <= seal.lastClosedPeriod(); period++) {
      recordRevision(settlement.settlePeriod(seal.number(), period));
    }
    for (long period : prepared.revisedPeriods()) {
      recordRevision(settlement.settlePeriod(seal.number(), period));
    }
    latestByPeriod.forEach(
        (period, latest) -> {
          long ageSeconds = (seal.lastClosedPeriod() - period) * context.settings().periodSeconds();
          if (ageSeconds >= TimeUnit.DAYS.toSeconds(1)
              && seal.number() < cluster.sealChecker.getSeals().size()) {
            return; // Its revision may be deferred. A run with such periods requests it for the
            // last seal.
          }
          Totals expected = selectValues(latest.statement()).getTotals(period);
          var actual =
              new Totals(
                  latest.statement().readings().counted(), latest.statement().energy().meteredJ());
          Check.P4_STATEMENT.require(
              expected.equals(actual),
              () ->
                  "after seal "
                      + seal.number()
                      + ", period "
                      + period
                      + " must have "
                      + expected
                      + ", but has "
                      + actual);
        });
  }

  private CountedValues selectValues(Statement statement) {
    return switch (statement.ruleset().version()) {
      case "pay-as-instructed/5", "gb-balancing/4" -> firstAcknowledgedValues;
      case "pay-as-instructed/4", "gb-balancing/3" -> regularFirstValues;
      default -> firstSealedValues;
    };
  }

  private void addSealedBatch(Entry entry) {
    boolean isEarly = cluster.readingChecker.isEarlyBatch(entry);
    for (Reading reading : cluster.readingChecker.decodeReadings(entry)) {
      var value =
          new CountedValues.Value(
              reading.energyJoules(),
              isEarly,
              cluster.readingChecker.isAlteredCopy(reading),
              entry.header().journalId());
      for (CountedValues values :
          List.of(firstSealedValues, regularFirstValues, firstAcknowledgedValues)) {
        values.addValue(entry.header().period(), reading, value);
      }
    }
  }

  private void recordRevision(SettledStatement settled) {
    Statement statement = settled.statement();
    SettledStatement previous = latestByPeriod.put(statement.period(), settled);
    Statement.Correction correction = statement.correction();
    Check.P4_STATEMENT.require(
        previous == null
            ? statement.revision() == 0
            : statement.revision() == previous.statement().revision() + 1
                && correction != null
                && correction.previousRevisionDigest().equals(Digest.compute(previous.json())),
        () ->
            "revision "
                + statement.revision()
                + " of period "
                + statement.period()
                + " does not continue the previous one");
    context.statistics().incrementCount(previous == null ? "statements" : "corrections");
  }
}
