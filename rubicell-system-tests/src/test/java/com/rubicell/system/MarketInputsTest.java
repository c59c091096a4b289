package com.rubicell.system;

import static com.rubicell.system.SettlingCluster.formatHalfHour;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.security.AccessRole;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.GbBalancingResult;
import com.rubicell.settlement.statement.Statement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * An administrator moves one running cluster from the default ruleset to {@code gb-balancing/4}.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MarketInputsTest {
  private static final int PERIOD_SECONDS = SettlingCluster.PERIOD_SECONDS;

  @TempDir private static Path directory;
  private static SettlingCluster fixture;
  private static ApiClient administrator;
  private static long defaultRulesetPeriod;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new SettlingCluster(directory);
    administrator = new RetryingApiClient(fixture.cluster, AccessRole.ADMINISTRATOR);
    fixture.startFleet();
    defaultRulesetPeriod = fixture.dispatchAndWaitForDelivery().period();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    administrator.close();
    fixture.close();
  }

  @Test
  @Order(1)
  void aPendingRulesetIsShownAndCanBeWithdrawn() throws Exception {
    assertContains(
        "for these regions: north",
        publishRuleset(new Ruleset.GbBalancing(4, 0, 30)).standardError());
    fixture.importPrices(getCurrentPeriod(), "12000", "north");

    Instant mistakeStart = getPeriodStart(getCurrentPeriod() + 300);
    publishRuleset(new Ruleset.GbBalancing(4, 999, 30), "--from=" + mistakeStart).requireSuccess();
    assertContains(
        "Pending from " + mistakeStart,
        publishRuleset(new Ruleset.GbBalancing(4, 0, 30)).requireSuccess());
    assertContains(mistakeStart + " (pending)", runCommand("ruleset", "list"));

    runCommand("ruleset", "withdraw", "--from=" + mistakeStart);
    assertFalse(runCommand("ruleset", "list").contains(mistakeStart.toString()));
    assertContains(
        "cannot return to a /1", publishRuleset(new Ruleset.GbBalancing(1, 0, 30)).standardError());
  }

  @Test
  @Order(2)
  void aRegionWithoutPricesAcceptsOnlyACease() throws Exception {
    TestCluster.waitUntil(
        "gb-balancing/4 is in force",
        () -> fetchValues(0).path("algorithm").asText().equals("gb-balancing/4"));
    Path fleetFile =
        Files.writeString(
            directory.resolve("south.csv"),
            "battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh\nthird,south,5000,5000,13500\n");
    assertContains(
        "region south has no bid and offer prices", runCommand("fleet", "import", fleetFile));
    assertEquals(
        "missing_prices",
        submitInstruction("south", "\"power_w\":3000,\"duration_s\":2").path("reason").asText());
    assertEquals("accepted", submitInstruction("south", "\"cease\":true").path("outcome").asText());

    fixture.importPrices(getCurrentPeriod(), "12000", "south");
    assertContains("12000.00000", runCommand("market", "show", "south"));
    assertEquals(
        "insufficient_capacity",
        submitInstruction("south", "\"power_w\":3000,\"duration_s\":2").path("reason").asText());
    assertEquals(
        "accepted",
        submitInstruction("\"power_w\":3000,\"duration_s\":2").path("outcome").asText());
  }

  @Test
  @Order(3)
  void anAcceptedBookingKeepsItsPricesAndBothHalvesOfItsBaseline() throws Exception {
    // The imports and the booking must all precede this period.
    long period = getCurrentPeriod() + 10;
    Instant start = getPeriodStart(period);
    importBaseline(start, "0.001");
    importBaseline(start.plusSeconds(1), "0.002");
    assertFalse(fetchValues(period).path("fixed").asBoolean());
    JsonNode outcome =
        submitInstruction("\"power_w\":6000,\"duration_s\":2,\"start_at\":\"" + start + "\"");
    assertEquals("accepted", outcome.path("outcome").asText(), outcome::toString);

    assertTrue(fetchValues(period).path("fixed").asBoolean());
    assertEquals(
        "fixed_by_instruction", importBaseline(start, "-100").at("/refused/0/reason").asText());
    JsonNode result = fixture.importPrices(period, "99999", "north");
    assertEquals(
        List.of(start.toString()),
        result
            .path("refused")
            .valueStream()
            .filter(range -> range.path("reason").asText().equals("fixed_by_instruction"))
            .map(range -> range.path("from").asText())
            .filter(start.toString()::equals)
            .toList(),
        result::toString);

    GbBalancingResult settled =
        waitForStatement(period, _ -> true).regions().getFirst().gbBalancing();
    assertEquals(
        List.of(3000L, 9000L, 3L),
        List.of(
            settled.baselineJ(),
            settled.offerJ().longValueExact(),
            settled.offerPence().longValueExact()));
    fixture.verifyBundles(fixture.exportBundles("--period", period)).requireSuccess();
  }

  @Test
  @Order(4)
  void anOlderFileDoesNotUndoARevisedSystemPrice() throws Exception {
    long period = getCurrentPeriod() - 1;
    Statement first = waitForStatement(period, _ -> true);
    assertEquals(new Statement.AppliedSystemPrice(0, true), first.systemPrice());
    importSystemPrice(period, "2020-01-02T00:00:00Z", "66.150000000000005684");
    JsonNode revision = importSystemPrice(period, "2020-01-03T00:00:00Z", "70");
    assertEquals("66.15000", revision.at("/changed/0/previous/system_price_per_mwh").asText());
    JsonNode repetition = importSystemPrice(period, "2020-01-02T00:00:00Z", "66.15");
    assertEquals(0, repetition.path("changed_count").asInt(-1));
    assertContains("newer_revision_exists", repetition.path("refused").toString());

    waitForStatement(getCurrentPeriod() + 1, _ -> true);
    Statement correction =
        waitForStatement(period, statement -> statement.systemPrice().price() == 7_000_000);
    assertFalse(correction.systemPrice().provisional());
    assertEquals(first.ruleset(), correction.ruleset());
    fixture.verifyBundles(fixture.exportBundles("--period", period)).requireSuccess();
  }

  @Test
  @Order(5)
  void aSystemPriceCorrectsNoPeriodThatDoesNotUseIt() throws Exception {
    JsonNode result = importSystemPrice(defaultRulesetPeriod, "2020-01-04T00:00:00Z", "1");
    assertEquals("unused_by_ruleset", result.at("/refused/0/reason").asText(), result::toString);
    waitForStatement(getCurrentPeriod() + 1, _ -> true);
    Path bundle = fixture.exportBundles("--period", defaultRulesetPeriod);
    try (Stream<Path> files = Files.walk(bundle)) {
      for (Path file : files.filter(path -> path.endsWith("journal-0.headers")).toList()) {
        byte[] headers = Files.readAllBytes(file);
        for (int offset = 0; offset < headers.length; offset += EntryHeader.BYTES) {
          EntryHeader header = EntryHeader.decode(headers, offset);
          assertFalse(
              header.period() == defaultRulesetPeriod
                  && DispatchEntryType.SYSTEM_PRICE.matchesHeaderType(header.type()),
              header::toString);
        }
      }
    }
  }

  @Test
  @Order(6)
  void aMeterCorrectionRevisesAPeriodOnceTheOperatorApprovesIt() throws Exception {
    long period = defaultRulesetPeriod;
    Path file =
        Files.writeString(
            directory.resolve("correction.csv"),
            "battery_id,start_at,end_at,energy_j\nfirst,%s,%s,5000\nsecond,%1$s,%2$s,5000\n"
                .formatted(getPeriodStart(period), getPeriodStart(period + 1)));
    String reason = "a 50% error & more";
    runCommand("reading", "correct", file, "--id", "c1", "--reason", reason);
    JsonNode shown =
        new ObjectMapper().readTree(runCommand("reading", "show", "c1", "--preview", "--json"));
    assertEquals(reason, shown.path("reason").asText());
    String digest = shown.path("sha256").asText();
    byte[] approval = ("{\"sha256\":\"" + digest + "\"}").getBytes(UTF_8);
    assertEquals(
        403,
        administrator
            .send("POST", "/v1/meter-corrections/c1/approve", "application/json", approval)
            .status());

    runCommand("reading", "approve", "c1", "--sha256", digest);

    Statement.Region region =
        waitForStatement(
                period, statement -> statement.regions().getFirst().meterCorrections() != null)
            .regions()
            .getFirst();
    assertEquals(5000 * region.readingsCounted(), region.energy().meteredJ());
    assertEquals(shown.path("change_pence").asLong(-1), region.meterCorrections().netPence());
    assertContains("applied", runCommand("reading", "list"));
    assertContains(
        digest, fixture.verifyBundles(fixture.exportBundles("--period", period)).requireSuccess());
  }

  private static CommandResult publishRuleset(Ruleset ruleset, String... options) throws Exception {
    Path file = Files.write(directory.resolve("ruleset.json"), ruleset.toCanonicalJson());
    return TestCluster.runCommand(
        fixture.cluster,
        Stream.concat(Stream.of("ruleset", "publish", file), Stream.of(options)).toArray());
  }

  private static String runCommand(Object... arguments) throws Exception {
    return TestCluster.runCommand(fixture.cluster, arguments).requireSuccess();
  }

  private static JsonNode submitInstruction(String members) throws IOException {
    return submitInstruction("north", members);
  }

  private static JsonNode submitInstruction(String regionId, String members) throws IOException {
    String json =
        """
        {"instruction_id":"i-%d","issued_at":"%s","regions":["%s"],"price_per_mwh":0,%s}"""
            .formatted(
                System.nanoTime(),
                Instant.ofEpochMilli(System.currentTimeMillis()),
                regionId,
                members);
    return fixture
        .apiClient
        .send("POST", "/v1/instructions", "application/json", json.getBytes(UTF_8))
        .parseJson();
  }

  private static JsonNode fetchValues(long period) throws IOException {
    return fixture
        .apiClient
        .getJson("/v1/regions/north/market-inputs?first_period=" + period)
        .at("/periods/0");
  }

  private static JsonNode importSystemPrice(long period, String creationTime, String price)
      throws IOException {
    return importFile(
        "system-prices",
        "settlementDate,settlementPeriod,createdDateTime,systemSellPrice\n%s,%s,%s"
            .formatted(formatHalfHour(period * PERIOD_SECONDS), creationTime, price));
  }

  private static JsonNode importBaseline(Instant start, String megawatts) throws IOException {
    return importFile(
        "baselines",
        """
        [{"nationalGridBmUnit":"north","timeFrom":"%s","timeTo":"%s","levelFrom":%3$s,"levelTo":%3$s}]"""
            .formatted(start, start.plusSeconds(1), megawatts));
  }

  private static JsonNode importFile(String inputName, String content) throws IOException {
    return administrator
        .send("POST", "/v1/market/" + inputName, "text/csv", content.getBytes(UTF_8))
        .requireSuccess()
        .parseJson();
  }

  private static Statement waitForStatement(long period, Predicate<Statement> condition)
      throws Exception {
    return SettlingCluster.waitForValue(
        "a statement of period " + period,
        () ->
            Optional.of(
                    Statement.parse(
                        fixture
                            .apiClient
                            .get("/v1/statements/" + period + "/latest")
                            .requireSuccess()
                            .body()))
                .filter(condition));
  }

  private static long getCurrentPeriod() {
    return Instant.now().getEpochSecond() / PERIOD_SECONDS;
  }

  private static Instant getPeriodStart(long period) {
    return Instant.ofEpochSecond(period * PERIOD_SECONDS);
  }

  private static void assertContains(String expectedPart, String text) {
    assertTrue(text.contains(expectedPart), text);
  }
}
