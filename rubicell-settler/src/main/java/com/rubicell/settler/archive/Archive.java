package com.rubicell.settler.archive;

import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The long-term copy of sealed entries, statements and manifests. Settlers may share one. */
public interface Archive extends ListableSource {
  /** Creates or replaces {@code path} atomically and durably with the content of {@code source}. */
  void uploadFile(String path, Path source) throws IOException;

  /**
   * Creates {@code path} atomically and durably. Returns false, and changes nothing, if it exists.
   */
  boolean createFile(String path, byte[] content) throws IOException;

  /** Writes {@code content} to {@code path} and reads it back, unless it is already there. */
  default void ensureContent(String path, byte[] content, Path temporaryFile) throws IOException {
    var file = new StoredFile(path, content.length, Digest.compute(content).toHex());
    if (hasIntactFile(file)) {
      return;
    }
    createFile(path, content);
    if (!hasIntactFile(file)) {
      try {
        uploadAndVerify(file, Files.write(temporaryFile, content));
      } finally {
        Files.deleteIfExists(temporaryFile);
      }
    }
  }

  /** Uploads {@code source}, which has the content of {@code file}, and reads it back. */
  default void uploadAndVerify(StoredFile file, Path source) throws IOException {
    uploadFile(file.path(), source);
    if (!hasIntactFile(file)) {
      throw new IOException(file.path() + " in " + this + " differs from what was uploaded");
    }
  }
}
