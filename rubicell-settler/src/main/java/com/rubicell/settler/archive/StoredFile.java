package com.rubicell.settler.archive;

import com.rubicell.model.statement.RelativePaths;
import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.MessageDigest;

/** The path, size and hexadecimal SHA-256 of an immutable file. */
public record StoredFile(String path, long sizeBytes, String sha256) {
  private static final int BUFFER_BYTES = 256 << 10;

  public StoredFile {
    RelativePaths.checkPath(path);
  }

  /** Returns whether {@code path} holds the headers or payloads of a sealed range. */
  public static boolean isRangeFile(String path) {
    return path.endsWith(".headers") || path.endsWith(".payloads");
  }

  /** Returns whether this file holds headers or payloads of journal {@code journalId}. */
  public boolean isOfJournal(int journalId) {
    return path.matches(".*/journal-" + journalId + "[.-].*");
  }

  /** Reads {@code input} to its end, closes it and describes its content. */
  public static StoredFile describeStream(String path, InputStream input) throws IOException {
    return copyStream(path, input, OutputStream.nullOutputStream());
  }

  /** Copies {@code input} to {@code output}, closes {@code input} and describes its content. */
  static StoredFile copyStream(String path, InputStream input, OutputStream output)
      throws IOException {
    MessageDigest hasher = Digest.createHasher();
    byte[] buffer = new byte[BUFFER_BYTES];
    long sizeBytes = 0;
    try (input) {
      for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
        hasher.update(buffer, 0, length);
        output.write(buffer, 0, length);
        sizeBytes += length;
      }
    }
    return new StoredFile(path, sizeBytes, Digest.fromBytes(hasher.digest()).toHex());
  }
}
