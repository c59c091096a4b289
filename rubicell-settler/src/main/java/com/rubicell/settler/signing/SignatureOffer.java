package com.rubicell.settler.signing;

import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.Since;

/**
 * Sends a result to another settler, which replies with its own if it has one.
 *
 * @param completedSignatureCount the signatures with which the sender completed the result, or 0
 */
@MessageId(402)
public record SignatureOffer(
    Proposal proposal, boolean isReply, @Since(7) int completedSignatureCount) implements Message {}
