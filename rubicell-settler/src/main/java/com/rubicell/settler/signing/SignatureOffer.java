package com.rubicell.settler.signing;

import com.rubicell.protocol.Message;

/** Sends a result to another settler, which replies with its own if it has one. */
public record SignatureOffer(Proposal proposal, boolean isReply) implements Message {}
