package com.rubicell.api.console;

import com.rubicell.api.ApiException;
import com.rubicell.api.ApiRequest;
import com.rubicell.api.BlockingResponseStream;
import com.rubicell.api.route.StatementRoutes;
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
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Answers the console's drill-down with the tables of {@code explain --csv}. A replay reads every
 * reading of a period, so it runs in a child process at the lowest priority, one at a time: its
 * memory and garbage collection cannot pause the api node. The last bundle stays on disk, and the
 * process stays until it is idle, so further requests need no replay, or find it compiled.
 */
final class ConsoleExplanations {
  private static final int QUEUE_TIMEOUT_SECONDS = 30;
  private static final int REPLAY_TIMEOUT_SECONDS = 180;
  private static final int IDLE_TIMEOUT_SECONDS = 120;

  /** The answers of the verifier's {@code ExplanationWorker}. */
  private static final String SUCCESS = "OK";

  private static final String UNKNOWN_ID_PREFIX = "UNKNOWN ";

  private final StatementRoutes statements;
  private final List<String> verifierCommand;
  private final Path bundlesDirectory;
  private final ConsoleBundleCache bundleCache;
  private final Path outputFile;
  private final Path errorFile;

  /** Guards the three paths, the child process and the fields below. */
  private final Semaphore permit = new Semaphore(1, true);

  private long queryCount;
  private volatile Optional<Process> lastProcess = Optional.empty();

  ConsoleExplanations(NodeContext node, StatementRoutes statements, List<String> verifierCommand) {
    this.statements = statements;
    this.verifierCommand = List.copyOf(verifierCommand);
    this.bundlesDirectory = node.getDataDirectory().resolve("console", "bundles");
    this.bundleCache = new ConsoleBundleCache(statements, bundlesDirectory);
    this.outputFile = bundlesDirectory.resolveSibling("explanation.csv");
    this.errorFile = bundlesDirectory.resolveSibling("explanation.log");
    node.addShutdownTask(() -> lastProcess.ifPresent(Process::destroyForcibly));
  }

  void sendExplanation(ApiRequest request, BlockingResponseStream output) throws IOException {
    String query = createQuery(request);
    BundleListing listing = statements.findBundle(request);
    try (InputStream input = openExplanation(listing, query)) {
      output.startResponse("text/csv; charset=utf-8", response -> response.setChunked(true));
      input.transferTo(output);
      output.endResponse();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during the replay");
    }
  }

  private static String createQuery(ApiRequest request) {
    var query = new StringJoiner(",");
    for (String name : List.of("region", "instruction", "battery")) {
      Optional<String> id = request.findParameter(name);
      id.ifPresent(value -> Fields.requireIdentifier(name, value));
      query.add(id.orElse(""));
    }
    return query.toString();
  }

  /** Returns an open, unlinked file, so that a slow client does not delay the next replay. */
  private InputStream openExplanation(BundleListing listing, String query)
      throws IOException, InterruptedException {
    if (!permit.tryAcquire(QUEUE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new ApiException(
          429, "overloaded", "other replays ran for the last " + QUEUE_TIMEOUT_SECONDS + " s");
    }
    try {
      // The process starts during the copy.
      Process process = prepareProcess();
      runQuery(process, bundleCache.storeBundle(listing) + "," + query);
      InputStream input = Files.newInputStream(outputFile);
      Files.delete(outputFile);
      return input;
    } finally {
      permit.release();
    }
  }

  private Process prepareProcess() throws IOException {
    if (lastProcess.filter(Process::isAlive).isEmpty()) {
      Files.createDirectories(bundlesDirectory);
      List<String> command = new ArrayList<>(List.of("nice", "-n", "19"));
      command.addAll(verifierCommand);
      command.addAll(List.of(bundlesDirectory.toString(), outputFile.toString()));
      lastProcess =
          Optional.of(new ProcessBuilder(command).redirectError(errorFile.toFile()).start());
    }
    long queryNumber = ++queryCount;
    CompletableFuture.delayedExecutor(
            IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS, Thread::startVirtualThread)
        .execute(() -> stopIdleProcess(queryNumber));
    return lastProcess.orElseThrow();
  }

  private void runQuery(Process process, String query) throws InterruptedException {
    String answer = readAnswer(process, query);
    if (answer.startsWith(UNKNOWN_ID_PREFIX)) {
      throw new ApiException(404, "not_found", answer.substring(UNKNOWN_ID_PREFIX.length()));
    }
    if (!answer.equals(SUCCESS)) {
      stopProcess();
      throw new ApiException(500, "internal_error", answer);
    }
  }

  private String readAnswer(Process process, String query) throws InterruptedException {
    var answer =
        new FutureTask<>(
            () -> {
              process.outputWriter().append(query).append('\n').flush();
              return Objects.requireNonNullElse(
                  process.inputReader().readLine(), "the replay exited; see " + errorFile);
            });
    Thread.ofPlatform().daemon().name("console-replay").start(answer);
    try {
      return answer.get(REPLAY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      return "the replay failed: " + e.getCause();
    } catch (TimeoutException _) {
      stopProcess();
      throw new ApiException(
          503,
          "overloaded",
          "the replay exceeded "
              + REPLAY_TIMEOUT_SECONDS
              + " s; download the bundle and run rubicell explain");
    } catch (InterruptedException e) {
      stopProcess();
      throw e;
    }
  }

  private void stopIdleProcess(long lastQueryNumber) {
    permit.acquireUninterruptibly();
    try {
      if (queryCount == lastQueryNumber) {
        stopProcess();
      }
    } finally {
      permit.release();
    }
  }

  private void stopProcess() {
    lastProcess.ifPresent(process -> process.destroyForcibly().onExit().join());
  }
}
