package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.Statement;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AuditRulesetTest {
  @Test
  void checksVerifiedPeriodsAgainstARulesetThatIsPinnedLater(
      @TempDir Path directory, @TempDir Path state) throws Exception {
    try (var fixture = new SettlingCluster(directory)) {
      long period = fixture.waitForSeal(1).period();
      Digest usedDigest =
          Statement.parse(fixture.statements.getStatement(period, 0)).ruleset().digest();
      runAudit(fixture, state).requireSuccess();

      assertRulesetAlarm(runAudit(fixture, state, "--ruleset", Digest.ZERO.toHex()), usedDigest);

      // Earlier releases stored no ruleset_digest.
      Path stateFile = state.resolve("state.json");
      Files.writeString(
          stateFile, Files.readString(stateFile).replaceAll("\"ruleset_digest\":\"\\w+\",", ""));
      assertRulesetAlarm(runAudit(fixture, state, "--ruleset", Digest.ZERO.toHex()), usedDigest);
      runAudit(fixture, state, "--ruleset", usedDigest.toHex()).requireSuccess();
    }
  }

  private static void assertRulesetAlarm(CommandResult result, Digest digest) {
    assertEquals(1, result.exitStatus(), result.toString());
    assertTrue(
        result.standardOutput().contains("ALARM difference: ruleset " + digest.toHex()),
        result.toString());
  }

  private static CommandResult runAudit(SettlingCluster fixture, Path state, String... options)
      throws Exception {
    var cluster = fixture.cluster.getDirectory();
    var arguments =
        new ArrayList<Object>(
            List.of(
                "audit",
                "--state",
                state,
                "--cluster",
                cluster.root(),
                "--trust",
                cluster.getTrustFile()));
    arguments.addAll(List.of(options));
    return CommandResult.runRubicell(arguments.toArray());
  }
}
