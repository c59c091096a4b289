package com.rubicell.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.node.cluster.NodeProcesses;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

final class BlockedLogTest {
  @Test
  void logsAndExitsWhileStandardErrorIsNotRead(@TempDir Path emptyDirectory) throws Exception {
    List<String> command =
        NodeProcesses.createJavaCommand(List.of(), BlockedLogTest.class.getName());
    command.add(emptyDirectory.toString());
    Process process = new ProcessBuilder(command).start();
    try {
      assertTrue(process.waitFor(1, TimeUnit.MINUTES), "the process waits for its log");
      assertEquals(2, process.exitValue());
    } finally {
      process.destroyForcibly();
    }
  }

  /** Logs more than the pipe and the queue hold, and then starts a node that must exit. */
  public static void main(String[] arguments) throws Exception {
    LoggingConfigurator.selectServerFormat();
    for (int index = 0; index < 50_000; index++) {
      LoggerFactory.getLogger(BlockedLogTest.class).warn("event {}", index);
    }
    NodeMain.main(arguments);
  }
}
