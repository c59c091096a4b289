package com.rubicell.verifier.bundle;

import java.io.IOException;
import java.nio.file.Path;

/** Locates a file that must exist, fetching it first if necessary. Thread-safe. */
@FunctionalInterface
public interface FileResolver {
  Path resolveFile(String relativePath) throws IOException;
}
