package com.rubicell.model.statement;

import java.util.List;

/** The content of one bundle: small documents in full, and references to the other files. */
public record BundleListing(
    StatementSummary statement, List<Document> documents, List<FileReference> files) {

  /** A UTF-8 file of the bundle. */
  public record Document(String path, String text) {
    public Document {
      RelativePaths.checkPath(path);
    }
  }

  /**
   * A file of the bundle that is downloaded separately.
   *
   * @param source its path in the archive, which bundles share
   */
  public record FileReference(String path, String source, long sizeBytes, String sha256) {
    public FileReference {
      RelativePaths.checkPath(path);
      RelativePaths.checkPath(source);
    }
  }
}
