package com.rubicell.settler.query;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.io.IOException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@link SettlerQuery} messages off the node thread. */
public final class QueryServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryServer.class);
  private static final int MAX_ACTIVE_QUERIES = 64;

  /** Signs a published checkpoint for witnesses, if this settler has the key of {@code origin}. */
  @FunctionalInterface
  public interface LogSigner {
    Optional<String> signCheckpoint(long sealNumber, String origin) throws IOException;
  }

  private record QueryId(NodeId source, long requestId) {}

  private final Environment environment;
  private final PublishedContent content;
  private final LogSigner logSigner;
  private final Executor executor;
  private final Set<QueryId> activeQueries = new HashSet<>();

  private QueryServer(
      Environment environment, PublishedContent content, LogSigner logSigner, Executor executor) {
    this.environment = environment;
    this.content = content;
    this.logSigner = logSigner;
    this.executor = executor;
  }

  public static void startServer(
      Environment environment, PublishedContent content, LogSigner logSigner, Executor executor) {
    environment.registerHandler(
        SettlerQuery.class,
        Set.of(NodeRole.API, NodeRole.SETTLER),
        new QueryServer(environment, content, logSigner, executor)::handleQuery);
  }

  private void handleQuery(NodeId source, SettlerQuery query) {
    var queryId = new QueryId(source, query.requestId());
    if (activeQueries.contains(queryId)) {
      sendAnswer(queryId, new SettlerAnswer.InProgress());
    } else if (activeQueries.size() == MAX_ACTIVE_QUERIES) {
      sendAnswer(
          queryId, new SettlerAnswer.Unavailable(MAX_ACTIVE_QUERIES + " queries are active"));
    } else {
      activeQueries.add(queryId);
      executor.execute(
          () -> {
            SettlerAnswer.Body answer = computeAnswer(source, query.body());
            environment.execute(
                () -> {
                  activeQueries.remove(queryId);
                  sendAnswer(queryId, answer);
                });
          });
    }
  }

  private void sendAnswer(QueryId queryId, SettlerAnswer.Body answer) {
    environment.send(queryId.source(), new SettlerAnswer(queryId.requestId(), answer));
  }

  private SettlerAnswer.Body computeAnswer(NodeId source, SettlerQuery.Body query) {
    try {
      Optional<SettlerAnswer.Body> answer =
          switch (query) {
            case SettlerQuery.ListStatements(long fromPeriod, long toPeriod) -> {
              // In this order, a statement that is published meanwhile is in one of the lists.
              boolean mayLackDigests = content.mayLackDigests();
              var missingStatements = content.listMissingStatements(fromPeriod, toPeriod);
              yield Optional.of(
                  new SettlerAnswer.Page(
                      content.listStatements(fromPeriod, toPeriod),
                      missingStatements,
                      mayLackDigests,
                      missingStatements.stream().anyMatch(content::isFromBeforeStart)));
            }
            case SettlerQuery.GetBundle(long period, int revision, boolean includesJournals) ->
                content
                    .findBundle(period, revision, includesJournals)
                    .map(SettlerAnswer.Bundle::new);
            case SettlerQuery.GetProof(long oldSize, long newSize) ->
                content.findConsistencyProof(oldSize, newSize).map(SettlerAnswer.Proof::new);
            case SettlerQuery.GetLogCheckpoint(long sealNumber, String origin) ->
                logSigner.signCheckpoint(sealNumber, origin).map(SettlerAnswer.Proof::new);
            case SettlerQuery.ReadChunk(String path, long offset) ->
                content
                    .readChunk(
                        path,
                        offset,
                        SettlerQuery.MAX_CHUNK_BYTES,
                        source.role() != NodeRole.SETTLER)
                    .map(SettlerAnswer.Body.class::cast);
          };
      return answer.orElseGet(SettlerAnswer.NotFound::new);
    } catch (IOException e) {
      return new SettlerAnswer.Unavailable(
          Objects.requireNonNullElse(e.getMessage(), e.toString()));
    } catch (RuntimeException e) {
      LOGGER.error("{} from {} failed", query, source, e);
      return new SettlerAnswer.Unavailable(e.toString());
    }
  }
}
