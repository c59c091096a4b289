package com.rubicell.dispatch.schedule;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.Overtake;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class IssueOrderTest {
  private static final long ISSUED_AT_MILLIS = 1_800_000_000_000L;

  private final IssueOrder order = new IssueOrder(IssueOrder.Snapshot.EMPTY);
  private final List<String> examinedIds = new ArrayList<>();

  @Test
  void readsOnlyTheOvertakesThatCanOrderARequest() {
    for (int i = 0; i < 1_000; i++) {
      recordOvertake("cancellation" + i, "unknown" + i, 0);
      recordOvertake("earlier" + i, "missing" + i, -1, 0);
    }
    recordOvertake("middle", "lost", 0);
    recordOvertake("last", "middle", 0, 1);

    assertArrayEquals(new int[] {1}, findOutOfOrderRegions());
    assertEquals(List.of("middle", "lost"), examinedIds);
  }

  @Test
  void removesAnExpiredOvertakeFromItsIndexes() {
    recordOvertake("last", "lost", 0, 1);
    assertArrayEquals(new int[] {1}, findOutOfOrderRegions());
    examinedIds.clear();

    recordOvertake("next", "lost", 6_000, 1);

    assertArrayEquals(new int[0], findOutOfOrderRegions());
    assertEquals(List.of(), examinedIds);
  }

  private void recordOvertake(String id, String afterId, int offsetMillis, int... regionIndexes) {
    long timeMillis = ISSUED_AT_MILLIS + offsetMillis;
    order.recordOvertake(new Overtake(id, afterId, timeMillis, regionIndexes), timeMillis);
  }

  private int[] findOutOfOrderRegions() {
    return order.findOutOfOrderRegions(
        new Submit(
            "operator:test",
            InstructionRequest.createConstant("new", ISSUED_AT_MILLIS, List.of(), 0, 1_000, 60),
            Optional.empty()),
        new int[] {0, 1},
        _ -> true,
        id -> {
          examinedIds.add(id);
          return id.equals("middle");
        });
  }
}
