package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.cli.Main;
import com.rubicell.node.cluster.NodeProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The exit status and output of a {@code rubicell} command that ran in its own process. */
public record CommandResult(int exitStatus, String standardOutput, String standardError) {
  private static final int TIMEOUT_MINUTES = 6;

  /** Runs {@code rubicell} with the string form of each argument. */
  public static CommandResult runRubicell(Object... arguments)
      throws IOException, InterruptedException {
    return runProcess(createRubicellProcess(arguments));
  }

  /** Runs any program to completion. */
  public static CommandResult runProcess(ProcessBuilder builder)
      throws IOException, InterruptedException {
    Path output = Files.createTempFile("rubicell-output", ".txt");
    Path error = Files.createTempFile("rubicell-error", ".txt");
    Process process = builder.redirectOutput(output.toFile()).redirectError(error.toFile()).start();
    try {
      boolean hasExited = process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES);
      assertTrue(hasExited, "the command timed out: " + Files.readString(error));
      return new CommandResult(
          process.exitValue(), Files.readString(output), Files.readString(error));
    } finally {
      process.destroy();
      Files.delete(output);
      Files.delete(error);
    }
  }

  public static ProcessBuilder createRubicellProcess(Object... arguments) {
    List<String> command =
        NodeProcesses.createJavaCommand(List.of("-XX:TieredStopAtLevel=1"), Main.class.getName());
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    return new ProcessBuilder(command);
  }

  /** Asserts exit status 0 and returns the standard output. */
  public String requireSuccess() {
    assertEquals(0, exitStatus, standardOutput + standardError);
    return standardOutput;
  }
}
