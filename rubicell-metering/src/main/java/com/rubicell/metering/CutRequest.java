package com.rubicell.metering;

import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;

/** Asks a shard's leader for the cut that follows the one at {@code previousIndex}. */
@MessageId(301)
public record CutRequest(long requestId, long previousIndex) implements Message {}
