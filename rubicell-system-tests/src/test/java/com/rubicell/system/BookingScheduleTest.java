package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.ApiResponse;
import com.rubicell.client.operator.BookingAtRisk;
import com.rubicell.client.operator.InstructionResult;
import com.rubicell.client.operator.InstructionSpan;
import com.rubicell.client.operator.InstructionStatus;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.OperatorInstruction;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Span;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import com.rubicell.settlement.statement.PayAsInstructedResult;
import com.rubicell.settlement.statement.Statement;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Books, amends and cancels on a running cluster, and compares the answers with what it settles.
 */
class BookingScheduleTest {
  private static final List<String> REGION_IDS =
      IntStream.range(0, 40).mapToObj(index -> "r" + index).toList();

  /** Each of the smaller tests has regions of its own. */
  private static final List<String> OTHER_REGION_IDS =
      List.of("energy", "many", "late", "order-a", "order-b", "leaving");

  private static final int BLOCK_COUNT = 48;

  /** These blocks run during the test. The others last half an hour each. */
  private static final int SHORT_BLOCK_COUNT = 5;

  private static final int SHORT_BLOCK_SECONDS = 5;
  private static final int BLOCK_WATTS = 400;
  private static final BigDecimal PRICE = BigDecimal.valueOf(100);

  /** Those of all tests, because the verifiers list each billed instruction that has none. */
  private static final List<JsonNode> RECEIPTS = new CopyOnWriteArrayList<>();

  @TempDir static Path directory;
  private static SettlingCluster settling;
  private static OperatorClient operator;
  private static OpenApiDocument document;

  private record Key(String instructionId, String regionId) {}

  @BeforeAll
  static void startCluster() throws Exception {
    settling = new SettlingCluster(directory);
    settling.startFleet(
        Stream.concat(REGION_IDS.stream(), OTHER_REGION_IDS.stream())
            .map(
                regionId -> "battery-%s,%s,5000,5000,32000,19000,0\n".formatted(regionId, regionId))
            .collect(Collectors.joining()));
    operator = new OperatorClient(settling.apiClient);
    document = new OpenApiDocument(settling.apiClient.get("/v1/openapi.yaml").body());
    TestCluster.waitUntil(
        "every region has capacity",
        () ->
            operator.fetchCapacity(Instant.now(), 60).stream()
                .allMatch(region -> region.exportWatts() > 0));
  }

  @AfterAll
  static void stopCluster() throws IOException {

    if (settling != null) {
      settling.close();
    }
  }

  @Test
  void dayAheadSchedulesRunAndSettleAsAcknowledged() throws Exception {
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(20);
    List<InstructionResult> results = new ArrayList<>();
    for (String regionId : REGION_IDS) {
      results.addAll(submitBatch(createDaySchedule(regionId, start)));
    }
    TestCluster.waitUntil(
        "the first block runs", () -> Instant.now().isAfter(start.plusSeconds(1)));
    results.addAll(runStressEventThroughFailover());
    Instant lastBlockStart = getBlockStart(start, BLOCK_COUNT - 1);
    results.add(
        runDispatchCommand(
            "send",
            "--id=amendment",
            "--regions=r0",
            "--power-w=200",
            "--duration-s=600",
            "--price-per-mwh=90",
            "--start-at=" + lastBlockStart));
    results.add(runDispatchCommand("cancel", "r1-10", "--id=cancellation"));

    Map<Key, Span> expectedSpans = computeAcknowledgedSpans(results);
    assertEquals(
        lastBlockStart.plusSeconds(600).toEpochMilli(),
        expectedSpans.get(new Key("r0-47", "r0")).startMillis());
    for (String regionId : REGION_IDS) {
      for (int block = SHORT_BLOCK_COUNT + 1; block < BLOCK_COUNT - 1; block++) {
        String id = regionId + "-" + block;
        assertEquals(
            id.equals("r1-10")
                ? null
                : createSpan(getBlockStart(start, block), getBlockStart(start, block + 1)),
            expectedSpans.get(new Key(id, regionId)),
            id);
      }
    }
    InstructionStatus cancelled = operator.fetchStatus("r1-10").orElseThrow();
    assertEquals(Optional.of(InstructionStatus.State.CANCELLED), cancelled.findState());
    assertEquals(Optional.of("cancellation"), cancelled.findEndingId());
    assertFeedAgrees(results, expectedSpans);
    assertSchedulesAgree(expectedSpans);
    assertTrue(
        TestCluster.runCommand(settling.cluster, "dispatch", "schedule", "r0")
            .requireSuccess()
            .contains("amendment"));
    assertStatementsAgree(start, results, expectedSpans);
  }

  @Test
  void sellsStoredEnergyOnce() throws Exception {
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).plus(Duration.ofHours(23));
    List<InstructionResult> results =
        submitBatch(
            IntStream.range(0, 47)
                .mapToObj(
                    block ->
                        createConstant("energy-" + block, "energy", 4_000, 1800)
                            .withStartAt(start.plusSeconds(1800L * block)))
                .toList());
    assertEquals(8, results.stream().filter(result -> result.findReceipt().isPresent()).count());
    assertEquals("insufficient_capacity", results.get(8).getReason());

    requireAccepted(
        createConstant("charge", "energy", -5_000, 3600)
            .withStartAt(start.plus(Duration.ofHours(10))));
    // The energy allows 4,500 W, and an offer beside over 8 flows keeps a margin of 0.2%.
    assertEquals(4_491, fetchExportWatts("energy", start.plus(Duration.ofHours(24))));
    assertEquals(
        List.of(new BookingAtRisk("energy-7", "energy", 500)),
        requireAccepted(createConstant("urgent", "energy", 1_000, 1800)).listBookingsAtRisk());
    JsonNode riskEvent =
        fetchValidJson("/v1/events?after=" + results.getLast().getIndex())
            .path("events")
            .valueStream()
            .filter(event -> event.path("event").asText().equals("at_risk"))
            .findAny()
            .orElseThrow();
    assertEquals("urgent", riskEvent.path("caused_by").asText());
  }

  @Test
  void reportsRisksOfManyBookingsInTheFeed() throws Exception {
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).plus(Duration.ofHours(2));
    for (int first = 0; first < 129; first += 43) {
      submitBatch(
          IntStream.range(first, first + 43)
              .mapToObj(
                  block ->
                      createConstant("many-" + block, "many", 3_700, 120)
                          .withStartAt(start.plusSeconds(120L * block)))
              .toList());
    }
    InstructionResult result = requireAccepted(createConstant("deferring", "many", 300, 1800));
    assertTrue(result.isRiskDeferred());
    assertEquals(List.of(), result.listBookingsAtRisk());
    List<JsonNode> events = new ArrayList<>();
    TestCluster.waitUntil(
        "the feed reports the last block",
        () ->
            events.addAll(
                fetchValidJson("/v1/events?after=" + result.getIndex())
                    .path("events")
                    .valueStream()
                    .filter(event -> event.path("caused_by").asText().equals("deferring"))
                    .toList()));
    assertEquals(1, events.size(), events::toString);
    assertEquals("at_risk", events.getFirst().path("event").asText());
    assertEquals("many-128", events.getFirst().path("instruction_id").asText());
  }

  @Test
  void keepsStatedStartThatHasPassed() throws Exception {
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).minusSeconds(600);
    assertEquals(
        "expired",
        TestCluster.submitUntilFinal(
                operator, createConstant("ended", "late", 100, 300).withStartAt(start))
            .getReason());
    assertEquals(
        start.plusSeconds(1800).toString(),
        requireAccepted(createConstant("remainder", "late", 100, 1800).withStartAt(start))
            .body()
            .path("end_at")
            .asText());
  }

  @Test
  void ceaseStopsEveryRegionThatHasNoLaterInstruction() throws Exception {
    OperatorInstruction delayed = createConstant("delayed", "order-b", 100, 60);
    requireAccepted(
        OperatorInstruction.createConstant(
            "later", delayed.issuedAt().plusMillis(10), List.of("order-a"), PRICE, 100, 60));
    ObjectNode cease =
        OperatorInstruction.createCease("cease", delayed.issuedAt(), List.of("order-a", "order-b"))
            .toJson()
            .put("after", "delayed");
    assertEquals(
        "[\"order-a\"]",
        postValidJson("/v1/instructions", cease).path("skipped_regions").toString());
    assertEquals("out_of_order", TestCluster.submitUntilFinal(operator, delayed).getReason());
    assertTrue(
        fetchValidJson("/v1/instructions/cease").path("caller").asText().startsWith("operator:"));
  }

  @Test
  void retiredBatteryCannotBeBooked() throws Exception {
    Instant start = Instant.now().plusSeconds(3600);
    assertEquals(5_000, fetchExportWatts("leaving", start));
    requireAccepted(
        createConstant("stranded", "leaving", 100, 60).withStartAt(start.plusSeconds(600)));
    try (ApiClient administrator =
        new RetryingApiClient(settling.cluster, AccessRole.ADMINISTRATOR)) {
      JsonNode answer =
          administrator.postJson(
              "/v1/fleet/retire",
              new ObjectMapper().readTree("{\"battery_ids\": [\"battery-leaving\"]}"));
      document.assertValidResponse("POST", "/v1/fleet/retire", 200, answer);
      assertTrue(answer.path("warnings").toString().contains("'stranded'"), answer::toString);
    }
    assertEquals(
        "insufficient_capacity",
        TestCluster.submitUntilFinal(
                operator, createConstant("leaving", "leaving", 100, 60).withStartAt(start))
            .getReason());
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/regions?start=2027-01-08T17:00:00Z, 400, unknown query parameter 'start'",
    "/v1/regions?duration_s=1&duration_s=2, 400, duration_s",
    "/v1/regions?start_at=tomorrow, 400, tomorrow",
    "/v1/regions?start_at=9999-01-01T00:00:00Z, 400, 48 hours",
    "/v1/events?after=999999999, 400, 999999999",
    "/v1/regions/nowhere/schedule, 404, nowhere",
  })
  void refusesQueryByName(String target, int expectedStatus, String expectedDetail)
      throws IOException {
    ApiResponse response = settling.apiClient.get(target);
    assertEquals(expectedStatus, response.status());
    String detail = response.parseJson().path("detail").asText();
    assertTrue(detail.contains(expectedDetail), detail);
  }

  private static List<OperatorInstruction> createDaySchedule(String regionId, Instant start) {
    return IntStream.range(0, BLOCK_COUNT)
        .mapToObj(
            block ->
                createConstant(
                        regionId + "-" + block,
                        regionId,
                        BLOCK_WATTS,
                        block < SHORT_BLOCK_COUNT ? SHORT_BLOCK_SECONDS : 1800)
                    .withStartAt(getBlockStart(start, block)))
        .toList();
  }

  private static Instant getBlockStart(Instant start, long block) {
    return start.plusSeconds(
        SHORT_BLOCK_SECONDS * Math.min(block, SHORT_BLOCK_COUNT)
            + 1800 * Math.max(0, block - SHORT_BLOCK_COUNT));
  }

  /** Submits 2,000 instructions a minute for 6 s, and kills the leader during the third burst. */
  private static List<InstructionResult> runStressEventThroughFailover() throws Exception {
    NodeId leader = settling.cluster.findLeader(JournalIds.DISPATCH);
    var random = new SplittableRandom(1);
    List<CompletableFuture<InstructionResult>> results = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      String regionId = index % 10 == 0 ? "*" : REGION_IDS.get(random.nextInt(REGION_IDS.size()));
      results.add(
          operator.submit(
              OperatorInstruction.createConstant(
                  "stress-" + index + "-" + (regionId.equals("*") ? "all" : regionId),
                  Instant.now(),
                  regionId.equals("*") ? REGION_IDS : List.of(regionId),
                  PRICE,
                  random.nextInt(1_000, 5_000),
                  random.nextInt(1, 6))));
      if (index == 100) {
        settling.cluster.killNode(leader);
      } else if (index % 40 == 39) {
        Thread.sleep(1_200);
      }
    }
    return results.stream().map(CompletableFuture::join).toList();
  }

  /** Returns each instruction's own span, less what later acknowledgements displaced of it. */
  private static Map<Key, Span> computeAcknowledgedSpans(List<InstructionResult> results) {
    Map<Key, Span> spans = new HashMap<>();
    for (InstructionResult result : results) {
      assertEquals(InstructionResult.Status.ACCEPTED, result.status(), result.toString());
      for (InstructionSpan displaced : result.listDisplacedSpans()) {
        for (String regionId : displaced.regionIds()) {
          spans.compute(
              new Key(displaced.instructionId(), regionId),
              (_, span) -> span.subtract(createSpan(displaced.startAt(), displaced.endAt())));
        }
      }
      String id = result.body().path("instruction_id").asText();
      listRegionIds(id)
          .forEach(regionId -> spans.put(new Key(id, regionId), parseSpan(result.body())));
    }
    spans.values().removeIf(Span::isEmpty);
    return spans;
  }

  private static List<String> listRegionIds(String instructionId) {
    List<String> idParts =
        instructionId.equals("amendment") ? List.of("r0") : List.of(instructionId.split("-", -1));
    return idParts.contains("all")
        ? REGION_IDS
        : REGION_IDS.stream().filter(idParts::contains).toList();
  }

  private static void assertFeedAgrees(
      List<InstructionResult> results, Map<Key, Span> expectedSpans) throws IOException {
    Map<Key, Span> actualSpans = new HashMap<>();
    Map<String, String> causeByDisplacedId = new HashMap<>();
    long afterIndex = results.getFirst().getIndex() - 1;
    while (afterIndex < results.getLast().getIndex()) {
      JsonNode page = fetchValidJson("/v1/events?limit=1000&after=" + afterIndex);
      afterIndex = page.path("next_after").asLong();
      for (JsonNode event : page.path("events")) {
        if (event.path("event").asText().equals("displaced")) {
          causeByDisplacedId.put(
              event.path("instruction_id").asText(), event.path("caused_by").asText());
        }
        for (InstructionSpan span : new InstructionStatus(event).listSpans()) {
          span.regionIds()
              .forEach(
                  regionId ->
                      actualSpans.put(
                          new Key(span.instructionId(), regionId),
                          createSpan(span.startAt(), span.endAt())));
        }
      }
    }
    assertEquals(expectedSpans, actualSpans);
    assertEquals("amendment", causeByDisplacedId.get("r0-47"));
    assertEquals("cancellation", causeByDisplacedId.get("r1-10"));
  }

  private static void assertSchedulesAgree(Map<Key, Span> expectedSpans) throws IOException {
    for (String regionId : REGION_IDS) {
      JsonNode schedule = fetchValidJson("/v1/regions/" + regionId + "/schedule");
      long timeMillis = Instant.parse(schedule.path("time").asText()).toEpochMilli();
      Map<Key, Span> expectedOpenSpans = new HashMap<>(expectedSpans);
      expectedOpenSpans
          .entrySet()
          .removeIf(
              entry ->
                  !entry.getKey().regionId().equals(regionId)
                      || entry.getValue().endMillis() <= timeMillis);
      assertEquals(
          expectedOpenSpans,
          schedule
              .path("spans")
              .valueStream()
              .collect(
                  Collectors.toMap(
                      span -> new Key(span.path("instruction_id").asText(), regionId),
                      BookingScheduleTest::parseSpan)));
    }
  }

  /** Checks that both verifiers bill each block for exactly its span, and that batteries ran it. */
  private static void assertStatementsAgree(
      Instant start, List<InstructionResult> results, Map<Key, Span> expectedSpans)
      throws Exception {
    long firstPeriod = start.getEpochSecond() / SettlingCluster.PERIOD_SECONDS;
    long lastPeriod =
        getBlockStart(start, SHORT_BLOCK_COUNT).getEpochSecond() / SettlingCluster.PERIOD_SECONDS;
    SettlingCluster.waitForValue(
        "the statement of the last short block",
        () -> settling.statements.listStatements(lastPeriod, lastPeriod).stream().findAny());
    Map<Long, Integer> revisionByPeriod = new HashMap<>();
    settling
        .statements
        .listStatements(firstPeriod, lastPeriod)
        .forEach(
            summary -> revisionByPeriod.merge(summary.period(), summary.revision(), Math::max));
    Map<Key, Long> instructedJoules = new HashMap<>();
    Map<Key, Long> deliveredJoules = new HashMap<>();
    for (Map.Entry<Long, Integer> latest : revisionByPeriod.entrySet()) {
      for (Statement.Region region :
          Statement.parse(settling.statements.getStatement(latest.getKey(), latest.getValue()))
              .regions()) {
        for (PayAsInstructedResult.Line line : region.payAsInstructed().lines()) {
          var key = new Key(line.instructionId(), region.regionId());
          instructedJoules.merge(key, line.instructedJ(), Long::sum);
          deliveredJoules.merge(key, line.deliveredJ(), Long::sum);
        }
      }
    }
    for (String regionId : REGION_IDS) {
      for (int block = 0; block < BLOCK_COUNT; block++) {
        var key = new Key(regionId + "-" + block, regionId);
        Span span =
            expectedSpans
                .getOrDefault(key, new Span(0, 0))
                .endAt((lastPeriod + 1) * SettlingCluster.PERIOD_SECONDS * 1000);
        long durationMillis = span.endMillis() - span.startMillis();
        // Settlement rounds the span's first and last second to whole joules.
        assertEquals(
            BLOCK_WATTS * durationMillis / 1000.0,
            instructedJoules.getOrDefault(key, 0L).doubleValue(),
            1,
            key.toString());
        if (durationMillis == 0 || durationMillis >= SHORT_BLOCK_SECONDS * 1000) {
          assertEquals(
              durationMillis > 0, deliveredJoules.getOrDefault(key, 0L) > 0, key.toString());
        }
      }
    }
    results.forEach(result -> RECEIPTS.add(result.body().path("receipt")));
    Files.write(
        settling.receiptsFile, RECEIPTS.stream().map(JsonNode::toString).distinct().toList());
    settling
        .verifyBundles(settling.exportBundles("--all"), "--receipts", settling.receiptsFile)
        .requireSuccess();
  }

  private static List<InstructionResult> submitBatch(List<OperatorInstruction> instructions)
      throws IOException {
    ObjectNode batch = JsonNodeFactory.instance.objectNode();
    batch
        .putArray("instructions")
        .addAll(instructions.stream().map(OperatorInstruction::toJson).toList());
    return postValidJson("/v1/instruction-batches", batch)
        .path("outcomes")
        .valueStream()
        .map(BookingScheduleTest::createResult)
        .toList();
  }

  private static InstructionResult runDispatchCommand(String... arguments) throws Exception {
    Object[] command =
        Stream.of(List.of("dispatch"), List.of(arguments), List.of("--json"))
            .flatMap(List::stream)
            .toArray();
    JsonNode answer =
        new ObjectMapper()
            .readTree(TestCluster.runCommand(settling.cluster, command).requireSuccess());
    document.assertValidResponse("POST", "/v1/instructions", 200, answer);
    return createResult(answer);
  }

  private static InstructionResult createResult(JsonNode answer) {
    return new InstructionResult(
        answer.has("receipt")
            ? InstructionResult.Status.ACCEPTED
            : InstructionResult.Status.REFUSED,
        answer);
  }

  private static InstructionResult requireAccepted(OperatorInstruction instruction)
      throws Exception {
    InstructionResult result = TestCluster.submitUntilFinal(operator, instruction);
    assertEquals(InstructionResult.Status.ACCEPTED, result.status(), result.toString());
    RECEIPTS.add(result.body().path("receipt"));
    return result;
  }

  private static long fetchExportWatts(String regionId, Instant start) throws IOException {
    return operator.fetchCapacity(start, 3600).stream()
        .filter(region -> region.regionId().equals(regionId))
        .findAny()
        .orElseThrow()
        .exportWatts();
  }

  private static JsonNode fetchValidJson(String target) throws IOException {
    JsonNode body = settling.apiClient.getJson(target);
    document.assertValidResponse("GET", target, 200, body);
    return body;
  }

  private static JsonNode postValidJson(String target, JsonNode request) throws IOException {
    document.assertValidRequest("POST", target, request);
    JsonNode body = settling.apiClient.postJson(target, request);
    document.assertValidResponse("POST", target, 200, body);
    RECEIPTS.addAll(body.findValues("receipt"));
    return body;
  }

  private static OperatorInstruction createConstant(
      String id, String regionId, long watts, int durationSeconds) {
    return OperatorInstruction.createConstant(
        id, Instant.now(), List.of(regionId), PRICE, watts, durationSeconds);
  }

  private static Span parseSpan(JsonNode json) {
    return createSpan(
        Instant.parse(json.path("start_at").asText()), Instant.parse(json.path("end_at").asText()));
  }

  private static Span createSpan(Instant start, Instant end) {
    return new Span(start.toEpochMilli(), end.toEpochMilli());
  }
}
