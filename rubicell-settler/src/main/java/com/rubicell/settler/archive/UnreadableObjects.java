package com.rubicell.settler.archive;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.util.Optional;

/**
 * Tells a damaged object from an outage. Storage that checks its own data answers both with an
 * error.
 */
final class UnreadableObjects {
  /** Seals are numbered from 1. */
  static final String ABSENT_PATH = ManifestId.forSeal(0).formatPath();

  private static final int ATTEMPT_COUNT = 2;

  private UnreadableObjects() {}

  /** Returns whether each read of {@code path} fails, between requests that succeed. */
  static boolean isUnreadable(FileSource archive, String path) {
    try {
      archive.hasFile(ABSENT_PATH);
      for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
        if (!hasReadError(archive, path)) {
          return false;
        }
        archive.hasFile(ABSENT_PATH);
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean hasReadError(FileSource archive, String path) {
    try {
      Optional<InputStream> content = archive.openFile(path);
      if (content.isPresent()) {
        StoredFile.describeStream(path, content.get());
      }
      return false;
    } catch (IOException e) {
      return !(e instanceof AccessDeniedException);
    }
  }
}
