package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeldSubmissionsTest {
  private static final int BATCH_SIZE = 200;

  private record Task(long dueNanos, int number, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingInt(Task::number));
  private final List<String> releasedIds = new ArrayList<>();
  private long nowNanos;
  private int taskCount;

  @Test
  void refusesABatchBehindALostRequestInOrderAndInSlices() {
    var held =
        new HeldSubmissions(
            (action, delayNanos) -> tasks.add(new Task(nowNanos + delayNanos, taskCount++, action)),
            item -> !releasedIds.add(item.getId()),
            () -> {});
    List<String> ids = IntStream.range(0, BATCH_SIZE).mapToObj(index -> "i" + index).toList();
    for (int index = 0; index < BATCH_SIZE; index++) {
      var request = InstructionRequest.createConstant(ids.get(index), 1, List.of(), 1, 1000, 60);
      Submit submission =
          new Submit("operator:test", request, Optional.empty())
              .withPredecessors(
                  index == 0 ? Optional.of("lost") : Optional.empty(), ids.subList(0, index));
      held.addSubmission(
          new QueuedSubmission(submission, () -> true, _ -> {}, 0, 1),
          submission.collectPredecessorIds());
    }
    assertEquals(BATCH_SIZE, held.countInstructions());

    while (!tasks.isEmpty()) {
      int previousCount = releasedIds.size();
      nowNanos = tasks.element().dueNanos();
      tasks.remove().action().run();
      int waitCount = (releasedIds.size() - previousCount - 1) * (BATCH_SIZE - 1);
      assertTrue(waitCount < HeldSubmissions.MAX_SLICE_ID_COUNT, "one task ended " + waitCount);
    }

    assertEquals(ids, releasedIds);
    assertEquals(0, held.countInstructions());
  }
}
