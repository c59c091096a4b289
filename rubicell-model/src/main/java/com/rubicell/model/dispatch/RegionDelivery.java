package com.rubicell.model.dispatch;

/**
 * Delivery of one region's setpoints of the entry {@code setpointIndex}. Each array is a
 * little-endian bitmap over region offsets.
 *
 * @param closed whether this is the last record for those setpoints
 */
public record RegionDelivery(
    long setpointIndex,
    int regionIndex,
    boolean closed,
    byte[] applied,
    byte[] unconfirmed,
    byte[] superseded) {}
