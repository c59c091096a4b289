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
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    Matcher proof = Pattern.compile(", as (.*) proves").matcher(result.output());
    assertTrue(proof.find(), result.output());
    Path proofFile = Path.of(proof.group(1));
    assertEquals(1, compareCheckpoints(proofFile.toString()));
    assertEquals(
        1, compareCheckpoints(root + "/own/state/checkpoint.txt", peerCheckpoint.toString()));
    assertEquals(0, compareCheckpoints(peerCheckpoint.toString(), peerCheckpoint.toString()));
    Files.writeString(
        proofFile, Files.readString(proofFile).replaceFirst("dispatch\n", "dispatch\n1"));
    assertEquals(2, compareCheckpoints(proofFile.toString()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fetchesAPeersCosignedCheckpoint(boolean isForked) throws IOException {
    if (isForked) {
      own.journals.appendBooking("a", PERIOD * 1_800_000, 1000, 10, 0);
    }
    own.publishPeriods(PERIOD);
    peer.publishPeriods(PERIOD);
    peer.runAudit();
    String peerKey = Files.readString(root.resolve("peer/state/cosigner.vkey"));
    String address = "localhost:" + findFreePort();
    var _ = own.runAudit();
    backdateCheckpoint(1);
    try (var _ = new CheckpointPublisher(root.resolve("peer/state"), address)) {
      String ownKey = Files.readString(root.resolve("own/state/cosigner.vkey"));
      assertOutput(own.runAudit("--peer", "http://" + address, ownKey), 1, "no cosignature of");

      AuditResult result = own.runAudit("--peer", "http://" + address, peerKey);

      assertOutput(result, isForked ? 1 : 0, isForked ? "ALARM fork: another party" : "");
      own.publishPeriods(PERIOD + 1);
      assertEquals(
          isForked ? 1 : 0, own.runAudit("--peer", "http://" + address, peerKey).exitCode());
      backdateCheckpoint(2);
      assertOutput(
          own.runAudit("--peer", "http://" + address, peerKey),
          1,
          "ALARM witness: http://" + address + " has not cosigned seal " + (isForked ? 1 : 2));
    }
  }

  @Test
  void twoAuditsOfOneHistoryShareAWitness() throws IOException {
    try (var witness = new MockWitness()) {
      for (int offset = 0; offset < 3; offset++) {
        own.publishPeriods(PERIOD + offset);
        peer.publishPeriods(PERIOD + offset);
        assertOutput(peer.runAudit(witness.getOptions()), 0, "");
        assertOutput(own.runAudit(witness.getOptions()), 0, "");
        backdateCheckpoint(offset + 1);
        assertOutput(own.runAudit(witness.getOptions()), 0, "");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, false, ALARM witness: http://localhost",
    "1, false, ALARM fork: witness witness.example has cosigned another history",
    "1, true, ALARM fork: witness witness.example has cosigned another history",
    "2, false, ALARM fork: witness witness.example has cosigned another history"
  })
  void aWitnessCosignsOnlyOneSideOfAFork(int ownEntryCount, boolean isFirstVersion, String alarm)
      throws IOException {
    for (int index = 0; index < ownEntryCount; index++) {
      own.journals.appendBooking("own-" + index, PERIOD * 1_800_000, 1000, 10, 0);
    }
    peer.journals.appendBooking("peer", PERIOD * 1_800_000, 1000, 10, 0);
    own.publishPeriods(PERIOD);
    peer.publishPeriods(PERIOD);
    var _ = own.runAudit();
    backdateCheckpoint(1);
    try (var witness = new MockWitness()) {
      witness.isFirstVersion = isFirstVersion;
      assertOutput(peer.runAudit(witness.getOptions()), 0, "");
      assertOutput(own.runAudit(witness.getOptions()), 1, alarm);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "localhost:1, a+00000000+AAAA, expected an http:// or https:// URL",
    "http://localhost:1, key, expected a verifier key as NAME+KEY_ID+BASE64",
    "http://localhost:1, a+00000000+AYqI4910CfGV/VLbLTy6XXLKZwm/HZQSG/N0iAG0D29c, but has type 1",
    "http://localhost:1, a+00000000+BIqI4910CfGV/VLbLTy6XXLKZwm/HZQSG/N0iAG0D29c, does not match"
  })
  void explainsABadWitnessOption(String url, String key, String message) throws IOException {
    assertOutput(own.runAudit("--witness", url, key), 2, message);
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

  private static void assertOutput(AuditResult result, int exitCode, String text) {
    assertEquals(exitCode, result.exitCode(), result.output());
    assertTrue(result.output().contains(text), result.output());
  }

  private static int findFreePort() throws IOException {
    try (var socket = new ServerSocket(0)) {
      return socket.getLocalPort();
    }
  }

  /** Makes the other parties' cosignatures of a seal overdue. */
  private void backdateCheckpoint(long sealNumber) throws IOException {
    Files.setLastModifiedTime(
        root.resolve("own/state/checkpoints/" + sealNumber + ".txt"), FileTime.fromMillis(0));
  }

  private int compareCheckpoints(String... files) {
    var output = new PrintWriter(new StringWriter());
    return VerifierCommand.createCommandLine()
        .setOut(output)
        .setErr(output)
        .execute(
            Stream.concat(
                    Stream.of("compare", "--trust=" + root.resolve("own/trusted-keys.pem")),
                    Stream.of(files))
                .toArray(String[]::new));
  }
}
