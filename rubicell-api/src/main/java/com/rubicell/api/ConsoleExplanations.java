package com.rubicell.api;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.statement.BundleListing;
import com.rubicell.transport.NodeContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.FileUtils;

/**
 * Answers the console's drill-down with {@code explain --csv}. A replay reads every reading of a
 * period, so it runs in a child process at the lowest priority, one at a time: its memory and
 * garbage collection cannot pause the api node. The last bundle stays on disk for the next request.
 */
final class ConsoleExplanations {
  private static final int QUEUE_TIMEOUT_SECONDS = 30;
  private static final int REPLAY_TIMEOUT_SECONDS = 180;
  private static final long MAX_BUNDLE_BYTES = 2L << 30;
  private static final int USAGE_EXIT_STATUS = 2;

  private final StatementRoutes statements;
  private final List<String> verifierCommand;
  private final Path bundleDirectory;
  private final Path outputFile;
  private final Path errorFile;

  /** Guards the three paths and {@link #storedStatementDigest}. */
  private final Semaphore permit = new Semaphore(1, true);

  private String storedStatementDigest = "";
  private volatile Optional<Process> lastProcess = Optional.empty();

  ConsoleExplanations(NodeContext node, StatementRoutes statements, List<String> verifierCommand) {
    this.statements = statements;
    this.verifierCommand = List.copyOf(verifierCommand);
    this.bundleDirectory = node.getDataDirectory().resolve("console", "bundle");
    this.outputFile = bundleDirectory.resolveSibling("explanation.csv");
    this.errorFile = bundleDirectory.resolveSibling("explanation.log");
    node.addShutdownTask(() -> lastProcess.ifPresent(Process::destroyForcibly));
  }

  void sendExplanation(ApiRequest request, BlockingResponseStream output) throws IOException {
    List<String> command = createCommand(request);
    BundleListing listing = statements.findBundle(request);
    try (InputStream input = openExplanation(listing, command)) {
      output.startResponse("text/csv; charset=utf-8", response -> response.setChunked(true));
      input.transferTo(output);
      output.endResponse();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during the replay");
    }
  }

  private List<String> createCommand(ApiRequest request) {
    List<String> command = new ArrayList<>(List.of("nice", "-n", "19"));
    command.addAll(verifierCommand);
    command.addAll(List.of("explain", "--csv", bundleDirectory.toString()));
    for (String name : List.of("region", "instruction", "battery")) {
      request
          .findParameter(name)
          .ifPresent(
              id -> {
                Fields.requireIdentifier(name, id);
                command.add("--" + name + "=" + id);
              });
    }
    return command;
  }

  /** Returns an open, unlinked file, so that a slow client does not delay the next replay. */
  private InputStream openExplanation(BundleListing listing, List<String> command)
      throws IOException, InterruptedException {
    if (!permit.tryAcquire(QUEUE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new ApiException(
          429, "overloaded", "other replays ran for the last " + QUEUE_TIMEOUT_SECONDS + " s");
    }
    try {
      storeBundle(listing);
      runReplay(command);
      InputStream input = Files.newInputStream(outputFile);
      Files.delete(outputFile);
      return input;
    } finally {
      permit.release();
    }
  }

  private void storeBundle(BundleListing listing) throws IOException {
    if (listing.statement().sha256().equals(storedStatementDigest)) {
      return;
    }
    long sizeBytes =
        listing.files().stream().mapToLong(BundleListing.FileReference::sizeBytes).sum();
    if (sizeBytes > MAX_BUNDLE_BYTES) {
      throw DispatchAccess.createRejection(
          "the bundle has "
              + sizeBytes
              + " bytes, above the console's limit of "
              + MAX_BUNDLE_BYTES
              + "; download it and run rubicell explain");
    }
    storedStatementDigest = "";
    FileUtils.deleteDirectory(bundleDirectory.toFile());
    for (BundleListing.Document document : listing.documents()) {
      Files.writeString(prepareFile(document.path()), document.text());
    }
    for (BundleListing.FileReference file : listing.files()) {
      Files.copy(statements.openFile(file.source(), 0), prepareFile(file.path()));
    }
    storedStatementDigest = listing.statement().sha256();
  }

  private Path prepareFile(String relativePath) throws IOException {
    Path file = bundleDirectory.resolve(relativePath);
    Files.createDirectories(file.getParent());
    return file;
  }

  private void runReplay(List<String> command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
    lastProcess = Optional.of(process);
    try {
      if (!process.waitFor(REPLAY_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new ApiException(
            503,
            "overloaded",
            "the replay exceeded "
                + REPLAY_TIMEOUT_SECONDS
                + " s; download the bundle and run rubicell explain");
      }
    } finally {
      process.destroyForcibly().waitFor();
    }
    if (process.exitValue() != 0) {
      String detail =
          Files.readAllLines(errorFile).stream()
              .findFirst()
              .orElse("the replay exited with status " + process.exitValue());
      throw process.exitValue() == USAGE_EXIT_STATUS
          ? new ApiException(404, "not_found", detail)
          : new ApiException(500, "internal_error", detail);
    }
  }
}
