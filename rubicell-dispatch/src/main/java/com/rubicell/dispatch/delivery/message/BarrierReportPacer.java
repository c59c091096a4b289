package com.rubicell.dispatch.delivery.message;

/**
 * Decides when a gateway sends a changed {@link BarrierReport}. The leader's spacing grows with the
 * number of gateways, so the rate of all their reports is bounded.
 */
public final class BarrierReportPacer {
  private int spacingMillis;
  private long sentMillis;
  private boolean hasUnsentChange;

  public void handleAnnouncement(InstructionAnnouncement announcement) {
    spacingMillis = announcement.reportSpacingMillis();
  }

  /** Records a change that the leader may be waiting for. */
  public void recordChange() {
    hasUnsentChange = true;
  }

  /** Records that the latest report was sent, alone or in a grant request. */
  public void recordSend(long nowMillis) {
    sentMillis = nowMillis;
    hasUnsentChange = false;
  }

  /** Returns when the report must be sent, or the largest long. */
  public long getDueMillis() {
    return hasUnsentChange ? sentMillis + spacingMillis : Long.MAX_VALUE;
  }
}
