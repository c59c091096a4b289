package com.rubicell.metering.quarantine;

import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.Since;
import java.util.List;

/**
 * Confirms that the change of a {@link QuarantineRequest} is committed.
 *
 * @param fullHubIds the hubs whose readings were left out of it, for lack of room
 * @param listedReadings the first reading of each key in the next page
 * @param requestedReadings the first readings of each requested key
 */
@Since(7)
@MessageId(681)
public record QuarantineResponse(
    long requestId,
    List<String> fullHubIds,
    List<QuarantinedReadings> listedReadings,
    List<QuarantinedReadings> requestedReadings)
    implements Message {
  @Override
  public Lane getLane() {
    return Lane.BULK;
  }
}
