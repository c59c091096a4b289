package com.rubicell.client.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.model.dispatch.ClientSequence;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class SequenceAssignerTest {
  private final SequenceAssigner assigner = new SequenceAssigner();

  @Test
  void repetitionKeepsItsSequenceUntilItHasExpired() {
    ClientSequence first = assigner.assignSequence("a", Instant.EPOCH, 0);
    assertEquals(1, assigner.assignSequence("b", Instant.EPOCH, 1).sequence());
    assertEquals(first, assigner.assignSequence("a", Instant.EPOCH, 2));
    assertEquals(2, assigner.assignSequence("a", Instant.ofEpochSecond(1), 3).sequence());
    assertEquals(
        3,
        assigner
            .assignSequence("a", Instant.EPOCH, SequenceAssigner.RETENTION_NANOS + 1)
            .sequence());
  }
}
