package com.rubicell.dispatch.delivery.message;

import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import java.util.List;

/** Asks a follower to answer gateways' lookups, once it has applied {@code appliedIndex}. */
@MessageId(531)
public record DelegatedLookups(long appliedIndex, List<Lookup> lookups) implements Message {
  /** One gateway's request. */
  public record Lookup(int gatewayIndex, BatteryLookupRequest request) {}

  @Override
  public Lane getLane() {
    return Lane.BULK;
  }
}
