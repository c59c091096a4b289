package com.rubicell.dispatch.delivery.message;

import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.Since;

/**
 * Announces instructions that the leader of {@code term} has appended but not yet committed, so
 * that older setpoints drain during the commit. It carries no setpoint.
 *
 * @param regionIndexes the regions in which the instructions after {@code previousIndex}, up to
 *     {@code index}, supersede older setpoints
 * @param reportSpacingMillis the least time from one of the gateway's barrier reports to the next,
 *     other than those in grant requests
 */
@MessageId(256)
public record InstructionAnnouncement(
    long term,
    long previousIndex,
    long index,
    int instructionCount,
    int[] regionIndexes,
    @Since(6) int reportSpacingMillis)
    implements Message {}
