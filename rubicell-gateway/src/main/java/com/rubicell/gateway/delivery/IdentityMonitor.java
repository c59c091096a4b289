package com.rubicell.gateway.delivery;

/** Detects two devices that report as one battery. It outlasts the battery's sessions. */
final class IdentityMonitor {
  /** Twice the longest backoff of two devices that keep displacing each other. */
  private static final int CONFLICT_TIMEOUT_MILLIS = 60_000;

  private static final long NO_UPTIME = Long.MAX_VALUE;

  private long bootId;
  private long uptimeMillis = NO_UPTIME;
  private long previousBootId;
  private long previousUptimeMillis = NO_UPTIME;
  private long conflictUntilMillis;

  /** One device may resend a status of its previous boot, but that boot's uptime cannot rise. */
  void recordStatus(long reportedBootId, long reportedUptimeMillis, long nowMillis) {
    if (reportedBootId != bootId) {
      if (reportedBootId == previousBootId && previousUptimeMillis != NO_UPTIME) {
        if (reportedUptimeMillis <= previousUptimeMillis) {
          return;
        }
        recordConflict(nowMillis);
      }
      previousBootId = bootId;
      previousUptimeMillis = uptimeMillis;
      bootId = reportedBootId;
    }
    uptimeMillis = reportedUptimeMillis;
  }

  void recordConflict(long nowMillis) {
    conflictUntilMillis = nowMillis + CONFLICT_TIMEOUT_MILLIS;
  }

  boolean hasConflict(long nowMillis) {
    return nowMillis < conflictUntilMillis;
  }
}
