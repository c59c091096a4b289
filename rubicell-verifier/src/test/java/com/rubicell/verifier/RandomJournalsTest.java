package com.rubicell.verifier;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.GbBalancingResult;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.RandomJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.LongStream;
import org.erdtman.jcs.JsonCanonicalizer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RandomJournalsTest {
  static LongStream generateSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("rubicell.seedCount", 24));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void settlesAsTheFullReplayAndTheReferenceModelDo(long seed, @TempDir Path directory)
      throws IOException {
    var entries = new ArrayList<Entry>();
    if (seed % 3 == 0) {
      RandomJournals.writeJournals(seed / 3, entries::add);
    } else {
      RandomJournals.writeSpanJournals(seed, entries::add);
    }
    for (Statement statement : settleAndVerify(entries, directory)) {
      compareWithReferenceModel(entries, statement);
    }
  }

  /** The Python verifier is the reference for these algorithms. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void settlesAsTheFullReplayDoesUnderTheBaselineRule(long seed, @TempDir Path directory)
      throws IOException {
    var entries = new ArrayList<Entry>();
    RandomJournals.writeBaselineJournals(seed, entries::add);
    for (Statement statement : settleAndVerify(entries, directory)) {
      assertEquals("rubicell-statement/3", statement.format());
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void settlesAsTheFullReplayDoesUnderTheOwnUseRule(long seed, @TempDir Path directory)
      throws IOException {
    var entries = new ArrayList<Entry>();
    RandomJournals.writeOwnUseJournals(seed, entries::add);
    for (Statement statement : settleAndVerify(entries, directory)) {
      assertEquals(
          seed % 2 == 0 ? "gb-balancing/4" : "pay-as-instructed/5", statement.ruleset().version());
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void settlesAsTheFullReplayDoesAfterARebalance(long seed, @TempDir Path directory)
      throws IOException {
    var entries = new ArrayList<Entry>();
    RandomJournals.writeRebalancedJournals(seed, entries::add);
    assertTrue(
        settleAndVerify(entries, directory).stream()
            .anyMatch(statement -> statement.readings().duplicates() > 0));
  }

  private static List<Statement> settleAndVerify(List<Entry> entries, Path directory)
      throws IOException {
    var settler = new SyntheticSettler(directory.resolve("store"), 1);
    var statements = new ArrayList<Statement>();
    var verifier = BundleVerifier.forTrustFile(BundleSigner.writeTrustFile(directory), 2);
    var latestByPeriod = new HashMap<Long, SettledStatement>();
    for (SettledStatement settled : settleOnArrival(settler, entries)) {
      Statement statement = settled.statement();
      assertEquals(
          statement, verifier.verifyBundle(settler.writeBundle(settled, directory)).statement());
      assertArrayEquals(settled.json(), new JsonCanonicalizer(settled.json()).getEncodedUTF8());
      assertEquals(statement, Statement.parse(settled.json()));
      assertArrayEquals(statement.toCanonicalJson(), settled.json());
      statements.add(statement);
      checkCorrection(latestByPeriod.put(statement.period(), settled), statement);
    }
    assertFalse(latestByPeriod.isEmpty());
    assertEquals(latestByPeriod.size(), verifier.finish().latestRevisions().size());
    return statements;
  }

  private static List<SettledStatement> settleOnArrival(
      SyntheticSettler settler, List<Entry> entries) throws IOException {
    var statements = new ArrayList<SettledStatement>();
    for (Entry entry : entries) {
      settler.appendEntry(entry);
      statements.addAll(settler.settleNewSeals());
      try {
        settler.replayUnsealedEntries();
      } catch (VerificationException e) {
        // Unlike a metering leader, the generator journals readings long before their second.
        assertTrue(e.getMessage().contains("second offset"), e.getMessage());
      }
    }
    return statements;
  }

  private static void checkCorrection(SettledStatement previous, Statement statement) {
    Statement.Correction correction = statement.correction();
    if (previous == null) {
      assertEquals(0, statement.revision());
      assertNull(correction);
      return;
    }
    Statement before = previous.statement();
    assertEquals(before.revision() + 1, statement.revision());
    assertEquals(before.ruleset(), statement.ruleset());
    assertEquals(Digest.compute(previous.json()), correction.previousRevisionDigest());
    assertEquals(statement.netPence() - before.netPence(), correction.netPence());
    assertEquals(
        statement.readings().counted() - before.readings().counted(), correction.readingsCounted());
  }

  private static void compareWithReferenceModel(List<Entry> entries, Statement statement) {
    List<Seal> seals =
        entries.stream()
            .filter(entry -> entry.header().type() == DispatchEntryType.SEAL.getNumber())
            .map(entry -> (Seal) DispatchEntry.decode(entry).orElseThrow())
            .toList();
    var model =
        new ReferenceModel(
            entries,
            statement.period(),
            statement.periodSeconds(),
            seals.stream()
                .filter(seal -> seal.lastClosedPeriod() >= statement.period())
                .findFirst()
                .orElseThrow(),
            seals.get((int) statement.seal().number() - 1));
    assertEquals(model.getRuleset().computeDigest(), statement.ruleset().digest());
    assertEquals(model.getReadingCount(), statement.readings().counted());
    assertEquals(model.getDuplicateCount(), statement.readings().duplicates());
    for (Statement.Region region : statement.regions()) {
      assertEquals(model.computeEnergy(region.regionId()), region.energy());
      if (model.getRuleset() instanceof Ruleset.PayAsInstructed) {
        assertEquals(model.computePayAsInstructed(region.regionId()), region.payAsInstructed());
      } else {
        GbBalancingResult result = region.gbBalancing();
        assertEquals(
            model.computeGbVolumes(region.regionId()),
            List.of(
                result.baselineJ(),
                result.offerJ().longValueExact(),
                result.bidJ().longValueExact()));
      }
    }
  }
}
