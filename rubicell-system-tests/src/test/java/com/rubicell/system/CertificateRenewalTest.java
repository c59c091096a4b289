package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rubicell.node.cluster.CertificateInventory;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.RevocationList;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import com.rubicell.testkit.ExternalPrograms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Renews certificates by EST with curl and openssl, and connects with Mosquitto. */
class CertificateRenewalTest {
  private static final NodeId API = NodeId.parse("api-0");
  private static final Duration VALIDITY = Duration.ofDays(3);
  private static final String CURL =
      "curl -sS --fail-with-body --max-time 60 --retry 6 --cacert ca.pem --cert certificate.pem --key key.pem ";
  private static final String CONNECT =
      "mosquitto_sub -V 5 -h 127.0.0.1 -p $MQTT_PORT --cafile ca.pem --cert certificate.pem --key key.pem -t v1/json/command -d -E -W 5";

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    assumeTrue(
        Stream.of("curl", "openssl", "mosquitto_sub").allMatch(ExternalPrograms::isInstalled),
        "curl, openssl or mosquitto_sub is not on PATH");
    cluster = TestCluster.createCluster(directory, _ -> {});
    TestCluster.runCommand(cluster, "certificate", "enable-renewal").requireSuccess();
    cluster.start();
    cluster.waitUntilReady(Duration.ofMinutes(2));
    Path file =
        Files.writeString(
            directory.resolve("fleet.csv"),
"""
battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh
renewed,north,5000,5000,10000
retired,north,5000,5000,10000
expired,north,5000,5000,10000
""");
    TestCluster.runCommand(cluster, "fleet", "import", file).requireSuccess();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void connectsWithARenewedCertificateUntilTheIdentityIsRevoked() throws Exception {
    Path device = issueCredentials("battery:renewed", VALIDITY);
    CertificateSummary original = readCertificate(device);
    renewCertificate(device, "/OU=battery/CN=renewed").requireSuccess();
    renewCertificate(device, "/OU=battery/CN=renewed").requireSuccess();
    CertificateSummary renewed = readCertificate(device);
    assertEquals(original.issueSecond(), renewed.issueSecond());
    assertFails(
        TestCluster.runCommand(
            cluster, "certificate", "list", "--role=battery", "--expiring-days=400"),
        renewed.serialNumber().toString(16));
    assertTrue(runScript(device, CONNECT).requireSuccess().contains("CONNACK (0)"));

    TestCluster.runCommand(cluster, "certificate", "revoke", "battery:renewed").requireSuccess();
    TestCluster.waitUntil(
        "the gateway refuses the certificate",
        () -> !runScript(device, CONNECT).standardOutput().contains("CONNACK (0)"));
    assertFails(renewCertificate(device, "/OU=battery/CN=renewed"), "is revoked");
  }

  @Test
  void listsARenewalThatExpiresBeforeItsPredecessor(@TempDir Path hub) throws Exception {
    TestCluster.runCommand(
            cluster,
            "certificate",
            "issue",
            "--role=hub",
            "--name=long-lived",
            "--days=3650",
            "--output",
            hub)
        .requireSuccess();
    renewCertificate(hub, "/OU=hub/CN=long-lived").requireSuccess();
    assertFails(
        TestCluster.runCommand(cluster, "certificate", "list", "--role=hub", "--expiring-days=400"),
        readCertificate(hub).serialNumber().toString(16));
  }

  @Test
  void recordsThatARenewalDoesNotFollowItsRevokedSibling() throws Exception {
    Path hub = issueCredentials("hub:forked", VALIDITY);
    Path copy = Files.createTempDirectory(directory, "copy");
    Credentials.load(hub).save(copy);
    for (Path holder : List.of(copy, hub, hub)) {
      renewCertificate(holder, "/OU=hub/CN=forked").requireSuccess();
    }
    var revocations = new RevocationList();
    revocations.addKey(readCertificate(copy).serialNumber().toString(16));

    List<CertificateSummary> records =
        new CertificateInventory(cluster.getDirectory())
            .fetchRenewals(API).stream()
                .filter(record -> record.identity().name().equals("forked"))
                .toList();

    assertEquals(List.of(readCertificate(hub)), records);
    assertFalse(records.getFirst().isRevoked(revocations));
  }

  @Test
  void refusesRetiredUnknownAndExpiredBatteries() throws Exception {
    assertFails(
        renewCertificate(issueCredentials("battery:unknown", VALIDITY), "/OU=battery/CN=unknown"),
        "not enrolled");
    assertFails(
        renewCertificate(
            issueCredentials("battery:expired", Duration.ofHours(-1)), "/OU=battery/CN=expired"),
        "curl: (");
    Path device = issueCredentials("battery:retired", VALIDITY);
    TestCluster.runCommand(cluster, "fleet", "retire", "retired").requireSuccess();
    TestCluster.waitUntil(
        "the retirement takes effect",
        () ->
            renewCertificate(device, "/OU=battery/CN=retired")
                .standardOutput()
                .contains("is retired"));
  }

  @Test
  void renewsOnlyTheCallersOwnDeviceIdentity() throws Exception {
    Path hub = issueCredentials("hub:depot", VALIDITY);
    renewCertificate(hub, "/OU=hub/CN=depot").requireSuccess();
    runScript(
            hub,
            "curl -sSf --cacert ca.pem $EST/cacerts | base64 -d | openssl pkcs7 -inform DER -print_certs > all.pem; openssl verify -CAfile all.pem certificate.pem")
        .requireSuccess();
    runScript(
            hub,
            "curl -sSfi --cacert ca.pem $EST/cacerts | grep -i '^content-transfer-encoding: base64'")
        .requireSuccess();
    assertFails(renewCertificate(hub, "/OU=operator/CN=depot"), "the subject must be");
    for (String body : List.of("''", "AAAA", "%%")) {
      assertFails(runScript(hub, CURL + "$EST/simplereenroll -d " + body), "\"status\":400");
    }
    assertFails(
        runScript(
            hub, "curl -sS --fail-with-body --cacert ca.pem $EST/simplereenroll -d @request.pem"),
        "no certificate");
    assertFails(
        renewCertificate(issueCredentials("operator:room", VALIDITY), "/OU=operator/CN=room"),
        "needs a role");
  }

  @Test
  void refusesAnotherRoleUnderTheRenewalAuthority(@TempDir Path holder) throws Exception {
    ClusterDirectory root = cluster.getDirectory();
    CertificateAuthority.load(root.getRenewalDirectory())
        .issueCredentials(Identity.parse("viewer:other"), List.of())
        .save(holder);
    CertificateAuthority.load(root.getAuthorityDirectory()).saveCertificate(holder);
    for (String url :
        List.of(
            root.getApiEndpoints().getFirst() + "/v1/regions",
            root.getAdminEndpoint(API) + "/metrics",
            root.getRenewalEndpoint(API) + "/renewals")) {
      runScript(root.getCredentialsDirectory(AccessRole.VIEWER), CURL + url).requireSuccess();
      assertFails(runScript(holder, CURL + url), "curl: (");
    }
    assertEquals(-1, runScript(holder, CONNECT).standardOutput().indexOf("CONNACK (0)"));
  }

  private static void assertFails(CommandResult result, String expectedText) {
    assertNotEquals(0, result.exitStatus(), result.toString());
    assertTrue(result.toString().contains(expectedText), result.toString());
  }

  private static CertificateSummary readCertificate(Path device) throws IOException {
    return CertificateSummary.fromCertificate(Credentials.load(device).certificate());
  }

  private static Path issueCredentials(String identity, Duration validity) throws IOException {
    var authority = CertificateAuthority.load(cluster.getDirectory().getAuthorityDirectory());
    KeyPair keys = CertificateAuthority.generateKeyPair();
    Path device = Files.createTempDirectory(directory, "device");
    new Credentials(
            authority.getCertificate(),
            authority.issueCertificate(
                Identity.parse(identity), keys.getPublic(), List.of(), validity),
            keys.getPrivate())
        .save(device);
    return device;
  }

  private static CommandResult renewCertificate(Path device, String subject) throws Exception {
    return runScript(
        device,
"""
openssl req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj %s -keyout new-key.pem -out request.pem
%s -H 'Content-Type: application/pkcs10' --data-binary @request.pem -o response $EST/simplereenroll || { cat response; exit 1; }
base64 -d response | openssl pkcs7 -inform DER -print_certs -out certificate.pem
mv new-key.pem key.pem
"""
            .formatted(subject, CURL));
  }

  private static CommandResult runScript(Path device, String script) throws Exception {
    var builder = new ProcessBuilder("sh", "-ec", script).directory(device.toFile());
    builder
        .environment()
        .put("EST", cluster.getDirectory().getRenewalEndpoint(API) + "/.well-known/est");
    builder
        .environment()
        .put(
            "MQTT_PORT",
            Integer.toString(cluster.getDirectory().getGatewayAddresses().getFirst().getPort()));
    return CommandResult.runProcess(builder);
  }
}
