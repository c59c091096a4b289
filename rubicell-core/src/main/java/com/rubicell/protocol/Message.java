package com.rubicell.protocol;

/**
 * A node-to-node message: a record that {@link RecordCodec} can encode. Its {@link MessageId}
 * identifies it on the wire. The sender must not modify its arrays after sending.
 */
public interface Message {
  default Lane getLane() {
    return Lane.CONTROL;
  }
}
