package com.rubicell.model.dispatch;

/**
 * Precedes the entry of a cease or cancellation that is decided before {@code afterId}, which it
 * follows. An instruction of that id that was issued up to {@code issuedAtMillis} is out of order.
 * So is any other of exactly that time for one of {@code regionIndexes}, unless it names {@code
 * instructionId} as a predecessor. Up to format version 5, other instructions had overtakes too.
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
