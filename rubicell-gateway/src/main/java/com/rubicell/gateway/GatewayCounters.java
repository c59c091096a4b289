package com.rubicell.gateway;

import com.rubicell.metering.ReadingRefusal;
import java.util.concurrent.atomic.AtomicLongArray;

/** The values of the {@link GatewayCounter}s. Any thread may read them. */
public final class GatewayCounters {
  private final AtomicLongArray counts = new AtomicLongArray(GatewayCounter.values().length);

  private final AtomicLongArray refusalCounts = new AtomicLongArray(ReadingRefusal.values().length);

  public long getRefusalCount(ReadingRefusal reason) {
    return refusalCounts.get(reason.ordinal());
  }

  public long getCount(GatewayCounter counter) {
    return counts.get(counter.ordinal());
  }

  /** Increments a counter that only the node thread writes, without a locked instruction. */
  void incrementLocal(GatewayCounter counter) {
    counts.setOpaque(counter.ordinal(), counts.getPlain(counter.ordinal()) + 1);
  }

  void countRefusal(ReadingRefusal reason) {
    refusalCounts.incrementAndGet(reason.ordinal());
  }

  void incrementShared(GatewayCounter counter) {
    counts.incrementAndGet(counter.ordinal());
  }
}
