package com.rubicell.metering;

import com.rubicell.protocol.Message;

/** Asks a shard's leader for the cut that follows the one at {@code previousIndex}. */
public record CutRequest(long requestId, long previousIndex) implements Message {}
