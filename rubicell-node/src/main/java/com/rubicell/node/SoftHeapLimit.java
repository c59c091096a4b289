package com.rubicell.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Keeps ZGC's soft heap limit at twice the live data, and at least at its configured value and at
 * the {@linkplain #reserveHeap reserved} size. A low limit keeps a small node's memory small, but
 * with more live data than the limit ZGC collects continuously.
 */
public final class SoftHeapLimit {
  private static final String OPTION_NAME = "SoftMaxHeapSize";

  /** Relocation and an allocation can each need one of ZGC's 32 MiB pages beyond the limit. */
  private static final long HEADROOM_BYTES = 64 << 20;

  private static final int TOUCH_BLOCK_BYTES = 32 << 10;

  private volatile long reservedBytes;
  private volatile long touchedBytes;
  private boolean isAdjusting;

  /** Creates a limit that has no effect. */
  SoftHeapLimit() {}

  /** Starts adjusting the limit once a second. Does nothing under another collector. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task runs until the process ends.
  public static SoftHeapLimit startAdjusting() {
    var limit = new SoftHeapLimit();
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getName().equals("ZGC Old Generation")) {
        limit.isAdjusting = true;
        var hotSpot = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        long configuredBytes = Long.parseLong(hotSpot.getVMOption(OPTION_NAME).getValue());
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("heap-limit").daemon().factory())
            .scheduleWithFixedDelay(
                () -> limit.setLimit(hotSpot, configuredBytes, pool.getCollectionUsage().getUsed()),
                1,
                1,
                TimeUnit.SECONDS);
      }
    }
    return limit;
  }

  /**
   * Keeps the limit at {@code byteCount} or more, and makes the heap resident up to each limit in
   * advance. In a virtual machine, the first use of memory can take 6 ms for each megabyte, which
   * then stalls the whole process. See journal/separate-machines.md.
   */
  void reserveHeap(long byteCount) {
    reservedBytes = byteCount;
  }

  /** Returns whether the reserved heap is resident, as far as it will be. */
  boolean isResident() {
    return !isAdjusting || !needsTouching(computeResidentBytes(reservedBytes));
  }

  /**
   * A burst of allocations overshoots the limit. Half of the maximum stays free, so that touching
   * cannot exhaust the heap.
   */
  private static long computeResidentBytes(long limitBytes) {
    return Math.min(
        limitBytes + Math.max(HEADROOM_BYTES, limitBytes / 8),
        Runtime.getRuntime().maxMemory() / 2);
  }

  private boolean needsTouching(long residentBytes) {
    return residentBytes > touchedBytes + Math.max(HEADROOM_BYTES / 2, touchedBytes / 16);
  }

  private void setLimit(HotSpotDiagnosticMXBean hotSpot, long configuredBytes, long liveBytes) {
    long maxBytes = Runtime.getRuntime().maxMemory();
    // Growing would stall a new leader, so more frequent collections come first.
    long neededBytes = 5 * liveBytes <= 4 * reservedBytes ? reservedBytes : 2 * liveBytes;
    long requestedBytes = Math.max(configuredBytes, neededBytes);
    long targetBytes = computeResidentBytes(requestedBytes);
    if (reservedBytes > 0 && needsTouching(targetBytes)) {
      hotSpot.setVMOption(OPTION_NAME, Long.toString(maxBytes));
      fillHeap(targetBytes);
      System.gc(); // Otherwise the blocks would count as live data.
      touchedBytes = targetBytes;
    }
    hotSpot.setVMOption(OPTION_NAME, Long.toString(Math.min(requestedBytes, maxBytes)));
  }

  /** {@code -XX:+AlwaysPreTouch} would delay the start, and needs the final size in advance. */
  private static void fillHeap(long usedBytes) {
    Runtime runtime = Runtime.getRuntime();
    List<byte[]> blocks = new ArrayList<>();
    try {
      while (runtime.totalMemory() - runtime.freeMemory() < usedBytes) {
        blocks.add(new byte[TOUCH_BLOCK_BYTES]);
      }
    } finally {
      Reference.reachabilityFence(blocks);
    }
  }
}
