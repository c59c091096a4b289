package com.rubicell.settler.archive;

import java.io.IOException;
import java.nio.file.Path;

/** The long-term copy of sealed entries, statements and manifests. Settlers may share one. */
public interface Archive extends FileSource {
  /** Creates or replaces {@code path} atomically and durably with the content of {@code source}. */
  void uploadFile(String path, Path source) throws IOException;
}
