package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.attestation.Receipt;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.ApiResponse;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.OperatorInstruction;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import com.rubicell.settlement.LondonCalendar;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.testkit.PythonVerifier;
import com.rubicell.verifier.bundle.SealFiles;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A cluster with two simulated batteries and periods of 2 s, seen by an operator and an auditor.
 */
final class SettlingCluster implements AutoCloseable {
  static final int PERIOD_SECONDS = 2;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  final LocalCluster cluster;
  final ApiClient apiClient;

  /** Unlike {@link #apiClient}, it repeats no request. */
  final ApiClient singleAttemptClient;

  final StatementClient statements;
  final Path receiptsFile;
  private final Path directory;
  private Optional<Process> fleet = Optional.empty();
  private int instructionCount;
  private long batteryCount;

  SettlingCluster(Path directory) throws IOException, InterruptedException {
    this(directory, _ -> {});
  }

  /** Starts the cluster after {@code editor} has changed its topology document. */
  SettlingCluster(Path directory, Consumer<ObjectNode> editor)
      throws IOException, InterruptedException {
    this.directory = directory;
    receiptsFile = directory.resolve("receipts.jsonl");
    cluster =
        TestCluster.startCluster(
            directory,
            document -> {
              document.withObjectProperty("cluster").put("period_s", PERIOD_SECONDS);
              document.withObjectProperty("settler").put("retained_seals", 0);
              editor.accept(document);
            });
    apiClient = new RetryingApiClient(cluster, AccessRole.OPERATOR);
    singleAttemptClient = cluster.getDirectory().createApiClient(AccessRole.OPERATOR);
    statements = new StatementClient(apiClient);
  }

  void startFleet() throws IOException, InterruptedException {
    startFleet("first,north,5000,5000,13500,9000,0\nsecond,north,5000,5000,13500,9000,0\n");
  }

  /** Enrols and simulates the batteries of these rows of a workload's {@code fleet.csv}. */
  void startFleet(String fleetRows, String... options) throws IOException, InterruptedException {
    batteryCount = fleetRows.lines().count();
    Path workload = Files.createDirectories(directory.resolve("workload"));
    Files.writeString(
        workload.resolve("fleet.csv"),
        "battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh,initial_soc_wh,link_rtt_ms\n"
            + fleetRows);
    // The fleet runs until the workload's last instruction, which no operator process submits.
    Files.writeString(
        workload.resolve("instructions.csv"),
        "offset_ms,instruction_id,region_ids,power_w,duration_s,price_per_mwh\n900000,last,north,0,1,0\n");
    TestCluster.runCommand(cluster, "fleet", "import", workload.resolve("fleet.csv"))
        .requireSuccess();
    ProcessBuilder process =
        CommandResult.createRubicellProcess(
            "simulate",
            "fleet",
            "--workload",
            workload,
            "--history",
            directory.resolve("history"),
            "--cluster",
            cluster.getDirectory().root());
    process.command().addAll(List.of(options));
    fleet =
        Optional.of(
            process
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("fleet.log").toFile())
                .start());
  }

  /**
   * Submits instructions until one is accepted, and appends its receipt to {@link #receiptsFile}.
   */
  Receipt dispatchInstruction() throws Exception {
    Receipt receipt =
        waitForValue(
            "an accepted instruction",
            () ->
                new OperatorClient(apiClient)
                    .submit(
                        OperatorInstruction.createConstant(
                            "instruction-" + instructionCount++,
                            Instant.now(),
                            List.of("north"),
                            BigDecimal.valueOf(4000),
                            3000,
                            4))
                    .get()
                    .findReceipt());
    Files.writeString(
        receiptsFile,
        receipt.toJson() + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    return receipt;
  }

  /**
   * Dispatches, and returns the first statement that attributes metered energy to an instruction.
   */
  StatementSummary dispatchAndWaitForDelivery() throws Exception {
    waitForReportingFleet();
    long firstPeriod = Instant.now().getEpochSecond() / PERIOD_SECONDS;
    dispatchInstruction();
    return waitForValue(
        "a statement with delivered energy",
        () -> {
          for (StatementSummary summary : statements.listStatements(firstPeriod, Long.MAX_VALUE)) {
            if (Statement.parse(statements.getStatement(summary.period(), summary.revision()))
                    .energy()
                    .attributedJ()
                > 0) {
              return Optional.of(summary);
            }
          }
          return Optional.empty();
        });
  }

  /**
   * Returns a delivery whose closing seal holds readings of its period, once that is in {@code
   * archive}. If the previous seal is late, it can take all those readings.
   */
  StatementSummary waitForArchivedDelivery(Path archive) throws Exception {
    return waitForValue(
        "a delivery with readings in its closing seal",
        () -> {
          StatementSummary statement = dispatchAndWaitForDelivery();
          waitForStatus(
              cluster.getSettings().getSettlers().getFirst(),
              "archived_seal",
              seal -> seal.asLong() >= statement.seal());
          String path = SealFiles.getPayloadsPath(statement.seal(), 1, statement.period());
          return Optional.of(statement)
              .filter(_ -> statement.revision() == 0 && Files.exists(archive.resolve(path)));
        });
  }

  /**
   * Journaled availability outlasts a gateway's restart, so an acceptance does not show that the
   * batteries have reconnected, and their backoff can be longer than an instruction.
   */
  private void waitForReportingFleet() throws Exception {
    NodeId gateway = NodeId.parse("gateway-0");
    waitForStatus(gateway, "connections", count -> count.asInt() >= batteryCount);
    long readingCount = waitForStatus(gateway, "readings_committed", JsonNode::isNumber).asLong();
    waitForStatus(gateway, "readings_committed", count -> count.asLong() > readingCount);
  }

  /**
   * Imports prices for the half hour of {@code period}, and for the next if it begins within a
   * minute.
   */
  JsonNode importPrices(long period, String offerPrice, String... regionIds) throws IOException {
    var csv =
        new StringBuilder("nationalGridBmUnit,settlementDate,settlementPeriod,pairId,bid,offer\n");
    for (String regionId : regionIds) {
      for (long second : List.of(period * PERIOD_SECONDS, period * PERIOD_SECONDS + 60)) {
        csv.append(
            "%1$s,%2$s,1,0,%3$s\n%1$s,%2$s,-1,0,%3$s\n"
                .formatted(regionId, formatHalfHour(second), offerPrice));
      }
    }
    return postAsAdministrator(
        "/v1/market/bid-offer-prices", "text/csv", csv.toString().getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Imports an offer price of 9,000 GBP and a bid price of 0, and waits for {@code gb-balancing/4}.
   */
  void startGbBalancing(String... regionIds) throws Exception {
    importPrices(Instant.now().getEpochSecond() / PERIOD_SECONDS, "9000", regionIds);
    postAsAdministrator(
        "/v1/rulesets", "application/json", new Ruleset.GbBalancing(4, 0, 30).toCanonicalJson());
    TestCluster.waitUntil(
        "gb-balancing/4 is in force",
        () ->
            apiClient
                .getJson("/v1/regions/north/market-inputs")
                .at("/periods/0/algorithm")
                .asText()
                .equals("gb-balancing/4"));
  }

  private JsonNode postAsAdministrator(String path, String contentType, byte[] body)
      throws IOException {
    try (ApiClient administrator = new RetryingApiClient(cluster, AccessRole.ADMINISTRATOR)) {
      return administrator.send("POST", path, contentType, body).requireSuccess().parseJson();
    }
  }

  /** Returns the settlement date and period of {@code second}, as two CSV fields. */
  static String formatHalfHour(long second) {
    return LondonCalendar.computeSettlementDate(second)
        + ","
        + LondonCalendar.computeSettlementPeriod(second, 1_800);
  }

  /** Enrols the battery of {@link #uploadLateReading}. */
  void enrolLateBattery() throws Exception {
    TestCluster.enrolFleet(
        cluster,
        List.of(new FleetRow("late", "south", 5_000, 5_000, 13_500, 0, 0, Optional.empty())));
    TestCluster.waitForGateways(cluster);
  }

  void uploadLateReading(long period) throws IOException, InterruptedException {
    String reading =
        "{\"type\":\"reading\",\"second\":%d,\"energy_j\":1234,\"instruction_index\":0}"
            .formatted(period * cluster.getSettings().periodSeconds());
    CommandResult.runProcess(
            new ProcessBuilder(
                    "mosquitto_pub",
                    "-V",
                    "5",
                    "-h",
                    "127.0.0.1",
                    "-p",
                    Integer.toString(
                        cluster.getDirectory().getGatewayAddresses().getFirst().getPort()),
                    "--cafile",
                    "ca.pem",
                    "--cert",
                    "certificate.pem",
                    "--key",
                    "key.pem",
                    "-q",
                    "1",
                    "-t",
                    "v1/json/report",
                    "-m",
                    reading)
                .directory(TestCluster.issueBatteryCredentials(cluster, "late").toFile()))
        .requireSuccess();
  }

  void waitForLateReading(long period) throws Exception {
    TestCluster.waitUntil(
        "a correction counts the late reading",
        () -> {
          ApiResponse response = apiClient.get("/v1/statements/" + period + "/latest");
          return response.parseJson().findValuesAsText("metered_j").contains("1234");
        });
  }

  /** Returns the newest revision 0 once its seal is at least {@code sealNumber}. */
  StatementSummary waitForSeal(long sealNumber) throws Exception {
    return waitForValue(
        "a statement of seal " + sealNumber,
        () ->
            statements.listStatements().stream()
                .filter(summary -> summary.revision() == 0 && summary.seal() >= sealNumber)
                .max(Comparator.comparingLong(StatementSummary::period)));
  }

  /** Returns the status field {@code name} of a node once it satisfies {@code condition}. */
  JsonNode waitForStatus(NodeId node, String name, Predicate<JsonNode> condition) throws Exception {
    return waitForValue(
        name + " of " + node,
        () ->
            Optional.of(cluster.fetchStatus(List.of(node)).getReport(node).findPath(name))
                .filter(condition));
  }

  /** Runs {@code rubicell export} into a new directory, and returns that. */
  Path exportBundles(Object... options) throws IOException, InterruptedException {
    Path output = Files.createTempDirectory(directory, "export");
    TestCluster.runCommand(
            cluster,
            Stream.concat(Stream.of("export", "--output", output), Stream.of(options)).toArray())
        .requireSuccess();
    return output;
  }

  /**
   * Returns the Java verifier's result, and asserts that the Python verifier, if it can run,
   * agrees.
   */
  CommandResult verifyBundles(Path bundles, Object... options)
      throws IOException, InterruptedException {
    Object[] arguments =
        Stream.concat(
                Stream.of(bundles, "--trust", cluster.getDirectory().getTrustFile()),
                Stream.of(options))
            .toArray();
    CommandResult result =
        CommandResult.runRubicell(
            Stream.concat(Stream.of("verify"), Stream.of(arguments)).toArray());
    if (PythonVerifier.isAvailable()) {
      CommandResult pythonResult =
          CommandResult.runProcess(PythonVerifier.createProcess(arguments));
      assertEquals(result.exitStatus(), pythonResult.exitStatus(), result + "\n" + pythonResult);
      assertEquals(
          PythonVerifier.parseDigests(result.standardOutput()),
          PythonVerifier.parseDigests(pythonResult.standardOutput()));
    }
    return result;
  }

  @Override
  public void close() throws IOException {
    fleet.ifPresent(process -> process.destroyForcibly().onExit().join());
    apiClient.close();
    singleAttemptClient.close();
    cluster.close();
  }

  /** Polls {@code probe}, whose I/O errors are expected while nodes restart. */
  static <T> T waitForValue(String description, Callable<Optional<T>> probe) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    IOException lastError = null;
    while (System.nanoTime() - deadlineNanos < 0) {
      try {
        Optional<T> value = probe.call();
        if (value.isPresent()) {
          return value.get();
        }
      } catch (IOException e) {
        lastError = e;
      }
      Thread.sleep(250);
    }
    return fail("timed out waiting for " + description, lastError);
  }
}
