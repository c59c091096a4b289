package com.rubicell.dispatch.delivery.message;

import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import java.util.List;
import java.util.Optional;

/**
 * The enrolments as of {@code appliedIndex}, in the order of the request. If they are large, it has
 * only the first ones, and the gateway requests the others again.
 */
@MessageId(252)
public record BatteryLookupResponse(
    long requestId, long appliedIndex, List<Optional<BatteryEnrolment>> enrolments)
    implements Message {
  @Override
  public Lane getLane() {
    return Lane.BULK;
  }
}
