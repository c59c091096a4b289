package com.rubicell.settler.signing;

import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;

/** Sends a result to another settler, which replies with its own if it has one. */
@MessageId(402)
public record SignatureOffer(Proposal proposal, boolean isReply) implements Message {}
