package com.rubicell.verifier;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.settlement.statement.Statement;
import com.rubicell.vectors.HouseholdJournals;
import com.rubicell.vectors.HouseholdJournals.Arrival;
import com.rubicell.vectors.HouseholdJournals.Output;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Odd seeds check {@code pay-as-instructed}, and even ones {@code gb-balancing}. */
class BaselinePropertiesTest {
  @TempDir Path directory;

  static LongStream generateSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("rubicell.seedCount", 40));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void paysNothingForOutputEqualToTheBaseline(long seed) throws IOException {
    for (boolean hasOwnUseRule : new boolean[] {false, true}) {
      assertNothingPaid(
          settleRevisions(seed, hasOwnUseRule, Output.BASELINE, Arrival.IN_CORRECTIONS));
    }
  }

  private static void assertNothingPaid(List<Statement> revisions) {
    Statement.Assessment assessment = revisions.getLast().regions().getFirst().assessment();
    assertEquals(1, assessment.instructedJ().signum());
    assertEquals(0, assessment.deliveredJ().signum());
    for (Statement revision : revisions) {
      assertTrue(revision.netPence() <= 0, "net_pence is " + revision.netPence());
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void neverPaysMoreForFewerReadings(long seed) throws IOException {
    List<Statement> revisions =
        settleRevisions(
            seed, /* hasOwnUseRule= */ false, Output.NEAR_LEVEL, Arrival.IN_CORRECTIONS);

    List<Long> netPence = revisions.stream().map(Statement::netPence).toList();
    assertEquals(netPence.stream().sorted().toList(), netPence);
    assertTrue(netPence.size() > 1);
    assertEquals(
        settleRevisions(seed, /* hasOwnUseRule= */ false, Output.NEAR_LEVEL, Arrival.BEFORE_SEAL)
            .getFirst()
            .regions(),
        revisions.getLast().regions());
  }

  /**
   * The readings of an offline battery can lower the net, so only the other batteries' are late.
   */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void neverPaysMoreForFewerReadingsOfBatteriesThatAreNotOffline(long seed) throws IOException {
    List<Statement> revisions =
        settleRevisions(seed, /* hasOwnUseRule= */ true, Output.NEAR_LEVEL, Arrival.IN_CORRECTIONS);

    List<Long> netPence = revisions.stream().map(Statement::netPence).toList();
    assertEquals(netPence.stream().sorted().toList(), netPence);
    assertTrue(netPence.size() > 1);
    assertEquals(
        settleRevisions(seed, /* hasOwnUseRule= */ true, Output.NEAR_LEVEL, Arrival.BEFORE_SEAL)
            .getFirst()
            .regions(),
        revisions.getLast().regions());
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void settlesTheLateReadingsOfOfflineBatteriesAsTimelyOnes(long seed) throws IOException {
    List<Statement> revisions =
        settleRevisions(
            seed, /* hasOwnUseRule= */ true, Output.NEAR_LEVEL, Arrival.OFFLINE_IN_CORRECTIONS);

    assertTrue(revisions.size() > 1);
    assertEquals(
        settleRevisions(seed, /* hasOwnUseRule= */ true, Output.NEAR_LEVEL, Arrival.BEFORE_SEAL)
            .getFirst()
            .regions(),
        revisions.getLast().regions());
  }

  private List<Statement> settleRevisions(
      long seed, boolean hasOwnUseRule, Output output, Arrival arrival) throws IOException {
    var settler = new SyntheticSettler(directory.resolve(arrival.name() + hasOwnUseRule), 1);
    HouseholdJournals.writeJournals(seed, hasOwnUseRule, output, arrival, settler::appendEntry);
    List<Statement> statements =
        settler.settleNewSeals().stream().map(SettledStatement::statement).toList();
    return statements.stream()
        .filter(statement -> statement.period() == statements.getFirst().period())
        .toList();
  }
}
