package com.rubicell.protocol;

/** The version number that node messages and snapshots share. See docs/format-versions.md. */
public final class FormatVersion {
  /** The version of a stored record that has no version prefix. */
  public static final int FIRST = 1;

  /**
   * The version that every node of a cluster supports, because links refuse older peers. Snapshots
   * and journal entries are written in it, since any peer may have to read them.
   */
  public static final int COMMON = 7;

  /** The newest version that this release can read, and offers to its peers. */
  public static final int LATEST = 7;

  private FormatVersion() {}
}
