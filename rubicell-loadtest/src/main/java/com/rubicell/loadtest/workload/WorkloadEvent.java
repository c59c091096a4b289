package com.rubicell.loadtest.workload;

import com.rubicell.protocol.NodeRole;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** One row of {@code events.csv}. */
public sealed interface WorkloadEvent {
  long offsetMillis();

  default long durationMillis() {
    return 0;
  }

  /** What happens to a server process. */
  enum FaultKind {
    PAUSE,
    KILL,
    /** The node drops its messages to and from {@link FaultParameters#partitionedRoles}. */
    PARTITION,
    WIPE_DISK,
    /** The node restarts with a copy of its disk that was taken before the first instruction. */
    ROLLBACK_DISK,
    /** The node restarts with inverted bytes in a journal segment. */
    CORRUPT_DISK,
    /** The node's wall clock is wrong by {@link FaultParameters#clockOffsetMillis}. */
    CLOCK_OFFSET,
    /** Each node in turn gets SIGTERM and restarts. The duration separates one from the next. */
    ROLLING_RESTART,
    /** The node's messages are delayed. The duration counts from when the full delay is reached. */
    DELAY
  }

  /** Which server processes a fault affects. */
  enum FaultTarget {
    DISPATCH_LEADER,
    DISPATCH_FOLLOWER,
    METERING_LEADER,
    METERING_FOLLOWER,
    GATEWAY,
    API,
    SETTLER,
    ALL,
    /** Every node in the site of the dispatch leader. */
    SITE;

    public boolean isSingleNode() {
      return this != ALL && this != SITE;
    }

    /** Returns whether {@code kind} can be applied to this target. */
    public boolean supportsFault(FaultKind kind) {
      return switch (kind) {
        case PAUSE, KILL, PARTITION, ROLLING_RESTART, DELAY -> true;
        case WIPE_DISK, ROLLBACK_DISK, CLOCK_OFFSET -> isSingleNode();
        case CORRUPT_DISK -> compareTo(METERING_FOLLOWER) <= 0;
      };
    }
  }

  /**
   * The parameters of a fault. Those that its kind does not use have their default values.
   *
   * @param delayStepMillis how much the delay grows each second until it is {@code delayMillis}
   */
  record FaultParameters(
      long clockOffsetMillis,
      int delayMillis,
      int delayStepMillis,
      Set<NodeRole> partitionedRoles) {
    public static final FaultParameters DEFAULT =
        new FaultParameters(3_600_000, 150, 30, Set.of(NodeRole.values()));

    static FaultParameters forClockOffset(long clockOffsetMillis) {
      return new FaultParameters(
          clockOffsetMillis,
          DEFAULT.delayMillis,
          DEFAULT.delayStepMillis,
          DEFAULT.partitionedRoles);
    }

    static FaultParameters forDelay(int delayMillis, int delayStepMillis) {
      return new FaultParameters(
          DEFAULT.clockOffsetMillis, delayMillis, delayStepMillis, DEFAULT.partitionedRoles);
    }

    static FaultParameters forPartition(Collection<NodeRole> partitionedRoles) {
      return new FaultParameters(
          DEFAULT.clockOffsetMillis,
          DEFAULT.delayMillis,
          DEFAULT.delayStepMillis,
          Set.copyOf(partitionedRoles));
    }
  }

  /** A fault that ends after {@code durationMillis}. */
  record Fault(
      long offsetMillis,
      FaultKind kind,
      FaultTarget target,
      long durationMillis,
      FaultParameters parameters)
      implements WorkloadEvent {
    /** Returns the kind and target as {@code events.csv} spells them. */
    public String getLabel() {
      return (kind + " " + target).toLowerCase(Locale.ROOT);
    }
  }

  /** Batteries of {@code regionIds} (empty: all) go offline, then reconnect with a backlog. */
  record Outage(
      long offsetMillis,
      List<String> regionIds,
      long durationMillis,
      int batteryCount,
      int backlogSeconds,
      int duplicatePercent,
      boolean isShuffled)
      implements WorkloadEvent {}

  /** Publishes a ruleset in which {@code parameters} replace the current values. */
  record RulesetChange(long offsetMillis, Map<String, Long> parameters) implements WorkloadEvent {}
}
