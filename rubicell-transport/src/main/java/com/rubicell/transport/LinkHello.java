package com.rubicell.transport;

import com.rubicell.protocol.FormatException;
import com.rubicell.protocol.FormatVersion;
import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.RecordCodec;
import io.netty.buffer.ByteBuf;

/**
 * The first message in each direction of a node link. The version range stays first in every format
 * version, so that any release can name the range of a peer that it refuses.
 *
 * @param destinationInstallationMillis the latest that the source knows; see {@link Installations}
 */
@MessageId(1)
record LinkHello(
    int minVersion,
    int maxVersion,
    String clusterId,
    int epoch,
    NodeId source,
    long sourceInstallationMillis,
    NodeId destination,
    long destinationInstallationMillis,
    Lane lane)
    implements Message {
  /** Decodes a frame whose version range overlaps that of this release. */
  static LinkHello decode(ByteBuf frame) {
    // Version 1 had a checksum of the class name instead of the message id and version.
    boolean isFirstVersion = frame.readShort() != MessageRouter.getMessageId(LinkHello.class);
    int frameVersion = frame.readShort();
    int minVersion = isFirstVersion ? FormatVersion.FIRST : frame.getIntLE(frame.readerIndex());
    int maxVersion =
        isFirstVersion ? FormatVersion.FIRST : frame.getIntLE(frame.readerIndex() + Integer.BYTES);
    if (minVersion > FormatVersion.LATEST || maxVersion < FormatVersion.COMMON) {
      throw new FormatException(
          "the peer supports format versions "
              + minVersion
              + " to "
              + maxVersion
              + ", but this release supports "
              + FormatVersion.COMMON
              + " to "
              + FormatVersion.LATEST);
    }
    return RecordCodec.of(LinkHello.class, frameVersion).decode(frame.nioBuffer());
  }

  /** Returns the newest version that both this release and the sender support. */
  int selectVersion() {
    return Math.min(maxVersion, FormatVersion.LATEST);
  }
}
