package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ReadySubmissionsTest {
  private final ReadySubmissions ready =
      new ReadySubmissions(new FloodControl((_, _) -> {}, () -> 1000, () -> {}));
  private int examinationCount;

  @Test
  void examinesASubmissionBehindAFloodOnlyWhenItMayHaveBecomeFree() {
    for (int index = 0; index < 2000; index++) {
      addItem("operator:flood", "f" + index, "north", Optional.empty());
    }
    assertEquals("f0", takeNextId());
    addItem("operator:other", "blocked", "south", Optional.of("f1000"));

    for (int index = 1; index <= 500; index++) {
      assertEquals("f" + index, takeNextId());
    }
    addItem("operator:third", "free", "west", Optional.empty());
    assertEquals("free", takeNextId());
    for (int index = 501; index <= 1000; index++) {
      assertEquals("f" + index, takeNextId());
    }

    assertEquals("blocked", takeNextId());
    assertTrue(examinationCount < 20, "examinationCount=" + examinationCount);
  }

  private void addItem(String caller, String id, String regionId, Optional<String> afterId) {
    var request = InstructionRequest.createConstant(id, 1, List.of(regionId), 1, 1000, 60);
    ready.addItem(
        new QueuedSubmission(new Submit(caller, request, afterId), () -> true, _ -> {}, 0, 1));
  }

  private String takeNextId() {
    QueuedSubmission next =
        ready
            .findNextItem(
                item -> {
                  examinationCount += item.getId().equals("blocked") ? 1 : 0;
                  return false;
                })
            .orElseThrow();
    ready.removeItem(next);
    return next.getId();
  }
}
