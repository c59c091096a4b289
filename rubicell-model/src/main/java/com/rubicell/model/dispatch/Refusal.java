package com.rubicell.model.dispatch;

import com.rubicell.protocol.Digest;

/**
 * The final refusal of an instruction id.
 *
 * @param availableWatts for {@link RefusalReason#INSUFFICIENT_CAPACITY}, the greatest feasible
 *     power, with the sign of the requested direction; otherwise 0
 */
public record Refusal(
    String instructionId,
    String caller,
    Digest requestDigest,
    RefusalReason reason,
    long availableWatts,
    String detail)
    implements DispatchEntry {}
