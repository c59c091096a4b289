package com.rubicell.node.scheduling;

import static com.rubicell.node.scheduling.ThreadClass.BACKGROUND;
import static com.rubicell.node.scheduling.ThreadClass.BULK;
import static com.rubicell.node.scheduling.ThreadClass.CRITICAL;
import static com.rubicell.node.scheduling.ThreadClass.DEFERRABLE;
import static com.rubicell.node.scheduling.ThreadClass.SUPPORT;
import static com.rubicell.node.scheduling.ThreadClass.YIELDING_BULK;

import com.rubicell.node.cluster.JvmOptions;
import com.rubicell.protocol.NodeRole;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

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

  /**
   * For this long a settler catches up beside other starting JVMs, which would starve a {@link
   * ThreadClass#DEFERRABLE} thread; see journal/settlers-and-archive.md.
   */
  private static final int SETTLER_START_UP_MILLIS = 30_000;

  private final LinuxScheduler kernel;
  private final Function<String, ThreadClass> classifier;
  private Map<String, Integer> scanCountsByThread = Map.of();

  ThreadScheduler(LinuxScheduler kernel, Function<String, ThreadClass> classifier) {
    this.kernel = kernel;
    this.classifier = classifier;
  }

  public static void startForNode(NodeRole role) {
    switch (role) {
      case API -> startScanning(SUPPORT, Map.of("node-", CRITICAL, "operator-http", CRITICAL));
      case DISPATCH ->
          startScanning(
              SUPPORT,
              Map.of(
                  "node-",
                  CRITICAL,
                  "disk-write",
                  CRITICAL,
                  "links-",
                  CRITICAL,
                  "ForkJoinPool",
                  CRITICAL));
      case GATEWAY -> startScanning(BULK, Map.of("node-", YIELDING_BULK, "GC Thread", CRITICAL));
      case METERING -> startScanning(BULK, Map.of());
      case SETTLER -> startForSettler();
    }
  }

  private static void startForSettler() {
    LinuxScheduler.findScheduler()
        .ifPresent(kernel -> new ThreadScheduler(kernel, _ -> BULK).scanThreads());
    // A replay may use every CPU, but must not starve on a machine that is always busy.
    startScanning(_ -> JvmOptions.isSmallMachine() ? BULK : DEFERRABLE, SETTLER_START_UP_MILLIS);
  }

  /** Starts scheduling the threads of a process that submits instructions. */
  public static void startForOperator() {
    startScanning(SUPPORT, Map.of("operator", CRITICAL));
  }

  /** Starts scheduling a fleet simulator's threads. */
  public static void startForFleet() {
    startScanning(BULK, Map.of("battery-", YIELDING_BULK));
  }

  private static void startScanning(ThreadClass defaultClass, Map<String, ThreadClass> ownClasses) {
    Map<String, ThreadClass> classesByPrefix = new HashMap<>(ownClasses);
    // Every other thread waits for the VM thread during a safepoint.
    classesByPrefix.put("VM Thread", CRITICAL);
    classesByPrefix.put("keepalive-", CRITICAL);
    classesByPrefix.put("C1 Compiler", BULK);
    classesByPrefix.put("C2 Compiler", BACKGROUND);
    classesByPrefix.put("handshake-", BACKGROUND);
    startScanning(
        name ->
            classesByPrefix.entrySet().stream()
                .filter(entry -> name.startsWith(entry.getKey()))
                .map(Map.Entry::getValue)
                .findAny()
                .orElse(defaultClass),
        0);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task runs until the process ends.
  private static void startScanning(Function<String, ThreadClass> classifier, int delayMillis) {
    LinuxScheduler.findScheduler()
        .ifPresent(
            kernel ->
                Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("scheduler").daemon().factory())
                    .scheduleWithFixedDelay(
                        new ThreadScheduler(kernel, classifier)::scanThreads,
                        delayMillis,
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
    } catch (IOException expected) {
      // The thread has ended.
    }
  }
}
