package com.rubicell.settler.archive;

import java.io.IOException;
import java.util.Set;

/** Names the files of any age that a settler must hold to work without the archive. */
@FunctionalInterface
public interface RequiredFiles {
  /**
   * Returns the paths that the seals after {@code lastSeal} need, and those in the bundles of the
   * periods that {@code firstSeal} to {@code lastSeal} closed.
   */
  Set<String> listPaths(long firstSeal, long lastSeal) throws IOException;
}
