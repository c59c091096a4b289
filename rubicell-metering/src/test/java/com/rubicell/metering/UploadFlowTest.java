package com.rubicell.metering;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader that is behind must not be given more work for it. */
class UploadFlowTest {
  private static final NodeId GATEWAY = NodeId.parse("gateway-0");
  private static final NodeId LEADER = NodeId.parse("metering-0-0");

  private final Simulation simulation = new Simulation(1);
  private final UploadQueue queue =
      new UploadQueue(simulation.startNode(GATEWAY), /* backlog= */ false);
  private final List<Long> sentIds = new ArrayList<>();

  @BeforeEach
  void recordSends() {
    simulation
        .getNetwork()
        .addFilter((_, _, message) -> sentIds.add(((ReadingUpload) message).uploadId()));
  }

  @Test
  void resendsOnlyTheUploadThatAnAnswerHasPassed() {
    sendUploads(4);
    List<Long> ids = List.copyOf(sentIds);
    sentIds.clear();

    runForMillis(900);
    queue.removeUpload(ids.get(1));
    runForMillis(900);

    assertEquals(List.of(ids.get(0)), sentIds);
    runForMillis(150);
    assertTrue(sentIds.containsAll(ids.subList(2, 4)));
  }

  @Test
  void doublesTheDelayAfterEachRejection() {
    sendUploads(1);
    var delaysMillis = new ArrayList<Integer>();
    while (delaysMillis.size() < 6) {
      queue.scheduleRetry(sentIds.removeFirst());
      int delayMillis = 0;
      for (; sentIds.isEmpty(); delayMillis += 50) {
        runForMillis(50);
      }
      delaysMillis.add(delayMillis);
    }

    assertEquals(List.of(50, 100, 200, 400, 800, 800), delaysMillis);
  }

  @Test
  void fullBacklogNeitherRejectsNorDelaysALiveUpload() {
    var inbox = new UploadInbox();
    int uploadCount = UploadInbox.MAX_BACKLOG_READINGS / ReadingUpload.MAX_READING_COUNT;
    ReadingColumns columns = createColumns(ReadingUpload.MAX_READING_COUNT);
    for (int id = 0; id < uploadCount; id++) {
      assertTrue(inbox.offerUpload(GATEWAY, columns.createUpload(id, true, new long[0])));
    }

    assertFalse(inbox.offerUpload(GATEWAY, columns.createUpload(-1, true, new long[0])));
    assertTrue(inbox.offerUpload(GATEWAY, columns.createUpload(-2, false, new long[0])));
    assertEquals(-2, inbox.pollUpload(/* includesBacklog= */ true).upload().uploadId());
    assertNull(inbox.pollUpload(/* includesBacklog= */ false));
    assertEquals(0, inbox.pollUpload(/* includesBacklog= */ true).upload().uploadId());
  }

  private void sendUploads(int uploadCount) {
    for (int index = 0; index < uploadCount; index++) {
      queue.addReading(0, 1, 1, 0, 0, /* isEarly= */ false);
      queue.releaseReadings();
    }
    queue.sendDueUploads(LEADER);
  }

  private void runForMillis(int durationMillis) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 50) {
      simulation.runFor(Duration.ofMillis(50));
      queue.sendDueUploads(LEADER);
    }
  }

  private static ReadingColumns createColumns(int readingCount) {
    var columns = new ReadingColumns();
    for (int battery = 0; battery < readingCount; battery++) {
      columns.addReading(battery, 1, 1, 0);
    }
    return columns;
  }
}
