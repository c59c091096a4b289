package com.rubicell.model.dispatch;

/**
 * Records that a seal has waited one more second for the cuts of {@code missingShards}.
 *
 * @param remainingSeconds how much longer it waits; at 0, the seal follows without those cuts
 */
public record SealDelay(long sealNumber, int remainingSeconds, int[] missingShards)
    implements DispatchEntry {}
