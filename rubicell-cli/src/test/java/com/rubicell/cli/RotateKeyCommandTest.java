package com.rubicell.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.model.statement.StatementPage;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.ClusterInitializer;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.node.cluster.NodeSigningKeys;
import com.rubicell.protocol.NodeId;
import com.rubicell.verifier.trust.TrustInputs;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class RotateKeyCommandTest {
  private static final JsonMapper MAPPER = new JsonMapper();

  /** The journaled retirements, as {@code /v1/revocations} lists them. */
  private final List<String> revocationKeys = new CopyOnWriteArrayList<>();

  @TempDir private Path root;
  private ClusterDirectory cluster;
  private HttpServer server;
  private volatile List<StatementSummary> statements = List.of();
  private volatile long lastSeal;
  private volatile boolean commitsChanges = true;
  private volatile int maxRevocationCount = Integer.MAX_VALUE;
  private volatile boolean answersChanges = true;

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({"40, 40, 43", "0, 480, 13"})
  void startsTheKeyAfterEverySealThatIsJournaledOrDue(
      long journaledSeal, long periodCount, long expectedFirstSeal) throws IOException {
    createCluster(periodCount);
    lastSeal = journaledSeal;

    assertEquals(0, runCommand("settler-0"));

    assertEquals(expectedFirstSeal, readKeys().getLast().firstSeal());
    assertTrue(revocationKeys.getFirst().endsWith("#" + expectedFirstSeal));
  }

  @ParameterizedTest
  @CsvSource({"false, 53", "true, 43"})
  void endsTheOldKeyWhereTheJournalDoesAfterAFailedAttempt(
      boolean isCommitted, long expectedFirstSeal) throws IOException {
    createCluster(/* periodCount= */ 40);
    lastSeal = 40;
    commitsChanges = isCommitted;
    answersChanges = false;
    assertEquals(1, runCommand("settler-0"));
    lastSeal = 50;
    commitsChanges = true;
    answersChanges = true;

    assertEquals(0, runCommand("settler-0"));

    assertEquals(
        List.of(expectedFirstSeal - 1, TrustedKey.UNBOUNDED),
        readKeys().stream()
            .filter(key -> key.signer().equals(NodeId.parse("settler-0")))
            .map(TrustedKey::lastSeal)
            .toList());
    assertTrue(revocationKeys.stream().allMatch(key -> key.endsWith("#" + expectedFirstSeal)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"settler-0", "settler-1"})
  void refusesATrustFileThatLacksAKeyWhichHasSigned(String settler) throws IOException {
    createCluster(/* periodCount= */ 40);
    lastSeal = 40;
    String oldTrustFile = Files.readString(cluster.getTrustFile());
    assertEquals(0, runCommand("settler-0"));
    lastSeal = 50;
    long period = Instant.now().getEpochSecond() / 1800;
    statements =
        List.of(
            new StatementSummary(period, 0, 43, "a", "", "", 1, "0", 0, 0, List.of("settler-0")));
    Files.writeString(cluster.getTrustFile(), oldTrustFile);

    assertEquals(1, runCommand(settler));

    assertEquals(oldTrustFile, Files.readString(cluster.getTrustFile()));
    assertEquals(1, revocationKeys.size());
  }

  @Test
  void completesARotationThatFailedBetweenTwoRetirements() throws IOException {
    createCluster(/* periodCount= */ 40);
    lastSeal = 40;
    assertEquals(0, runCommand("settler-0", "--first-seal=1000"));
    String signingKey = revocationKeys.getFirst().replace("#1000", "");
    maxRevocationCount = 2;
    assertEquals(1, runCommand("settler-0"));
    assertEquals(signingKey + "#43", revocationKeys.getLast());
    maxRevocationCount = Integer.MAX_VALUE;
    lastSeal = 50;

    assertEquals(0, runCommand("settler-0"));

    assertEquals(43, readKeys().getLast().firstSeal());
    assertEquals(0, runCommand("settler-1"));
  }

  @Test
  void activatesAReceiptKeyOnlyOnceTheOldOneIsRetired() throws IOException {
    createCluster(/* periodCount= */ 1);
    NodeId api = NodeId.parse("api-0");
    Optional<String> oldKey = NodeSigningKeys.findReceiptKey(cluster, api);
    assertEquals(0, runCommand("api-0"));
    answersChanges = false;
    assertEquals(1, runCommand("api-0", "--activate"));
    assertEquals(oldKey, NodeSigningKeys.findReceiptKey(cluster, api));
    answersChanges = true;

    assertEquals(0, runCommand("api-0", "--activate"));

    assertNotEquals(oldKey, NodeSigningKeys.findReceiptKey(cluster, api));
    assertEquals(Set.of(oldKey.orElseThrow() + "#1"), Set.copyOf(revocationKeys));
  }

  private void createCluster(long periodCount) throws IOException {
    ObjectNode document = LocalTopology.createDocument(1, 1, 1);
    document
        .withObjectProperty("cluster")
        .put("settlement_start", (Instant.now().getEpochSecond() / 1800 - periodCount) * 1800);
    cluster = ClusterInitializer.createCluster(root, new ClusterConfiguration(document));
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/v1/regions", exchange -> sendJson(exchange, 200, Map.of("last_seal", lastSeal)));
    server.createContext(
        "/v1/statements",
        exchange -> sendJson(exchange, 200, new StatementPage(statements, false, List.of())));
    server.createContext("/v1/revocations", this::handleRevocations);
    server.start();
  }

  private void handleRevocations(HttpExchange exchange) throws IOException {
    if (exchange.getRequestMethod().equals("GET")) {
      boolean isFirstPage = exchange.getRequestURI().getQuery().equals("offset=0");
      sendJson(exchange, 200, Map.of("revocations", isFirstPage ? revocationKeys : List.of()));
      return;
    }
    JsonNode body = MAPPER.readTree(exchange.getRequestBody());
    if (revocationKeys.size() == maxRevocationCount) {
      sendJson(exchange, 500, Map.of());
      return;
    }
    if (commitsChanges) {
      revocationKeys.add(body.get("signing_key").asText() + "#" + body.get("first_seal"));
    }
    sendJson(exchange, answersChanges ? 200 : 500, Map.of("index", 1));
  }

  private int runCommand(String... arguments) {
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    return new CommandLine(new RotateKeyCommand())
        .setErr(new PrintWriter(new StringWriter()))
        .execute(
            Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + root, "--api=" + endpoint))
                .toArray(String[]::new));
  }

  private List<TrustedKey> readKeys() throws IOException {
    return TrustInputs.readTrustFile(cluster.getTrustFile()).keys();
  }

  private static void sendJson(HttpExchange exchange, int status, Object value) throws IOException {
    byte[] json = StatementJson.encodeValue(value);
    try (exchange) {
      exchange.sendResponseHeaders(status, json.length);
      exchange.getResponseBody().write(json);
    }
  }
}
