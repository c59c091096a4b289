package com.rubicell.consensus;

import com.rubicell.consensus.storage.SnapshotFiles;
import com.rubicell.journal.disk.Disk;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.NodeRole;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Lets settlers download a replica's snapshot file, so that they can archive it. */
public final class SnapshotServer {
  /** Limits how long one response occupies the node thread. */
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /** Asks for the part of the newest snapshot file that starts at {@code offset}. */
  @MessageId(410)
  public record Request(long offset) implements Message {}

  /** {@code snapshotIndex} is 0 if the replica offers no snapshot. */
  @MessageId(411)
  public record Response(long offset, long snapshotIndex, long fileBytes, byte[] bytes)
      implements Message {
    @Override
    public Lane getLane() {
      return Lane.BULK;
    }
  }

  private SnapshotServer() {}

  /**
   * Offers a snapshot only while {@code isServing}. A leader offers none, because acknowledgements
   * wait for its thread and its disk. Nor does a recovering replica, whose disk is not yet trusted.
   */
  public static void startServer(Environment environment, Disk disk, BooleanSupplier isServing) {
    environment.registerHandler(
        Request.class,
        Set.of(NodeRole.SETTLER),
        (settler, request) -> {
          if (!isServing.getAsBoolean() || request.offset() < 0) {
            environment.send(settler, new Response(request.offset(), 0, 0, new byte[0]));
          } else {
            disk.submit(
                Disk.Queue.BACKGROUND,
                () -> readChunk(disk, request.offset()),
                response -> environment.send(settler, response));
          }
        });
  }

  private static Response readChunk(Disk disk, long offset) {
    long snapshotIndex = SnapshotFiles.findNewestIndex(disk);
    SnapshotFiles.FileChunk chunk =
        SnapshotFiles.readChunk(disk, snapshotIndex, offset, MAX_CHUNK_BYTES);
    return new Response(offset, snapshotIndex, chunk.fileBytes(), chunk.bytes());
  }
}
