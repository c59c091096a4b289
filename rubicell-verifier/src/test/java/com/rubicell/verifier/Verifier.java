package com.rubicell.verifier;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rubicell.testkit.PythonVerifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;

/** The two implementations of the specification, which take the same arguments. */
enum Verifier {
  JAVA,
  PYTHON;

  VerifierRun verifyBundles(Object... arguments) {
    return this == JAVA
        ? VerifierRun.runCommand(Stream.concat(Stream.of("verify"), Stream.of(arguments)).toArray())
        : runPython(PythonVerifier.createProcess(arguments));
  }

  /** Skips the test if the Python verifier cannot run. */
  static VerifierRun runPython(ProcessBuilder command) {
    assumeTrue(PythonVerifier.isAvailable(), PythonVerifier.SKIP_REASON);
    try {
      Process process = command.redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      return new VerifierRun(process.onExit().join().exitValue(), output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
