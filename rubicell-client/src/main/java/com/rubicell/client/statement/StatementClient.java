package com.rubicell.client.statement;

import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.ConsistencyProof;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.ApiResponse;
import com.rubicell.model.statement.BundleListing;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.model.statement.StatementPage;
import com.rubicell.model.statement.StatementSummary;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/** Lists published statements and downloads their bundles. */
public final class StatementClient {
  private static final int MAX_RETRIES = 20;
  private static final long RETRY_DELAY_NANOS = 250_000_000;

  private final ApiClient apiClient;
  private final BundleDownloader downloader;

  public StatementClient(ApiClient apiClient) {
    this.apiClient = apiClient;
    this.downloader =
        new BundleDownloader(
            (source, offset, length) ->
                getBody(
                    "/v1/statement-files?source="
                        + source
                        + "&offset="
                        + offset
                        + "&length="
                        + length));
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
    var statements = new ArrayList<StatementSummary>();
    String nextFrom = from;
    while (true) {
      String path =
          "/v1/statements?from=" + encodeParameter(nextFrom) + "&to=" + encodeParameter(to);
      StatementPage page = StatementJson.decodeValue(getBody(path), StatementPage.class);
      statements.addAll(page.statements());
      if (!page.truncated()) {
        return statements;
      }
      nextFrom = Long.toString(statements.getLast().period() + 1);
    }
  }

  /** Returns the signed bytes of one revision. */
  public byte[] getStatement(long period, int revision) throws IOException {
    return getBody("/v1/statements/" + period + "/" + revision);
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
        getBody(
            "/v1/consistency-proof?old_size="
                + Math.min(treeSize, storedCheckpoint.treeSize())
                + "&new_size="
                + Math.max(treeSize, storedCheckpoint.treeSize())));
  }

  private byte[] getBody(String path) throws IOException {
    ApiResponse response = apiClient.get(path);
    // A bundle of many small files can exceed the caller's request rate, which resets each second.
    for (int retryCount = 0; response.status() == 429 && retryCount < MAX_RETRIES; retryCount++) {
      LockSupport.parkNanos(RETRY_DELAY_NANOS);
      response = apiClient.get(path);
    }
    return response.requireSuccess().body();
  }

  private static String encodeParameter(String value) {
    return URLEncoder.encode(value, StandardCharsets.UTF_8);
  }
}
