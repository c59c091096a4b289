package com.rubicell.metering;

import com.rubicell.protocol.NodeId;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The uploads that a shard's leader has received and not yet answered. A resend of one costs no
 * work, and those that wait are taken in order of arrival, live ones first.
 */
final class UploadInbox {
  /** About 100 MB, and 8 s of 500,000 batteries. */
  static final int MAX_LIVE_READINGS = 1 << 22;

  static final int MAX_BACKLOG_READINGS = 1 << 21;

  record Item(NodeId gateway, ReadingUpload upload) {}

  private record UploadKey(NodeId gateway, long uploadId) {}

  private static final class Lane {
    final Queue<Item> items = new ArrayDeque<>();
    int readingCount;
  }

  private final Set<UploadKey> unansweredKeys = new HashSet<>();
  private final Lane live = new Lane();
  private final Lane backlog = new Lane();

  boolean isUnanswered(NodeId gateway, long uploadId) {
    return unansweredKeys.contains(new UploadKey(gateway, uploadId));
  }

  /** Returns false if too many readings of the upload's kind wait. */
  boolean offerUpload(NodeId gateway, ReadingUpload upload) {
    Lane lane = upload.backlog() ? backlog : live;
    if (lane.readingCount >= (upload.backlog() ? MAX_BACKLOG_READINGS : MAX_LIVE_READINGS)) {
      return false;
    }
    unansweredKeys.add(new UploadKey(gateway, upload.uploadId()));
    lane.items.add(new Item(gateway, upload));
    lane.readingCount += upload.getReadingCount();
    return true;
  }

  /** Removes the next waiting upload, which stays unanswered. */
  @Nullable Item pollUpload(boolean includesBacklog) {
    Lane lane = live.items.isEmpty() && includesBacklog ? backlog : live;
    Item item = lane.items.poll();
    if (item != null) {
      lane.readingCount -= item.upload().getReadingCount();
    }
    return item;
  }

  void recordAnswer(NodeId gateway, long uploadId) {
    unansweredKeys.remove(new UploadKey(gateway, uploadId));
  }

  boolean hasWaitingUploads() {
    return !live.items.isEmpty() || !backlog.items.isEmpty();
  }
}
