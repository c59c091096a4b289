package com.rubicell.loadtest.bench;

import com.rubicell.protocol.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Accumulates the CPU time and peak memory of processes, across restarts. */
final class ResourceMonitor {
  /** Mean cores over the sampled interval, and resident memory at the servers' joint peak. */
  record Usage(
      Map<String, Double> coresByRole,
      Map<String, Long> residentMegabytesByRole,
      double simulatorCores,
      double stolenCores) {}

  private static final int STEAL_FIELD_INDEX = 8;
  private static final long NANOS_PER_CLOCK_TICK = 10_000_000;

  private final Supplier<Map<NodeId, ProcessHandle>> servers;
  private final List<ProcessHandle> simulators;
  private final Map<ProcessHandle, Long> previousCpuNanos = new HashMap<>();
  private final Map<String, Long> cpuNanosByRole = new TreeMap<>();
  private final long startNanos;
  private final long startStolenNanos = readStolenNanos();
  private Map<String, Long> peakMegabytesByRole = Map.of();
  private long peakMegabytes;
  private long simulatorCpuNanos;

  /** Starts the interval. */
  ResourceMonitor(Supplier<Map<NodeId, ProcessHandle>> servers, List<ProcessHandle> simulators) {
    this.servers = servers;
    this.simulators = simulators;
    Stream.concat(servers.get().values().stream(), simulators.stream())
        .forEach(this::measureNewCpuNanos);
    startNanos = System.nanoTime();
  }

  /** Takes a sample and returns the usage so far. */
  Usage sampleUsage() {
    Map<String, Long> megabytesByRole = new TreeMap<>();
    servers
        .get()
        .forEach(
            (node, process) -> {
              cpuNanosByRole.merge(node.role().getLabel(), measureNewCpuNanos(process), Long::sum);
              megabytesByRole.merge(
                  node.role().getLabel(), readResidentMegabytes(process), Long::sum);
            });
    simulatorCpuNanos += simulators.stream().mapToLong(this::measureNewCpuNanos).sum();
    long megabytes = megabytesByRole.values().stream().mapToLong(Long::longValue).sum();
    if (megabytes > peakMegabytes) {
      peakMegabytes = megabytes;
      peakMegabytesByRole = megabytesByRole;
    }
    double elapsedNanos = (double) (System.nanoTime() - startNanos);
    Map<String, Double> coresByRole = new TreeMap<>();
    cpuNanosByRole.forEach((role, nanos) -> coresByRole.put(role, nanos / elapsedNanos));
    return new Usage(
        coresByRole,
        peakMegabytesByRole,
        simulatorCpuNanos / elapsedNanos,
        (readStolenNanos() - startStolenNanos) / elapsedNanos);
  }

  private long measureNewCpuNanos(ProcessHandle process) {
    long previousNanos = previousCpuNanos.getOrDefault(process, 0L);
    long totalNanos =
        process.info().totalCpuDuration().map(Duration::toNanos).orElse(previousNanos);
    previousCpuNanos.put(process, totalNanos);
    return totalNanos - previousNanos;
  }

  /** Returns the CPU time that a hypervisor has withheld, or 0 on systems without procfs. */
  private static long readStolenNanos() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
      return Long.parseLong(lines.findFirst().orElseThrow().split(" +", -1)[STEAL_FIELD_INDEX])
          * NANOS_PER_CLOCK_TICK;
    } catch (IOException e) {
      return 0;
    }
  }

  /** Returns 0 for a process that has exited, and on systems without procfs. */
  static long readResidentMegabytes(ProcessHandle process) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/" + process.pid() + "/status"))) {
      return lines
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1_024)
          .sum();
    } catch (IOException | UncheckedIOException e) {
      return 0;
    }
  }
}
