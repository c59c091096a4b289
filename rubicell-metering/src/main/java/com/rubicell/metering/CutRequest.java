package com.rubicell.metering;

import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.Since;

/**
 * Asks a shard's leader for the cut that follows the one at {@code previousIndex}.
 *
 * @param endSecond the end of the last period that the seal closes
 */
@MessageId(301)
public record CutRequest(long requestId, long previousIndex, @Since(3) long endSecond)
    implements Message {}
