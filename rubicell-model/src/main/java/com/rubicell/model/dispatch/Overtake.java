package com.rubicell.model.dispatch;

/**
 * Precedes the entry of an instruction that is decided before one that it follows through {@code
 * after}, directly or not. Issue times cannot order the two if they are equal, so from here on, an
 * instruction for one of {@code regionIndexes} that was issued at {@code issuedAtMillis} is out of
 * order unless it follows {@code instructionId}.
 */
public record Overtake(
    String instructionId, String afterId, long issuedAtMillis, int[] regionIndexes)
    implements DispatchEntry {}
