package com.rubicell.node.scheduling;

import com.rubicell.protocol.NodeId;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Divides one machine's CPUs among a cluster and its simulated clients, so that the event loops
 * that an acknowledgement passes through do not queue behind a fan-out. On a machine that is too
 * small for that, it restricts nothing.
 */
public final class CpuLayout {
  /** A majority of five replicas then works in parallel. */
  private static final int DISPATCH_CPU_COUNT = 3;

  private static final int API_CPU_COUNT = 2;
  private static final int CONTROL_CPU_COUNT = DISPATCH_CPU_COUNT + API_CPU_COUNT;
  private static final int MIN_CPU_COUNT = 16;

  private final int[] cpus;
  private final int gatewayCpuCount;

  CpuLayout(BitSet allowedCpus, int gatewayCount) {
    cpus = allowedCpus.cardinality() >= MIN_CPU_COUNT ? allowedCpus.stream().toArray() : new int[0];
    // The simulators need at least as many CPUs as the gateways.
    gatewayCpuCount = CONTROL_CPU_COUNT + 2 * gatewayCount <= cpus.length ? gatewayCount : 0;
  }

  /** Divides the CPUs on which the calling thread may run. */
  public static CpuLayout createForMachine(int gatewayCount) {
    return new CpuLayout(
        LinuxScheduler.findScheduler().map(LinuxScheduler::getAllowedCpus).orElseGet(BitSet::new),
        gatewayCount);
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

  private BitSet selectCpus(int firstIndex, int maxCount) {
    return Arrays.stream(cpus)
        .skip(firstIndex)
        .limit(maxCount)
        .collect(BitSet::new, BitSet::set, BitSet::or);
  }
}
