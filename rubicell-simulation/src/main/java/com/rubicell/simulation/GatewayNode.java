package com.rubicell.simulation;

import com.rubicell.gateway.ConnectionShedder;
import com.rubicell.gateway.Gateway;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.security.Revocations;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A gateway machine that runs the production {@link Gateway}. Connections end with its process. */
final class GatewayNode extends SimulatedNode {
  static final int MAX_GATEWAY_COUNT = 3;

  private static final int MAX_CONNECTION_COUNT = 1000;

  private final List<SimulatedSocket> sockets = new ArrayList<>();
  private @Nullable Gateway gateway;
  private @Nullable ConnectionShedder shedder;

  GatewayNode(RunContext context, int index) {
    super(context, NodeId.of(NodeRole.GATEWAY, index));
  }

  @Override
  void startProcess(Environment newEnvironment) {
    sockets.forEach(SimulatedSocket::sendEndOfStream);
    sockets.clear();
    List<NodeId> gatewayIds =
        IntStream.range(0, MAX_GATEWAY_COUNT)
            .mapToObj(index -> NodeId.of(NodeRole.GATEWAY, index))
            .toList();
    gateway = new Gateway(newEnvironment, context.settings(), new Revocations(), () -> gatewayIds);
    shedder =
        new ConnectionShedder(
            newEnvironment, context.settings(), gateway, () -> gatewayIds, MAX_CONNECTION_COUNT);
  }

  /** Returns nothing before the first grant, without which the process takes no reading. */
  OptionalLong findAppliedIndex() {
    return gateway != null && gateway.getDelivery().isReady()
        ? OptionalLong.of(gateway.getDelivery().getAppliedIndex())
        : OptionalLong.empty();
  }

  boolean acceptsConnections() {
    return !isCrashed() && shedder != null && shedder.acceptsConnections();
  }

  /** Connects {@code clientSocket} to the running process. */
  void acceptConnection(SimulatedSocket clientSocket, SimulatedSocket.Link link) {
    Gateway process = Objects.requireNonNull(gateway, "the node has not been started");
    var socket = new SimulatedSocket(context, getEnvironment()::execute, link);
    socket.connectTo(clientSocket);
    sockets.add(socket);
    process.countNewConnection();
    getEnvironment()
        .execute(() -> socket.startReceiving(process.acceptStream(socket, Optional.empty())));
  }
}
