package com.rubicell.dispatch.delivery.message;

import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.Since;
import java.util.List;

/**
 * The leases that a gateway gave before it knew of their batteries' retirements, which they may
 * outlast. Another gateway revokes them if such a battery connects to it.
 */
@Since(5)
@MessageId(257)
public record RetiringLeases(List<BatteryLease> leases) implements Message {
  @Override
  public Lane getLane() {
    return Lane.BULK;
  }
}
