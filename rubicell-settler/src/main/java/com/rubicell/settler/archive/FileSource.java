package com.rubicell.settler.archive;

import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/** Immutable files, named by relative paths with {@code /} separators. Thread-safe. */
@FunctionalInterface
public interface FileSource {
  /**
   * Returns the content of {@code path}, or empty if the source is reachable and lacks the file.
   *
   * @throws IOException if the source cannot tell whether the file exists
   */
  Optional<InputStream> openFile(String path) throws IOException;
}
