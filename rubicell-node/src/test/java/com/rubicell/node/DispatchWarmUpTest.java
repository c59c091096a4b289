package com.rubicell.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.split.ParallelLoop;
import org.junit.jupiter.api.Test;

class DispatchWarmUpTest {
  @Test
  void acceptsEveryInstructionThroughAFailover() {
    assertEquals(
        DispatchWarmUp.INSTRUCTION_COUNT,
        new DispatchWarmUp(ParallelLoop.SEQUENTIAL).runWorkload());
  }
}
