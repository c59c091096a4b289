package com.rubicell.testkit;

/**
 * Marks the assertions of a test as expected to fail, because of a bug in the list of known issues.
 * The test's set-up runs outside these methods, so its failure is a real one.
 */
public final class KnownIssue {
  private KnownIssue() {}

  /** For a deterministic bug: fails unless {@code assertions} throws an {@link AssertionError}. */
  public static void expectFailure(String issue, Runnable assertions) {
    if (runAssertions(issue, assertions)) {
      throw new AssertionError(
          "the known issue \"" + issue + "\" did not occur; remove it from the test and README.md");
    }
  }

  /** For a bug that depends on timing: prints the result of {@code assertions}. */
  public static void allowFailure(String issue, Runnable assertions) {
    if (runAssertions(issue, assertions)) {
      System.out.println("The known issue \"" + issue + "\" did not occur in this run.");
    }
  }

  private static boolean runAssertions(String issue, Runnable assertions) {
    try {
      assertions.run();
      return true;
    } catch (AssertionError failure) {
      System.out.println("Expected failure of \"" + issue + "\": " + failure.getMessage());
      return false;
    }
  }
}
