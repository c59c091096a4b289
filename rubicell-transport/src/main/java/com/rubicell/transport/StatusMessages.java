package com.rubicell.transport;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.NodeRole;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/** The messages by which an api node learns the status of every node, for the console. */
public final class StatusMessages {
  private StatusMessages() {}

  /** Requests a {@link StatusReport}. */
  @MessageId(2)
  public record StatusProbe() implements Message {}

  /** Part of a {@link NodeStatus}. A node that is not a replica has an empty role and term 0. */
  @MessageId(3)
  public record StatusReport(boolean ready, String replicaRole, long term) implements Message {}

  static void registerResponder(Environment environment, Supplier<NodeStatus> statusSource) {
    environment.registerHandler(
        StatusProbe.class,
        Set.of(NodeRole.API),
        (source, _) -> {
          NodeStatus status = statusSource.get();
          environment.send(
              source,
              new StatusReport(
                  status.ready(),
                  Objects.toString(status.details().get("role"), ""),
                  status.details().get("term") instanceof Long term ? term : 0));
        });
  }
}
