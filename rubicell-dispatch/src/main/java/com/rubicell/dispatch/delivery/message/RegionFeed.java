package com.rubicell.dispatch.delivery.message;

import java.util.List;

/**
 * A region's current setpoints, restricted to one gateway's batteries.
 *
 * @param offsets the packed offsets of the gateway's last roster; empty if the leader has none
 * @param columns packed watts in the order of {@code offsets}. Batteries that joined the region
 *     after the split are at the end of {@code offsets} and have no value.
 * @param columnIndexByPoint the element of {@code columns} that each profile point uses
 */
public record RegionFeed(
    DeliveryKey key,
    long instructionIndex,
    long startMillis,
    int[] pointOffsetsMillis,
    boolean isStop,
    byte[] offsets,
    List<byte[]> columns,
    byte[] columnIndexByPoint) {}
