package com.rubicell.loadtest.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.loadtest.history.BatteryHistoryReader;
import com.rubicell.loadtest.history.BatteryRecorder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Times, from a fault's start, the last reconnection of each battery that disconnected during it.
 */
final class ReconnectionMeasurement implements BatteryRecorder {
  private final long startNanos;
  private final long endNanos;
  private final BitSet disconnectedRows = new BitSet();
  private final Map<Integer, Long> delayMillisByRow = new HashMap<>();
  private int disconnectionCount;

  private ReconnectionMeasurement(long startNanos, long endNanos) {
    this.startNanos = startNanos;
    this.endNanos = endNanos;
  }

  static void putFigures(Path historyDirectory, long startNanos, long endNanos, ObjectNode figures)
      throws IOException {
    List<ReconnectionMeasurement> parts =
        BatteryHistoryReader.replayHistories(
            historyDirectory, () -> new ReconnectionMeasurement(startNanos, endNanos));
    List<Long> delaysMillis =
        parts.stream().flatMap(part -> part.delayMillisByRow.values().stream()).sorted().toList();
    figures
        .put("disconnections", parts.stream().mapToInt(part -> part.disconnectionCount).sum())
        .put("reconnected_batteries", delaysMillis.size());
    if (!delaysMillis.isEmpty()) {
      figures
          .putObject("reconnect_ms")
          .put("min", delaysMillis.getFirst())
          .put("p50", delaysMillis.get(delaysMillis.size() / 2))
          .put("p99", delaysMillis.get((int) (0.99 * delaysMillis.size())))
          .put("max", delaysMillis.getLast());
    }
  }

  @Override
  public void recordDisconnected(int row, long timeNanos) {
    if (timeNanos >= startNanos && timeNanos < endNanos) {
      disconnectedRows.set(row);
      disconnectionCount++;
    }
  }

  @Override
  public void recordConnected(int row, long timeNanos) {
    if (disconnectedRows.get(row)) {
      disconnectedRows.clear(row);
      delayMillisByRow.put(row, (timeNanos - startNanos) / 1_000_000);
    }
  }
}
