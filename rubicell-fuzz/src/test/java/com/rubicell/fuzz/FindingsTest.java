package com.rubicell.fuzz;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rubicell.testkit.PythonVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays inputs without Jazzer. */
class FindingsTest {
  @TempDir private Path directory;

  static List<Path> listFindings() throws IOException {
    try (Stream<Path> paths = Files.walk(Path.of("findings"))) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFindings")
  void handlesAnInputThatOnceFailed(Path finding) throws IOException {
    String name = finding.getParent().getFileName().toString();
    assumeTrue(
        !name.equals("verifiers") || PythonVerifier.isAvailable(), PythonVerifier.SKIP_REASON);
    FuzzTarget target = FuzzMain.createTarget(name, directory);
    assertDoesNotThrow(() -> target.checkInput(Files.readAllBytes(finding)));
  }

  /** A target whose seeds are refused would exercise only the first checks of its parsers. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "entries",
        "columns",
        "messages",
        "snapshots",
        "mqtt",
        "battery",
        "trust",
        "bundles",
        "journals"
      })
  void acceptsMostSeeds(String name) throws IOException {
    FuzzTarget target = FuzzMain.createTarget(name, directory);
    List<byte[]> seeds = target.createSeeds();
    int acceptedCount = 0;
    for (byte[] seed : seeds) {
      acceptedCount += target.checkInput(seed) ? 1 : 0;
    }
    assertTrue(2 * acceptedCount > seeds.size(), acceptedCount + " of " + seeds.size());
  }
}
