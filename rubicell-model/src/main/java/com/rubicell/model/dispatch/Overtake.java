package com.rubicell.model.dispatch;

/**
 * Accompanies the entry of an instruction that is decided before one that it follows through {@code
 * after} or its batch, directly or not. Issue times cannot order the two if they are equal, so
 * while that one is undecided, an instruction for one of {@code regionIndexes} that was issued at
 * {@code issuedAtMillis} is out of order unless it follows {@code instructionId}. A cease is out of
 * order only if it is that one.
 */
public record Overtake(
    String instructionId, String afterId, long issuedAtMillis, int[] regionIndexes)
    implements DispatchEntry {
  /**
   * Records that a stop is decided before {@code elementId}, which precedes it in its batch. An
   * instruction of that id that was issued up to {@code maxIssuedAtMillis} is out of order.
   */
  public static Overtake createForPassedElement(String elementId, long maxIssuedAtMillis) {
    return new Overtake(elementId, elementId, maxIssuedAtMillis, new int[0]);
  }
}
