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

/** Odd seeds check {@code pay-as-instructed/4}, and even ones {@code gb-balancing/3}. */
class BaselinePropertiesTest {
  @TempDir Path directory;

  static LongStream generateSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("rubicell.seedCount", 40));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void paysNothingForOutputEqualToTheBaseline(long seed) throws IOException {
    List<Statement> revisions = settleRevisions(seed, Output.BASELINE, Arrival.IN_CORRECTIONS);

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
    List<Statement> revisions = settleRevisions(seed, Output.NEAR_LEVEL, Arrival.IN_CORRECTIONS);

    List<Long> netPence = revisions.stream().map(Statement::netPence).toList();
    assertEquals(netPence.stream().sorted().toList(), netPence);
    assertTrue(netPence.size() > 1);
    assertEquals(
        settleRevisions(seed, Output.NEAR_LEVEL, Arrival.BEFORE_SEAL).getFirst().regions(),
        revisions.getLast().regions());
  }

  private List<Statement> settleRevisions(long seed, Output output, Arrival arrival)
      throws IOException {
    var settler = new SyntheticSettler(directory.resolve(arrival.name()), 1);
    HouseholdJournals.writeJournals(seed, output, arrival, settler::appendEntry);
    List<Statement> statements =
        settler.settleNewSeals().stream().map(SettledStatement::statement).toList();
    return statements.stream()
        .filter(statement -> statement.period() == statements.getFirst().period())
        .toList();
  }
}
