package com.rubicell.node.cluster;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.node.NodeMain;
import com.rubicell.protocol.NodeId;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Starts, finds and signals the node processes of a cluster directory on this machine. */
public final class NodeProcesses {
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  private final ClusterDirectory directory;

  public NodeProcesses(ClusterDirectory directory) {
    this.directory = directory;
  }

  /**
   * Returns a mutable command that runs {@code mainClass} with this process's Java runtime and
   * class path.
   */
  public static List<String> createJavaCommand(List<String> jvmOptions, String mainClass) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JvmOptions.listCommonOptions());
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
    return command;
  }

  public ProcessHandle startNode(NodeId node) throws IOException {
    Path nodeDirectory = directory.getNodeDirectory(node);
    List<String> command =
        createJavaCommand(
            List.of("@" + nodeDirectory.resolve(JvmOptions.FILE_NAME)), NodeMain.class.getName());
    command.add(nodeDirectory.toString());
    ProcessHandle process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.getLogFile(node).toFile()))
            .start()
            .toHandle();
    Files.write(
        getProcessFile(node),
        List.of(Long.toString(process.pid()), Long.toString(getStartMillis(process))));
    return process;
  }

  /**
   * Finds the running process that {@link #startNode} started. Its start time guards against a
   * reused process id.
   */
  public Optional<ProcessHandle> findProcess(NodeId node) throws IOException {
    if (!Files.exists(getProcessFile(node))) {
      return Optional.empty();
    }
    List<String> lines = Files.readAllLines(getProcessFile(node));
    if (lines.size() != 2) {
      return Optional.empty();
    }
    // Each JVM derives start times from the boot time, which the kernel reports to the second.
    return ProcessHandle.of(Long.parseLong(lines.get(0)))
        .filter(
            process ->
                isRunning(process)
                    && Math.abs(getStartMillis(process) - Long.parseLong(lines.get(1))) <= 2000);
  }

  /** Finds a node whose address is on this machine and accepts connections, whoever started it. */
  public Optional<NodeId> findListeningNode() throws IOException {
    for (NodeId node : directory.getTopology().getNodes()) {
      InetSocketAddress address = directory.getTopology().getAdminAddress(node);
      try (var socket = new Socket()) {
        InetAddress host = InetAddress.getByName(address.getHostString());
        if (host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null) {
          socket.connect(new InetSocketAddress(host, address.getPort()), CONNECT_TIMEOUT_MILLIS);
          return Optional.of(node);
        }
      } catch (SocketException | SocketTimeoutException | UnknownHostException _) {
        // The node is stopped, or its host no longer exists.
      }
    }
    return Optional.empty();
  }

  /** Waits until each of {@code processes} reports that it is ready. Fails at once if one exits. */
  public void waitUntilReady(
      Map<NodeId, ProcessHandle> processes, ApiClient client, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<NodeId> waitingNodes = new ArrayList<>(processes.keySet());
    while (true) {
      waitingNodes.removeIf(ClusterStatus.fetch(directory, client, waitingNodes)::isReady);
      for (var entry : processes.entrySet()) {
        if (!entry.getValue().isAlive()) {
          Path logFile = directory.getLogFile(entry.getKey());
          String lastLine = Files.readAllLines(logFile).stream().reduce("", (_, line) -> line);
          throw new IOException(
              entry.getKey()
                  + " exited; "
                  + logFile
                  + " ends with: "
                  + lastLine.substring(0, Math.min(600, lastLine.length())));
        }
      }
      if (waitingNodes.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            waitingNodes
                + " did not become ready in "
                + timeout.toSeconds()
                + " s; see "
                + directory.getLogFile(waitingNodes.getFirst()));
      }
      Thread.sleep(250);
    }
  }

  /** Sends a signal, such as {@code STOP}, for which Java has no method. */
  public static void sendSignal(ProcessHandle process, String signal)
      throws IOException, InterruptedException {
    if (new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + process.pid()).start().waitFor()
        != 0) {
      throw new IOException("cannot send SIG" + signal + " to process " + process.pid());
    }
  }

  /**
   * Sends SIGTERM to each process, then SIGKILL to those still running after {@code timeout}, and
   * waits for all.
   */
  public static void stopProcesses(Collection<ProcessHandle> processes, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    if (timeout.isPositive()) {
      processes.forEach(ProcessHandle::destroy);
    }
    while (processes.stream().anyMatch(NodeProcesses::isRunning)) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        processes.forEach(ProcessHandle::destroyForcibly);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
    }
  }

  /**
   * An orphan that has exited counts as alive until it is reaped, which some containers never do;
   * it then has no command.
   */
  private static boolean isRunning(ProcessHandle process) {
    return process.isAlive()
        && (process.parent().equals(Optional.of(ProcessHandle.current()))
            || process.info().command().isPresent());
  }

  private static long getStartMillis(ProcessHandle process) {
    return process.info().startInstant().orElse(Instant.EPOCH).toEpochMilli();
  }

  private Path getProcessFile(NodeId node) {
    return directory.getNodeDirectory(node).resolve("node.pid");
  }
}
