package com.rubicell.model.dispatch;

import com.rubicell.protocol.Digest;

/** What an operator submits under one instruction id. */
public sealed interface OperatorRequest permits InstructionRequest, CancellationRequest {
  String instructionId();

  long issuedAtMillis();

  /** Returns the digest that the request's entry and receipt hold. */
  Digest computeDigest();
}
