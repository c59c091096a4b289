package com.rubicell.loadtest.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.rubicell.loadtest.field.FieldConditions;
import com.rubicell.loadtest.fleet.FleetOptions;
import com.rubicell.loadtest.fleet.FleetSimulator;
import com.rubicell.loadtest.history.BatteryHistoryWriter;
import com.rubicell.loadtest.history.HistoryClock;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.loadtest.workload.WorkloadEvent.Outage;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.protocol.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Runs one part of a workload's fleet, with its outages, and records its history. */
public final class FleetRun implements AutoCloseable {
  /** The line that {@code simulate fleet} prints once all of its batteries are connected. */
  public static final String READY_LINE = "ready";

  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(5);

  /** Draining ends when the number of unacknowledged readings has not changed for this long. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);

  /**
   * Selects the {@code partIndex}-th of {@code partCount} equal shares of the connections. They use
   * only {@code gateways}, or all if that is empty.
   */
  public record Options(
      int partIndex,
      int partCount,
      int threadCount,
      List<NodeId> gateways,
      FieldConditions conditions) {
    public Options {
      if (partIndex < 0 || partIndex >= partCount || threadCount < 1) {
        throw new IllegalArgumentException(
            "expected 0 <= part < parts and threads >= 1, but got part="
                + partIndex
                + ", parts="
                + partCount
                + ", threads="
                + threadCount);
      }
    }
  }

  private final Workload workload;
  private final Path historyDirectory;
  private final int firstRow;
  private final int endRow;
  private final List<BatteryHistoryWriter> writers = new ArrayList<>();
  private final FleetSimulator simulator;

  /** Starts connecting and metering. */
  public FleetRun(
      ClusterDirectory cluster, Workload workload, Path historyDirectory, Options options)
      throws IOException {
    this.workload = workload;
    this.historyDirectory = Files.createDirectories(historyDirectory);
    firstRow = findFirstRow(workload, options.partIndex(), options.partCount());
    endRow = findFirstRow(workload, options.partIndex() + 1, options.partCount());
    simulator =
        FleetSimulator.start(
            new FleetOptions(
                workload.fleet().subList(firstRow, endRow),
                firstRow,
                options.gateways().isEmpty()
                    ? FleetOptions.GatewayAddress.listGateways(cluster.getTopology())
                    : FleetOptions.GatewayAddress.listAsSites(
                        cluster.getTopology(), options.gateways()),
                cluster.configuration().isPlaintext()
                    ? Optional.empty()
                    : Optional.of(cluster.getAuthorityDirectory()),
                options.conditions(),
                options.threadCount(),
                workload.instructions().hashCode()),
            this::createWriter);
  }

  public void waitUntilConnected() throws IOException, InterruptedException {
    Polling.waitForValue(
        (endRow - firstRow) + " batteries to connect",
        CONNECT_TIMEOUT,
        () ->
            Optional.of(simulator.getStatus())
                .filter(status -> status.connectedBatteryCount() == endRow - firstRow));
  }

  /**
   * Replays the workload from {@code startNanos} and returns the number of unacknowledged readings.
   */
  public long replayWorkload(long startNanos) throws InterruptedException {
    List<Outage> outages = new ArrayList<>(workload.listEvents(Outage.class));
    outages.sort(Comparator.comparingLong(Outage::offsetMillis));
    for (Outage outage : outages) {
      int[] rows =
          Arrays.stream(workload.selectOutageRows(outage))
              .filter(row -> row >= firstRow && row < endRow)
              .toArray();
      HistoryClock.sleepUntil(startNanos + MILLISECONDS.toNanos(outage.offsetMillis()));
      simulator.startOutage(
          rows,
          outage.durationMillis(),
          outage.backlogSeconds(),
          outage.duplicatePercent(),
          outage.isShuffled());
    }
    HistoryClock.sleepUntil(startNanos + MILLISECONDS.toNanos(workload.computeEndMillis()));
    simulator.stopMetering();
    return drainReadings();
  }

  @Override
  public void close() throws IOException {
    simulator.close();
    synchronized (writers) {
      for (BatteryHistoryWriter writer : writers) {
        writer.close();
      }
    }
  }

  private long drainReadings() throws InterruptedException {
    long remainingCount = Long.MAX_VALUE;
    long progressNanos = System.nanoTime();
    while (System.nanoTime() - progressNanos < DRAIN_TIMEOUT.toNanos()) {
      Thread.sleep(100);
      var status = simulator.getStatus();
      if (status.unacknowledgedReadingCount() != remainingCount) {
        remainingCount = status.unacknowledgedReadingCount();
        progressNanos = System.nanoTime();
      }
      if (remainingCount == 0 && status.connectedBatteryCount() == endRow - firstRow) {
        break;
      }
    }
    return remainingCount;
  }

  private BatteryHistoryWriter createWriter() {
    synchronized (writers) {
      try {
        writers.add(
            new BatteryHistoryWriter(
                historyDirectory.resolve(
                    "row-"
                        + firstRow
                        + "-thread-"
                        + writers.size()
                        + BatteryHistoryWriter.FILE_SUFFIX)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return writers.getLast();
    }
  }

  private static int findFirstRow(Workload workload, int partIndex, int partCount) {
    int[] connectionRows = workload.listConnectionRows();
    return partIndex == partCount
        ? workload.fleet().size()
        : connectionRows[(int) ((long) connectionRows.length * partIndex / partCount)];
  }
}
