package com.rubicell.loadtest.bench;

import com.rubicell.loadtest.field.FieldConditions;
import com.rubicell.loadtest.fleet.FleetOptions;
import com.rubicell.loadtest.fleet.FleetSimulator;
import com.rubicell.loadtest.history.BatteryRecorder;
import com.rubicell.loadtest.workload.ScheduledInstruction;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.node.cluster.ClusterDirectory;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** A light, unrecorded load that keeps a demonstration cluster active. */
public final class ContinuousLoad {
  private static final Duration INSTRUCTION_INTERVAL = Duration.ofSeconds(3);

  private ContinuousLoad() {}

  /**
   * Connects the workload's fleet, with homes, over TLS and cycles through its instructions, until
   * interrupted.
   */
  public static void runLoad(ClusterDirectory cluster, Workload workload)
      throws IOException, InterruptedException {
    var options =
        new FleetOptions(
            workload.fleet(),
            0,
            FleetOptions.GatewayAddress.listGateways(cluster.getTopology()),
            Optional.of(cluster.getAuthorityDirectory()),
            FieldConditions.DEFAULT.withHouseholds(),
            1,
            System.nanoTime());
    try (FleetSimulator _ = FleetSimulator.start(options, () -> new BatteryRecorder() {});
        OperatorConnection connection = new OperatorConnection(cluster)) {
      for (int count = 0; ; count++) {
        Thread.sleep(INSTRUCTION_INTERVAL);
        ScheduledInstruction row =
            workload.instructions().get(count % workload.instructions().size());
        connection
            .submitInstruction(
                new ScheduledInstruction(
                    0,
                    "live-" + count,
                    row.regionIds(),
                    row.powerWatts(),
                    row.durationSeconds(),
                    row.pricePerMegawattHour(),
                    row.profile(),
                    0),
                Instant.ofEpochMilli(System.currentTimeMillis()))
            .join();
      }
    }
  }
}
