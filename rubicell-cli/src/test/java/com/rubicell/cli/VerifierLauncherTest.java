package com.rubicell.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code bin/run-verifier.sh} with a {@code java} that prints its arguments. */
final class VerifierLauncherTest {
  /** The jar has an old modification time, as it does after a release is unpacked. */
  private static final String SCRIPT =
      """
      set -e
      source "$0"
      JAVA_HOME=$PWD
      mkdir bin
      printf '#!/bin/sh\\necho "$@"\\n' >bin/java
      chmod +x bin/java
      touch -t 200001010000 release rubicell-verifier.jar
      touch -t "$1"01010000 "verifier-$(cksum <release | cut -d ' ' -f 1).aot"
      run_verifier "$PWD" verify
      """;

  @ParameterizedTest
  @CsvSource({"2001,false", "2099,true"})
  void usesOnlyACacheThatWasWrittenAfterTheJarsWereInstalled(
      String cacheYear, boolean isCacheExpected, @TempDir Path directory) throws IOException {
    String launcher = Path.of("../bin/run-verifier.sh").toAbsolutePath().toString();
    Process process =
        new ProcessBuilder("bash", "-c", SCRIPT, launcher, cacheYear)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertTrue(output.contains("VerifierMain verify"), output);
    assertEquals(isCacheExpected, output.contains("-XX:AOTCache="), output);
  }
}
