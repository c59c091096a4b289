package com.rubicell.protocol;

/** Reports bytes that are not a valid encoding. */
public class FormatException extends RuntimeException {
  public FormatException(String message) {
    super(message);
  }

  public FormatException(String message, Throwable cause) {
    super(message, cause);
  }
}
