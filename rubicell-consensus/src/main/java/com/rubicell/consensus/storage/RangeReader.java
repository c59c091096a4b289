package com.rubicell.consensus.storage;

import com.rubicell.journal.disk.Disk;
import java.io.UncheckedIOException;
import org.slf4j.LoggerFactory;

/** Reads a part of a file, as {@link Disk#read} does. */
@FunctionalInterface
public interface RangeReader {
  byte[] readRange(String name, long offset, int length);

  /**
   * Returns a reader that gives no bytes after a read error, so that the data counts as corrupt.
   * Use it only for data that a replica repairs, and never where missing data is discarded.
   */
  static RangeReader createForRepair(Disk disk) {
    return ignoreErrors(disk::read);
  }

  /** As {@link #createForRepair}, for the background scan, which must not read a cached copy. */
  static RangeReader createForScan(Disk disk) {
    return ignoreErrors(disk::readUncached);
  }

  private static RangeReader ignoreErrors(RangeReader reader) {
    return (name, offset, length) -> {
      try {
        return reader.readRange(name, offset, length);
      } catch (UncheckedIOException e) {
        LoggerFactory.getLogger(RangeReader.class)
            .warn("A read of {} bytes at offset {} failed: {}", length, offset, e.getMessage());
        return new byte[0];
      }
    };
  }
}
