package com.rubicell.system;

import static com.rubicell.system.CommandResult.runRubicell;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.node.cluster.ClusterDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Runs small benchmarks with faults on real processes. {@code bench} exits 0 only if the client
 * histories satisfy P1 to P5. Latency is not asserted, because it depends on the machine.
 */
@Execution(ExecutionMode.CONCURRENT)
final class FaultsUnderLoadTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void keepsPromisesThroughPausesPartitionsAndWrongClocks() throws Exception {
    JsonNode report =
        runWithEvents(
            "profiles",
            "1000,pause,dispatch_leader,2000",
            "2000,pause,metering_leader,3000",
            "3000,partition,settler,8000",
            "5000,pause,gateway,2000",
            "8000,partition,dispatch_leader,3000",
            "9000,partition,metering_leader,3000",
            "12000,pause,api,2000",
            "14000,clock_offset,dispatch_leader,8000,clock_offset_ms=3600000",
            "15000,clock_offset,metering_leader,8000,clock_offset_ms=-3600000",
            "16000,partition,gateway,3000",
            "17000,pause,settler,6000",
            "20000,partition,api,2000");
    assertTrue(report.path("election_count").asInt() >= 2, report.toPrettyString());
  }

  @Test
  void keepsPromisesWithOldDisksDuringAReconnectStorm() throws Exception {
    JsonNode report =
        runWithEvents(
            "ruleset-change",
            "1000,outage,*,4000,battery_count=100;backlog_s=60;duplicate_percent=20;shuffle=true",
            "6000,rollback_disk,metering_leader,500",
            "10000,rollback_disk,dispatch_leader,500",
            "15000,rollback_disk,settler,500",
            "19000,kill,gateway,500");
    assertTrue(report.at("/statements/corrections").asInt() >= 5, report.toPrettyString());
    assertEquals(2, report.path("ruleset_count").asInt());
  }

  @Test
  void keepsPromisesWithLostDataAndARestartOfAllNodes() throws Exception {
    runWithEvents(
        "stress",
        "1000,wipe_disk,dispatch_leader,500",
        "4000,corrupt_disk,metering_leader,500",
        "8000,wipe_disk,settler,500",
        "12000,kill,api,500",
        "24000,kill,all,500");
  }

  @Test
  void replaysRealAcceptances() throws Exception {
    Path data = Path.of("../../shared/data/gb-2022-01-01");
    assumeTrue(Files.isDirectory(data), data + " is not available");
    Path workload = directory.resolve("acceptances");
    runRubicell(
            "simulate",
            "acceptances",
            data.resolve("boal.csv"),
            data.resolve("fpn.csv"),
            "--from=2022-01-01T06:00:00Z",
            "--speed=240",
            "--duration-s=15",
            "--batteries-per-unit=8",
            "--output=" + workload)
        .requireSuccess();
    runBenchmark(List.of("--workload=" + workload, "--plaintext"));
    assertTrue(
        ClusterDirectory.open(directory.resolve("run/cluster")).configuration().isPlaintext());
  }

  private JsonNode runWithEvents(String workload, String... events) throws Exception {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--workload=" + workload,
                "--scale=0.002",
                "--seed=1",
                "--duration-s=28",
                "--instructions-per-minute=600"));
    for (String event : events) {
      arguments.add("--event=" + event);
    }
    return runBenchmark(arguments);
  }

  private JsonNode runBenchmark(List<String> workloadArguments) throws Exception {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "bench", "--period-s=10", "--warm-up-s=4", "--keep=" + directory.resolve("run")));
    arguments.addAll(workloadArguments);
    JsonNode report =
        new ObjectMapper().readTree(runRubicell(arguments.toArray()).requireSuccess());
    assertEquals(0, report.path("violations").asInt(-1));
    assertEquals(report.at("/readings/acknowledged"), report.at("/readings/counted"));
    for (String count :
        List.of(
            "/instructions/accepted",
            "/setpoints/applied",
            "/readings/counted",
            "/statements/verified")) {
      assertTrue(
          report.at(count).asLong() > 0, count + " must be positive in " + report.toPrettyString());
    }
    return report;
  }
}
