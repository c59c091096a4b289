package com.rubicell.consensus;

import com.rubicell.consensus.ReplicaMessage.SnapshotChunk;
import com.rubicell.consensus.ReplicaMessage.SnapshotChunkRequest;
import com.rubicell.consensus.ReplicaMessage.SnapshotRejection;
import com.rubicell.consensus.storage.SnapshotFiles;
import com.rubicell.journal.disk.Disk;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls a peer's snapshot when the entries after the applied index are deleted, and serves the
 * pulls of peers. A snapshot holds only committed state, so any peer may be the source.
 */
final class SnapshotTransfer {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotTransfer.class);
  private static final int MAX_ATTEMPTS_PER_CHUNK = 5;

  private final ReplicaState state;
  private final Disk disk;
  private final Applier applier;
  private final TransferRequest chunkRequest;
  private int attemptCount = MAX_ATTEMPTS_PER_CHUNK;
  private long snapshotIndex;
  private ByteBuffer content = ByteBuffer.allocate(0);
  private boolean installing;

  SnapshotTransfer(ReplicaState state, Disk disk, Applier applier, TransferRequest chunkRequest) {
    this.chunkRequest = chunkRequest;
    this.state = state;
    this.disk = disk;
    this.applier = applier;
  }

  void handleTick() {
    if (!applier.needsSnapshot() || installing || !chunkRequest.isOverdue()) {
      return;
    }
    if (chunkRequest.isInProgress()) {
      chunkRequest.probeIfOverdue();
    } else if (attemptCount < MAX_ATTEMPTS_PER_CHUNK) {
      sendRequest(chunkRequest.getSource());
    } else {
      content = ByteBuffer.allocate(0);
      requestNextChunk(state.getNextPeer(chunkRequest.getSource()));
    }
  }

  void handleTransferEnd(long nonce) {
    chunkRequest.handleProbeAnswer(nonce);
  }

  private void requestNextChunk(int source) {
    attemptCount = 0;
    sendRequest(source);
  }

  private void sendRequest(int source) {
    attemptCount++;
    state.sendMessage(
        source,
        new SnapshotChunkRequest(
            state.createSenderState(), chunkRequest.start(source), content.position()));
  }

  void handleRequest(int peer, SnapshotChunkRequest request) {
    long index = applier.getSnapshotIndex();
    disk.submit(
        Disk.Queue.READ,
        () -> SnapshotFiles.readChunk(disk, index, request.offset(), state.options.batchBytes()),
        chunk ->
            state.sendMessage(
                peer,
                new SnapshotChunk(
                    state.createSenderState(),
                    request.nonce(),
                    index,
                    Math.toIntExact(chunk.fileBytes()),
                    chunk.bytes())));
  }

  void handleRejection(SnapshotRejection rejection) {
    if (rejection.snapshotIndex() == applier.getSnapshotIndex()) {
      applier.takeSnapshot();
    }
  }

  void handleChunk(int peer, SnapshotChunk chunk) {
    if (!chunkRequest.hasNonce(chunk.nonce())) {
      return;
    }
    chunkRequest.finish();
    attemptCount = MAX_ATTEMPTS_PER_CHUNK;
    if (content.position() == 0) {
      snapshotIndex = chunk.snapshotIndex();
      if (!isRecentEnough() || chunk.fileBytes() == 0) {
        state.sendMessage(peer, new SnapshotRejection(state.createSenderState(), snapshotIndex));
        return;
      }
      content = ByteBuffer.allocate(chunk.fileBytes());
    }
    // The source may have replaced its snapshot, or this log may have restarted after it.
    if (chunk.snapshotIndex() != snapshotIndex
        || !isRecentEnough()
        || chunk.bytes().length == 0
        || chunk.bytes().length > content.remaining()) {
      return;
    }
    content.put(chunk.bytes());
    if (content.hasRemaining()) {
      requestNextChunk(peer);
    } else {
      installSnapshot(peer);
    }
  }

  private boolean isRecentEnough() {
    return snapshotIndex + 1 >= state.log.getFirstIndex()
        && snapshotIndex > applier.getAppliedIndex();
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffer was allocated here and is full.
  private void installSnapshot(int peer) {
    byte[] fileContent = content.array();
    content = ByteBuffer.allocate(0);
    installing = true;
    disk.submit(
        Disk.Queue.BACKGROUND,
        () -> SnapshotFiles.decodeSnapshot(fileContent),
        decoded -> {
          if (decoded.isEmpty()) {
            installing = false;
            LOGGER.warn("Snapshot {} of {} is corrupt", snapshotIndex, state.replicas.get(peer));
            state.sendMessage(
                peer, new SnapshotRejection(state.createSenderState(), snapshotIndex));
            return;
          }
          disk.submit(
              Disk.Queue.BACKGROUND,
              () -> applier.saveSnapshot(decoded.get()),
              saved -> {
                installing = false;
                if (saved) {
                  LOGGER.info(
                      "Installed snapshot {} from {}", snapshotIndex, state.replicas.get(peer));
                  applier.adoptSnapshot(decoded.get());
                  applier.retryApplying();
                }
              });
        });
  }
}
