package com.rubicell.settler.snapshot;

import com.rubicell.consensus.SnapshotServer.Request;
import com.rubicell.consensus.SnapshotServer.Response;
import com.rubicell.metering.IntervalFileRequest;
import com.rubicell.metering.IntervalFileResponse;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Downloads snapshots and their files from replicas. Construct it on the node thread; one other
 * thread makes its blocking calls.
 */
public final class SnapshotClient {
  /** A replica answers only after any snapshot that it is writing. */
  private static final long TIMEOUT_SECONDS = 5;

  private record PendingCall(
      NodeId replica, Predicate<Message> isResponse, CompletableFuture<Message> result) {}

  private final Environment environment;

  /** Used only on the node thread. */
  private @Nullable PendingCall pendingCall;

  public SnapshotClient(Environment environment) {
    this.environment = environment;
    environment.registerHandler(
        Response.class, Set.of(NodeRole.DISPATCH, NodeRole.METERING), this::handleResponse);
    environment.registerHandler(
        IntervalFileResponse.class, Set.of(NodeRole.METERING), this::handleResponse);
  }

  List<NodeId> listReplicas(List<NodeId> settingsReplicas) {
    return environment.listReplicas(settingsReplicas);
  }

  /** Returns empty if {@code replica} does not answer. */
  Optional<Response> fetchChunk(NodeId replica, long offset) throws InterruptedException {
    return callReplica(
            replica,
            new Request(offset),
            message -> message instanceof Response response && response.offset() == offset)
        .map(Response.class::cast);
  }

  /** Returns empty if {@code replica} does not answer, or has no intact copy. */
  Optional<byte[]> fetchIntervalFile(NodeId replica, String name) throws InterruptedException {
    return callReplica(
            replica,
            new IntervalFileRequest(name, 0),
            message ->
                message instanceof IntervalFileResponse response && response.name().equals(name))
        .map(message -> ((IntervalFileResponse) message).content())
        .filter(content -> content.length > 0);
  }

  private Optional<Message> callReplica(
      NodeId replica, Message request, Predicate<Message> isResponse) throws InterruptedException {
    var call = new PendingCall(replica, isResponse, new CompletableFuture<>());
    environment.execute(
        () -> {
          pendingCall = call;
          environment.send(replica, request);
        });
    try {
      return Optional.of(call.result().get(TIMEOUT_SECONDS, TimeUnit.SECONDS));
    } catch (ExecutionException | TimeoutException _) {
      return Optional.empty();
    }
  }

  private void handleResponse(NodeId source, Message response) {
    if (pendingCall != null
        && pendingCall.replica().equals(source)
        && pendingCall.isResponse().test(response)) {
      pendingCall.result().complete(response);
    }
  }
}
