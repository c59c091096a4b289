package com.rubicell.benchmarks.journal;

import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.protocol.NodeId;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * One process of {@link JournalBenchmark}. While it leads, it appends with Poisson arrivals and
 * prints the scheduled and completed {@link System#nanoTime} of each entry. It exits when its
 * standard input is closed.
 */
public final class JournalBenchmarkNode {
  static final String COMMIT_PREFIX = "commit ";
  private static final int WARM_UP_APPENDS_PER_SECOND = 1_000;
  private static final long MAX_WARM_UP_LAG_NANOS = 50_000_000;

  private JournalBenchmarkNode() {}

  /**
   * Takes implementation, cluster directory, node id, end of the warm-up, rate and payload size.
   */
  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
    ClusterDirectory cluster = ClusterDirectory.open(Path.of(arguments[1]));
    NodeId nodeId = NodeId.parse(arguments[2]);
    BenchmarkedLog log =
        switch (BenchmarkedLog.Implementation.valueOf(arguments[0])) {
          case RUBICELL -> RubicellLog.start(cluster.getNodeDirectory(nodeId));
          case SOFAJRAFT -> SofaJraftLog.start(cluster, nodeId);
          case ROOFLINE -> RooflineLog.start(cluster, nodeId, Integer.parseInt(arguments[5]));
        };
    Thread.ofPlatform()
        .name("load")
        .start(
            () ->
                generateLoad(
                    log,
                    Long.parseLong(arguments[3]),
                    Integer.parseInt(arguments[4]),
                    Integer.parseInt(arguments[5])));
    System.in.transferTo(OutputStream.nullOutputStream());
    Runtime.getRuntime().halt(0);
  }

  static void haltProcess(Throwable failure) {
    LoggerFactory.getLogger(JournalBenchmarkNode.class).error("the replica failed", failure);
    Runtime.getRuntime().halt(1);
  }

  private static void generateLoad(
      BenchmarkedLog log, long warmUpEndNanos, int appendsPerSecond, int payloadBytes) {
    SplittableRandom random = new SplittableRandom();
    long nextNanos = System.nanoTime();
    while (true) {
      byte[] payload = new byte[payloadBytes];
      random.nextBytes(payload);
      if (nextNanos < warmUpEndNanos) {
        // A log that is slower than the warm-up must not start the measurement with a backlog.
        nextNanos = Math.max(nextNanos, System.nanoTime() - MAX_WARM_UP_LAG_NANOS);
      }
      int rate = nextNanos < warmUpEndNanos ? WARM_UP_APPENDS_PER_SECOND : appendsPerSecond;
      nextNanos += (long) (random.nextExponential() * 1e9 / rate);
      long scheduledNanos = nextNanos;
      while (System.nanoTime() < scheduledNanos) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      if (log.isLeader()) {
        log.appendEntry(
            payload,
            () -> System.out.println(COMMIT_PREFIX + scheduledNanos + " " + System.nanoTime()));
      }
    }
  }
}
