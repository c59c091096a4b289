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

  default Optional<byte[]> readFile(String path) throws IOException {
    Optional<InputStream> content = openFile(path);
    if (content.isEmpty()) {
      return Optional.empty();
    }
    try (InputStream input = content.get()) {
      return Optional.of(input.readAllBytes());
    }
  }

  default boolean hasIntactFile(StoredFile file) throws IOException {
    Optional<InputStream> content = openFile(file.path());
    return content.isPresent()
        && StoredFile.describeStream(file.path(), content.get()).equals(file);
  }

  default boolean hasFile(String path) throws IOException {
    Optional<InputStream> content = openFile(path);
    if (content.isPresent()) {
      content.get().close();
    }
    return content.isPresent();
  }
}
