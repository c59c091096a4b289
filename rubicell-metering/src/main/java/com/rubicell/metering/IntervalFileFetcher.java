package com.rubicell.metering;

import com.rubicell.journal.disk.Disk;
import com.rubicell.protocol.Cancellable;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies absent or corrupt {@link IntervalFile}s from peers, one at a time.
 *
 * <p>A file that every other voter reports absent is lost, and searches go on without it. That can
 * only journal a reading a second time, and settlement counts the first.
 */
final class IntervalFileFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(IntervalFileFetcher.class);

  /** The largest file takes 2 s at 10 Mbit/s. A later response is still used. */
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Environment environment;
  private final Supplier<List<NodeId>> peers;
  private final Disk disk;

  /** The files to fetch, each with the peers that have reported it absent. */
  private final SequencedMap<IntervalFile, Set<NodeId>> queue = new LinkedHashMap<>();

  private final Set<IntervalFile> lostFiles = new HashSet<>();
  private Set<IntervalFile> listedFiles = new HashSet<>();
  private @Nullable Cancellable responseTimer;
  private int peerPosition;

  IntervalFileFetcher(Environment environment, Supplier<List<NodeId>> peers, Disk disk) {
    this.environment = environment;
    this.peers = peers;
    this.disk = disk;
    environment.registerHandler(
        IntervalFileResponse.class, Set.of(NodeRole.METERING), this::handleResponse);
  }

  void setListedFiles(List<IntervalFile> files) {
    listedFiles = new HashSet<>(files);
    queue.keySet().retainAll(listedFiles);
    lostFiles.retainAll(listedFiles);
  }

  void addListedFile(IntervalFile file) {
    listedFiles.add(file);
  }

  boolean hasMissingFiles() {
    return !lostFiles.containsAll(queue.keySet());
  }

  boolean isLost(IntervalFile file) {
    return lostFiles.contains(file);
  }

  int getLostFileCount() {
    return lostFiles.size();
  }

  void fetchFile(IntervalFile file) {
    if (listedFiles.contains(file)) {
      queue.computeIfAbsent(file, _ -> new HashSet<>());
      if (responseTimer == null) {
        sendNextRequest();
      }
    }
  }

  void markIntact(IntervalFile file) {
    queue.remove(file);
    lostFiles.remove(file);
  }

  private void sendNextRequest() {
    if (responseTimer != null) {
      responseTimer.cancel();
      responseTimer = null;
    }
    List<NodeId> voters = peers.get();
    while (!queue.isEmpty() && queue.firstEntry().getValue().containsAll(voters)) {
      markLost(queue.firstEntry().getKey());
    }
    if (queue.isEmpty()) {
      return;
    }
    IntervalFile file = queue.firstEntry().getKey();
    peerPosition %= voters.size();
    while (queue.firstEntry().getValue().contains(voters.get(peerPosition))) {
      peerPosition = (peerPosition + 1) % voters.size();
    }
    environment.send(
        voters.get(peerPosition), new IntervalFileRequest(file.getName(), file.entryIndex()));
    responseTimer = environment.schedule(RESPONSE_TIMEOUT_NANOS, this::handleTimeout);
  }

  /** A file that only a stopped peer may have must not hold up the others. */
  private void handleTimeout() {
    if (!queue.isEmpty()) {
      queue.putLast(queue.firstEntry().getKey(), queue.firstEntry().getValue());
    }
    peerPosition++;
    sendNextRequest();
  }

  private void handleResponse(NodeId source, IntervalFileResponse response) {
    for (Map.Entry<IntervalFile, Set<NodeId>> entry : queue.entrySet()) {
      if (entry.getKey().getName().equals(response.name())) {
        if (Digest.compute(response.content()).equals(entry.getKey().digest())) {
          storeContent(entry.getKey(), response.content());
        } else {
          recordAbsence(entry.getKey(), entry.getValue(), source);
        }
        return;
      }
    }
  }

  /** Without free space the response times out, and the file is requested again. */
  private void storeContent(IntervalFile file, byte[] content) {
    disk.submit(
        Disk.Queue.BACKGROUND,
        () -> {
          boolean hasSpace = disk.getFreeBytes() > content.length;
          if (hasSpace) {
            file.writeContent(disk, content);
          }
          return hasSpace;
        },
        isWritten -> {
          if (isWritten && queue.containsKey(file)) {
            markIntact(file);
            sendNextRequest();
          }
        });
  }

  private void recordAbsence(IntervalFile file, Set<NodeId> peersWithoutFile, NodeId source) {
    if (!peersWithoutFile.add(source)) {
      return;
    }
    if (peersWithoutFile.containsAll(peers.get())) {
      markLost(file);
    }
    sendNextRequest();
  }

  private void markLost(IntervalFile file) {
    queue.remove(file);
    if (lostFiles.add(file)) {
      LOGGER.warn(
          "No replica has {}; a resent reading that it held will be journaled again",
          file.getName());
    }
  }
}
