package com.rubicell.loadtest.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.abort;

import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Identity;
import com.rubicell.testkit.ExampleBattery;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ExampleHandshakeTest {
  private static final int TLS_HANDSHAKE_RECORD = 0x16;

  @Test
  void leavesAGatewayThatNeverAnswersItsHandshake(@TempDir Path directory) throws Exception {
    String python =
        ExampleBattery.findInterpreter().orElseGet(() -> abort(ExampleBattery.SKIP_REASON));
    Path credentials = directory.resolve("b1");
    CertificateAuthority.create(directory, "test")
        .issueCredentials(new Identity(AccessRole.BATTERY, "b1"), List.of())
        .save(credentials);
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var alternative = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      alternative.setSoTimeout(30_000);
      Process battery =
          new ProcessBuilder(
                  python,
                  ExampleBattery.SCRIPT.toString(),
                  "b1",
                  "127.0.0.1:" + silent.getLocalPort(),
                  "127.0.0.1:" + alternative.getLocalPort(),
                  "--credentials=" + credentials)
              .start();
      try (Socket socket = alternative.accept()) {
        assertEquals(TLS_HANDSHAKE_RECORD, socket.getInputStream().read());
      } finally {
        battery.destroyForcibly();
      }
    }
  }
}
