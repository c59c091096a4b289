package com.rubicell.simulation;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An api node, reduced to its production {@link DispatchClient}. */
class ClientNode extends SimulatedNode {
  private @Nullable DispatchClient client;

  ClientNode(RunContext context, NodeId nodeId) {
    super(context, nodeId);
  }

  @Override
  void startProcess(Environment newEnvironment) {
    client =
        new DispatchClient(
            newEnvironment,
            context.settings(),
            new LeaderTracker(newEnvironment, context.settings()));
  }

  /** Runs {@code request} on the node thread. It waits during a pause and is lost in a crash. */
  void executeRequest(Consumer<DispatchClient> request) {
    DispatchClient currentClient = Objects.requireNonNull(client, "the node has not been started");
    getEnvironment().execute(() -> request.accept(currentClient));
  }
}
