package com.rubicell.node.cluster;

import com.rubicell.protocol.NodeRole;
import java.util.List;

/** A process's share of a busy host's CPUs. See journal/thread-scheduling.md. */
public enum CpuPriority {
  HIGH(800, 0),
  NORMAL(100, 9),
  LOW(20, 16);

  /** The {@code CPUWeight} of a systemd service, between which nice values have no effect. */
  final int weight;

  /** The nice value that gives a child process the same ratio. */
  private final int niceValue;

  CpuPriority(int weight, int niceValue) {
    this.weight = weight;
    this.niceValue = niceValue;
  }

  static CpuPriority selectPriority(NodeRole role) {
    return switch (role) {
      case API, DISPATCH -> HIGH;
      case GATEWAY, METERING -> NORMAL;
      case SETTLER -> LOW;
    };
  }

  /**
   * Returns the arguments that run a command at this priority. Below 16 CPUs the nice value is
   * halved, because one starting api node would take most of the gateways' time.
   */
  public List<String> createCommandPrefix() {
    return List.of(
        "nice",
        "-n",
        Integer.toString(
            Runtime.getRuntime().availableProcessors() < 16 ? niceValue / 2 : niceValue));
  }
}
