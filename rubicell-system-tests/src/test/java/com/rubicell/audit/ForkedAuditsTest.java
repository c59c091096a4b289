package com.rubicell.audit;

import static com.rubicell.vectors.WorkedExamples.PERIOD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.audit.SyntheticPublisher.AuditResult;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.settlement.Ruleset;
import com.rubicell.verifier.command.VerifierCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two parties each audit their own copy of a cluster, whose settlers have the same keys. */
class ForkedAuditsTest {
  private final Path root;
  private final SyntheticPublisher own;
  private final SyntheticPublisher peer;
  private final Path peerCheckpoint;
  private final String peerOption;

  ForkedAuditsTest(@TempDir Path root) throws IOException {
    this.root = root;
    own = new SyntheticPublisher(root.resolve("own"), Ruleset.createDefault(4, 60));
    peer = new SyntheticPublisher(root.resolve("peer"), Ruleset.createDefault(4, 60));
    peerCheckpoint = root.resolve("peer/state/checkpoint.txt");
    peerOption = "--peer-checkpoint=" + peerCheckpoint;
  }

  @AfterEach
  void closePublishers() {
    own.close();
    peer.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void comparesAPeerThatIsAlwaysAhead(boolean isForked) throws IOException {
    appendReading(own, 1000);
    appendReading(peer, isForked ? 2000 : 1000);
    peer.publishPeriods(PERIOD);
    for (int offset = 0; offset < 4; offset++) {
      peer.publishPeriods(PERIOD + offset + 1);
      own.publishPeriods(PERIOD + offset);
      assertEquals(0, peer.runAudit().exitCode());

      AuditResult result = own.runAudit(peerOption);

      assertEquals(
          isForked && offset > 0 ? 1 : 0,
          result
              .output()
              .lines()
              .filter(
                  line ->
                      line.startsWith("ALARM fork: another party was shown a different seal 2,"))
              .count(),
          result.output());
    }
    assertEquals(isForked ? 1 : 0, own.runAudit().exitCode());
  }

  @Test
  void provesAForkToAThirdParty() throws IOException {
    own.journals.appendBooking("a", PERIOD * 1_800_000, 1000, 10, 0);
    own.publishPeriods(PERIOD);
    peer.publishPeriods(PERIOD);
    peer.runAudit();

    AuditResult result = own.runAudit("--peer-checkpoint=" + root.resolve("absent"), peerOption);

    Matcher proof = Pattern.compile(", as (.*) and (.*) prove").matcher(result.output());
    assertTrue(proof.find(), result.output());
    assertEquals(1, compareCheckpoints(proof.group(1), proof.group(2)));
    assertEquals(0, compareCheckpoints(peerCheckpoint.toString(), proof.group(2)));
  }

  @Test
  void raisesNoAlarmForACheckpointThatTheSettlersDidNotSign() throws IOException {
    own.publishPeriods(PERIOD);
    peer.publishPeriods(PERIOD);
    peer.runAudit();
    Files.writeString(
        peerCheckpoint, Files.readString(peerCheckpoint).replace("dispatch\n", "dispatch\n1"));

    assertEquals(3, own.runAudit(peerOption).exitCode());
    assertEquals(
        2, compareCheckpoints(root + "/own/state/checkpoint.txt", peerCheckpoint.toString()));
  }

  private static void appendReading(SyntheticPublisher publisher, int joules) {
    var batch = new ReadingBatchBuilder();
    batch.addReading(0, 0, joules, 0);
    publisher.journals.appendReadings(0, PERIOD, batch.encode());
  }

  private int compareCheckpoints(String firstFile, String secondFile) {
    var output = new PrintWriter(new StringWriter());
    return VerifierCommand.createCommandLine()
        .setOut(output)
        .setErr(output)
        .execute(
            "compare", firstFile, secondFile, "--trust=" + root.resolve("own/trusted-keys.pem"));
  }
}
