package com.rubicell.simulation;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.SimulatedEnvironment;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A machine that runs one server process at a time. Its clock errors outlive the processes. */
abstract class SimulatedNode {
  final RunContext context;
  final NodeId nodeId;
  private @Nullable SimulatedEnvironment environment;
  private long wallClockOffsetMillis;

  SimulatedNode(RunContext context, NodeId nodeId) {
    this.context = context;
    this.nodeId = nodeId;
  }

  /** Assembles the node's production classes in a new process. */
  abstract void startProcess(Environment newEnvironment);

  /** Starts a new process. The previous one, if any, crashes. */
  final void restartProcess() {
    context.traceEvent(() -> "start " + nodeId);
    environment = context.simulation().startNode(nodeId);
    environment.setWallClockOffsetMillis(wallClockOffsetMillis);
    environment.setClockDriftPpm(context.drawDriftPpm());
    environment.setExceptionHandler(
        exception -> {
          // Stopping is the required reaction to a disk error. Any other exception is a bug.
          if (!(exception instanceof UncheckedIOException)) {
            throw exception;
          }
          context.statistics().incrementCount("stops on a disk error");
        });
    startProcess(environment);
  }

  final SimulatedEnvironment getEnvironment() {
    return Objects.requireNonNull(environment, "the node has not been started");
  }

  final boolean isCrashed() {
    return getEnvironment().isCrashed();
  }

  final void setWallClockOffsetMillis(long offsetMillis) {
    wallClockOffsetMillis = offsetMillis;
    getEnvironment().setWallClockOffsetMillis(offsetMillis);
  }
}
