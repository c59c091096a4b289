package com.rubicell.metering;

import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;

/** Answers an {@link IntervalFileRequest}. {@code content} is empty without an intact copy. */
@MessageId(311)
public record IntervalFileResponse(String name, byte[] content) implements Message {
  @Override
  public Lane getLane() {
    return Lane.BULK;
  }
}
