package com.rubicell.benchmarks.verify;

import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.statement.BundleListing;
import com.rubicell.model.statement.StatementPage;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.settler.archive.FileCache;
import com.rubicell.settler.archive.StoredFile;
import com.rubicell.settler.query.PublishedContent;
import com.rubicell.settler.query.QueryServer;
import com.rubicell.settler.query.SettlerAnswer;
import com.rubicell.transport.NodeContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Takes the place of a cluster's only settler, and publishes one bundle directory through the
 * settler's file cache and queries. That times {@code export} for a bundle that no small cluster
 * could write.
 */
public final class BundleServer implements PublishedContent {
  private final Map<String, StoredFile> fileByPath = new TreeMap<>();
  private final FileCache cache;
  private final StatementSummary summary;

  private BundleServer(Path bundleDirectory) throws IOException {
    cache =
        new FileCache(
            bundleDirectory,
            _ -> Optional.empty(),
            _ -> Optional.empty(),
            (_, _) -> {},
            System::nanoTime);
    try (Stream<Path> files = Files.walk(bundleDirectory).sorted()) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String path = bundleDirectory.relativize(file).toString();
        fileByPath.put(path, StoredFile.describeStream(path, Files.newInputStream(file)));
      }
    }
    byte[] json = Files.readAllBytes(bundleDirectory.resolve(Statement.FILE_NAME));
    Statement statement = Statement.parse(json);
    summary =
        new StatementSummary(
            statement.period(),
            statement.revision(),
            statement.seal().number(),
            Digest.compute(json).toHex(),
            statement.periodStart(),
            statement.settlementDate(),
            statement.settlementPeriod(),
            Long.toString(statement.netPence()),
            statement.readings().counted(),
            statement.readings().expected(),
            List.of());
  }

  /** The arguments are the settler's node directory and the bundle. */
  public static void main(String[] arguments) throws Exception {
    var content = new BundleServer(Path.of(arguments[1]));
    try (var node = new NodeContext(Path.of(arguments[0]), Throwable::printStackTrace)) {
      node.start(
          context ->
              QueryServer.startServer(
                  context.getEnvironment(),
                  content,
                  (_, _) -> Optional.empty(),
                  Thread::startVirtualThread));
      System.out.println("Serving " + content.summary.formatBundleName());
      Thread.sleep(Duration.ofHours(1));
    }
  }

  @Override
  public StatementPage listStatements(long fromPeriod, long toPeriod) {
    return new StatementPage(List.of(summary), false, List.of());
  }

  @Override
  public List<StatementDigest> listMissingStatements(long fromPeriod, long toPeriod) {
    return List.of();
  }

  @Override
  public boolean isFromBeforeStart(StatementDigest digest) {
    return false;
  }

  @Override
  public boolean mayLackDigests() {
    return false;
  }

  @Override
  public Optional<BundleListing> findBundle(long period, int revision, boolean includesJournals) {
    return Optional.of(
        new BundleListing(
            summary,
            List.of(),
            fileByPath.values().stream()
                .map(
                    file ->
                        new BundleListing.FileReference(
                            file.path(), file.path(), file.sizeBytes(), file.sha256()))
                .toList()));
  }

  @Override
  public Optional<String> findConsistencyProof(long oldSize, long newSize) {
    return Optional.empty();
  }

  @Override
  public Optional<SettlerAnswer.Chunk> readChunk(
      String path, long offset, int maxLength, boolean mayQueryPeers) throws IOException {
    StoredFile file = fileByPath.get(path);
    return file == null
        ? Optional.empty()
        : Optional.of(
            new SettlerAnswer.Chunk(
                file.sizeBytes(), cache.readBytes(file, offset, maxLength, mayQueryPeers)));
  }
}
