package com.rubicell.node.scheduling;

import static com.rubicell.node.scheduling.ThreadClass.BACKGROUND;
import static com.rubicell.node.scheduling.ThreadClass.BATCH;
import static com.rubicell.node.scheduling.ThreadClass.CRITICAL;
import static com.rubicell.node.scheduling.ThreadClass.URGENT;

import com.rubicell.node.cluster.JvmOptions;
import com.rubicell.protocol.NodeRole;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/**
 * Gives each thread of this process a {@link ThreadClass}, by the start of its name. It scans for
 * new threads, because the JVM and libraries start their own, which inherit their creator's class.
 * It does nothing outside Linux. See journal/thread-scheduling.md.
 */
public final class ThreadScheduler {
  private static final String TASK_DIRECTORY = "/proc/self/task";
  private static final int SCAN_INTERVAL_MILLIS = 1000;

  /** A new thread briefly has its creator's name, so it is classified in this many scans. */
  private static final int SCANS_PER_THREAD = 2;

  private final LinuxScheduler kernel;
  private final Function<String, ThreadClass> classifier;
  private final BitSet allCpus;
  private final BitSet sharedCpus;
  private final BitSet dedicatedCpus;
  private Map<String, Integer> scanCountsByThread = Map.of();

  ThreadScheduler(
      LinuxScheduler kernel, CpuAssignment cpus, Function<String, ThreadClass> classifier) {
    this.kernel = kernel;
    this.classifier = classifier;
    allCpus = kernel.getAllowedCpus();
    sharedCpus = selectCpus(cpus.sharedCpus(), allCpus);
    dedicatedCpus = selectCpus(cpus.dedicatedCpus(), sharedCpus);
  }

  /** Starts scheduling a node's threads, on the CPUs that its system properties name. */
  public static void startForNode(NodeRole role) {
    CpuAssignment cpus = CpuAssignment.readSystemProperties();
    // On a shared CPU, a gateway that preempts the leader holds that CPU for a whole time slice.
    ThreadClass gatewayClass = cpus.dedicatedCpus().isEmpty() ? BATCH : CRITICAL;
    switch (role) {
      case API -> startScanning(cpus, Map.of("node-", CRITICAL, "operator-http", CRITICAL));
      case DISPATCH ->
          startScanning(
              cpus,
              Map.of(
                  "node-",
                  CRITICAL,
                  "disk-write",
                  CRITICAL,
                  "links-",
                  URGENT,
                  "ForkJoinPool",
                  URGENT));
      case GATEWAY -> startScanning(cpus, Map.of("node-", gatewayClass));
      case METERING -> startScanning(cpus, Map.of());
      // A replay may use every CPU, but must not starve on a machine that is always busy.
      case SETTLER ->
          startScanning(cpus, _ -> JvmOptions.isSmallMachine() ? BATCH : ThreadClass.DEFERRABLE);
    }
  }

  /** Starts scheduling the threads of a process that submits instructions. */
  public static void startForOperator(CpuAssignment cpus) {
    startScanning(cpus, Map.of("operator", CRITICAL));
  }

  /** Starts scheduling a fleet simulator's threads, on the CPUs that its system properties name. */
  public static void startForFleet() {
    startScanning(
        CpuAssignment.readSystemProperties(), Map.of("battery-", ThreadClass.PINNED_BATCH));
  }

  private static void startScanning(CpuAssignment cpus, Map<String, ThreadClass> ownClasses) {
    Map<String, ThreadClass> classesByPrefix = new HashMap<>(ownClasses);
    // Every other thread waits for the VM thread during a safepoint.
    classesByPrefix.putAll(
        Map.of(
            "VM Thread",
            CRITICAL,
            "keepalive-",
            URGENT,
            "C2 Compiler",
            BACKGROUND,
            "handshake-",
            BACKGROUND));
    startScanning(
        cpus,
        name ->
            classesByPrefix.entrySet().stream()
                .filter(entry -> name.startsWith(entry.getKey()))
                .map(Map.Entry::getValue)
                .findAny()
                .orElse(BATCH));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task runs until the process ends.
  private static void startScanning(CpuAssignment cpus, Function<String, ThreadClass> classifier) {
    // The pool takes its size from the CPUs of the thread that first uses it.
    var _ = ForkJoinPool.commonPool();
    LinuxScheduler.findScheduler()
        .ifPresent(
            kernel ->
                Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("scheduler").daemon().factory())
                    .scheduleWithFixedDelay(
                        new ThreadScheduler(kernel, cpus, classifier)::scanThreads,
                        0,
                        SCAN_INTERVAL_MILLIS,
                        TimeUnit.MILLISECONDS));
  }

  private void scanThreads() {
    Map<String, Integer> scanCounts = new HashMap<>();
    for (String threadId :
        Objects.requireNonNullElse(new File(TASK_DIRECTORY).list(), new String[0])) {
      int scanCount = scanCountsByThread.getOrDefault(threadId, 0);
      if (scanCount < SCANS_PER_THREAD) {
        classifyThread(Integer.parseInt(threadId));
        scanCount++;
      }
      scanCounts.put(threadId, scanCount);
    }
    scanCountsByThread = scanCounts;
  }

  void classifyThread(int threadId) {
    try {
      ThreadClass threadClass =
          classifier.apply(Files.readString(Path.of(TASK_DIRECTORY, threadId + "/comm")));
      kernel.setPolicy(threadId, threadClass);
      kernel.setAllowedCpus(
          threadId,
          switch (threadClass) {
            case CRITICAL, PINNED_BATCH -> dedicatedCpus;
            case URGENT, BATCH -> sharedCpus;
            case BACKGROUND, DEFERRABLE -> allCpus;
          });
    } catch (IOException expected) {
      // The thread has ended.
    }
  }

  private BitSet selectCpus(BitSet requestedCpus, BitSet defaultCpus) {
    if (!requestedCpus.stream().allMatch(allCpus::get)) {
      LoggerFactory.getLogger(ThreadScheduler.class)
          .warn(
              "ignoring the CPU list {}, because this process may use only {}",
              requestedCpus,
              allCpus);
      return defaultCpus;
    }
    return requestedCpus.isEmpty() ? defaultCpus : requestedCpus;
  }
}
