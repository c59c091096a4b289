package com.rubicell.vectors;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.testkit.PythonVerifier;
import com.rubicell.verifier.BundleVerifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PythonVerifierTest {
  static LongStream generateSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("rubicell.seedCount", 4)).map(seed -> 100 + seed);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void computesTheSameBytesAsTheJavaVerifier(long seed, @TempDir Path directory)
      throws IOException {
    List<Path> bundles = VectorWriter.writeVector(Long.toString(seed), directory);
    Path trustFile = directory.resolve("trusted-keys.pem");
    var javaVerifier = BundleVerifier.forTrustFile(trustFile, 1);
    VerifierRun run =
        Verifier.PYTHON.verifyBundles(directory.resolve("bundles"), "--trust", trustFile);

    run.assertResult(0, "OK: " + bundles.size() + " statements");
    assertEquals(
        bundles.stream()
            .map(
                bundle ->
                    javaVerifier.verifyBundle(bundle).claims().getLast().statementDigest().toHex())
            .sorted()
            .toList(),
        PythonVerifier.parseDigests(run.output()));
  }

  @Test
  void passesItsUnitTests() {
    var command =
        new ProcessBuilder("python3", "-m", "unittest", "discover", "--start-directory", "tests");
    Verifier.runPython(command.directory(PythonVerifier.DIRECTORY.toFile()))
        .assertResult(0, ".\n---");
  }
}
