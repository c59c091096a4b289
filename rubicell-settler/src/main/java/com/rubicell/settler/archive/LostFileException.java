package com.rubicell.settler.archive;

import java.io.IOException;

/** Data is absent from the archive, which is reachable, and no other copy is available. */
public final class LostFileException extends IOException {
  private static final long serialVersionUID = 1;

  public LostFileException(String message) {
    super(message);
  }
}
