package com.rubicell.node.cluster;

import com.rubicell.protocol.NodeRole;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * The default JVM options of a node. They are written to {@code jvm.options} in its directory,
 * where they can be edited.
 */
public final class JvmOptions {
  static final String FILE_NAME = "jvm.options";

  /**
   * Makes the compiler keep branches that have not run yet. Otherwise the first fan-out discards
   * the compiled I/O path of each process that it reaches; see journal/setpoint-pacing.md.
   */
  public static final List<String> NO_SPECULATION_OPTIONS =
      List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0");

  /**
   * A gateway has no election timeout, so it can afford short pauses for a cheaper collector. The
   * small young generation bounds them while sessions start. See journal/jvm-tuning.md.
   */
  private static final List<String> GATEWAY_OPTIONS =
      List.of(
          "-XX:+UseG1GC",
          "-XX:ParallelGCThreads=1",
          "-XX:MaxGCPauseMillis=20",
          "-XX:MaxTenuringThreshold=2",
          "-XX:GCTimeRatio=3",
          "-XX:G1HeapRegionSize=2m",
          "-Xmn20m",
          "-Xms96m",
          "-Xmx6g",
          "-XX:+UseTransparentHugePages",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+UseCompressedOops",
          "-XX:SharedArchiveFile=",
          "-XX:CICompilerCount=2",
          "-XX:MaxInlineLevel=6",
          "-XX:FreqInlineSize=120",
          "-XX:InlineSmallCode=1000");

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
      options.addAll(GATEWAY_OPTIONS);
    } else if (role == NodeRole.SETTLER) {
      options.addAll(List.of("-XX:+UseG1GC", "-XX:ParallelGCThreads=4", "-Xms64m", "-Xmx12g"));
    } else {
      options.addAll(
          List.of(
              "-XX:+UseZGC",
              "-XX:ConcGCThreads=2",
              "-XX:CICompilerCount=3",
              "-Xms64m",
              "-XX:SoftMaxHeapSize=" + selectMinHeapMegabytes(role) + "m",
              // A dispatch replica that took memory back after an idle time would stall a burst.
              role == NodeRole.DISPATCH ? "-XX:-ZUncommit" : "-XX:ZUncommitDelay=10",
              role == NodeRole.DISPATCH ? "-Xmx8g" : "-Xmx6g"));
    }
    if (!sharesFewCores) {
      // Returns the native memory of finished handshakes and compilations; see
      // journal/gateway-io.md.
      options.add("-XX:TrimNativeHeapInterval=10000");
    }
    if (role == NodeRole.GATEWAY && !sharesFewCores) {
      options.addAll(NO_SPECULATION_OPTIONS);
    }
    if (role == NodeRole.DISPATCH && !sharesFewCores) {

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

  /**
   * Returns the least soft heap limit. Replicas allocate faster, and would collect continuously
   * under the lower one; see journal/server-cost.md.
   */
  private static int selectMinHeapMegabytes(NodeRole role) {
    return role == NodeRole.DISPATCH || role == NodeRole.METERING ? 256 : 128;
  }
}
