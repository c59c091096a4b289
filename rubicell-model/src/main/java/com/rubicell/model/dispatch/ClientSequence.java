package com.rubicell.model.dispatch;

/**
 * The position of a request among those of one client. It orders requests with equal issue times,
 * and is not part of the request digest.
 */
public record ClientSequence(String clientId, long sequence) {
  public ClientSequence {
    Fields.requireIdentifier("client_id", clientId);
    Fields.requireRange("sequence", sequence, 0, Long.MAX_VALUE);
  }
}
