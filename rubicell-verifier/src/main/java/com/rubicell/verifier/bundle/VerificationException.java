package com.rubicell.verifier.bundle;

/** Reports sealed files that are missing, altered or inconsistent with each other. */
public final class VerificationException extends RuntimeException {
  public VerificationException(String path, String problem) {
    super(path + ": " + problem);
  }

  public VerificationException(String path, String problem, Throwable cause) {
    super(path + ": " + problem, cause);
  }
}
