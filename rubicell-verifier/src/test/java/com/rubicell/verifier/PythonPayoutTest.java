package com.rubicell.verifier;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.rubicell.settlement.statement.Statement;
import com.rubicell.testkit.PythonVerifier;
import com.rubicell.vectors.VectorWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares {@code rubicell payout} with {@code payout.py}, which follows the specification. */
class PythonPayoutTest {
  private static final List<String> PERCENTS = List.of("0", "12.5", "20", "33.33", "99.99");

  @TempDir Path directory;

  /** Only the homes of {@code corrections-} deliver their levels, and have meter corrections. */
  static Stream<Arguments> listVectors() {
    return LongStream.rangeClosed(1, Long.getLong("rubicell.seedCount", 4))
        .boxed()
        .flatMap(
            seed -> Stream.of("payout-", "corrections-").map(name -> Arguments.of(name, seed)));
  }

  @ParameterizedTest(name = "{0}{1}")
  @MethodSource("listVectors")
  void writesTheSameFilesBeforeAndAfterCorrections(String prefix, long seed) throws IOException {
    List<Path> bundles = VectorWriter.writeVector(prefix + seed, directory);
    String percent = PERCENTS.get((int) (seed % PERCENTS.size()));
    long earlierSeal = readSealNumber(bundles.getLast()) / 2;
    List<Path> earlierBundles =
        bundles.stream().filter(bundle -> readSealNumber(bundle) <= earlierSeal).toList();

    compareRuns(earlierBundles, "first", "--aggregator-percent", percent, "--rule", "pro-rata/1");
    Path previous = directory.resolve("first-java");
    compareRuns(bundles, "second", "--aggregator-percent", percent, "--previous", previous);
  }

  @Test
  void refusesAnEarlierRunWithOtherTermsOrLaterRevisions() throws IOException {
    List<Path> bundles = VectorWriter.writeVector("pay-as-instructed-4", directory);
    compareRuns(bundles, "first", "--aggregator-percent", "20");
    Path previous = directory.resolve("first-java");

    runPython(bundles, "second", "--aggregator-percent", "21", "--previous", previous)
        .assertResult(1, "aggregator_share_bp is 2000, expected 2100");
    runPython(bundles.subList(0, 1), "second", "--aggregator-percent", "20", "--previous", previous)
        .assertResult(1, "no bundle has revision 1");
    assertFalse(Files.exists(directory.resolve("second")));
  }

  private static long readSealNumber(Path bundle) {
    try {
      return Statement.parse(Files.readAllBytes(bundle.resolve("statement.json"))).seal().number();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void compareRuns(List<Path> bundles, String name, Object... options) throws IOException {
    VerifierRun javaRun =
        VerifierRun.runCommand(
            createArguments("payout", bundles, name + "-java", options).toArray());
    // The specification allows this refusal. No default seed has such amounts.
    assumeFalse(javaRun.output().contains("exceeds 92,000,000 GBP"));
    javaRun.assertResult(0, "");
    runPython(bundles, name + "-python", options).assertResult(0, "Wrote");
    for (String fileName : List.of("payout.csv", "payout.json")) {
      assertEquals(
          Files.readString(directory.resolve(name + "-python").resolve(fileName)),
          Files.readString(directory.resolve(name + "-java").resolve(fileName)),
          name + " " + fileName);
    }
  }

  private VerifierRun runPython(List<Path> bundles, String outputName, Object... options) {
    var command = new ArrayList<>(List.of("python3"));
    Path script = PythonVerifier.DIRECTORY.resolve("payout.py");
    command.addAll(createArguments(script, bundles, outputName, options));
    return Verifier.runPython(new ProcessBuilder(command));
  }

  private List<String> createArguments(
      Object command, List<Path> bundles, String outputName, Object... options) {
    Path trustFile = directory.resolve("trusted-keys.pem");
    return Stream.of(
            List.of(command, "--trust", trustFile, "--output", directory.resolve(outputName)),
            bundles,
            List.of(options))
        .flatMap(List::stream)
        .map(Object::toString)
        .toList();
  }
}
