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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ExampleHandshakeTest {
  private static final int TLS_HANDSHAKE_RECORD = 0x16;

  /** The IPv6 address is the IPv4 loopback's, because a machine may have no other. */
  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "[::ffff:127.0.0.1]"})
  void leavesAGatewayThatNeverAnswersItsHandshake(String host, @TempDir Path directory)
      throws Exception {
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
                  host + ":" + alternative.getLocalPort(),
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
