package com.rubicell.node.scheduling;

import com.rubicell.protocol.NodeId;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Divides one machine's CPUs among a cluster and its simulated clients, so that the event loops
 * that an acknowledgement passes through do not queue behind a fan-out.
 */
public final class CpuLayout {
  /** A majority of five replicas then works in parallel. */
  private static final int DISPATCH_CPU_COUNT = 3;

  private static final int API_CPU_COUNT = 2;
  private static final int CONTROL_CPU_COUNT = DISPATCH_CPU_COUNT + API_CPU_COUNT;
  private static final int MIN_CPU_COUNT = 16;

  /** The collector would close an unreachable channel, which releases its lock. */
  private static final List<FileChannel> LOCK_FILES = new CopyOnWriteArrayList<>();

  private final int[] cpus;
  private final int gatewayCpuCount;

  CpuLayout(BitSet allowedCpus, int gatewayCount) {
    cpus = allowedCpus.stream().toArray();
    // The simulators need at least as many CPUs as the gateways.
    gatewayCpuCount = CONTROL_CPU_COUNT + 2 * gatewayCount <= cpus.length ? gatewayCount : 0;
  }

  /**
   * Divides the CPUs on which the calling thread may run, and reserves them until this process
   * ends. Returns nothing if they are too few, are limited by a quota, or are reserved by another
   * process.
   */
  public static Optional<CpuLayout> reserveCpus(int gatewayCount) {
    int processorCount = Runtime.getRuntime().availableProcessors();
    return LinuxScheduler.findScheduler()
        .map(LinuxScheduler::getAllowedCpus)
        .filter(
            allowed -> processorCount >= MIN_CPU_COUNT && processorCount == allowed.cardinality())
        .filter(allowed -> tryLockFile("rubicell-cpu-" + allowed.nextSetBit(0) + ".lock"))
        .map(allowed -> new CpuLayout(allowed, gatewayCount));
  }

  public CpuAssignment getNodeCpus(NodeId node) {
    BitSet dedicatedCpus =
        switch (node.role()) {
          case DISPATCH -> selectCpus(node.index() % DISPATCH_CPU_COUNT, 1);
          case API -> selectCpus(DISPATCH_CPU_COUNT + node.index() % API_CPU_COUNT, 1);
          case GATEWAY ->
              selectCpus(CONTROL_CPU_COUNT + node.index(), node.index() < gatewayCpuCount ? 1 : 0);
          case METERING, SETTLER -> new BitSet();
        };
    return new CpuAssignment(dedicatedCpus, getFleetCpus().sharedCpus());
  }

  /**
   * The operator's other threads stay unrestricted, because the processes that they start inherit
   * that.
   */
  public CpuAssignment getOperatorCpus() {
    return new CpuAssignment(selectCpus(CONTROL_CPU_COUNT - 1, 1), new BitSet());
  }

  public CpuAssignment getFleetCpus() {
    return new CpuAssignment(
        new BitSet(), selectCpus(CONTROL_CPU_COUNT + gatewayCpuCount, cpus.length));
  }

  private static boolean tryLockFile(String fileName) {
    try {
      FileChannel channel =
          FileChannel.open(
              Path.of(System.getProperty("java.io.tmpdir"), fileName),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE,
              LinkOption.NOFOLLOW_LINKS);
      LOCK_FILES.add(channel);
      return channel.tryLock() != null;
    } catch (IOException e) {
      return false; // The file belongs to another user.
    }
  }

  private BitSet selectCpus(int firstIndex, int maxCount) {
    return Arrays.stream(cpus)
        .skip(firstIndex)
        .limit(maxCount)
        .collect(BitSet::new, BitSet::set, BitSet::or);
  }
}
