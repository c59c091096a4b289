package com.rubicell.transport;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.NodeRole;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/** The messages by which an api node learns the status of every node, for the console. */
public final class StatusMessages {
  private StatusMessages() {}

  /** Requests a {@link StatusReport}. */
  @MessageId(2)
  public record StatusProbe() implements Message {}

  /**
   * Part of a {@link NodeStatus}. A node that is not a replica has an empty role and term 0.
   *
   * @param slowRoundTripMillis the round trip to the dispatch replicas, or 0 unless the node is
   *     slow
   */
  @MessageId(3)
  public record StatusReport(
      boolean ready,
      String replicaRole,
      long term,
      int slowRoundTripMillis,
      List<String> unreachableReplicas)
      implements Message {
    public static StatusReport fromStatus(NodeStatus status) {
      Map<String, ?> details = status.details();
      return new StatusReport(
          status.ready(),
          Objects.toString(details.get("role"), ""),
          details.get("term") instanceof Long term ? term : 0,
          details.get("slow") instanceof Boolean isSlow
                  && isSlow
                  && details.get("round_trip_ms") instanceof Integer millis
              ? millis
              : 0,
          details.get("unreachable_replicas") instanceof List<?> names
              ? names.stream().map(Object::toString).toList()
              : List.of());
    }
  }

  static void registerResponder(Environment environment, Supplier<NodeStatus> statusSource) {
    environment.registerHandler(
        StatusProbe.class,
        Set.of(NodeRole.API),
        (source, _) -> environment.send(source, StatusReport.fromStatus(statusSource.get())));
  }
}
