package com.rubicell.dispatch.request;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Bounds the work and the disk reserve that a {@link StopSource} takes through one api node. */
final class StopLimits {
  private static final int MAX_BURST_COUNT = 1024;
  private static final long FULL_DISK_INTERVAL_NANOS = 1_000_000_000;

  private final Map<StopSource, Usage> usageBySource = new LinkedHashMap<>();

  private static final class Usage {
    private int openCount;

    /** When the source may again send a whole burst to a full disk. */
    private long refillNanos;
  }

  /** Counts an unanswered stop, or returns the limit that refuses it. */
  Optional<String> addStop(StopSource source, boolean isDiskFull, long nowNanos) {
    Usage usage = usageBySource.computeIfAbsent(source, _ -> new Usage());
    if (usage.openCount >= MAX_BURST_COUNT) {
      return Optional.of(describeBurst(source) + " that are still unanswered");
    }
    if (isDiskFull) {
      long refillNanos = Math.max(usage.refillNanos, nowNanos) + FULL_DISK_INTERVAL_NANOS;
      if (refillNanos - nowNanos > MAX_BURST_COUNT * FULL_DISK_INTERVAL_NANOS) {
        return Optional.of(
            describeBurst(source)
                + " while the dispatch leader's disk is full, and may now send one a second");
      }
      usage.refillNanos = refillNanos;
    }
    usage.openCount++;
    return Optional.empty();
  }

  void removeStop(StopSource source) {
    Objects.requireNonNull(usageBySource.get(source)).openCount--;
  }

  private static String describeBurst(StopSource source) {
    return source.caller()
        + " has sent "
        + MAX_BURST_COUNT
        + (source.isCease() ? " ceases" : " cancellations");
  }
}
