package com.rubicell.verifier;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.verifier.command.VerifierCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;

/** The exit code and combined output of a verifier command that ran in this process. */
record VerifierRun(int exitCode, String output) {
  static VerifierRun runCommand(Object... arguments) {
    var output = new StringWriter();
    var writer = new PrintWriter(output);
    int exitCode =
        VerifierCommand.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(Arrays.stream(arguments).map(Object::toString).toArray(String[]::new));
    return new VerifierRun(exitCode, output.toString());
  }

  void assertResult(int expectedExitCode, String expectedOutputPart) {
    assertEquals(expectedExitCode, exitCode, output);
    assertTrue(
        output.contains(expectedOutputPart), "expected '" + expectedOutputPart + "' in " + output);
    assertFalse(output.contains("\tat "), output);
  }
}
