package com.rubicell.dispatch.delivery.message;

import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import java.util.List;

/** Asks the leader for the enrolments of connecting batteries. */
@MessageId(251)
public record BatteryLookupRequest(long requestId, List<String> batteryIds) implements Message {
  @Override
  public Lane getLane() {
    return Lane.BULK;
  }
}
