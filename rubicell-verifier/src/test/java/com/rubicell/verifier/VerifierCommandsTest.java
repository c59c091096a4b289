package com.rubicell.verifier;

import static com.rubicell.verifier.VerifierRun.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.EntryHeader;
import com.rubicell.settlement.Ruleset;
import com.rubicell.vectors.VectorWriter;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.BundleReplay;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class VerifierCommandsTest {
  @TempDir private Path directory;
  private Path trustFile;
  private List<Path> bundles;
  private Path correction;

  @BeforeEach
  void writeBundles() throws IOException {
    bundles = VectorWriter.writeVector("pay-as-instructed", directory);
    correction = bundles.getLast();
    trustFile = directory.resolve("trusted-keys.pem");
  }

  @Test
  void totalsTheLatestRevisionsOfASpan() {
    verifyBundles(correction.getParent())
        .assertResult(
            0,
            "3 statements of 2 periods. Latest revisions as of seal 2: net 40.29 GBP, 241 of 3600");
  }

  @Test
  void reportsARevisionThatALaterSealYields() {
    runCommand("verify", bundles.get(0), bundles.get(1), "--trust", trustFile)
        .assertResult(1, "withheld revision: by seal 2, period 911698");
  }

  @Test
  void examinesABundleInASubdirectory() throws IOException {
    Path root = correction.getParent();
    Path nestedBundle =
        Files.move(
            correction,
            Files.createDirectories(root.resolve("downloads/latest"))
                .resolve(correction.getFileName()));
    Files.createDirectories(root.resolve("__MACOSX/911698-r0/seals"));
    verifyBundles(root).assertResult(0, "3 statements of 2 periods");

    Files.delete(nestedBundle.resolve("statement.json"));
    verifyBundles(root).assertResult(1, "statement.json");
  }

  @ParameterizedTest
  @EnumSource(Verifier.class)
  void examinesABundleBelowANameThatIsNotUtf8(Verifier verifier) throws IOException {
    Path root = correction.getParent();
    Path directory = Files.createDirectory(Path.of(URI.create(root.toUri() + "f%E9vrier")));
    Path bundle = Files.move(correction, directory.resolve(correction.getFileName()));
    verifier.verifyBundles(root, "--trust", trustFile).assertResult(0, "3 statements of 2 periods");

    Files.delete(bundle.resolve("statement.json"));
    verifier.verifyBundles(root, "--trust", trustFile, "--json").assertResult(1, "\"failures\"");
  }

  @ParameterizedTest
  @EnumSource(Verifier.class)
  void examinesABundleInsideAnother(Verifier verifier) throws IOException {
    Path root = correction.getParent();
    Path bundle =
        Files.move(correction, root.resolve("911698-r0").resolve(correction.getFileName()));
    verifier.verifyBundles(root, "--trust", trustFile).assertResult(0, "3 statements of 2 periods");

    Files.delete(bundle.resolve("statement.json"));
    verifier.verifyBundles(root, "--trust", trustFile).assertResult(1, "statement.json");
  }

  @ParameterizedTest
  @ValueSource(strings = {"911698-r0/seals", "911698-r0/seals/1", ".downloads"})
  void examinesABundleBelowSealsOrADotDirectory(String parentPath) throws IOException {
    Path root = correction.getParent();
    Path parent = Files.createDirectories(root.resolve(parentPath));
    Path bundle = Files.move(correction, parent.resolve(correction.getFileName()));
    for (Verifier verifier : Verifier.values()) {
      verifier
          .verifyBundles(root, "--trust", trustFile)
          .assertResult(0, "3 statements of 2 periods");
    }

    Files.delete(bundle.resolve("statement.json"));
    for (Verifier verifier : Verifier.values()) {
      verifier.verifyBundles(root, "--trust", trustFile).assertResult(1, "statement.json");
    }
  }

  @ParameterizedTest
  @EnumSource(Verifier.class)
  void skipsSnapshotsTrashAndInaccessibleDotFiles(Verifier verifier) throws IOException {
    Path root = correction.getParent();
    for (String name : List.of(".snapshot", ".snapshots", ".snap", ".zfs", ".Trash-1000")) {
      Files.createDirectories(root.resolve(name).resolve("911698-r0/seals"));
    }
    Files.createSymbolicLink(root.resolve(".#notes.txt"), root.resolve("absent"));
    Files.createSymbolicLink(
        Files.createDirectories(root.resolve(".venv/bin")).resolve("python"),
        root.resolve("absent"));

    verifier.verifyBundles(root, "--trust", trustFile).assertResult(0, "3 statements of 2 periods");
  }

  @ParameterizedTest
  @EnumSource(Verifier.class)
  void failsOnALinkWhoseTargetIsMissing(Verifier verifier) throws IOException {
    Path root = correction.getParent();
    Files.createSymbolicLink(correction.resolve("unused"), root.resolve("unmounted"));
    verifier.verifyBundles(root, "--trust", trustFile).assertResult(0, "3 statements of 2 periods");

    Files.createSymbolicLink(root.resolve("february"), root.resolve("unmounted"));
    verifier.verifyBundles(root, "--trust", trustFile).assertResult(1, "february");
  }

  @Test
  void followsALinkToADirectoryButNotACycle(@TempDir Path volume) throws IOException {
    Path root = correction.getParent();
    Files.move(correction, volume.resolve(correction.getFileName()));
    Files.createSymbolicLink(
        Files.createDirectories(root.resolve("2027")).resolve("february"), volume);
    Files.createSymbolicLink(volume.resolve("cycle"), root);
    verifyBundles(root).assertResult(0, "3 statements of 2 periods");
  }

  @Test
  void acceptsOnlyPinnedRulesets() {
    runCommand(
            "verify",
            correction,
            "--trust",
            trustFile,
            "--ruleset",
            Ruleset.createDefault(1, 60).computeDigest())
        .assertResult(0, "OK");
    runCommand(
            "verify",
            correction,
            "--trust",
            trustFile,
            "--ruleset",
            Ruleset.createDefault(1, 30).computeDigest())
        .assertResult(1, "is not among the pinned");
  }

  @Test
  void exitsWithTwoForBadUsage() {
    runCommand("verify", correction).assertResult(2, "--trust");
    verifyBundles(directory.resolve("absent")).assertResult(2, "absent is not a directory");
    runCommand("verify", correction, "--trust", "absent.pem").assertResult(2, "absent.pem");
    runCommand("verify", correction, "--trust", trustFile, "--ruleset", "12")
        .assertResult(2, "--ruleset");
    runCommand("explain", correction, "--battery", "absent").assertResult(2, "no id 'absent'");
  }

  @Test
  void rejectsAFlippedBitInEveryByteOfTheReplayedFiles() throws IOException {
    for (Path file : listReplayedFiles()) {
      try (var content = new RandomAccessFile(file.toFile(), "rw")) {
        for (int offset = 0; offset < content.length(); offset++) {
          flipBit(content, offset);
          String message =
              assertThrows(
                      VerificationException.class,
                      new BundleReplay(correction, 1)::replayStatement,
                      file + " byte " + offset)
                  .getMessage();
          flipBit(content, offset);
          if (file.endsWith("1/journal-0.headers")) {
            String entryName = "journal 0 entry " + (offset / EntryHeader.BYTES + 1);
            assertTrue(message.contains("the header of " + entryName + " was altered"), message);
          } else if (file.endsWith("2/journal-1-period-911698.payloads")) {
            assertTrue(message.contains("the payload of journal 1 entry 2 was altered"), message);
          }
        }
      }
    }
    verifyBundles(correction).assertResult(0, "OK");
  }

  @Test
  void namesAFileThatIsTruncatedOversizedOrMissing() throws IOException {
    for (Path file : listReplayedFiles()) {
      String fileName = file.getFileName().toString();
      byte[] original = Files.readAllBytes(file);
      for (int length : List.of(0, original.length / 2, original.length - 1, original.length + 1)) {
        Files.write(file, Arrays.copyOf(original, length));
        verifyBundles(correction).assertResult(1, fileName);
      }
      try (var sparseFile = new RandomAccessFile(file.toFile(), "rw")) {
        sparseFile.setLength(5L << 30);
      }
      verifyBundles(correction).assertResult(1, fileName);
      Files.delete(file);
      verifyBundles(correction.getParent()).assertResult(1, fileName);
      Files.write(file, original);
    }
  }

  @Test
  void rejectsAnEmptyBundleInASpan() throws IOException {
    Files.createDirectory(correction.resolveSibling("911700-r0"));
    for (Verifier verifier : Verifier.values()) {
      verifier
          .verifyBundles(correction.getParent(), "--trust", trustFile)
          .assertResult(1, "911700-r0");
    }
  }

  @Test
  void reportsTheFirstDifferenceAndAnUnknownFormat() throws IOException {
    Path file = correction.resolve("statement.json");
    String original = Files.readString(file);
    Files.writeString(file, original.replace("\"4013\"", "\"4014\""));
    verifyBundles(correction)
        .assertResult(
            1,
            "/regions/0/pay_as_instructed/lines/0/amount_pence is \"4014\", but the replay gives \"4013\"");
    Files.writeString(file, original.replace("statement/1", "statement/4"));
    verifyBundles(correction).assertResult(1, "but was rubicell-statement/4");
  }

  @Test
  void explainsALineDownToItsReadings() {
    runCommand("explain", correction, "--csv")
        .assertResult(0, "north,241,1800,716900000,0,0,4029\n");
    assertEquals(
        """
        line,instruction_id,price_per_mwh,volume_j,delivered_j,amount_pence
        instruction,A,160.00000,903000000,885000000,4013
        instruction,B,-10.50000,-180000091,-168100000,53
        non_delivery,,,8900089,,-37
        """,
        runCommand("explain", correction, "--region", "north", "--csv").output());
    runCommand("explain", correction, "--instruction", "A")
        .assertResult(0, "150500  6000000 W at 0 ms");
    runCommand("explain", correction, "--instruction", "A", "--csv")
        .assertResult(0, "battery-0,north,150,885000000,0\n");
    runCommand("explain", correction, "--battery", "battery-0", "--csv")
        .assertResult(0, "2022-01-01T17:01:01Z,5900000,attributed,A,5,1,2,1\n");
  }

  private VerifierRun verifyBundles(Path input) {
    return runCommand("verify", input, "--trust", trustFile);
  }

  private List<Path> listReplayedFiles() throws IOException {
    try (Stream<Path> files = Files.walk(correction.resolve("seals"))) {
      return Stream.concat(
              files.filter(Files::isRegularFile),
              Stream.of("statement.json", "batteries.csv").map(correction::resolve))
          .toList();
    }
  }

  private static void flipBit(RandomAccessFile file, int offset) throws IOException {
    file.seek(offset);
    int value = file.read();
    file.seek(offset);
    file.write(value ^ (1 << (offset % Byte.SIZE)));
  }
}
