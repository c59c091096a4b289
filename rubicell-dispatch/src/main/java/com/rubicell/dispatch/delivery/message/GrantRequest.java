package com.rubicell.dispatch.delivery.message;

import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.Since;

/**
 * Asks the leader for a grant, and for registration if the incarnation is not registered.
 *
 * @param requestMillis the gateway's monotonic time before it sent this request
 * @param grantAgeMillis the age of the grant that the gateway holds
 * @param hasGap whether the gateway missed an update, so the leader must resend from {@code
 *     appliedIndex}
 * @param lateAnswerPercent the recent share of its batteries' answers that exceeded their windows
 */
@MessageId(255)
public record GrantRequest(
    long requestMillis,
    int grantAgeMillis,
    long appliedIndex,
    boolean hasGap,
    BarrierReport barrierReport,
    @Since(6) int lateAnswerPercent)
    implements Message {
  /** A request and a grant then carry each other's TCP acknowledgement. */
  @Override
  public Lane getLane() {
    return Lane.BULK;
  }
}
