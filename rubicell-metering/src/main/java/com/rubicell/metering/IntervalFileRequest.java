package com.rubicell.metering;

import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;

/**
 * Asks a metering replica for an {@link IntervalFile}. A replica that has not applied {@code
 * minAppliedIndex} does not answer, because it may still create the file.
 */
@MessageId(310)
public record IntervalFileRequest(String name, long minAppliedIndex) implements Message {}
