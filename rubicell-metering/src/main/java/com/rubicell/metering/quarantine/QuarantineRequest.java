package com.rubicell.metering.quarantine;

import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.Since;
import java.util.List;

/**
 * Changes and reads the {@link QuarantineStore}. Sending it again is harmless.
 *
 * @param listsKeys whether to return the next page of keys
 * @param requestedKeys the keys whose first readings to return
 */
@Since(7)
@MessageId(680)
public record QuarantineRequest(
    long requestId, QuarantineChange change, boolean listsKeys, List<QuarantineKey> requestedKeys)
    implements Message {
  @Override
  public Lane getLane() {
    return Lane.BULK;
  }
}
