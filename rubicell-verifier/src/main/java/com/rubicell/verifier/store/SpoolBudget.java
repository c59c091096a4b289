package com.rubicell.verifier.store;

import java.nio.file.Path;

/**
 * The disk space that all journals share for second copies of their {@link RetainedSpool}s. It is
 * half of the free space, which leaves the rest for new entries and seals.
 */
final class SpoolBudget {
  private final Path storeDirectory;
  private long remainingBytes = -1;

  SpoolBudget(Path storeDirectory) {
    this.storeDirectory = storeDirectory;
  }

  /** Returns whether {@code byteCount} bytes remained, and subtracts them if so. */
  boolean reserveBytes(long byteCount) {
    // Measured once, because a journal that deletes its copy needs the freed space again.
    if (remainingBytes < 0) {
      remainingBytes = storeDirectory.toFile().getUsableSpace() / 2;
    }
    if (byteCount > remainingBytes) {
      return false;
    }
    remainingBytes -= byteCount;
    return true;
  }
}
