package com.rubicell.client.statement;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.ConsistencyProof;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.ApiResponse;
import com.rubicell.model.statement.BundleListing;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.model.statement.StatementSummary;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/** Lists published statements and downloads their bundles. */
public final class StatementClient {
  private static final int DOWNLOAD_CONNECTION_COUNT = 3;
  private static final int MAX_RETRIES = 20;
  private static final long RETRY_DELAY_NANOS = 250_000_000;
  private static final long CORRECTION_TIMEOUT_NANOS = 60_000_000_000L;

  /** The required members of a listing. */
  record Page(List<StatementSummary> statements, boolean truncated) {}

  private final ApiClient apiClient;
  private final BundleDownloader downloader;

  public StatementClient(ApiClient apiClient) {
    this.apiClient = apiClient;
    this.downloader = new BundleDownloader(this::readRange);
  }

  public List<StatementSummary> listStatements() throws IOException {
    return listStatements(0, Long.MAX_VALUE);
  }

  /**
   * Returns every revision of the periods from {@code fromPeriod} to {@code toPeriod}, ascending.
   */
  public List<StatementSummary> listStatements(long fromPeriod, long toPeriod) throws IOException {
    return listStatements(Long.toString(fromPeriod), Long.toString(toPeriod));
  }

  /**
   * Returns every revision from {@code from} to {@code to}, both inclusive. Each is a period index,
   * an RFC 3339 time or a settlement date.
   */
  public List<StatementSummary> listStatements(String from, String to) throws IOException {
    return listStatements(from, to, new TreeSet<>());
  }

  /** Lists the revisions up to one seal, and throws while a correction is outstanding. */
  public List<StatementSummary> listCompleteStatements(String from, String to) throws IOException {
    var pendingPeriods = new TreeSet<Long>();
    List<StatementSummary> statements =
        listStatementsUpToSeal(from, to, pendingPeriods, System.nanoTime());
    requireNoPendingPeriod(pendingPeriods);
    return statements;
  }

  /**
   * Lists the revisions up to one seal, and waits for the corrections of those seals.
   *
   * @param pendingPeriods receives the periods whose correction is not published in time
   */
  public List<StatementSummary> listStatementsUpToSeal(
      String from, String to, Set<Long> pendingPeriods) throws IOException {
    return listStatementsUpToSeal(
        from, to, pendingPeriods, System.nanoTime() + CORRECTION_TIMEOUT_NANOS);
  }

  private List<StatementSummary> listStatementsUpToSeal(
      String from, String to, Set<Long> pendingPeriods, long deadlineNanos) throws IOException {
    long lastSeal =
        awaitCorrections(from, to, new TreeSet<>(), deadlineNanos).stream()
            .mapToLong(StatementSummary::seal)
            .max()
            .orElse(0);
    // The first pages of that listing may have been read before lastSeal was published.
    return awaitCorrections(from, to, pendingPeriods, deadlineNanos).stream()
        .filter(statement -> statement.seal() <= lastSeal)
        .toList();
  }

  /**
   * Waits only for the periods that are pending at first, since later seals may keep adding others.
   */
  private List<StatementSummary> awaitCorrections(
      String from, String to, Set<Long> pendingPeriods, long deadlineNanos) throws IOException {
    List<StatementSummary> statements = listStatements(from, to, pendingPeriods);
    while (!pendingPeriods.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(RETRY_DELAY_NANOS);
      var remainingPeriods = new TreeSet<Long>();
      statements = listStatements(from, to, remainingPeriods);
      pendingPeriods.retainAll(remainingPeriods);
    }
    return statements;
  }

  public static void requireNoPendingPeriod(SortedSet<Long> pendingPeriods) throws IOException {
    if (!pendingPeriods.isEmpty()) {
      throw new IOException(
          "the corrections of "
              + pendingPeriods.size()
              + " periods, from period "
              + pendingPeriods.first()
              + ", are not yet published; repeat the command later");
    }
  }

  private List<StatementSummary> listStatements(String from, String to, Set<Long> pendingPeriods)
      throws IOException {
    var statements = new ArrayList<StatementSummary>();
    String nextFrom = from;
    while (true) {
      String path =
          "/v1/statements?from=" + encodeParameter(nextFrom) + "&to=" + encodeParameter(to);
      byte[] body = getBody(path);
      StatementJson.decodeValue(body, JsonNode.class)
          .path("pending_periods")
          .forEach(period -> pendingPeriods.add(period.asLong()));
      Page page = StatementJson.decodeValue(body, Page.class);
      statements.addAll(page.statements());
      if (!page.truncated()) {
        return statements;
      }
      nextFrom = Long.toString(statements.getLast().period() + 1);
    }
  }

  /** Throws unless the battery is or was enrolled. */
  public void requireBattery(String batteryId) throws IOException {
    var _ = getBody("/v1/batteries/" + batteryId);
  }

  /** Returns the signed bytes of one revision. */
  public byte[] getStatement(long period, int revision) throws IOException {
    return getBody("/v1/statements/" + period + "/" + revision);
  }

  /** Returns the {@code batteries.csv} of one revision. */
  public byte[] getBatteryTotals(long period, int revision) throws IOException {
    return getBody("/v1/statements/" + period + "/" + revision + "/bundle/batteries.csv");
  }

  /** Returns a small file by its path in the archive, or empty if none is published there. */
  public Optional<byte[]> findPublishedFile(String source) throws IOException {
    return findBody("/v1/statement-files?source=" + source);
  }

  /**
   * Returns revision 0 of the first period whose closing range holds the dispatch entry {@code
   * entryIndex}.
   */
  public StatementSummary getStatementOfEntry(long entryIndex) throws IOException {
    List<StatementSummary> firstPage =
        StatementJson.decodeValue(getBody("/v1/statements"), Page.class).statements();
    long earlierPeriod = firstPage.isEmpty() ? 0 : firstPage.getFirst().period() - 1;
    long step = 1;
    for (; isClosedBeforeEntry(earlierPeriod + step, entryIndex); step *= 2) {
      earlierPeriod += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      earlierPeriod += isClosedBeforeEntry(earlierPeriod + step, entryIndex) ? step : 0;
    }
    List<StatementSummary> revisions = listStatements(earlierPeriod + 1, earlierPeriod + 1);
    // The search takes a period that is not yet published for one that may hold the entry.
    if (revisions.isEmpty() || isClosedBeforeEntry(earlierPeriod + 1, entryIndex)) {
      throw new IOException("no published statement covers entry " + entryIndex);
    }
    return revisions.getFirst();
  }

  public BundleListing getBundleListing(long period, int revision) throws IOException {
    return StatementJson.decodeValue(
        getBody("/v1/statements/" + period + "/" + revision + "/bundle"), BundleListing.class);
  }

  public void exportBundle(long period, int revision, Path outputDirectory) throws IOException {
    exportBundle(getBundleListing(period, revision), outputDirectory, _ -> {});
  }

  /**
   * Writes a bundle, resuming an interrupted download into the same directory. A file that this
   * client already wrote for another bundle becomes a hard link where the file system allows it.
   *
   * @param progressListener receives the number of bytes completed since its last call, from any
   *     thread
   */
  public void exportBundle(
      BundleListing listing, Path outputDirectory, LongConsumer progressListener)
      throws IOException {
    downloader.downloadBundle(listing, outputDirectory, progressListener);
  }

  /** Adds to an exported bundle the proof that connects it with {@code storedCheckpoint}. */
  public void exportConsistencyProof(Path bundleDirectory, Checkpoint storedCheckpoint)
      throws IOException {
    String checkpointText = Files.readString(bundleDirectory.resolve(SignedCheckpoint.FILE_NAME));
    long treeSize = SignedCheckpoint.parse(checkpointText).checkpoint().treeSize();
    Files.write(
        bundleDirectory.resolve(ConsistencyProof.FILE_NAME),
        getConsistencyProof(
            Math.min(treeSize, storedCheckpoint.treeSize()),
            Math.max(treeSize, storedCheckpoint.treeSize())));
  }

  public byte[] getConsistencyProof(long oldSize, long newSize) throws IOException {
    return getBody("/v1/consistency-proof?old_size=" + oldSize + "&new_size=" + newSize);
  }

  /**
   * Returns the unverified note, or empty if the settler of {@code origin} does not sign it now.
   */
  public Optional<String> findLogCheckpoint(long sealNumber, String origin) throws IOException {
    return findBody("/v1/log-checkpoints/" + sealNumber + "?origin=" + encodeParameter(origin))
        .map(bytes -> new String(bytes, StandardCharsets.UTF_8));
  }

  private boolean isClosedBeforeEntry(long period, long entryIndex) throws IOException {
    return findCheckpoint(period, 0)
        .filter(checkpoint -> checkpoint.treeSize() < entryIndex)
        .isPresent();
  }

  /** Returns the checkpoint of a revision's seal, without checking its signatures. */
  public Optional<Checkpoint> findCheckpoint(long period, int revision) throws IOException {
    return findBody(
            "/v1/statements/" + period + "/" + revision + "/bundle/" + SignedCheckpoint.FILE_NAME)
        .map(
            bytes ->
                SignedCheckpoint.parse(new String(bytes, StandardCharsets.UTF_8)).checkpoint());
  }

  private byte[] readRange(String source, long offset, int length) throws IOException {
    return sendRequest(
            "/v1/statement-files?source=" + source + "&offset=" + offset + "&length=" + length,
            (int) (offset / BundleDownloader.REQUEST_BYTES % DOWNLOAD_CONNECTION_COUNT))
        .requireSuccess()
        .body();
  }

  private byte[] getBody(String path) throws IOException {
    return sendRequest(path, 0).requireSuccess().body();
  }

  private Optional<byte[]> findBody(String path) throws IOException {
    ApiResponse response = sendRequest(path, 0);
    return response.status() == 404
        ? Optional.empty()
        : Optional.of(response.requireSuccess().body());
  }

  private ApiResponse sendRequest(String path, int connectionIndex) throws IOException {
    ApiResponse response = apiClient.get(path, connectionIndex);
    // A bundle of many small files can exceed the caller's request rate, which resets each second.
    for (int retryCount = 0; response.status() == 429 && retryCount < MAX_RETRIES; retryCount++) {
      LockSupport.parkNanos(RETRY_DELAY_NANOS);
      response = apiClient.get(path, connectionIndex);
    }
    return response;
  }

  private static String encodeParameter(String value) {
    return URLEncoder.encode(value, StandardCharsets.UTF_8);
  }
}
