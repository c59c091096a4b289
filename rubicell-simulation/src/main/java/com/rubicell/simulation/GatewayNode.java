package com.rubicell.simulation;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A gateway machine. Connections belong to one of its processes and end with it. */
final class GatewayNode extends SimulatedNode {
  private @Nullable GatewayProcess process;

  GatewayNode(RunContext context, int index) {
    super(context, NodeId.of(NodeRole.GATEWAY, index));
  }

  @Override
  void startProcess(Environment newEnvironment) {
    process = new GatewayProcess(context, getEnvironment());
  }

  GatewayProcess getProcess() {
    return Objects.requireNonNull(process, "the node has not been started");
  }
}
