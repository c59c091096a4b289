package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RevocationClockTest {
  @Test
  void revokesRecentCertificatesThroughAnApiNodeWhoseClockIsBehind(@TempDir Path directory)
      throws Exception {
    long issueSecond = Instant.now().getEpochSecond();
    try (LocalCluster cluster = TestCluster.createCluster(directory, _ -> {});
        ApiClient client = cluster.getDirectory().createApiClient(AccessRole.ADMINISTRATOR)) {
      Files.write(
          cluster.getDirectory().getNodeDirectory(NodeId.parse("api-0")).resolve("jvm.options"),
          List.of("-Drubicell.initialClockOffsetMillis=-1800000"),
          StandardOpenOption.APPEND);
      cluster.start();
      cluster.waitUntilReady(Duration.ofMinutes(2));
      ObjectNode body = JsonNodeFactory.instance.objectNode().put("identity", "operator:former");

      long defaultSecond = revokeIdentity(client, body);

      assertTrue(defaultSecond >= issueSecond, defaultSecond + " precedes " + issueSecond);
      assertEquals(issueSecond, revokeIdentity(client, body.put("issued_until", issueSecond)));
    }
  }

  /** Returns the answer's issued_until. */
  private static long revokeIdentity(ApiClient client, ObjectNode body) throws Exception {
    return SettlingCluster.waitForValue(
        "the revocation",
        () -> Optional.of(client.postJson("/v1/revocations", body).get("issued_until").asLong()));
  }
}
