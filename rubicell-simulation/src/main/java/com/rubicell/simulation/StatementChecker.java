package com.rubicell.simulation;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.Statement;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.file.PathUtils;

/**
 * Settles a finished run's journals with the settlers' incremental replay. Each revision must count
 * exactly the readings sealed so far, and the verifier's full replay must reproduce each period's
 * last revision from its bundle.
 */
final class StatementChecker {
  /** Under the other algorithms, the first reading in a batch counts even if it is early. */
  private static final Set<String> RANKING_ALGORITHMS =
      Set.of("pay-as-instructed/4", "pay-as-instructed/5", "gb-balancing/3", "gb-balancing/4");

  private record Totals(long readingCount, long joules) {
    static final Totals ZERO = new Totals(0, 0);

    Totals add(Totals other) {
      return new Totals(readingCount + other.readingCount, joules + other.joules);
    }
  }

  private record ReadingKey(String batteryId, long second) {}

  /** {@code rank} is the journal id of an early value, and otherwise 0. The lowest counts. */
  private record RankedValue(int rank, long joules) {}

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final Map<Long, Totals> sealedTotalsByPeriod = new HashMap<>();
  private final Map<ReadingKey, RankedValue> countedValueByKey = new HashMap<>();

  /** What a period's totals gain if the values that outrank early ones count instead. */
  private final Map<Long, Totals> replacementTotalsByPeriod = new HashMap<>();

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
          Totals expected =
              sealedTotalsByPeriod
                  .getOrDefault(period, Totals.ZERO)
                  .add(
                      RANKING_ALGORITHMS.contains(latest.statement().ruleset().version())
                          ? replacementTotalsByPeriod.getOrDefault(period, Totals.ZERO)
                          : Totals.ZERO);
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

  private void addSealedBatch(Entry entry) {
    int rank = cluster.readingChecker.isEarlyBatch(entry) ? entry.header().journalId() : 0;
    long period = entry.header().period();
    for (Reading reading : cluster.readingChecker.decodeReadings(entry)) {
      var key = new ReadingKey(reading.batteryId(), reading.second());
      var value = new RankedValue(rank, reading.energyJoules());
      RankedValue counted = countedValueByKey.putIfAbsent(key, value);
      if (counted == null) {
        sealedTotalsByPeriod.merge(period, new Totals(1, value.joules()), Totals::add);
      } else if (rank < counted.rank()) {
        countedValueByKey.put(key, value);
        replacementTotalsByPeriod.merge(
            period, new Totals(0, value.joules() - counted.joules()), Totals::add);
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
