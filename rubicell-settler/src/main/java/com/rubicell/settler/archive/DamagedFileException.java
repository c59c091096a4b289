package com.rubicell.settler.archive;

import java.io.IOException;

/** One copy of a file was read, and does not have the expected content. */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedFileException(String message) {
    super(message);
  }
}
