package com.rubicell.loadtest.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.loadtest.bench.FaultInjector.InjectedFault;
import com.rubicell.loadtest.check.HistoryChecker;
import com.rubicell.loadtest.history.InstructionRecord;
import com.rubicell.loadtest.history.OperatorHistory;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.loadtest.workload.WorkloadEvent.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The report's {@code faults}: the answers and the reconnections around each fault. */
public final class FaultFigures {
  /** Instructions scheduled this long before or after a fault are attributed to it. */
  private static final long LEAD_NANOS = MILLISECONDS.toNanos(500);

  private static final long TRAIL_NANOS = SECONDS.toNanos(5);

  private FaultFigures() {}

  /** Summarizes the workload's faults, which another tool injected at their scheduled times. */
  public static ArrayNode summarizeScheduledFaults(Workload workload, Path historyDirectory)
      throws IOException {
    long originNanos = OperatorHistory.read(historyDirectory).startNanos();
    return summarizeFaults(
        workload.listEvents(Fault.class).stream()
            .map(
                fault -> {
                  long startNanos = originNanos + MILLISECONDS.toNanos(fault.offsetMillis());
                  long endNanos = startNanos + MILLISECONDS.toNanos(fault.durationMillis());
                  return new InjectedFault(fault, List.of(), startNanos, endNanos);
                })
            .toList(),
        workload,
        historyDirectory);
  }

  static ArrayNode summarizeFaults(
      List<InjectedFault> faults, Workload workload, Path historyDirectory) throws IOException {
    OperatorHistory history = OperatorHistory.read(historyDirectory);
    long workloadEndNanos =
        history.startNanos() + MILLISECONDS.toNanos(workload.computeEndMillis());
    ArrayNode output = JsonNodeFactory.instance.arrayNode();
    for (InjectedFault fault : faults) {
      List<InstructionRecord> affected =
          history.instructions().stream()
              .filter(
                  record ->
                      record.scheduledNanos() >= fault.startNanos() - LEAD_NANOS
                          && record.scheduledNanos() < fault.endNanos() + TRAIL_NANOS)
              .toList();
      ObjectNode figures =
          output
              .addObject()
              .put("fault", fault.fault().getLabel())
              .put("offset_ms", fault.fault().offsetMillis())
              .put("duration_ms", (fault.endNanos() - fault.startNanos()) / 1_000_000);
      fault.nodes().stream().map(Object::toString).forEach(figures.putArray("nodes")::add);
      figures.setAll(HistoryChecker.summarizeAnswers(affected));
      ReconnectionMeasurement.putFigures(
          historyDirectory,
          fault.startNanos(),
          Math.min(workloadEndNanos, fault.endNanos() + TRAIL_NANOS),
          figures);
    }
    return output;
  }
}
