package com.rubicell.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.audit.AuditMain;
import com.rubicell.node.cluster.NodeProcesses;
import com.rubicell.verifier.VerifierMain;
import java.io.File;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ExitStatusTest {
  @Test
  void exitsWithUnknownOutcomeIfARepetitionReachesNoLeader() throws Exception {
    try (var closedPort = new Socket()) {
      closedPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      String[] arguments = {
        "dispatch",
        "send",
        "--regions=north",
        "--cease",
        "--id=repeated",
        "--issued-at=" + Instant.now(),
        "--api=http://127.0.0.1:" + closedPort.getLocalPort()
      };
      assertEquals(3, Main.createCommandLine(arguments).execute(arguments));
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {Main.class, VerifierMain.class, AuditMain.class})
  void failsIfStandardOutputCannotBeWritten(Class<?> mainClass) throws Exception {
    List<String> command = NodeProcesses.createJavaCommand(List.of(), mainClass.getName());
    command.add("--help");
    Process process = new ProcessBuilder(command).redirectOutput(new File("/dev/full")).start();
    String errorOutput = new String(process.getErrorStream().readAllBytes(), UTF_8);
    assertEquals(74, process.waitFor(), errorOutput);
    assertTrue(errorOutput.contains("standard output"), errorOutput);
  }
}
