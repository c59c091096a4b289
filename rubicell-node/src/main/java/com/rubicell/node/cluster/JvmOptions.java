package com.rubicell.node.cluster;

import com.rubicell.protocol.NodeRole;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * The default JVM options of a node. They are written to {@code jvm.options} in its directory,
 * where they can be edited. See journal/jvm-tuning.md.
 */
public final class JvmOptions {
  static final String FILE_NAME = "jvm.options";

  /**
   * Makes the compiler keep branches that have not run yet. Otherwise the first fan-out discards
   * the compiled I/O path of each process that it reaches; see journal/setpoint-pacing.md.
   */
  public static final List<String> NO_SPECULATION_OPTIONS =
      List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0");

  /** Halves the optimizing compiler's time, which exceeds the node thread's in the first minute. */
  private static final List<String> LIMITED_INLINING_OPTIONS =
      List.of("-XX:MaxInlineLevel=6", "-XX:FreqInlineSize=120", "-XX:InlineSmallCode=1000");

  /**
   * Code that runs once for each connection is compiled while the first ones arrive, and is kept.
   * Otherwise the compiler takes a quarter of the spare time when a lost site's batteries arrive.
   */
  private static final List<String> CONNECTION_CODE_OPTIONS =
      List.of(
          "-XX:Tier4InvocationThreshold=2000",
          "-XX:Tier4CompileThreshold=6000",
          "-XX:Tier4LoadFeedback=50",
          "-XX:-UseCodeCacheFlushing");

  /** The class archive has another object layout, and would keep 50 MB resident. */
  private static final List<String> COMPACT_HEADER_OPTIONS =
      List.of("-XX:+UseCompactObjectHeaders", "-XX:SharedArchiveFile=");

  /**
   * A gateway has no election timeout, so it can afford short pauses for a cheaper collector. The
   * small young generation bounds them while sessions start. Marking starts above the occupancy
   * that it leaves, or it would repeat continuously.
   */
  private static final List<String> GATEWAY_HEAP_OPTIONS =
      List.of(
          "-XX:+UseG1GC",
          "-XX:+UseCompressedOops",
          "-XX:ParallelGCThreads=2",
          "-XX:CICompilerCount=2",
          "-XX:MaxGCPauseMillis=30",
          "-XX:MaxTenuringThreshold=2",
          "-XX:SurvivorRatio=4",
          "-XX:G1HeapRegionSize=2m",
          "-XX:GCTimeRatio=1",
          "-XX:-G1UseAdaptiveIHOP",
          "-XX:InitiatingHeapOccupancyPercent=70",
          "-XX:MinHeapFreeRatio=45",
          "-XX:MaxHeapFreeRatio=60",
          "-XX:+UseTransparentHugePages",
          "-Xmn36m",
          "-Xms160m",
          "-Xmx6g");

  /** Returns the memory of a finished replay. */
  private static final List<String> SETTLER_HEAP_OPTIONS =
      List.of(
          "-XX:+UseG1GC",
          "-XX:+UseCompressedOops",
          "-XX:ParallelGCThreads=4",
          "-XX:MaxNewSize=192m",
          "-XX:GCTimeRatio=3",
          "-XX:MinHeapFreeRatio=20",
          "-XX:MaxHeapFreeRatio=40",
          "-XX:G1PeriodicGCInterval=20000",
          "-Xms64m",
          "-Xmx12g");

  /**
   * A follower runs the leader's code only in its warm-up. The JVM would drop that code from the
   * compiler's queue after 50 ms, and from the code cache later. See journal/leader-thread.md.
   */
  private static final List<String> STANDBY_CODE_OPTIONS =
      List.of("-XX:TieredCompileTaskTimeout=600000", "-XX:-UseCodeCacheFlushing");

  private JvmOptions() {}

  /**
   * Returns whether this machine has too few cores to give each node of a local cluster its own
   * compiler and collector threads.
   */
  public static boolean isSmallMachine() {
    return Runtime.getRuntime().availableProcessors() < 8;
  }

  /**
   * Returns the options of every child process: what Netty's native code needs, and this process's
   * class archive and temporary directory.
   */
  static List<String> listCommonOptions() {
    List<String> options =
        new ArrayList<>(
            List.of("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"));
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(
            option ->
                option.matches(
                    "-XX:(SharedArchiveFile=.*|-UseCompressedOops)|-Xlog:cds.*|-Djava.io.tmpdir=.*"))
        .forEach(options::add);
    return options;
  }

  static List<String> createOptions(NodeRole role, boolean sharesFewCores) {
    List<String> options =
        new ArrayList<>(
            List.of(
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData",
                "-Dio.netty.leakDetection.level=disabled"));
    if (sharesFewCores) {
      options.addAll(
          List.of(
              "-XX:+UseSerialGC",
              "-XX:TieredStopAtLevel=1",
              "-XX:CICompilerCount=1",
              "-XX:CompileThresholdScaling=0.25",
              "-Xms64m",
              "-Xmx2g"));
    } else if (role == NodeRole.GATEWAY) {
      options.addAll(GATEWAY_HEAP_OPTIONS);
      options.addAll(CONNECTION_CODE_OPTIONS);
    } else if (role == NodeRole.SETTLER) {
      options.addAll(SETTLER_HEAP_OPTIONS);
    } else {
      options.addAll(
          List.of(
              "-XX:+UseZGC",
              "-XX:ConcGCThreads=2",
              "-XX:CICompilerCount=3",
              "-Xms64m",
              // A replica would collect continuously under 128 MB; see journal/server-cost.md.
              "-XX:SoftMaxHeapSize=" + (role == NodeRole.API ? "128m" : "256m"),
              // A dispatch replica that took memory back after an idle time would stall a burst.
              role == NodeRole.DISPATCH ? "-XX:-ZUncommit" : "-XX:ZUncommitDelay=10",
              role == NodeRole.DISPATCH ? "-Xmx8g" : "-Xmx6g"));
    }
    if (!sharesFewCores) {
      // Returns the native memory of finished handshakes and compilations; see
      // journal/gateway-io.md.
      options.add("-XX:TrimNativeHeapInterval=10000");
      options.addAll(LIMITED_INLINING_OPTIONS);
      options.addAll(COMPACT_HEADER_OPTIONS);
    }
    if (role == NodeRole.GATEWAY && !sharesFewCores) {
      options.addAll(NO_SPECULATION_OPTIONS);
    }
    if (role == NodeRole.DISPATCH && !sharesFewCores) {
      options.addAll(STANDBY_CODE_OPTIONS);

      // One arena of 64 MiB, which is resident from the start. The default allocator would get new
      // memory for the first large messages of a failover; see journal/failover.md.
      options.addAll(
          List.of(
              "-Dio.netty.allocator.type=pooled",
              "-Dio.netty.allocator.numDirectArenas=1",
              "-Dio.netty.allocator.numHeapArenas=0",
              "-Dio.netty.allocator.maxOrder=13"));
    }
    if (role == NodeRole.API && !sharesFewCores) {
      // At 33 requests a second the default thresholds take minutes to reach; see
      // journal/api-latency.md.
      options.add("-XX:CompileThresholdScaling=0.05");
    }
    return options;
  }
}
