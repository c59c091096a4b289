package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.Refusal;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.protocol.Digest;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FeedPageTest {
  private final DispatchFixture fixture = DispatchFixture.createWithFleet(1);

  @Test
  void dividesEventsThatExceedTheMessageLimitIntoPages() {
    appendLargeRefusals(1_000);
    long afterIndex = 0;
    int eventCount = 0;
    for (var page = fetchPage(Optional.of(afterIndex));
        !page.isEmpty();
        page = fetchPage(Optional.of(afterIndex))) {
      eventCount += page.size();
      afterIndex = page.getLast().index();
    }
    assertEquals(1_000, eventCount);
  }

  @Test
  void keepsTheNewestOfTheLatestEvents() {
    appendLargeRefusals(1_000);
    List<DispatchReply.EventStatus> page = fetchPage(Optional.empty());
    assertEquals("r999", ((DispatchEvent.Decision) page.getLast().event()).instructionId());
    assertTrue(page.getFirst().index() < page.getLast().index());
  }

  @Test
  void boundsTheRegionsThatARefusalNames() {
    fixture.importRows(
        IntStream.range(2, 1_000)
            .mapToObj(i -> DispatchFixture.createRows("region" + i, 1).getFirst())
            .toList(),
        false);
    InstructionRequest older = fixture.createRequest("older", 1_000);
    fixture.runForMillis(10);
    fixture.requireAccepted(fixture.createRequest("newer", 1_000));
    String detail =
        assertInstanceOf(DispatchReply.Refused.class, fixture.submitRequest(older)).detail();
    assertTrue(detail.contains("region63 and 936 more"), detail);
  }

  /** Format version 2 journaled details of this size. */
  private void appendLargeRefusals(int refusalCount) {
    for (int i = 0; i < refusalCount; i++) {
      var refusal =
          new Refusal(
              "r" + i,
              "operator:test",
              Digest.ZERO,
              RefusalReason.OUT_OF_ORDER,
              0,
              "x".repeat(67_500));
      fixture
          .awaitLeader()
          .journal()
          .append(refusal.getType(), refusal.getHeaderPeriod(), refusal.encode());
      fixture.runForMillis(5);
    }
    fixture.runForMillis(100);
  }

  private List<DispatchReply.EventStatus> fetchPage(Optional<Long> afterIndex) {
    return fixture
        .runQuery(new DispatchRequest.ListEvents(afterIndex, 1_000), DispatchReply.Events.class)
        .events();
  }
}
