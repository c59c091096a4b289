package com.rubicell.system;

import static com.rubicell.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.api.ApiRouter;
import com.rubicell.attestation.Receipt;
import com.rubicell.attestation.TrustFile;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.ApiResponse;
import com.rubicell.node.ApiNode;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import com.rubicell.testkit.ExternalPrograms;
import com.rubicell.transport.NodeContext;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds a running cluster to docs/operator-api.md and to the OpenAPI document, against which every
 * JSON answer is checked.
 */
class OperatorApiTest {
  private static final NodeId API = NodeId.parse("api-0");
  private static final String FLEET_HEADER =
      "battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh\n";

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static NodeContext apiContext;
  private static List<ApiRouter.Endpoint> endpoints;
  private static ApiClient operator;
  private static ApiClient administrator;
  private static OpenApiDocument document;

  /** Moves the api node into this process, to learn which endpoints it registers. */
  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startCluster(directory);
    cluster.stopNode(API);
    apiContext =
        new NodeContext(cluster.getDirectory().getNodeDirectory(API), Throwable::printStackTrace);
    apiContext.start(context -> endpoints = ApiNode.start(context));
    operator = new RetryingApiClient(cluster, AccessRole.OPERATOR);
    administrator = new RetryingApiClient(cluster, AccessRole.ADMINISTRATOR);
    waitUntil("the api node has a leader", () -> operator.get("/v1/regions").status() == 200);
    document = new OpenApiDocument(operator.get("/v1/openapi.yaml").requireSuccess().body());
    post(
        administrator,
        "/v1/fleet",
        FLEET_HEADER + "e1,east,5000,5000,10000\ne2,east,5000,5000,10000\n",
        200);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    for (AutoCloseable resource : Arrays.asList(operator, administrator, apiContext, cluster)) {
      if (resource != null) {
        resource.close();
      }
    }
  }

  @Test
  void dispatchesWithCurlAsDocumented() throws Exception {
    assumeTrue(
        ExternalPrograms.isInstalled("curl") && ExternalPrograms.isInstalled("mosquitto_pub"),
        "curl or mosquitto_pub is not on PATH");
    Process battery =
        SettlingCluster.waitForValue(
            "the documented battery", OperatorApiTest::startDocumentedBattery);
    try {
      List<String> lines =
          CommandResult.runProcess(
                  DocumentedExamples.createProcess(
                      "operator-api.md", cluster, directory.resolve("operator")))
              .requireSuccess()
              .lines()
              .toList();
      Receipt receipt = Receipt.fromJson(new ObjectMapper().readTree(lines.get(1)).get("receipt"));
      assertTrue(
          receipt.isSignedBy(
              TrustFile.parse(Files.readString(cluster.getDirectory().getTrustFile()))));
      assertTrue(lines.get(2).contains("\"peak_power_w\":3000"), lines.get(2));
      assertTrue(battery.waitFor(2, TimeUnit.MINUTES));
      String batteryLog = Files.readString(directory.resolve("battery.log"));
      assertEquals(0, battery.exitValue(), batteryLog);
      assertFalse(batteryLog.contains("failed"), batteryLog);
      String commands = Files.readString(directory.resolve("battery/commands.json"));
      assertTrue(commands.contains("{\"offset_ms\":600000,\"power_w\":3000}"), commands);
      // The gateway refreshes its status periodically.
      waitUntil("15 readings are committed", () -> fetchCommittedReadingCount() >= 15);
      assertEquals(15, fetchCommittedReadingCount());
    } finally {
      stopScript(battery);
    }
  }

  /** Returns the script once b1 is available, or empty if an election ended it at its import. */
  private static Optional<Process> startDocumentedBattery() throws Exception {
    Path log = directory.resolve("battery.log");
    Process battery =
        DocumentedExamples.createProcess(
                "battery-protocol.md", cluster, directory.resolve("battery"))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      waitUntil(
          "b1 is available",
          () ->
              !battery.isAlive()
                  || operator
                      .get("/v1/batteries/b1")
                      .parseJson()
                      .path("availability")
                      .asText()
                      .equals("available"));
    } catch (Exception | AssertionError e) {
      stopScript(battery);
      throw new AssertionError(Files.readString(log), e);
    }
    if (battery.isAlive()) {
      return Optional.of(battery);
    }
    String output = Files.readString(log);
    assertTrue(output.contains("(HTTP 503)"), "exit status " + battery.exitValue() + ": " + output);
    return Optional.empty();
  }

  private static void stopScript(Process script) {
    script.descendants().forEach(ProcessHandle::destroy);
    script.destroy();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      'power_w': 0, 'duration_s': 60,,                    | not valid JSON
      'power_w': 0, 'duration_s': 60, 'priority': 1       | priority
      'power_mw': 3, 'duration_s': 60                     | power_mw
      'power': 3, 'duration_s': 60                        | power
      'power_w': 2.5, 'duration_s': 60                    | power_w
      'power_w': '3 kW', 'duration_s': 60                 | 3 kW
      'power_w': 1e999999999, 'duration_s': 60            | power_w
      'power_w': 0, 'power_w': 1, 'duration_s': 60        | power_w
      'power_w': 0, 'duration_s': 0                       | duration_s
      'power_w': 0                                        | duration_s
      'cease': true, 'start_at': '2027-01-01 12:00'       | start_at
      'cease': true, 'start_at': '2999-01-01T00:00:00Z'   | start_at
      'cease': true, 'after': 'a b'                       | after
      'profile': [{'offset_ms': 5, 'power_w': 0}, {'offset_ms': 9, 'power_w': 0}] | profile offset
      """)
  void refusesInvalidInstructionWithoutUsingItsId(String members, String expectedDetail)
      throws IOException {
    String instructionId = UUID.randomUUID().toString();
    JsonNode problem =
        post(operator, "/v1/instructions", createInstruction(instructionId, members), 400);
    assertTrue(problem.get("detail").asText().contains(expectedDetail), problem::toString);
    post(operator, "/v1/instructions", createInstruction(instructionId, "'cease': true"), 200);
  }

  @Test
  void refusesOversizedAndDeeplyNestedBodies() throws IOException {
    assertTrue(
        post(operator, "/v1/instructions", " ".repeat(70_000), 413)
            .get("detail")
            .asText()
            .contains("65536"));
    post(operator, "/v1/instructions", "[".repeat(50_000), 400);
    post(operator, "/v1/instructions", "", 400);
    post(operator, "/v1/instructions", createInstruction("after-oversized", "'cease': true"), 200);
  }

  @Test
  void answersBatchInOrderAndRepeatsItsOutcomes() throws IOException {
    String batch =
        Stream.of(
                createInstruction("batch-1", "'power_w': 0, 'duration_s': 5"),
                createInstruction("batch-2", "'power_w': 99999, 'duration_s': 5"),
                createInstruction(
                    "batch-3",
                    "'profile': [{'offset_ms': 0, 'power_w': 0}, {'offset_ms': 9, 'power_w': 0}]"))
            .collect(Collectors.joining(",", "{\"instructions\": [", "]}"));
    JsonNode outcomes = post(operator, "/v1/instruction-batches", batch, 200);
    assertEquals(List.of("accepted", "refused", "accepted"), outcomes.findValuesAsText("outcome"));
    assertEquals(
        outcomes.findValues("index"),
        post(operator, "/v1/instruction-batches", batch, 200).findValues("index"));
    post(operator, "/v1/instructions", createInstruction("batch-1", "'cease': true"), 409);
    JsonNode page = get("/v1/events?after=" + (outcomes.at("/outcomes/0/index").asLong() - 1), 200);
    assertEquals(
        List.of("batch-1", "batch-2", "batch-3"),
        page.get("events")
            .valueStream()
            .map(event -> event.path("instruction_id").asText())
            .filter(id -> !id.isEmpty())
            .toList());
    assertEquals(
        "insufficient_capacity", get("/v1/instructions/batch-2", 200).get("reason").asText());
    get("/v1/instructions/absent", 404);
  }

  @Test
  void feedsStatementsToWaitingReader() throws Exception {
    JsonNode afterIndex = get("/v1/regions", 200).get("index");
    JsonNode event;
    do {
      // Another test's instruction can end unsent before the next statement.
      JsonNode page = get("/v1/events?wait_s=30&limit=1&after=" + afterIndex, 200);
      afterIndex = page.get("next_after");
      event = page.requiredAt("/events/0");
    } while (!event.path("event").asText().equals("statement"));
    String path = "/v1/statements/" + event.get("period") + "/" + event.get("revision");
    waitUntil("the statement is published", () -> operator.get(path).status() == 200);
    assertEquals(event.get("sha256").asText(), Digest.compute(operator.get(path).body()).toHex());
    assertEquals(event.get("sha256"), get(path + "/bundle", 200).at("/statement/sha256"));
    assertFalse(get("/v1/statements", 200).get("statements").isEmpty());
    assertEquals(1, get("/v1/rulesets", 200).get("rulesets").size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"--http1.1", "--http2"})
  void answersHeadAndListsTheAllowedMethods(String protocolOption) throws Exception {
    assumeTrue(ExternalPrograms.isInstalled("curl"), "curl is not on PATH");
    waitUntil(
        "a statement is published",
        () -> !operator.get("/v1/statements").parseJson().path("statements").isEmpty());
    String statement =
        "/v1/statements/" + get("/v1/statements", 200).at("/statements/0/period") + "/0";
    for (String target : List.of("/v1/openapi.yaml", statement)) {
      assertHeaders(
          200,
          "content-length: " + operator.get(target).body().length,
          target,
          protocolOption,
          "--head");
    }
    assertHeaders(
        200, "content-type: application/zip", statement + "/bundle.zip", protocolOption, "--head");
    assertHeaders(
        404, "content-type: application/problem+json", "/v1/absent", protocolOption, "--head");
    assertHeaders(405, "allow: POST", "/v1/instructions", protocolOption, "--head");
    assertHeaders(405, "allow: GET, HEAD", "/v1/instructions/one", protocolOption, "-XDELETE");
    assertHeaders(405, "allow: GET, HEAD, POST", "/v1/rulesets", protocolOption, "-XPUT");
  }

  /** Sends the request twice on one connection, which a stray body would corrupt. */
  private static void assertHeaders(
      int expectedStatus, String expectedHeader, String target, String... options)
      throws Exception {
    String url = operator.getEndpoints().getFirst().resolve(target).toString();
    var command =
        new ArrayList<>(
            List.of(
                "curl",
                "-sSi",
                "--max-time",
                "60",
                "--cacert",
                "ca.pem",
                "--cert",
                "certificate.pem",
                "--key",
                "key.pem",
                url,
                url));
    command.addAll(List.of(options));
    String output =
        CommandResult.runProcess(
                new ProcessBuilder(command)
                    .directory(
                        cluster.getDirectory().getCredentialsDirectory(AccessRole.VIEWER).toFile()))
            .requireSuccess();
    assertEquals(
        2,
        output.lines().filter(line -> line.matches("HTTP/\\S+ " + expectedStatus + ".*")).count(),
        output);
    assertEquals(2, output.lines().filter(expectedHeader::equals).count(), output);
  }

  @Test
  void refusesAFieldInARevisionRequest() throws IOException {
    String detail =
        post(administrator, "/v1/revisions", "{\"period\": 7}", 400).get("detail").asText();
    assertTrue(detail.contains("period"), detail);
  }

  @ParameterizedTest
  @ValueSource(strings = {"operator:mistyped", "4123456789abcdef0123456789abcdef"})
  void reportsARevocationOfACertificateThatWasNeverIssued(String target) throws Exception {
    CommandResult result = TestCluster.runCommand(cluster, "certificate", "revoke", target);
    assertEquals(1, result.exitStatus(), result.toString());
    assertTrue(result.standardError().contains("matches " + target), result.toString());
  }

  @Test
  void refusesToRenewARevokedCertificate(@TempDir Path credentials) throws Exception {
    TestCluster.runCommand(
            cluster,
            "certificate",
            "issue",
            "--role=battery",
            "--name=withdrawn",
            "--output",
            credentials)
        .requireSuccess();
    TestCluster.runCommand(cluster, "certificate", "revoke", "battery:withdrawn").requireSuccess();
    assertTrue(get("/v1/revocations", 200).toString().contains("battery:withdrawn@"));
    Path validCredentials = TestCluster.issueBatteryCredentials(cluster, "valid");
    var revoked = Credentials.load(credentials).certificate();
    var valid = Credentials.load(validCredentials).certificate();

    CommandResult result =
        TestCluster.runCommand(cluster, "certificate", "renew", credentials, validCredentials);

    assertEquals(1, result.exitStatus(), result.toString());
    assertEquals(revoked, Credentials.load(credentials).certificate());
    assertNotEquals(valid, Credentials.load(validCredentials).certificate());
    TestCluster.runCommand(cluster, "certificate", "revoke", valid.getSerialNumber().toString(16))
        .requireSuccess();
    TestCluster.runCommand(cluster, "certificate", "renew", "--no-revocation-check", credentials)
        .requireSuccess();
    assertNotEquals(revoked, Credentials.load(credentials).certificate());
  }

  @Test
  void takesAnEmptyArrayForAnAbsentField() throws IOException {
    String body =
        """
        {"instruction_id": "empty", "issued_at": "%s", "cancel": "absent", "regions": [], "profile": []}"""
            .formatted(Instant.now());
    assertEquals(
        "unknown_instruction",
        post(operator, "/v1/instructions", body, 422).get("reason").asText());
  }

  @Test
  void limitsConcurrentFeedRequestsOfOneCaller() throws Exception {
    // An event answers the waiting requests, which admits more than 8 of the 10.
    waitUntil(
        "10 requests overlap",
        () -> {
          Map<Integer, Long> counts = countConcurrentFeedStatuses();
          assertTrue(
              counts.containsKey(503) || counts.getOrDefault(200, 0L) >= 8, counts::toString);
          return counts.equals(Map.of(200, 8L, 429, 2L));
        });
    get("/v1/events", 200);
  }

  private static Map<Integer, Long> countConcurrentFeedStatuses() throws IOException {
    URI uri =
        operator
            .getEndpoints()
            .getFirst()
            .resolve("/v1/events?wait_s=3&after=" + get("/v1/regions", 200).get("index"));
    var responses =
        Stream.generate(
                () -> operator.sendAsync(uri, "GET", "", new byte[0], Duration.ofSeconds(30)))
            .limit(10)
            .toList();
    return responses.stream()
        .collect(
            Collectors.groupingBy(response -> response.join().status(), Collectors.counting()));
  }

  @Test
  void namesLineOfConflictingRowAndImportsNothing() throws IOException {
    String file =
        "Fleet in March\n" + FLEET_HEADER + "e3,east,100,100,100\n\ne2,west,100,100,100\n";
    String detail = post(administrator, "/v1/fleet", file, 422).get("detail").asText();
    assertTrue(detail.contains("line 5: e2"), detail);
    get("/v1/batteries/e3", 404);
    post(administrator, "/v1/fleet?allow_changes=yes", file, 400);
    assertEquals(
        1,
        post(administrator, "/v1/fleet?allow_changes=true", file, 200).get("moved_count").asInt());
    post(administrator, "/v1/fleet/exclude", "{\"battery_ids\": [\"e3\"]}", 200);
    assertTrue(get("/v1/batteries/e3", 200).get("excluded").asBoolean());
    assertEquals(1, get("/v1/regions", 200).at("/regions/0/excluded_count").asInt());

    post(
        administrator,
        "/v1/fleet/exclude",
        "{\"battery_ids\": [\"e3\"], \"until\": \"2999-01-01T00:00:00Z\"}",
        200);
    post(
        administrator,
        "/v1/fleet/exclude",
        "{\"battery_ids\": [\"e3\"], \"until\": \"2020-01-01T00:00:00Z\"}",
        422);
    assertTrue(
        get("/v1/batteries/e3", 200).get("excluded_until").asText().startsWith("2999-01-01"));
  }

  @Test
  void namesConflictsInEveryPartOfAnImport() throws IOException {
    String newRows =
        IntStream.range(0, 4_500)
            .mapToObj(index -> "new-" + index + ",east,100,100,100\n")
            .collect(Collectors.joining());
    String file = FLEET_HEADER + "e1,east,200,200,200\n" + newRows + "e2,east,200,200,200\n";
    String detail = post(administrator, "/v1/fleet", file, 422).get("detail").asText();
    assertTrue(detail.contains("line 2: e1") && detail.contains("line 4503: e2"), detail);
    get("/v1/batteries/new-3000", 404);
  }

  @Test
  void addsListsAndEndsRestrictions() throws Exception {
    String fleet = FLEET_HEADER.strip() + ",zone_id\nz1,east,5000,5000,10000,elm\n";
    post(administrator, "/v1/fleet", fleet, 200);
    assertEquals("elm", get("/v1/batteries/z1", 200).get("zone_id").asText());
    String file =
        """
        restriction_id,zone_id,battery_ids,start_at,end_at,max_export_w,max_import_w
        works,elm,,2998-01-01 17:00,2998-01-01 19:00,4000,
        away,,z1|e9,2998-01-02 17:00,2998-01-02 19:00,0,0
        """;
    String detail =
        post(administrator, "/v1/restrictions/import", file, 422).get("detail").asText();
    assertTrue(detail.contains("line 3: away") && detail.contains("'e9'"), detail);
    detail =
        post(administrator, "/v1/restrictions/import", file.replace("4000", "4"), 400)
            .get("detail")
            .asText();
    assertTrue(detail.contains("line 2: max_export_w is in watts"), detail);
    get("/v1/restrictions/works", 404);
    JsonNode answer = post(administrator, "/v1/restrictions/import", file.replace("e9", "e1"), 200);
    assertEquals("2998-01-01T17:00:00Z", answer.at("/restrictions/0/guaranteed_from").asText());
    post(
        administrator,
        "/v1/restrictions",
        """
        {"restriction_id": "storm", "zone_id": "elm", "end_at": "2998-01-01T00:00:00Z", "reserve_wh": 8000}""",
        200);
    JsonNode page = get("/v1/restrictions?battery_id=z1&limit=2", 200);
    assertEquals(List.of("away", "storm"), page.findValuesAsText("restriction_id"));
    assertEquals("storm", page.get("next_after").asText());
    post(
        administrator, "/v1/restrictions/end", "{\"restriction_ids\": [\"storm\", \"away\"]}", 200);
    assertEquals("ended", get("/v1/restrictions/storm", 200).get("state").asText());
    assertTrue(get("/v1/events", 200).findValuesAsText("event").contains("restrictions_ended"));
    assertEquals(
        List.of(
            "works,elm,,2998-01-01T17:00:00Z,2998-01-01T19:00:00Z,4000,,,scheduled,2998-01-01T17:00:00Z"),
        TestCluster.runCommand(cluster, "restriction", "list")
            .requireSuccess()
            .lines()
            .skip(1)
            .toList());
  }

  @Test
  void documentsEveryEndpointWithItsRoles() {
    assertEquals(
        document.getRolesByOperation(),
        new TreeMap<>(
            endpoints.stream()
                .filter(endpoint -> endpoint.path().startsWith("/v1/"))
                .collect(
                    Collectors.toMap(
                        endpoint ->
                            endpoint.method() + " " + endpoint.path().replaceAll(":(\\w+)", "{$1}"),
                        endpoint ->
                            endpoint.allowedRoles().stream()
                                .map(AccessRole::getLabel)
                                .sorted()
                                .toList()))));
  }

  @Test
  void documentsEveryQueryParameter() {
    for (ApiRouter.Endpoint endpoint : endpoints) {
      if (endpoint.path().startsWith("/v1/")) {
        assertEquals(
            Set.copyOf(endpoint.queryParameters()),
            document.getQueryParameters(endpoint.method().name(), endpoint.path()),
            endpoint.path());
      }
    }
  }

  @Test
  void admitsExactlyTheDocumentedRoles() throws IOException {
    for (AccessRole role : AccessRole.values()) {
      try (var client = new RetryingApiClient(cluster, issueCredentials(role))) {
        for (var operation : document.getRolesByOperation().entrySet()) {
          String[] methodAndPath = operation.getKey().replaceAll("\\{\\w+}", "0").split(" ", 2);
          // A stream's body has no end.
          String method = methodAndPath[1].equals("/v1/telemetry") ? "HEAD" : methodAndPath[0];
          int status = client.send(method, methodAndPath[1], "", new byte[0]).status();
          assertEquals(
              !operation.getValue().contains(role.getLabel()),
              status == 403,
              role + " " + operation.getKey());
          assertTrue(status < 500, role + " " + operation.getKey() + " answered " + status);
        }
      }
    }
  }

  @Test
  void refusesRevokedCertificate() throws Exception {
    Credentials credentials = issueCredentials(AccessRole.VIEWER);
    try (var viewer = new RetryingApiClient(cluster, credentials)) {
      viewer.getJson("/v1/regions");
      String serialNumber =
          HexFormat.ofDelimiter(":")
              .withUpperCase()
              .formatHex(credentials.certificate().getSerialNumber().toByteArray());
      post(
          administrator,
          "/v1/revocations",
          "{\"serial_number\": \"00:" + serialNumber + "\"}",
          200);
      waitUntil(
          "the certificate is revoked",
          () -> apiContext.getRevocations().findRefusal(credentials.certificate()).isPresent());
      assertThrows(IOException.class, () -> viewer.getJson("/v1/regions"));
    }
  }

  @Test
  void doesNotCountARevokedCertificateAgainstItsIdentity() throws Exception {
    Credentials credentials =
        CertificateAuthority.load(cluster.getDirectory().getAuthorityDirectory())
            .issueCredentials(Identity.parse("operator:leaked"), List.of());
    apiContext.getRevocations().revoke(credentials.certificate().getSerialNumber().toString(16));
    try (var client = new ApiClient(operator.getEndpoints(), Optional.of(credentials))) {
      waitUntil(
          "it is refused",
          () -> {
            try {
              return client.get("/v1/regions").status() == 403;
            } catch (IOException e) {
              return false; // The periodic check closed the connection first.
            }
          });
      String status = apiContext.getEventLoop().submit(apiContext::getStatus).get().toString();
      assertFalse(status.contains("operator:leaked"), status);
    }
  }

  @Test
  void ignoresAChangeThatDirectlyFollowsItsCallersRevocation() throws Exception {
    Credentials credentials = issueCredentials(AccessRole.ADMINISTRATOR);
    try (Socket socket = openSocket(credentials)) {
      String serialNumber = credentials.certificate().getSerialNumber().toString(16);
      String requests =
          formatPost("/v1/revocations", "{\"serial_number\":\"" + serialNumber + "\"}")
              + formatPost("/v1/fleet/exclude", "{\"battery_ids\":[\"e1\"]}");
      socket.getOutputStream().write(requests.getBytes(StandardCharsets.US_ASCII));
      waitUntil(
          "the certificate is revoked",
          () -> apiContext.getRevocations().findRefusal(credentials.certificate()).isPresent());
    }
    assertFirstBatteryStaysIncluded();
  }

  @Test
  void ignoresAChangeThatItsCallerAbandonedWhileTheNodeWasPaused() throws Exception {
    var resumption = new CompletableFuture<Boolean>();
    try (SSLSocket socket = openSocket(issueCredentials(AccessRole.ADMINISTRATOR))) {
      socket.startHandshake();
      apiContext.getEventLoop().execute(resumption::join);
      socket
          .getOutputStream()
          .write(
              formatPost("/v1/fleet/exclude", "{\"battery_ids\":[\"e1\"]}")
                  .getBytes(StandardCharsets.US_ASCII));
      // The HTTP thread answers this alone, and has read the change by then.
      operator.get("/v1/openapi.yaml").requireSuccess();
      socket.shutdownOutput();
      assertEquals(-1, socket.getInputStream().read());
    } finally {
      resumption.complete(true);
    }
    assertFirstBatteryStaysIncluded();
  }

  @Test
  void ignoresAChangeWhoseStreamResetAProxyDeliversLate() throws Exception {
    try (SSLSocket socket = openSocket(issueCredentials(AccessRole.ADMINISTRATOR))) {
      var connection = new RawHttp2Connection(socket);
      connection.sendPost("/v1/fleet/exclude", "{\"battery_ids\":[\"e1\"]}");
      Optional<byte[]> pingPayload = connection.awaitPingOrResponse();
      connection.resetStream();
      if (pingPayload.isPresent()) {
        connection.acknowledgePing(pingPayload.get());
      }
      assertFirstBatteryStaysIncluded();
    }
  }

  @Test
  void refusesAVersionedChangeThatAProxyDeliversLateOverHttp1() throws Exception {
    String version = administrator.getJson("/v1/change-version").get("version").asText();
    post(administrator, "/v1/fleet/include", "{\"battery_ids\":[\"e1\"]}", 200);

    assertEquals("HTTP/1.1 412", postExclusionOverHttp1(version));
    assertEquals("HTTP/1.1 412", postExclusionOverHttp1(version + "000000"));
    assertEquals("HTTP/1.1 400", postExclusionOverHttp1("latest"));
    assertFirstBatteryStaysIncluded();
    assertEquals(
        "HTTP/1.1 200",
        postExclusionOverHttp1(
            administrator.getJson("/v1/change-version").get("version").asText()));
    post(administrator, "/v1/fleet/include", "{\"battery_ids\":[\"e1\"]}", 200);
  }

  /** Returns the start of the status line. */
  private static String postExclusionOverHttp1(String version) throws IOException {
    try (SSLSocket socket = openSocket(issueCredentials(AccessRole.ADMINISTRATOR))) {
      String request =
          formatPost("/v1/fleet/exclude", "{\"battery_ids\":[\"e1\"]}")
              .replace("Host:", "rubicell-expected-version: " + version + "\r\nHost:");
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8);
    }
  }

  /** Commits other changes first, by which time one that was in flight would have committed. */
  private static void assertFirstBatteryStaysIncluded() throws Exception {
    for (int i = 0; i < 3; i++) {
      post(administrator, "/v1/fleet/include", "{\"battery_ids\":[\"e2\"]}", 200);
    }
    boolean isExcluded = operator.getJson("/v1/batteries/e1").get("excluded").asBoolean();
    post(administrator, "/v1/fleet/include", "{\"battery_ids\":[\"e1\"]}", 200);
    assertFalse(isExcluded);
  }

  private static SSLSocket openSocket(Credentials credentials) throws IOException {
    var socket = (SSLSocket) credentials.createJdkContext().getSocketFactory().createSocket();
    socket.setSoTimeout(60_000);
    socket.connect(apiContext.getServiceAddress());
    return socket;
  }

  private static String formatPost(String path, String body) {
    return "POST "
        + path
        + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
        + body.length()
        + "\r\n\r\n"
        + body;
  }

  private static int fetchCommittedReadingCount() throws Exception {
    return TestCluster.waitForReport(cluster, NodeId.parse("gateway-0"))
        .path("readings_committed")
        .asInt();
  }

  private static Credentials issueCredentials(AccessRole role) throws IOException {
    return CertificateAuthority.load(cluster.getDirectory().getAuthorityDirectory())
        .issueCredentials(
            new Identity(role, "gateway-9"),
            role == AccessRole.NODE ? List.of("127.0.0.1") : List.of());
  }

  private static String createInstruction(String instructionId, String members) {
    return "{'instruction_id': '%s', 'issued_at': '%s', 'regions': ['east'], 'price_per_mwh': 1.5, %s}"
        .formatted(instructionId, Instant.now(), members)
        .replace('\'', '"');
  }

  private static JsonNode get(String target, int expectedStatus) throws IOException {
    return checkResponse("GET", target, operator.get(target), expectedStatus);
  }

  private static JsonNode post(ApiClient client, String target, String body, int expectedStatus)
      throws IOException {
    if (expectedStatus == 200 && body.startsWith("{")) {
      document.assertValidRequest("POST", target, new ObjectMapper().readTree(body));
    }
    return checkResponse(
        "POST",
        target,
        client.send("POST", target, "", body.getBytes(StandardCharsets.UTF_8)),
        expectedStatus);
  }

  private static JsonNode checkResponse(
      String method, String target, ApiResponse response, int expectedStatus) throws IOException {
    JsonNode body = response.parseJson();
    assertEquals(expectedStatus, response.status(), body::toString);
    document.assertValidResponse(method, target, response.status(), body);
    return body;
  }
}
