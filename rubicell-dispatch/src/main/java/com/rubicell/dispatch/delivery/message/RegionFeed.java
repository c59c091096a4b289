package com.rubicell.dispatch.delivery.message;

import com.rubicell.protocol.Since;
import java.util.List;

/**
 * A region's current setpoints, restricted to one gateway's roster as of {@link
 * GatewayUpdate#rosterSequence}.
 *
 * @param columns packed watts in the order of the roster. Batteries that joined the region after
 *     the split are at the end of the roster and have no value.
 * @param columnIndexByPoint the element of {@code columns} that each profile point uses
 * @param heldRows a bitmap, in the order of the roster, of the batteries that follow their setpoint
 *     even if it is 0 W
 */
public record RegionFeed(
    DeliveryKey key,
    long instructionIndex,
    long startMillis,
    int[] pointOffsetsMillis,
    boolean isStop,
    List<byte[]> columns,
    byte[] columnIndexByPoint,
    @Since(6) byte[] heldRows) {}
