package com.rubicell.system;

import static com.rubicell.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import com.rubicell.testkit.ExternalPrograms;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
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

    deleteMarker(data);
    assertStartFails(node, "holds the data of another cluster");

    deleteMarker(data.resolve("journal")); // Format version 1 wrote no marker.
    assertStartFails(node, "shares no entry with those of");

    cluster.wipeDisk(node);
    cluster.startNode(node);
    cluster.waitUntilReady(TIMEOUT);
  }

  private static void deleteMarker(Path markedDirectory) throws IOException {
    try (var markers = Files.newDirectoryStream(markedDirectory, "cluster-authority-*")) {
      Files.delete(markers.iterator().next());
    }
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
  void revokesAnIdentityWithAllItsCertificatesButNotALaterOne(@TempDir Path recorded)
      throws Exception {
    TestCluster.runCommand(
            cluster, "certificate", "issue", "--role=operator", "--name=room", "--output", recorded)
        .requireSuccess();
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

  @Test
  void issuesABatchOnlyForKeysThatConnect(@TempDir Path workspace) throws Exception {
    assumeTrue(ExternalPrograms.isInstalled("openssl"), "openssl is not on PATH");
    String script =
        """
        mkdir requests p256 p384 rsa pkcs1
        openssl ecparam -genkey -name prime256v1 -out p256/key.pem
        openssl genpkey -algorithm ec -pkeyopt ec_paramgen_curve:P-384 -out p384/key.pem
        openssl genpkey -algorithm rsa -out rsa/key.pem
        openssl genrsa -traditional -out pkcs1/key.pem
        create_request() { name=$1; shift; openssl req -new -nodes -subj /CN=any -out "requests/$name.csr" "$@"; }
        for key in p256 p384 rsa; do create_request $key -key $key/key.pem; done
        create_request pkcs1 -key pkcs1/key.pem -newhdr -sigopt rsa_padding_mode:pss
        create_request ed25519 -keyout unused -newkey ed25519
        create_request pss -keyout unused -newkey rsa-pss
        create_request p521 -keyout unused -newkey ec -pkeyopt ec_paramgen_curve:P-521
        """;
    CommandResult.runProcess(new ProcessBuilder("sh", "-ec", script).directory(workspace.toFile()))
        .requireSuccess();
    Path requests = workspace.resolve("requests");
    Path output = workspace.resolve("issued");
    Object[] arguments = {
      "certificate",
      "issue-batch",
      "--role=operator",
      "--days=3",
      "--requests",
      requests,
      "--output",
      output
    };

    String error = TestCluster.runCommand(cluster, arguments).standardError();
    assertTrue(error.contains("3 of 7 requests") && error.contains("but was secp521r1"), error);
    assertFalse(Files.exists(output));
    for (String name : List.of("ed25519", "pss", "p521")) {
      Files.delete(requests.resolve(name + ".csr"));
    }
    TestCluster.runCommand(cluster, arguments).requireSuccess();

    for (String name : List.of("p256", "p384", "rsa", "pkcs1")) {
      Path credentials = workspace.resolve(name);
      Files.copy(output.resolve("ca.pem"), credentials.resolve("ca.pem"));
      Files.copy(output.resolve(name + ".crt"), credentials.resolve("certificate.pem"));
      TestCluster.runCommand(cluster, "dispatch", "regions", "--credentials", credentials)
          .requireSuccess();
    }

    TestCluster.runCommand(cluster, "certificate", "renew", workspace.resolve("rsa"))
        .requireSuccess();
    CommandResult expiring =
        TestCluster.runCommand(cluster, "certificate", "list", "--expiring-days=30");
    assertEquals(1, expiring.exitStatus());
    assertEquals(
        List.of("identity", "operator:p256", "operator:p384", "operator:pkcs1"),
        expiring
            .standardOutput()
            .lines()
            .map(line -> line.substring(0, line.indexOf(',')))
            .sorted()
            .toList());
    String all = TestCluster.runCommand(cluster, "certificate", "list").requireSuccess();
    assertTrue(all.contains("operator:rsa,") && all.contains("node:api-0,"), all);
  }

  @Test
  void issuesAGatewaysRsaCertificateToo(@TempDir Path issued) throws Exception {
    TestCluster.runCommand(
            cluster, "certificate", "issue", "--role=node", "--name=gateway-0", "--output", issued)
        .requireSuccess();

    assertTrue(Files.exists(issued.resolve("rsa").resolve(Credentials.CERTIFICATE_FILE)));
  }

  @Test
  void createsNoKeyForAHolderThatKeepsItsOwn(@TempDir Path issued) throws Exception {
    Files.copy(
        cluster
            .getDirectory()
            .getCredentialsDirectory(AccessRole.VIEWER)
            .resolve(Credentials.CERTIFICATE_FILE),
        issued.resolve(Credentials.CERTIFICATE_FILE));
    CommandResult result = TestCluster.runCommand(cluster, "certificate", "renew", issued);
    assertTrue(result.standardError().contains("get a new request"), result.toString());
    assertFalse(Files.exists(issued.resolve(Credentials.KEY_FILE)));
  }

  @Test
  void describesEveryMetric() throws Exception {
    try (ApiClient client = cluster.getDirectory().createApiClient(AccessRole.VIEWER)) {
      for (NodeId node : cluster.getDirectory().getTopology().getNodes()) {
        var uri =
            URI.create(
                "https://127.0.0.1:"
                    + cluster.getDirectory().getTopology().getAdminAddress(node).getPort()
                    + "/metrics");
        String text =
            new String(
                client.sendAsync(uri, "GET", "", new byte[0], TIMEOUT).get().body(),
                StandardCharsets.UTF_8);
        assertTrue(text.contains("# HELP rubicell_"), text);
        assertEquals(
            List.of(), text.lines().filter(line -> line.matches("# HELP \\S+\\s*")).toList());
      }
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
    return new RetryingApiClient(
        cluster, new Credentials(authority.getCertificate(), certificate, keys.getPrivate()));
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
