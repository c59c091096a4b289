package com.rubicell.testkit;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;

final class KnownIssueTest {
  @Test
  void failsOnAnUnexpectedPassOnlyForADeterministicBug() {
    assertDoesNotThrow(() -> KnownIssue.expectFailure("example", () -> fail("wrong answer")));
    assertThrows(AssertionError.class, () -> KnownIssue.expectFailure("example", () -> {}));
    assertDoesNotThrow(() -> KnownIssue.allowFailure("example", () -> {}));
  }

  @Test
  void propagatesOtherExceptions() {
    Runnable brokenTest =
        () -> {
          throw new IllegalStateException("no cluster");
        };
    assertThrows(
        IllegalStateException.class, () -> KnownIssue.expectFailure("example", brokenTest));
    assertThrows(IllegalStateException.class, () -> KnownIssue.allowFailure("example", brokenTest));
  }
}
