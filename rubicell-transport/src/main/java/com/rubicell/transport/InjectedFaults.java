package com.rubicell.transport;

import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The faults that {@code PUT /faults} sets on a node of a cluster with {@code fault_injection}.
 *
 * @param partitionedRoles the node drops all messages to and from nodes of these roles
 * @param delayMillis the node holds each message to another node for this long
 * @param clockOffsetMillis the error of the node's wall clock
 */
public record InjectedFaults(
    Set<NodeRole> partitionedRoles, int delayMillis, long clockOffsetMillis) {
  public static final InjectedFaults NONE = new InjectedFaults(Set.of(), 0, 0);

  static InjectedFaults parseQuery(Map<String, List<String>> parameters) {
    return new InjectedFaults(
        parameters.getOrDefault("partitioned_from", List.of()).stream()
            .map(NodeRole::valueOf)
            .collect(Collectors.toUnmodifiableSet()),
        Integer.parseInt(parameters.getOrDefault("delay_ms", List.of("0")).getFirst()),
        Long.parseLong(parameters.getOrDefault("clock_offset_ms", List.of("0")).getFirst()));
  }

  public String formatQuery() {
    return "delay_ms="
        + delayMillis
        + "&clock_offset_ms="
        + clockOffsetMillis
        + partitionedRoles.stream()
            .map(role -> "&partitioned_from=" + role)
            .collect(Collectors.joining());
  }

  boolean isPartitionedFrom(NodeId peer) {
    return partitionedRoles.contains(peer.role());
  }
}
