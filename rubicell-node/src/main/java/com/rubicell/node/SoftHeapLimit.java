package com.rubicell.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Keeps ZGC's soft heap limit at twice the live data, and at least at its configured value. A low
 * limit keeps a small node's memory small, but with more live data than the limit ZGC collects
 * continuously.
 */
public final class SoftHeapLimit {
  private static final String OPTION_NAME = "SoftMaxHeapSize";

  private SoftHeapLimit() {}

  /** Starts adjusting the limit once a second. Does nothing under another collector. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task runs until the process ends.
  public static void startAdjusting() {
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getName().equals("ZGC Old Generation")) {
        var hotSpot = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        long configuredBytes = Long.parseLong(hotSpot.getVMOption(OPTION_NAME).getValue());
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("heap-limit").daemon().factory())
            .scheduleWithFixedDelay(
                () ->
                    hotSpot.setVMOption(
                        OPTION_NAME,
                        Long.toString(
                            Math.clamp(
                                2 * pool.getCollectionUsage().getUsed(),
                                configuredBytes,
                                Runtime.getRuntime().maxMemory()))),
                1,
                1,
                TimeUnit.SECONDS);
      }
    }
  }
}
