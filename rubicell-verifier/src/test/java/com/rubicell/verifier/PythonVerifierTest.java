package com.rubicell.verifier;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.testkit.PythonVerifier;
import com.rubicell.vectors.VectorWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PythonVerifierTest {
  static Stream<String> listVectorNames() {
    return LongStream.rangeClosed(1, Long.getLong("rubicell.seedCount", 4))
        .mapToObj(seed -> Long.toString(100 + seed))
        .flatMap(
            name ->
                Stream.of(
                        "",
                        "spans-",
                        "reversals-",
                        "baselines-",
                        "homes-",
                        "corrections-",
                        "rebalanced-",
                        "own-use-",
                        "revised-",
                        "offline-")
                    .map(prefix -> prefix + name));
  }

  /** Few seeds have reversals worth a penny: 4 and 8 pay them, 9 does not, and 264 pays a part. */
  @ParameterizedTest(name = "{0}")
  @MethodSource("listVectorNames")
  @ValueSource(
      strings = {"peak-120-20", "reversals-4", "reversals-8", "reversals-9", "reversals-264"})
  void computesTheSameBytesAsTheJavaVerifier(String name, @TempDir Path directory)
      throws IOException {
    List<Path> bundles = VectorWriter.writeVector(name, directory);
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
