package com.rubicell.transport;

import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.RecordCodec;
import io.netty.buffer.ByteBuf;

/** The first message on a node link, from the node that connected. */
record LinkHello(
    int wireVersion, String clusterId, int epoch, NodeId source, NodeId destination, Lane lane)
    implements Message {
  static final int WIRE_VERSION = 1;

  static LinkHello create(ClusterSettings settings, NodeId source, NodeId destination, Lane lane) {
    return new LinkHello(
        WIRE_VERSION, settings.clusterId(), settings.epoch(), source, destination, lane);
  }

  /** Decodes a frame, and checks that it is meant for this version, cluster, epoch and node. */
  static LinkHello decode(ByteBuf frame, ClusterSettings settings, NodeId localNode) {
    frame.skipBytes(Integer.BYTES);
    int wireVersion = frame.getIntLE(frame.readerIndex());
    if (wireVersion != WIRE_VERSION) {
      throw new FormatException(
          "the peer uses wire format version "
              + wireVersion
              + ", but this release supports only "
              + WIRE_VERSION);
    }
    LinkHello hello = RecordCodec.of(LinkHello.class).decode(frame.nioBuffer());
    LinkHello expected = create(settings, hello.source(), localNode, hello.lane());
    if (!hello.equals(expected)) {
      throw new FormatException("expected " + expected + ", but got " + hello);
    }
    return hello;
  }
}
