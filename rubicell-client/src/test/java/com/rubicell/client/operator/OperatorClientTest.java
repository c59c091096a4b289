package com.rubicell.client.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.rubicell.client.operator.InstructionResult.Status;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class OperatorClientTest {
  @Test
  void reportsNoRefusalOfAPossibleRepetitionThatReachedNoLeader() throws Exception {
    try (var closedPort = new Socket()) {
      closedPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      try (var apiClient =
          new ApiClient(
              List.of(URI.create("http://localhost:" + closedPort.getLocalPort())),
              Optional.empty())) {
        var client = new OperatorClient(apiClient);
        assertEquals(
            Status.UNRESOLVED,
            client
                .submit(
                    OperatorInstruction.createCease(
                        "old", Instant.now().minusSeconds(60), List.of("*")))
                .get()
                .status());
        assertEquals(
            Status.REFUSED,
            client
                .submit(OperatorInstruction.createCease("new", Instant.now(), List.of("*")))
                .get()
                .status());
      }
    }
  }

  @Test
  void refusesAnEmptyListOfRegions() {
    assertThrows(
        IllegalArgumentException.class,
        () -> OperatorInstruction.createCease("cease", Instant.EPOCH, List.of()));
  }
}
