package com.rubicell.settler.query;

import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.statement.BundleListing;
import com.rubicell.model.statement.StatementPage;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.Cancellable;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.settler.archive.FileSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Reads published statements and files from the settlers. Construct it on the node thread. Every
 * query blocks, must not run on the node thread, and throws {@link IOException} if too few settlers
 * answer.
 */
public final class SettlerClient implements FileSource {
  private final Environment environment;
  private final List<NodeId> settlers;
  private final Map<Long, PendingQuery> pendingQueries = new HashMap<>();
  private Consumer<NodeId> answerListener = _ -> {};
  private long nextRequestId;

  public SettlerClient(Environment environment, List<NodeId> settlers) {
    this.environment = environment;
    this.settlers = new ArrayList<>(settlers);
    // A random origin keeps a restarted node from accepting answers to its earlier process.
    this.nextRequestId = environment.getRandom().nextLong();
    environment.registerHandler(SettlerAnswer.class, Set.of(NodeRole.SETTLER), this::handleAnswer);
  }

  /** Queries every settler without waiting. Call it on the node thread, where the listener runs. */
  public void sendProbe(Consumer<NodeId> listener) {
    answerListener = listener;
    var query = new SettlerQuery(nextRequestId++, new SettlerQuery.ListStatements(-1, -1));
    settlers.forEach(settler -> environment.send(settler, query));
  }

  /** Returns the first page of the union of what the available settlers have published. */
  public StatementPage listStatements(long fromPeriod, long toPeriod) throws IOException {
    return mergePages(
        executeQuery(
            new SettlerQuery.ListStatements(fromPeriod, toPeriod), SettlerAnswer.Page.class),
        toPeriod,
        settlers.size());
  }

  /**
   * Throws if a statement that no answer has may be published, by a settler that did not answer or
   * has restarted since.
   */
  static StatementPage mergePages(List<SettlerAnswer.Page> answers, long toPeriod, int settlerCount)
      throws IOException {
    var statements =
        new TreeSet<>(
            Comparator.comparingLong(StatementSummary::period)
                .thenComparingInt(StatementSummary::revision));
    var pending = new LinkedHashSet<StatementPage.PendingCorrection>();
    long lastCompletePeriod = toPeriod;
    for (SettlerAnswer.Page answer : answers) {
      StatementPage page = answer.page();
      statements.addAll(page.statements());
      pending.addAll(page.pendingCorrections());
      if (page.truncated()) {
        lastCompletePeriod = Math.min(lastCompletePeriod, page.statements().getLast().period());
      }
    }
    statements.forEach(
        statement ->
            pending.remove(
                new StatementPage.PendingCorrection(statement.period(), statement.seal())));
    long lastPeriod = lastCompletePeriod;
    statements.removeIf(statement -> statement.period() > lastPeriod);
    // A signer that has restarted, or lost its disk, learns only from the journal what it lacks.
    if (answers.size() < settlerCount
        && 2 * answers.stream().filter(answer -> !answer.mayLackDigests()).count()
            <= settlerCount) {
      throw new IOException(
          "too few of the available settlers have read the dispatch journal since their start");
    }
    if (answers.size() < settlerCount
        || answers.stream().anyMatch(SettlerAnswer.Page::mayHaveLostStatements)) {
      Set<Map.Entry<Long, Integer>> listedRevisions =
          statements.stream()
              .map(statement -> Map.entry(statement.period(), statement.revision()))
              .collect(Collectors.toSet());
      for (SettlerAnswer.Page answer : answers) {
        for (StatementDigest missing : answer.missingStatements()) {
          if (missing.period() <= lastPeriod
              && !listedRevisions.contains(Map.entry(missing.period(), missing.revision()))) {
            throw new IOException(
                "no available settler has revision "
                    + missing.revision()
                    + " of period "
                    + missing.period()
                    + " yet");
          }
        }
      }
    }
    return new StatementPage(List.copyOf(statements), lastPeriod < toPeriod, List.copyOf(pending));
  }

  public Optional<BundleListing> findBundle(long period, int revision, boolean includesJournals)
      throws IOException {
    return executeQuery(
            new SettlerQuery.GetBundle(period, revision, includesJournals),
            SettlerAnswer.Bundle.class)
        .stream()
        .map(SettlerAnswer.Bundle::listing)
        .findFirst();
  }

  /** Returns the text of the proof, or empty if no published checkpoint reaches {@code newSize}. */
  public Optional<String> findConsistencyProof(long oldSize, long newSize) throws IOException {
    return executeQuery(new SettlerQuery.GetProof(oldSize, newSize), SettlerAnswer.Proof.class)
        .stream()
        .map(SettlerAnswer.Proof::text)
        .findFirst();
  }

  /** Returns empty if the seal is not published, or the settler of {@code origin} is down. */
  public Optional<String> findLogCheckpoint(long sealNumber, String origin) throws IOException {
    return executeQuery(
            new SettlerQuery.GetLogCheckpoint(sealNumber, origin), SettlerAnswer.Proof.class)
        .stream()
        .map(SettlerAnswer.Proof::text)
        .findFirst();
  }

  @Override
  public Optional<InputStream> openFile(String path) throws IOException {
    return openFile(path, 0, Long.MAX_VALUE).map(InputStream.class::cast);
  }

  /** Opens at most {@code maxLength} bytes of a file, from {@code offset}. */
  public Optional<RemoteFileStream> openFile(String path, long offset, long maxLength)
      throws IOException {
    return RemoteFileStream.openStream(
        path,
        offset,
        maxLength,
        chunkOffset -> {
          var result = submitQuery(new SettlerQuery.ReadChunk(path, chunkOffset));
          return () -> awaitAnswers(result, SettlerAnswer.Chunk.class).stream().findFirst();
        });
  }

  private <T extends SettlerAnswer.Body> List<T> executeQuery(
      SettlerQuery.Body query, Class<T> answerType) throws IOException {
    return awaitAnswers(submitQuery(query), answerType);
  }

  private Future<Map<NodeId, SettlerAnswer.Body>> submitQuery(SettlerQuery.Body query) {
    var result = new CompletableFuture<Map<NodeId, SettlerAnswer.Body>>();
    environment.execute(() -> startQuery(query, result));
    return result;
  }

  private static <T extends SettlerAnswer.Body> List<T> awaitAnswers(
      Future<Map<NodeId, SettlerAnswer.Body>> result, Class<T> answerType) throws IOException {
    try {
      return result.get().values().stream().map(answerType::cast).toList();
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNull(e.getCause()).getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(
          "interrupted while waiting for a settler's " + answerType.getSimpleName());
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The caller of executeQuery observes the result.
  private void startQuery(
      SettlerQuery.Body query, CompletableFuture<Map<NodeId, SettlerAnswer.Body>> result) {
    long requestId = nextRequestId++;
    var pendingQuery =
        new PendingQuery(
            environment, new SettlerQuery(requestId, query), List.copyOf(settlers), result);
    pendingQueries.put(requestId, pendingQuery);
    Cancellable retryTimer =
        environment.scheduleRepeating(PendingQuery.RETRY_INTERVAL_NANOS, pendingQuery::retryQuery);
    result.whenComplete(
        (answers, _) -> {
          retryTimer.cancel();
          pendingQueries.remove(requestId);
          if (answers != null && answers.size() == 1) {
            // Query that settler first next time: it is reachable and has the file on its disk.
            Collections.rotate(settlers, -settlers.indexOf(answers.keySet().iterator().next()));
          }
        });
    pendingQuery.sendQuery();
  }

  private void handleAnswer(NodeId source, SettlerAnswer answer) {
    answerListener.accept(source);
    PendingQuery pendingQuery = pendingQueries.get(answer.requestId());
    if (pendingQuery != null) {
      pendingQuery.handleAnswer(source, answer.body());
    }
  }

  @Override
  public String toString() {
    return "other settlers";
  }
}
