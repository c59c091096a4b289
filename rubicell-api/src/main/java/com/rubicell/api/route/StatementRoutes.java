package com.rubicell.api.route;

import com.rubicell.api.ApiException;
import com.rubicell.api.ApiRequest;
import com.rubicell.api.ApiRouter;
import com.rubicell.api.BlockingResponseStream;
import com.rubicell.model.statement.BundleListing;
import com.rubicell.model.statement.BundleListing.FileReference;
import com.rubicell.model.statement.ListedStatement;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.model.statement.StatementPage;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.security.Identity;
import com.rubicell.settler.query.RemoteFileStream;
import com.rubicell.settler.query.SettlerClient;
import com.rubicell.transport.NodeContext;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** The endpoints for published statements, their bundles and consistency proofs. */
public final class StatementRoutes {
  private static final int MAX_ACTIVE_REQUESTS_PER_CALLER = 32;
  private static final int WRITE_BYTES = 256 << 10;
  private static final ZoneId SETTLEMENT_ZONE = ZoneId.of("Europe/London");
  private static final String JSON = "application/json";
  private static final String TEXT = "text/plain; charset=utf-8";

  @FunctionalInterface
  public interface BlockingHandler {
    void handleRequest(ApiRequest request, BlockingResponseStream output) throws IOException;
  }

  private final SettlerClient settlers;
  private final int periodSeconds;
  private final Map<Identity, Integer> activeRequestCounts = new ConcurrentHashMap<>();

  /** Must be called on the node thread. */
  public StatementRoutes(NodeContext node) {
    this.settlers = new SettlerClient(node.getEnvironment(), node.getSettings().getSettlers());
    this.periodSeconds = node.getSettings().periodSeconds();
  }

  public SettlerClient getSettlers() {
    return settlers;
  }

  public void register(ApiRouter router) {
    String statementPath = "/v1/statements/:period/:revision";
    addRoute(router, "/v1/statements?from&to", (request, _) -> sendStatementPage(request));
    addRoute(
        router,
        statementPath,
        (request, output) -> sendBundleFile(request, "statement.json", output));
    addRoute(
        router,
        statementPath + "/bundle",
        (request, _) ->
            request.sendBytes(200, JSON, StatementJson.encodeValue(findBundle(request))));
    addRoute(router, statementPath + "/bundle.zip", this::sendBundleZip);
    addRoute(
        router,
        statementPath + "/bundle/:name",
        (request, output) -> sendBundleFile(request, request.getPathParameter("name"), output));
    addRoute(router, "/v1/statement-files?source&offset&length", this::sendFileRange);
    addRoute(
        router,
        "/v1/consistency-proof?old_size&new_size",
        (request, _) -> sendConsistencyProof(request));
    addRoute(
        router, "/v1/log-checkpoints/:seal?origin", (request, _) -> sendLogCheckpoint(request));
  }

  /** Adds a GET endpoint whose handler runs on a virtual thread. */
  public void addRoute(ApiRouter router, String path, BlockingHandler handler) {
    router.addGet(
        path,
        ApiRouter.READERS,
        request -> {
          Identity caller = request.getCaller();
          if (activeRequestCounts.getOrDefault(caller, 0) >= MAX_ACTIVE_REQUESTS_PER_CALLER) {
            throw new ApiException(
                429,
                "overloaded",
                caller
                    + " already has "
                    + MAX_ACTIVE_REQUESTS_PER_CALLER
                    + " statement requests in progress");
          }
          activeRequestCounts.merge(caller, 1, Integer::sum);
          var output = new BlockingResponseStream(request);
          Thread.startVirtualThread(() -> runHandler(handler, request, output));
        });
  }

  private void runHandler(
      BlockingHandler handler, ApiRequest request, BlockingResponseStream output) {
    try {
      handler.handleRequest(request, output);
    } catch (IOException | ApiException | IllegalArgumentException e) {
      String detail = String.valueOf(e.getMessage());
      if (output.isStarted()) {
        output.abortResponse();
      } else {
        request.sendProblem(
            switch (e) {
              case ApiException problem -> problem;
              case IOException _ -> new ApiException(503, "no_quorum", detail);
              default -> ApiException.createInvalid(detail);
            });
      }
    } finally {
      activeRequestCounts.computeIfPresent(
          request.getCaller(), (_, count) -> count == 1 ? null : count - 1);
    }
  }

  private void sendStatementPage(ApiRequest request) throws IOException {
    long fromPeriod =
        request.findParameter("from").map(text -> parsePeriod("from", text)).orElse(0L);
    long toPeriod =
        request.findParameter("to").map(text -> parsePeriod("to", text)).orElse(Long.MAX_VALUE);
    if (fromPeriod > toPeriod) {
      throw ApiException.createInvalid(
          "from (period " + fromPeriod + ") is after to (period " + toPeriod + ")");
    }
    StatementPage page = settlers.listStatements(fromPeriod, toPeriod);
    request.sendBytes(
        200,
        JSON,
        StatementJson.encodeValue(
            new ListedStatement.Page(
                ListedStatement.markSuperseded(page.statements()),
                page.truncated(),
                page.pendingCorrections().stream()
                    .map(StatementPage.PendingCorrection::period)
                    .distinct()
                    .sorted()
                    .toList())));
  }

  private void sendBundleFile(ApiRequest request, String name, BlockingResponseStream output)
      throws IOException {
    BundleListing listing = findListing(request, name.contains("/"));
    String contentType = name.endsWith(".json") ? JSON : name.endsWith(".csv") ? "text/csv" : TEXT;
    for (BundleListing.Document document : listing.documents()) {
      if (document.path().equals(name)) {
        request.sendBytes(200, contentType, document.text().getBytes(StandardCharsets.UTF_8));
        return;
      }
    }
    FileReference file =
        listing.files().stream()
            .filter(candidate -> candidate.path().equals(name))
            .findFirst()
            .orElseThrow(() -> createNotFound("the bundle has no file " + name));
    copyFile(openFile(file), contentType, output);
  }

  private void sendFileRange(ApiRequest request, BlockingResponseStream output) throws IOException {
    long offset = request.getLongParameter("offset", 0, 0, Long.MAX_VALUE);
    long maxLength = request.getLongParameter("length", Long.MAX_VALUE, 0, Long.MAX_VALUE);
    copyFile(
        openFile(request.findParameter("source").orElse(""), offset, maxLength),
        "application/octet-stream",
        output);
  }

  private void sendBundleZip(ApiRequest request, BlockingResponseStream output) throws IOException {
    BundleListing listing = findBundle(request);
    String bundleName = listing.statement().formatBundleName();
    output.startResponse(
        "application/zip",
        response ->
            response
                .setChunked(true)
                .putHeader("content-disposition", "attachment; filename=" + bundleName + ".zip"));
    // Not closed after a failure: that would write the directory of a valid but incomplete archive.
    var zip = new ZipOutputStream(new BufferedOutputStream(output, WRITE_BYTES));
    zip.setLevel(Deflater.NO_COMPRESSION);
    for (BundleListing.Document document : listing.documents()) {
      zip.putNextEntry(new ZipEntry(bundleName + "/" + document.path()));
      zip.write(document.text().getBytes(StandardCharsets.UTF_8));
    }
    for (FileReference file : listing.files()) {
      zip.putNextEntry(new ZipEntry(bundleName + "/" + file.path()));
      openFile(file).transferTo(zip);
    }
    zip.close();
    output.endResponse();
  }

  private void sendConsistencyProof(ApiRequest request) throws IOException {
    long oldSize = request.getLongParameter("old_size", 0, 1, Long.MAX_VALUE);
    long newSize = request.getLongParameter("new_size", 0, 1, Long.MAX_VALUE);
    String proof =
        settlers
            .findConsistencyProof(oldSize, newSize)
            .orElseThrow(
                () -> createNotFound("no published checkpoint reaches new_size " + newSize));
    request.sendBytes(200, TEXT, proof.getBytes(StandardCharsets.UTF_8));
  }

  private void sendLogCheckpoint(ApiRequest request) throws IOException {
    long sealNumber = request.getLongParameter("seal", 0, 1, Long.MAX_VALUE);
    String origin =
        request
            .findParameter("origin")
            .orElseThrow(() -> ApiException.createInvalid("origin is required"));
    String note =
        settlers
            .findLogCheckpoint(sealNumber, origin)
            .orElseThrow(
                () ->
                    createNotFound(
                        "no available settler signs seal " + sealNumber + " for origin " + origin));
    request.sendBytes(200, TEXT, note.getBytes(StandardCharsets.UTF_8));
  }

  public BundleListing findBundle(ApiRequest request) throws IOException {
    return findListing(request, true);
  }

  private BundleListing findListing(ApiRequest request, boolean includesJournals)
      throws IOException {
    long period = request.getLongParameter("period", 0, 0, Long.MAX_VALUE);
    int revision;
    if (request.getPathParameter("revision").equals("latest")) {
      List<StatementSummary> revisions = settlers.listStatements(period, period).statements();
      revision = revisions.isEmpty() ? 0 : revisions.getLast().revision();
    } else {
      revision = (int) request.getLongParameter("revision", 0, 0, Integer.MAX_VALUE);
    }
    return settlers
        .findBundle(period, revision, includesJournals)
        .orElseThrow(
            () ->
                createNotFound(
                    "revision " + revision + " of period " + period + " is not published"));
  }

  public RemoteFileStream openFile(FileReference file) throws IOException {
    return openFile(file.source(), 0, file.sizeBytes());
  }

  private RemoteFileStream openFile(String source, long offset, long maxLength) throws IOException {
    return settlers
        .openFile(source, offset, maxLength)
        .orElseThrow(() -> createNotFound("source " + source + " is not a published file"));
  }

  /** A date means its last period for the parameter {@code to}, and otherwise its first. */
  private long parsePeriod(String name, String text) {
    try {
      if (text.matches("[0-9]+")) {
        return Long.parseLong(text);
      }
      if (!text.matches("[0-9]{4}-[0-9]{2}-[0-9]{2}")) {
        return Math.floorDiv(OffsetDateTime.parse(text).toEpochSecond(), periodSeconds);
      }
      int dayOffset = name.equals("to") ? 1 : 0;
      long second =
          LocalDate.parse(text).plusDays(dayOffset).atStartOfDay(SETTLEMENT_ZONE).toEpochSecond();
      return Math.floorDiv(second, periodSeconds) - dayOffset;
    } catch (DateTimeParseException | NumberFormatException _) {
      throw ApiException.createInvalid(
          name
              + " must be a period index, a date such as 2027-01-31 or a time such as"
              + " 2027-01-31T17:30:00Z, but was '"
              + text
              + "'");
    }
  }

  private static void copyFile(
      RemoteFileStream input, String contentType, BlockingResponseStream output)
      throws IOException {
    long length = input.getRemainingBytes();
    output.startResponse(
        contentType, response -> response.putHeader("content-length", Long.toString(length)));
    input.transferTo(output);
    output.endResponse();
  }

  private static ApiException createNotFound(String detail) {
    return new ApiException(404, "not_found", detail);
  }
}
