package com.rubicell.system;

import static com.rubicell.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import com.rubicell.transport.AccessRole;
import com.rubicell.transport.CertificateAuthority;
import com.rubicell.transport.Credentials;
import com.rubicell.transport.Identity;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks on one running cluster which machines, disks and certificates its nodes accept. */
class NodeIdentityTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final NodeId API = NodeId.parse("api-0");

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void refusesAnOldMachineThatBootsAfterItsReplacement() throws Exception {
    NodeId node = NodeId.parse("dispatch-2");
    Path nodeDirectory = cluster.getDirectory().getNodeDirectory(node);
    cluster.killNode(node);
    Path oldMachine = directory.resolve("old-machine");
    copyDirectory(nodeDirectory, oldMachine);
    cluster.wipeDisk(node);
    cluster.startNode(node);
    cluster.waitUntilReady(TIMEOUT);

    cluster.killNode(node);
    Path replacement = Files.move(nodeDirectory, directory.resolve("replacement"));
    Files.move(oldMachine, nodeDirectory);
    cluster.startNode(node);
    waitForLogText(NodeId.parse("dispatch-0"), "the installation of dispatch-2 from");
    waitForLogText(node, "stop the old machine");
    assertFalse(cluster.fetchStatus(List.of(node)).isReady(node));

    cluster.killNode(node);
    Files.move(nodeDirectory, oldMachine);
    Files.move(replacement, nodeDirectory);
    cluster.wipeDisk(node); // The old disk alone is accepted in the new machine, and catches up.
    Files.move(oldMachine.resolve("data"), nodeDirectory.resolve("data"));
    cluster.startNode(node);
    cluster.waitUntilReady(TIMEOUT);
  }

  @Test
  void refusesTheDataOfARehearsalClusterWithOrWithoutItsMarker() throws Exception {
    NodeId node = NodeId.parse("dispatch-1");
    Path rehearsalData;
    try (LocalCluster rehearsal =
        LocalCluster.create(directory.resolve("rehearsal"), cluster.getSettings(), 1, 1, false)) {
      for (NodeId replica : rehearsal.getSettings().getDispatchReplicas()) {
        Files.copy(
            cluster.getDirectory().getNodeDirectory(replica).resolve("jvm.options"),
            rehearsal.getDirectory().getNodeDirectory(replica).resolve("jvm.options"),
            StandardCopyOption.REPLACE_EXISTING);
        rehearsal.startNode(replica);
      }
      rehearsal.waitUntilReady(TIMEOUT);
      rehearsalData = rehearsal.getDirectory().getDataDirectory(node);
    }
    Path data = cluster.getDirectory().getDataDirectory(node);
    cluster.killNode(node);
    cluster.wipeDisk(node);
    Files.move(rehearsalData, data);
    assertStartFails(node, "holds the data of another cluster");

    try (var markers = Files.newDirectoryStream(data, "cluster-authority-*")) {
      Files.delete(markers.iterator().next()); // Format version 1 wrote no marker.
    }
    assertStartFails(node, "shares no entry with those of");

    cluster.wipeDisk(node);
    cluster.startNode(node);
    cluster.waitUntilReady(TIMEOUT);
  }

  @Test
  void closesAnOperatorsConnectionWhenItsCertificateExpires() throws Exception {
    try (ApiClient client = createOperator("expiring", Duration.ofSeconds(8))) {
      assertEquals(200, client.get("/v1/regions").status());
      waitForLogText(API, "the certificate of operator:expiring expired");
      assertTrue(isRefused(client));
    }
  }

  @Test
  void revokesAnIdentityWithAllItsCertificatesButNotALaterOne() throws Exception {
    try (ApiClient first = createOperator("room", Duration.ofDays(1));
        ApiClient renewed = createOperator("room", Duration.ofDays(1))) {
      assertFalse(isRefused(first) || isRefused(renewed));
      String output =
          TestCluster.runCommand(cluster, "certificate", "revoke", "operator:room")
              .requireSuccess();
      assertTrue(output.startsWith("Revoked every certificate of operator:room"), output);
      waitUntil("both are refused", () -> isRefused(first) && isRefused(renewed));

      cluster.killNode(API);
      cluster.startNode(API);
      cluster.waitUntilReady(TIMEOUT);
      assertEquals(403, first.get("/v1/regions").status());
    }
    try (ApiClient replacement = createOperator("room", Duration.ofDays(1))) {
      assertEquals(200, replacement.get("/v1/regions").status());
    }
  }

  @Test
  void refusesASerialNumberThatTheAuthorityCannotHaveIssued() throws Exception {
    try (ApiClient client = cluster.getDirectory().createApiClient(AccessRole.ADMINISTRATOR)) {
      byte[] body = "{\"serial_number\": \"abc\"}".getBytes(StandardCharsets.UTF_8);
      assertEquals(400, client.send("POST", "/v1/revocations", "application/json", body).status());
    }
  }

  private static boolean isRefused(ApiClient client) {
    try {
      return client.get("/v1/regions").status() == 403;
    } catch (IOException e) {
      return true;
    }
  }

  private static ApiClient createOperator(String name, Duration validity) throws IOException {
    var authority = CertificateAuthority.load(cluster.getDirectory().getAuthorityDirectory());
    KeyPair keys = CertificateAuthority.generateKeyPair();
    X509Certificate certificate =
        authority.issueCertificate(
            new Identity(AccessRole.OPERATOR, name), keys.getPublic(), List.of(), validity);
    return new ApiClient(
        cluster.getDirectory().getApiEndpoints(),
        Optional.of(new Credentials(authority.getCertificate(), certificate, keys.getPrivate())));
  }

  private static void assertStartFails(NodeId node, String expectedText) throws Exception {
    cluster.startNode(node);
    waitUntil(node + " exits", () -> !cluster.getProcesses().get(node).isAlive());
    waitForLogText(node, expectedText);
  }

  private static void waitForLogText(NodeId node, String text) throws Exception {
    waitUntil(
        node + " logs '" + text + "'",
        () -> Files.readString(cluster.getDirectory().getLogFile(node)).contains(text));
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
