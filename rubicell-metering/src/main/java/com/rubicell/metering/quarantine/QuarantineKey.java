package com.rubicell.metering.quarantine;

import java.util.Comparator;

/** A hub, and a battery id that its readings name. The battery need not be enrolled. */
public record QuarantineKey(String hubId, String batteryId) implements Comparable<QuarantineKey> {
  /** Precedes the key of any reading. */
  public static final QuarantineKey FIRST = new QuarantineKey("", "");

  private static final Comparator<QuarantineKey> ORDER =
      Comparator.comparing(QuarantineKey::hubId).thenComparing(QuarantineKey::batteryId);

  @Override
  public int compareTo(QuarantineKey other) {
    return ORDER.compare(this, other);
  }
}
