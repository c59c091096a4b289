package com.rubicell.system;

import static com.rubicell.system.CommandResult.runRubicell;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

final class DemoTest {
  @Test
  void printsASummaryAndLeavesNoProcessWhenTerminated(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Process demo =
        CommandResult.createRubicellProcess("demo", "--keep-running", "--data-dir=" + directory)
            .redirectErrorStream(true)
            .start();
    List<ProcessHandle> children;
    try {
      String output =
          demo.inputReader()
              .lines()
              .takeWhile(line -> !line.startsWith("Running until"))
              .collect(Collectors.joining("\n"));
      assertTrue(
          output.contains(" 0 violations") && output.contains("Leader pause  dispatch-"), output);
      assertTrue(output.matches("(?s).*Login link +https://[0-9.:]+/#login=\\S{43}\n.*"), output);
      children = demo.descendants().toList();
      assertEquals(18, children.size(), output);
    } finally {
      // SIGTERM runs the same shutdown hooks as SIGINT, which a background job ignores.
      demo.destroy();
    }
    assertTrue(demo.waitFor(1, TimeUnit.MINUTES));
    assertEquals(List.of(), children.stream().filter(ProcessHandle::isAlive).toList());
    runRubicell(
            "verify",
            directory.resolve("bundles"),
            "--trust",
            directory.resolve("trusted-keys.pem"))
        .requireSuccess();
  }
}
