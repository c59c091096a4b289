package com.rubicell.system;

import static com.rubicell.system.TestCluster.runCommand;
import static com.rubicell.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.rubicell.configuration.Topology;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.csv.FleetCsv;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.protocol.FormatVersion;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import com.rubicell.security.PrivateFiles;
import com.rubicell.testkit.ExternalPrograms;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the operations, security and monitoring guides on a running cluster. */
class OperationsTest {
  private static final Path ROOT = Path.of(System.getProperty("rubicell.root"));
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.startCluster(
            directory, document -> document.withArray("/hosts/127.0.0.1").add("gateway-1"));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void reportsOneVersionInTheCommandAndTheNodes() throws Exception {
    String version = CommandResult.runRubicell("--version").standardOutput().strip();
    assertTrue(
        version.matches("rubicell 0\\." + FormatVersion.LATEST + "\\.\\d+\\S* \\(commit \\w+.*"),
        version);

    String status = runCommand(cluster, "cluster", "status").standardOutput();

    assertTrue(status.contains(version.replace("rubicell", "version") + " on "), status);
  }

  @Test
  void changesTheTopologyUnderLoad() throws Exception {
    Path workloadDirectory = directory.resolve("workload");
    String workload = "--workload=" + workloadDirectory;
    String history = "--history=" + directory.resolve("history");
    String clusterOption = "--cluster=" + cluster.getDirectory().root();
    CommandResult.runRubicell(
            "simulate",
            "workload",
            "--workload=stress",
            "--scale=0.001",
            "--instructions-per-minute=200",
            "--duration-s=40",
            "--seed=1",
            "--output=" + workloadDirectory)
        .requireSuccess();
    List<FleetRow> fleet = FleetCsv.read(workloadDirectory.resolve("fleet.csv"));
    TestCluster.enrolFleet(cluster, fleet.subList(0, fleet.size() / 2));
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var firstHalf =
          executor.submit(
              () ->
                  CommandResult.runRubicell(
                      "simulate",
                      "fleet",
                      clusterOption,
                      workload,
                      history,
                      "--parts=2",
                      "--part=0"));
      var operator =
          executor.submit(
              () ->
                  CommandResult.runRubicell(
                      "simulate", "operator", clusterOption, workload, history));
      TestCluster.waitForAcceptedInstruction(cluster);

      NodeId movedNode = NodeId.parse("dispatch-4");
      waitUntil(
          movedNode + " is safe to stop",
          () ->
              runCommand(cluster, "cluster", "status", "--safe-to-stop", movedNode).exitStatus()
                  == 0);
      cluster.stopNode(movedNode);
      editHosts(
          text ->
              text.replace("'dispatch-4', ", "")
                  .replace(
                      "[hosts]\n",
                      "[hosts]\nlocalhost = ['dispatch-4', 'api-1', 'gateway-2', 'metering-1-0', 'metering-1-1', 'metering-1-2']\n"));
      assertFalse(
          Files.exists(cluster.getDirectory().getDataDirectory(movedNode)),
          "a moved replica must start on an empty disk");
      cluster.start();
      cluster.waitUntilReady(TIMEOUT);
      runCommand(cluster, "cluster", "add-shard", 1).requireSuccess();
      cluster.stopNode(NodeId.parse("gateway-0"));
      editHosts(text -> text.replace("'gateway-0', ", ""));
      TestCluster.enrolFleet(cluster, fleet);

      runCommand(cluster, "simulate", "fleet", workload, history, "--parts=2", "--part=1")
          .requireSuccess();
      firstHalf.get().requireSuccess();
      operator.get().requireSuccess();
    }
    JsonNode report =
        new ObjectMapper()
            .readTree(
                runCommand(
                        cluster,
                        "simulate",
                        "check",
                        workload,
                        history,
                        "--bundles=" + directory.resolve("bundles"))
                    .requireSuccess());
    assertEquals(0, report.get("violations").asInt());
    assertTrue(report.at("/readings/counted").asInt() > 30 * fleet.size(), report.toString());
    NodeId newLeader = cluster.findLeader(JournalIds.forShard(1));
    assertTrue(
        TestCluster.waitForReport(cluster, newLeader).get("commit_index").asLong() > 20,
        "the added shard must hold readings");
  }

  @Test
  void issuesFromARequestThenRenewsAndRevokes() throws Exception {
    assumeTrue(ExternalPrograms.isInstalled("openssl"), "openssl is not installed");
    Path holder = Files.createDirectories(directory.resolve("holder"));
    String requestCommand =
        Files.readAllLines(ROOT.resolve("docs/security.md")).stream()
            .filter(line -> line.startsWith("openssl req"))
            .findFirst()
            .orElseThrow();
    CommandResult.runProcess(
            new ProcessBuilder("sh", "-c", requestCommand).directory(holder.toFile()))
        .requireSuccess();
    runCommand(
            cluster,
            "certificate",
            "issue",
            "--role=viewer",
            "--name=wall-display",
            "--request",
            holder.resolve("request.pem"),
            "--output",
            holder)
        .requireSuccess();
    Credentials credentials = Credentials.load(holder);
    Topology topology = cluster.getDirectory().getTopology();
    NodeId api = NodeId.parse("api-0");

    runCommand(cluster, "certificate", "renew", cluster.getDirectory().getNodeDirectory(api))
        .requireSuccess();
    X509Certificate renewed =
        Credentials.load(cluster.getDirectory().getNodeDirectory(api)).certificate();
    waitUntil(
        "the api node presents its renewed certificate",
        () -> {
          try (var socket = connect(credentials, topology.getServiceAddress(api))) {
            return Identity.getPeerCertificate(socket.getSession()).equals(renewed);
          }
        });

    try (Socket idleConnection = connect(credentials, topology.getServiceAddress(api));
        var client = new RetryingApiClient(cluster, credentials)) {
      assertEquals(200, client.get("/v1/regions").status());
      runCommand(cluster, "certificate", "revoke", holder).requireSuccess();
      assertEquals(-1, idleConnection.getInputStream().read());
      for (NodeId node : cluster.getNodes()) {
        waitUntil(
            node + " refuses the revoked certificate",
            () ->
                client.get(cluster.getDirectory().getAdminEndpoint(node) + "/status").status()
                    == 403);
      }
      assertEquals(403, client.get("/v1/regions").status());
    }
  }

  @Test
  void answersEveryDashboardAndAlertQueryInPrometheus() throws Exception {
    assumeTrue(ExternalPrograms.isInstalled("prometheus"), "prometheus is not installed");
    List<String> queries =
        new ArrayList<>(
            new ObjectMapper()
                .readTree(ROOT.resolve("monitoring/dashboard.json").toFile())
                .findValuesAsText("expr"));
    // With "bool", a comparison has a series whenever its operands match, even while it is false.
    new YAMLMapper()
        .readTree(ROOT.resolve("monitoring/alerts.yml").toFile())
        .findValuesAsText("expr")
        .forEach(
            rule ->
                queries.add(
                    rule.replaceAll(" (==|<|>) ", " $1 bool ").replace(" or vector(0)", "")));
    assertFalse(queries.isEmpty());
    Path fleetFile =
        Files.writeString(
            directory.resolve("monitored.csv"),
            "battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh,reserve_wh\nmonitored,monitored,5000,5000,10000,2000\n");
    runCommand(cluster, "fleet", "import", fleetFile).requireSuccess();
    assertTrue(
        runCommand(cluster, "fleet", "show", "monitored")
            .standardOutput()
            .matches("(?s).*reserve_wh\\W+2000.*"));
    try (var prometheus =
        new PrometheusServer(cluster.getDirectory(), directory.resolve("prometheus"))) {
      for (String query : queries) {
        waitUntil(query + " has a series", () -> !prometheus.fetchSeries(query).isEmpty());
      }
    }
  }

  @Test
  void alertRulesPassPromtool() throws Exception {
    assumeTrue(ExternalPrograms.isInstalled("promtool"), "promtool is not installed");
    CommandResult.runProcess(
            new ProcessBuilder(
                "promtool", "check", "rules", ROOT.resolve("monitoring/alerts.yml").toString()))
        .requireSuccess();
  }

  @Test
  void alertsOnlyForAnUnreachableReplicaThatRuns() throws Exception {
    assumeTrue(ExternalPrograms.isInstalled("promtool"), "promtool is not installed");
    Path testFile =
        Files.writeString(
            directory.resolve("alerts-test.yml"),
            """
            rule_files: ["%s"]
            tests:
              - input_series:
                  - {series: 'up{job="rubicell",instance="settler"}', values: 0x5}
                  - {series: 'up{job="rubicell",instance="stopped"}', values: 0x5}
                  - {series: 'rubicell_journal_replica{instance="cut",replica="dispatch-2"}', values: 1x5}
                  - {series: 'rubicell_link_unreachable_replicas{instance="api"}', values: 2x5}
                  - {series: 'rubicell_link_is_unreachable{instance="api",replica="dispatch-1"}', values: 1x5}
                  - {series: 'rubicell_link_is_unreachable{instance="api",replica="dispatch-2"}', values: 1x5}
                promql_expr_test:
                  - expr: count by (instance, replica) (ALERTS{alertname="RubicellReplicaUnreachable",alertstate="firing"})
                    eval_time: 3m
                    exp_samples: [{labels: '{instance="api",replica="dispatch-2"}', value: 1}]
            """
                .formatted(ROOT.resolve("monitoring/alerts.yml")));
    CommandResult.runProcess(new ProcessBuilder("promtool", "test", "rules", testFile.toString()))
        .requireSuccess();
  }

  @Test
  void alertsForAStalledShardWhileAnotherCommits() throws Exception {
    assumeTrue(ExternalPrograms.isInstalled("promtool"), "promtool is not installed");
    Path testFile =
        Files.writeString(
            directory.resolve("shard-alert-test.yml"),
            """
            rule_files: ["%s"]
            tests:
              - input_series:
                  - {series: 'rubicell_gateway_readings_pending{instance="cut"}', values: 9x5}
                  - {series: 'rubicell_gateway_readings_committed_total{instance="cut"}', values: 0+60x5}
                  - {series: 'rubicell_gateway_stalled_shards{instance="cut"}', values: 1x5}
                  - {series: 'rubicell_gateway_stalled_shards{instance="healthy"}', values: 0x5}
                promql_expr_test:
                  - expr: count by (instance) (ALERTS{alertname="RubicellReadingsNotCommitted",alertstate="firing"})
                    eval_time: 4m
                    exp_samples: [{labels: '{instance="cut"}', value: 1}]
            """
                .formatted(ROOT.resolve("monitoring/alerts.yml")));
    CommandResult.runProcess(new ProcessBuilder("promtool", "test", "rules", testFile.toString()))
        .requireSuccess();
  }

  @Test
  void alertsForACorrectionThatStaysUnpublished() throws Exception {
    assumeTrue(ExternalPrograms.isInstalled("promtool"), "promtool is not installed");
    Path testFile =
        Files.writeString(
            directory.resolve("correction-alert-test.yml"),
            """
            rule_files: ["%s"]
            tests:
              - interval: 1m
                input_series:
                  - {series: 'rubicell_settler_pending_corrections{instance="waiting"}', values: 1x35}
                  - {series: 'rubicell_settler_pending_corrections{instance="busy"}', values: 9x15 0 9x18}
                promql_expr_test:
                  - expr: count by (instance) (ALERTS{alertname="RubicellCorrectionPending",alertstate="firing"})
                    eval_time: 32m
                    exp_samples: [{labels: '{instance="waiting"}', value: 1}]
            """
                .formatted(ROOT.resolve("monitoring/alerts.yml")));
    CommandResult.runProcess(new ProcessBuilder("promtool", "test", "rules", testFile.toString()))
        .requireSuccess();
  }

  @Test
  void writesHostDirectoriesFromTheExampleTopology() throws Exception {
    Path root = directory.resolve("production");
    Object[] arguments = {
      "cluster", "init", "--topology", ROOT.resolve("examples/topology.toml"), "--cluster", root
    };
    CommandResult.runRubicell(arguments).requireSuccess();
    try (Stream<Path> files = Files.list(root.resolve("hosts/core-4.example"))) {
      assertEquals(
          List.of(
              "cluster.toml",
              "dispatch-3",
              "metering-1-1",
              "rubicell@.service",
              "rubicell@dispatch-3.service.d",
              "rubicell@metering-1-1.service.d"),
          files.map(file -> file.getFileName().toString()).sorted().toList());
    }
    assertTrue(
        CommandResult.runRubicell(arguments).standardError().contains("already holds a cluster"));
  }

  @Test
  void exitsWithStatus2WithoutTheCredentialsOfItsArchive() throws Exception {
    ObjectNode document = LocalTopology.createDocument(1, 1, 1);
    document
        .putObject("archive")
        .put("endpoint", cluster.getDirectory().getApiEndpoints().getFirst().toString())
        .put("region", "eu-west-2")
        .put("bucket", "rubicell")
        .put("credentials_file", "absent");
    try (LocalCluster other = LocalCluster.create(directory.resolve("s3"), document)) {
      CommandResult result =
          CommandResult.runRubicell(
              "node", other.getDirectory().getNodeDirectory(NodeId.parse("settler-0")));
      assertEquals(2, result.exitStatus(), result::toString);
      assertTrue(result.standardError().contains("archive.credentials_file"), result::toString);
    }
  }

  private static void editHosts(UnaryOperator<String> editor) throws Exception {
    Path file = cluster.getDirectory().root().resolve("cluster.toml");
    PrivateFiles.write(file, editor.apply(Files.readString(file)));
    runCommand(cluster, "cluster", "update").requireSuccess();
    cluster.reloadConfiguration();
  }

  private static SSLSocket connect(Credentials credentials, InetSocketAddress address)
      throws IOException {
    var socket =
        (SSLSocket)
            credentials
                .createJdkContext()
                .getSocketFactory()
                .createSocket(address.getAddress(), address.getPort());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.startHandshake();
    return socket;
  }
}
