package com.rubicell.loadtest.bench;

import com.rubicell.node.cluster.JvmOptions;
import com.rubicell.node.cluster.NodeProcesses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** The {@code simulate fleet} child processes of a benchmark. They exit when this process does. */
final class FleetProcesses implements AutoCloseable {
  private final RunDirectory directory;
  private final List<Process> processes = new CopyOnWriteArrayList<>();

  FleetProcesses(RunDirectory directory) {
    this.directory = directory;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "stop-fleet"));
  }

  void startProcesses(int processCount, List<String> fieldArguments) throws IOException {
    int cpuCount = Runtime.getRuntime().availableProcessors() * 3 / 4;
    int threadCount = Math.clamp(cpuCount / processCount, 1, 6);
    List<String> jvmOptions =
        JvmOptions.isSmallMachine()
            ? List.of(
                "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:CompileThresholdScaling=0.25")
            : List.of(
                "-XX:+UseZGC",
                "-XX:ConcGCThreads=2",
                "-XX:CICompilerCount=3",
                "-Xms512m",
                "-XX:SoftMaxHeapSize=1g",
                "-Xmx8g",
                "-XX:+ExitOnOutOfMemoryError",
                "-Dio.netty.leakDetection.level=disabled");
    for (int part = 0; part < processCount; part++) {
      List<String> command =
          NodeProcesses.createJavaCommand(
              Stream.of(jvmOptions, JvmOptions.NO_SPECULATION_OPTIONS)
                  .flatMap(List::stream)
                  .toList(),
              "com.rubicell.cli.Main");
      command.addAll(
          List.of(
              "simulate",
              "fleet",
              "--cluster=" + directory.getCluster(),
              "--workload=" + directory.getWorkload(),
              "--history=" + directory.getHistory(),
              "--part=" + part,
              "--parts=" + processCount,
              "--threads=" + threadCount,
              "--start-from-stdin"));
      command.addAll(fieldArguments);
      processes.add(new ProcessBuilder(command).redirectError(getLogFile(part).toFile()).start());
    }
  }

  void waitUntilConnected() throws IOException {
    for (Process process : processes) {
      if (process.inputReader().lines().noneMatch(FleetRun.READY_LINE::equals)) {
        throw createFailure(process, "did not connect its batteries");
      }
    }
  }

  void sendStartTime(long startNanos) throws IOException {
    for (Process process : processes) {
      process.outputWriter().append(Instant.EPOCH.plusNanos(startNanos) + "\n").flush();
    }
  }

  void waitForExit() throws IOException, InterruptedException {
    for (Process process : processes) {
      if (process.waitFor() != 0) {
        throw createFailure(process, "exited with status " + process.exitValue());
      }
    }
  }

  List<ProcessHandle> getHandles() {
    return processes.stream().map(Process::toHandle).toList();
  }

  @Override
  public void close() {
    NodeProcesses.stopProcesses(getHandles(), Duration.ZERO);
  }

  private IOException createFailure(Process process, String description) {
    return new IOException(
        "a fleet simulator " + description + "; see " + getLogFile(processes.indexOf(process)));
  }

  private Path getLogFile(int part) {
    return directory.root().resolve("fleet-" + part + ".log");
  }
}
