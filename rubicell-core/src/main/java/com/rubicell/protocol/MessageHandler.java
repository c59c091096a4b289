package com.rubicell.protocol;

/** Receives messages of one type on the node thread. */
@FunctionalInterface
public interface MessageHandler<M extends Message> {
  void handleMessage(NodeId source, M message);
}
