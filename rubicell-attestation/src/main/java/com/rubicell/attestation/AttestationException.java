package com.rubicell.attestation;

/** A key, trust file, signature, proof or receipt is malformed or does not verify. */
public final class AttestationException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public AttestationException(String message) {
    super(message);
  }

  public AttestationException(String message, Throwable cause) {
    super(message, cause);
  }
}
