package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rubicell.attestation.Receipt;
import com.rubicell.attestation.TrustFile;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.OperatorInstruction;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.node.cluster.AuthorityRotation;
import com.rubicell.node.cluster.CertificateInventory;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import com.rubicell.testkit.ExternalPrograms;
import com.rubicell.verifier.trust.TrustInputs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replaces every authority and a receipt key, with curl and Mosquitto as the device. */
class AuthorityRotationTest {
  private static final String SUBSCRIBE =
      "exec mosquitto_sub -V 5 -h 127.0.0.1 -p $MQTT_PORT --cafile ca.pem --cert certificate.pem --key key.pem -t v1/json/command -d";
  private static final String RENEW =
      """
      curl -sSf --retry 6 --cacert ca.pem -o new-ca.pem $EST/ca.pem && mv new-ca.pem ca.pem
      openssl req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /OU=battery/CN=home -keyout new-key.pem -out request.pem
      curl -sSf --retry 6 --cacert ca.pem --cert certificate.pem --key key.pem --data-binary @request.pem -o response $EST/.well-known/est/simplereenroll
      base64 -d response | openssl pkcs7 -inform DER -print_certs -out certificate.pem
      mv new-key.pem key.pem
      """;

  private static final String OLD_CONNECTION_STATUS =
      "'.\nbattery:home uses its old certificate at gateway-0\n";

  @TempDir Path root;
  private LocalCluster cluster;

  @Test
  void movesEveryoneAndThenRefusesTheOldAuthorities() throws Exception {
    assumeTrue(
        Stream.of("curl", "openssl", "mosquitto_sub").allMatch(ExternalPrograms::isInstalled),
        "curl, openssl or mosquitto_sub is not on PATH");
    try (LocalCluster created =
        TestCluster.createCluster(
            root, document -> document.withObjectProperty("cluster").put("period_s", 2))) {
      cluster = created;
      runCommand("certificate", "enable-renewal");
      cluster.start();
      cluster.waitUntilReady(Duration.ofMinutes(2));
      runCommand(
          "fleet",
          "import",
          Files.writeString(
              root.resolve("fleet.csv"),
              "battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh\nhome,north,5000,5000,9000\n"));
      Path device = root.resolve("device");
      runCommand("certificate", "issue", "--role=battery", "--name=home", "--output", device);
      runScript(device, RENEW).requireSuccess();
      sendCease();

      // It stays connected, so the status would list it unless it moved to its new certificate.
      try (ApiClient runningClient = cluster.getDirectory().createApiClient(AccessRole.OPERATOR);
          var executor = Executors.newVirtualThreadPerTaskExecutor()) {
        var isRotating = new AtomicBoolean(true);
        Future<?> telemetry = executor.submit(() -> readTelemetry(runningClient, isRotating));
        sendCease(runningClient);
        runningClient.getJson("/v1/regions");
        try {
          rotateAuthorities(device);
        } finally {
          isRotating.set(false);
        }
        telemetry.get();
        sendCease(runningClient);
        runningClient.getJson("/v1/regions");
      }

      rotateReceiptKey();
      restartCluster();
      verifyHistory(sendCease());
    }
  }

  private static boolean readTelemetry(ApiClient client, AtomicBoolean isRotating)
      throws Exception {
    try (var stream = new OperatorClient(client).openTelemetry(List.of(), OptionalLong.empty())) {
      while (isRotating.get()) {
        stream.awaitSample(Duration.ofMinutes(1));
      }
      return true;
    }
  }

  private void rotateAuthorities(Path device) throws Exception {
    assertRefused("move-nodes", "the next step is 'rubicell authority add'");
    assertRefused("retire", "no rotation is in progress");
    runCommand("authority", "add");
    waitForStatus("move-clients");
    Path viewerFile =
        cluster
            .getDirectory()
            .getCredentialsDirectory(AccessRole.VIEWER)
            .resolve("certificate.pem");
    String oldViewerCertificate = Files.readString(viewerFile);
    runCommand("authority", "move-clients");
    assertRefused("move-nodes", "battery:home has no certificate of the new authority");
    // The thief of the old key could have forged this device's certificate.
    TestCluster.waitUntil(
        "the api node has the new renewal authority",
        () -> runScript(device, RENEW).standardError().contains("403"));
    // As if the step had stopped between the viewer's key and its certificate.
    Files.writeString(viewerFile, oldViewerCertificate);
    runCommand("authority", "move-clients", "--not-leaked");

    String outgoingSerialNumber =
        new AuthorityRotation(cluster.getDirectory())
            .listAuthorities()
            .getLast()
            .getFirst()
            .getSerialNumber()
            .toString(16);
    Path oldDevice = root.resolve("old-device");
    runScript(device, "cp -r . " + oldDevice).requireSuccess();
    Process oldConnection = createScript(oldDevice, SUBSCRIBE).start();
    try {
      TestCluster.waitUntil(
          "the device has moved, but for its old connection",
          () ->
              runScript(device, RENEW).exitStatus() == 0
                  && runStatus().standardOutput().endsWith(OLD_CONNECTION_STATUS));
      assertRefused("move-nodes", "battery:home uses its old certificate");
      runCommand("authority", "move-nodes", "--force");
      TestCluster.waitUntil(
          "only the old connection is left",
          () -> runStatus().standardOutput().endsWith(OLD_CONNECTION_STATUS));
      sendCease();
      runCommand("authority", "retire", "--force");
      TestCluster.waitUntil("the old connection is closed", () -> !oldConnection.isAlive());
    } finally {
      oldConnection.destroy();
    }
    waitForStatus("No rotation is in progress");
    assertTrue(
        new CertificateInventory(cluster.getDirectory())
            .fetchRevocations()
            .listKeys()
            .contains(outgoingSerialNumber));
    assertTrue(runScript(device, SUBSCRIBE + " -E").requireSuccess().contains("CONNACK (0)"));
    Files.writeString(oldDevice.resolve("ca.pem"), Files.readString(device.resolve("ca.pem")));
    assertNotEquals(0, runScript(oldDevice, SUBSCRIBE + " -E").exitStatus());
    assertNotEquals(0, runScript(oldDevice, RENEW).exitStatus());
    for (NodeId node : cluster.getNodes()) {
      String log = Files.readString(cluster.getDirectory().getLogFile(node));
      assertFalse(
          log.matches("(?s).*closing the link with [^\\n]*is retired.*"), node + ": " + log);
    }
  }

  private void rotateReceiptKey() throws Exception {
    TrustFile oldTrustFile = TrustInputs.readTrustFile(cluster.getDirectory().getTrustFile());
    runCommand("statement", "rotate-key", "api-0");
    assertTrue(sendCease().isSignedBy(oldTrustFile));
    runCommand("statement", "rotate-key", "api-0", "--activate");
    TestCluster.waitUntil("the new key signs", () -> !sendCease().isSignedBy(oldTrustFile));
  }

  /** The data directories and the archive name the first authority. */
  private void restartCluster() throws Exception {
    cluster.close();
    cluster = LocalCluster.open(cluster.getDirectory().root());
    cluster.start();
    cluster.waitUntilReady(Duration.ofMinutes(2));
  }

  private void verifyHistory(Receipt lastReceipt) throws Exception {
    ClusterDirectory directory = cluster.getDirectory();
    try (var _ = cluster;
        ApiClient client = directory.createApiClient(AccessRole.AUDITOR)) {
      long sealNumber =
          SettlingCluster.waitForValue(
                  "the last receipt's statement",
                  () ->
                      Optional.of(
                          new StatementClient(client).getStatementOfEntry(lastReceipt.index())))
              .seal();
      NodeId settler = cluster.getSettings().getSettlers().getFirst();
      TestCluster.waitUntil(
          "that seal is archived",
          () ->
              TestCluster.waitForReport(cluster, settler).path("archived_seal").asLong()
                  >= sealNumber);
      Path bundles = root.resolve("bundles");
      runCommand("export", "--all", "--output", bundles);
      Path receiptsFile = root.resolve("receipts.jsonl");
      String output =
          CommandResult.runRubicell(
                  "verify",
                  bundles,
                  "--trust",
                  directory.getTrustFile(),
                  "--receipts",
                  receiptsFile)
              .requireSuccess();
      assertTrue(
          output.contains("Receipts: " + Files.readAllLines(receiptsFile).size() + " found"),
          output);
    }
  }

  private Receipt sendCease() throws Exception {
    try (ApiClient client = cluster.getDirectory().createApiClient(AccessRole.OPERATOR)) {
      return sendCease(client);
    }
  }

  private Receipt sendCease(ApiClient client) throws Exception {
    Receipt receipt =
        TestCluster.submitUntilFinal(
                new OperatorClient(client),
                OperatorInstruction.createCease(
                    UUID.randomUUID().toString(), Instant.now(), List.of("north")))
            .findReceipt()
            .orElseThrow();
    Files.writeString(
        root.resolve("receipts.jsonl"),
        receipt.toJson() + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    return receipt;
  }

  private void assertRefused(String step, String expectedText) throws Exception {
    CommandResult result = TestCluster.runCommand(cluster, "authority", step);
    assertNotEquals(0, result.exitStatus());
    assertTrue(result.standardError().contains(expectedText), result.toString());
  }

  private void waitForStatus(String expectedText) throws Exception {
    TestCluster.waitUntil(
        "the status is " + expectedText,
        () -> {
          CommandResult result = runStatus();
          return result.exitStatus() == 0 && result.standardOutput().contains(expectedText);
        });
  }

  private CommandResult runStatus() throws Exception {
    return TestCluster.runCommand(cluster, "authority", "status");
  }

  private void runCommand(Object... arguments) throws Exception {
    TestCluster.runCommand(cluster, arguments).requireSuccess();
  }

  private CommandResult runScript(Path device, String script) throws Exception {
    return CommandResult.runProcess(createScript(device, script));
  }

  private ProcessBuilder createScript(Path device, String script) {
    ClusterDirectory directory = cluster.getDirectory();
    var builder = new ProcessBuilder("sh", "-ec", script).directory(device.toFile());
    builder
        .environment()
        .put("EST", directory.getRenewalEndpoint(NodeId.parse("api-0")).toString());
    builder
        .environment()
        .put("MQTT_PORT", Integer.toString(directory.getGatewayAddresses().getFirst().getPort()));
    return builder;
  }
}
