package com.rubicell.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.ConsistencyProof;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.statement.BundleListing;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.model.statement.StatementPage;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.market.LikeDayBaselines;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.vectors.WorkedExamples;
import com.rubicell.verifier.replay.SettledStatement;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Settles synthetic journals, and serves their statements and bundles as an api node does. */
final class SyntheticPublisher implements AutoCloseable, LikeDayBaselines.Statements {
  final SyntheticJournals journals;

  private final Path root;
  private final SyntheticSettler settler;
  private final HttpServer server;
  private final List<Digest> dispatchHashes = new ArrayList<>();
  private final List<StatementSummary> summaries = new ArrayList<>();

  record AuditResult(int exitCode, String output) {}

  SyntheticPublisher(Path root, Ruleset ruleset) throws IOException {
    this.root = root;
    settler = new SyntheticSettler(root.resolve("store"), 1);
    journals = WorkedExamples.startJournals(ruleset, this::appendEntry);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  /** Seals the open periods up to {@code lastPeriod}, and publishes the revisions. */
  synchronized void publishPeriods(long lastPeriod) throws IOException {
    journals.sealPeriods(lastPeriod);
    for (SettledStatement settled : settler.settleNewSeals()) {
      settler.writeBundle(settled, root.resolve("bundles"));
      Statement statement = settled.statement();
      summaries.add(
          new StatementSummary(
              statement.period(),
              statement.revision(),
              statement.seal().number(),
              settled.claim().statementDigest().toHex(),
              "",
              "",
              1,
              Long.toString(statement.netPence()),
              0,
              0,
              List.of()));
    }
    summaries.sort(Comparator.comparingLong(StatementSummary::period));
  }

  /** Runs {@code audit} once, at the journals' time. Runs share a state directory. */
  AuditResult runAudit(String... options) throws IOException {
    var command =
        new AuditStatementsCommand() {
          @Override
          protected ApiClient createApiClient() {
            return new ApiClient(
                List.of(URI.create("http://localhost:" + server.getAddress().getPort())),
                Optional.empty());
          }

          @Override
          Instant getTime() {
            return Instant.ofEpochMilli(journals.getTimeMillis());
          }
        };
    var output = new StringWriter();
    int exitCode =
        new CommandLine(command)
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(output, true))
            .execute(
                Stream.concat(
                        Stream.of(
                            "--state=" + root.resolve("state"),
                            "--trust=" + BundleSigner.writeTrustFile(root)),
                        Arrays.stream(options))
                    .toArray(String[]::new));
    return new AuditResult(exitCode, output.toString());
  }

  @Override
  public synchronized int countRevisions(long period) {
    return (int) summaries.stream().filter(summary -> summary.period() == period).count();
  }

  @Override
  public byte[] readStatement(long period, int revision) throws IOException {
    return Files.readAllBytes(
        root.resolve("bundles/" + period + "-r" + revision + "/statement.json"));
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private synchronized void appendEntry(Entry entry) {
    if (entry.header().journalId() == JournalIds.DISPATCH) {
      dispatchHashes.add(entry.header().computeHash());
    }
    settler.appendEntry(entry);
  }

  private synchronized void handleRequest(HttpExchange exchange) throws IOException {
    String[] path = exchange.getRequestURI().getPath().split("/", -1);
    Map<String, String> query =
        Arrays.stream(
                Objects.requireNonNullElse(exchange.getRequestURI().getQuery(), "=").split("&", -1))
            .map(parameter -> parameter.split("=", -1))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
    byte[] body =
        switch (path[2]) {
          case "statement-files" ->
              Files.readAllBytes(root.resolve("bundles").resolve(query.getOrDefault("source", "")));
          case "log-checkpoints" ->
              BundleSigner.signLogCheckpoint(
                      readCheckpoint(Long.parseLong(path[3])), query.getOrDefault("origin", ""))
                  .getBytes(UTF_8);
          case "consistency-proof" ->
              createProof(getNumber(query, "old_size"), getNumber(query, "new_size"));
          default ->
              switch (path.length) {
                case 3 -> listStatements(getNumber(query, "from"), getNumber(query, "to"));
                case 5 -> readStatement(Long.parseLong(path[3]), Integer.parseInt(path[4]));
                default -> listBundle(path[3] + "-r" + path[4]);
              };
        };
    exchange.sendResponseHeaders(200, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private Checkpoint readCheckpoint(long sealNumber) {
    String bundleName =
        summaries.stream()
            .filter(summary -> summary.seal() == sealNumber)
            .findFirst()
            .orElseThrow()
            .formatBundleName();
    return CheckpointStore.readCheckpoint(root.resolve("bundles/" + bundleName + "/checkpoint.txt"))
        .checkpoint();
  }

  private static long getNumber(Map<String, String> query, String name) {
    return Long.parseLong(query.getOrDefault(name, "0"));
  }

  private byte[] listStatements(long fromPeriod, long toPeriod) throws IOException {
    return StatementJson.encodeValue(
        new StatementPage(
            summaries.stream()
                .filter(summary -> summary.period() >= fromPeriod && summary.period() <= toPeriod)
                .toList(),
            false,
            List.of()));
  }

  private byte[] listBundle(String name) throws IOException {
    Path bundleDirectory = root.resolve("bundles").resolve(name);
    var references = new ArrayList<BundleListing.FileReference>();
    try (Stream<Path> files = Files.walk(bundleDirectory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String path = bundleDirectory.relativize(file).toString();
        byte[] content = Files.readAllBytes(file);
        references.add(
            new BundleListing.FileReference(
                path, name + "/" + path, content.length, Digest.compute(content).toHex()));
      }
    }
    return StatementJson.encodeValue(
        new BundleListing(
            summaries.stream()
                .filter(summary -> summary.formatBundleName().equals(name))
                .findFirst()
                .orElseThrow(),
            List.of(),
            references));
  }

  private byte[] createProof(long oldSize, long newSize) {
    return new ConsistencyProof(
            oldSize,
            ConsistencyProof.listNodes(oldSize, newSize).stream()
                .map(
                    node ->
                        MerkleFrontier.EMPTY
                            .appendLeaves(
                                dispatchHashes.subList((int) node.start(), (int) node.end()))
                            .computeRootHash())
                .toList())
        .format()
        .getBytes(UTF_8);
  }
}
