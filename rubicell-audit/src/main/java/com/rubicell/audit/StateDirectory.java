package com.rubicell.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** The files of one audit, which one process uses at a time. */
final class StateDirectory implements AutoCloseable {
  private static final String STATE_FILE = "state.json";

  /** It is created once, and never written. */
  private static final String LOCK_FILE = "lock";

  private final Path root;
  private final Path downloadDirectory;
  private final FileChannel lockChannel;

  StateDirectory(Path root) throws IOException {
    this.root = root;
    downloadDirectory = Files.createDirectories(root.resolve("unverified-bundles"));
    lockChannel =
        FileChannel.open(
            root.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockChannel.tryLock() == null) {
      lockChannel.close();
      throw new IOException("another audit is using " + root);
    }
  }

  AuditHistory readHistory() throws IOException {
    Path file = root.resolve(STATE_FILE);
    if (!Files.exists(file)) {
      return new AuditHistory(AuditHistory.Snapshot.EMPTY);
    }
    try {
      JsonNode document = StatementJson.decodeValue(Files.readAllBytes(file), JsonNode.class);
      // Earlier releases stored no digest, so the receipts that are still in the files are compared
      // again.
      for (JsonNode check : document.findValues("receipts")) {
        if (check instanceof ObjectNode object && !object.has("receipts_digest")) {
          object.put("receipts_digest", ReceiptCheck.UNKNOWN_DIGEST);
        }
      }
      for (JsonNode period : document.path("periods")) {
        if (period instanceof ObjectNode object && !object.has("ruleset_digest")) {
          object.put("ruleset_digest", "");
        }
      }
      if (document instanceof ObjectNode object) {
        object.withArrayProperty("mismatched_baselines");
        object.withArrayProperty("open_baselines");
        object.withArrayProperty("findings");
        object.withObjectProperty("partial_corrections");
      }
      var snapshot =
          StatementJson.decodeValue(
              StatementJson.encodeValue(document), AuditHistory.Snapshot.class);
      if (snapshot.formatVersion() != AuditHistory.FORMAT_VERSION) {
        throw new IOException(
            "format_version must be "
                + AuditHistory.FORMAT_VERSION
                + ", but was "
                + snapshot.formatVersion());
      }
      return new AuditHistory(snapshot);
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  void writeHistory(AuditHistory history) throws IOException {
    replaceFile(STATE_FILE, StatementJson.encodeValue(history.createSnapshot()));
  }

  /** Returns when an audit first used this directory. */
  Instant readStartTime() throws IOException {
    return Files.getLastModifiedTime(root.resolve(LOCK_FILE)).toInstant();
  }

  Optional<String> readCheckpoint() throws IOException {
    Path file = root.resolve(SignedCheckpoint.FILE_NAME);
    return Files.exists(file) ? Optional.of(Files.readString(file)) : Optional.empty();
  }

  void copyCheckpoint(Path bundleDirectory) throws IOException {
    String name = SignedCheckpoint.FILE_NAME;
    replaceFile(name, Files.readAllBytes(bundleDirectory.resolve(name)));
  }

  /** Writes the Prometheus text format, for node_exporter's textfile collector. */
  void writeMetrics(Collection<Alarm> alarms, Instant now) throws IOException {
    var text =
        new StringBuilder(
            """
            # HELP rubicell_audit_last_run_timestamp_seconds When the alarms were last evaluated.
            # TYPE rubicell_audit_last_run_timestamp_seconds gauge
            rubicell_audit_last_run_timestamp_seconds %s
            # HELP rubicell_audit_alarms Open alarms.
            # TYPE rubicell_audit_alarms gauge
            """
                .formatted(now.getEpochSecond()));
    for (Alarm.Kind kind : Alarm.Kind.values()) {
      long count = alarms.stream().filter(alarm -> alarm.kind() == kind).count();
      text.append("rubicell_audit_alarms{kind=\"%s\"} %s\n".formatted(kind.getLabel(), count));
    }
    replaceFile("metrics.prom", text.toString().getBytes(StandardCharsets.UTF_8));
  }

  Path getBundleDirectory(String bundleName) {
    return downloadDirectory.resolve(bundleName);
  }

  /** Deletes every download but one, with which the next may share files. */
  void deleteOtherBundles(Path retainedDirectory) throws IOException {
    try (Stream<Path> directories = Files.list(downloadDirectory)) {
      for (Path directory : directories.filter(path -> !path.equals(retainedDirectory)).toList()) {
        deleteTree(directory);
      }
    }
  }

  /** Moves a bundle out of the reach of later downloads. A repeated failure is stored once. */
  Path preserveBundle(Path bundleDirectory, String failure) throws IOException {
    String suffix =
        Digest.compute(failure.getBytes(StandardCharsets.UTF_8)).toHex().substring(0, 8);
    Path destination =
        Files.createDirectories(root.resolve("failed-bundles"))
            .resolve(bundleDirectory.getFileName() + "-" + suffix);
    if (Files.exists(destination)) {
      deleteTree(bundleDirectory);
      return destination;
    }
    return Files.move(bundleDirectory, destination);
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  Path getRoot() {
    return root;
  }

  CheckpointStore openCheckpointStore() throws IOException {
    return new CheckpointStore(root);
  }

  private void replaceFile(String name, byte[] content) throws IOException {
    replaceFile(root.resolve(name), content);
  }

  static void replaceFile(Path file, byte[] content) throws IOException {
    replaceFile(file, content, file.resolveSibling(file.getFileName() + ".tmp"));
  }

  static void replaceFile(Path file, byte[] content, Path temporaryFile) throws IOException {
    Files.write(temporaryFile, content);
    try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
      channel.force(true);
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static void deleteTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
