package com.rubicell.verifier.bundle;

import com.rubicell.journal.EntryHeader;

/**
 * Names the immutable files of a seal. A settler's store, the archive and a bundle use the same
 * relative paths, so a bundle is a selection of files and never a conversion.
 */
public final class SealFiles {
  public static final String DIRECTORY = "seals";

  private SealFiles() {}

  public static String getPath(long sealNumber, String fileName) {
    return DIRECTORY + "/" + sealNumber + "/" + fileName;
  }

  /** The dispatch entries after the seal's cut, up to and including the seal entry. */
  public static String getSealPath(long sealNumber) {
    return getPath(sealNumber, "seal.entries");
  }

  /** The headers of one journal's range. Absent if the range is empty. */
  public static String getHeadersPath(long sealNumber, int journalId) {
    return getPath(sealNumber, "journal-" + journalId + ".headers");
  }

  /** The payloads of the range's entries with that header period. Absent if they have no bytes. */
  public static String getPayloadsPath(long sealNumber, int journalId, long period) {
    String suffix = period == EntryHeader.NO_PERIOD ? "" : "-period-" + period;
    return getPath(sealNumber, "journal-" + journalId + suffix + ".payloads");
  }

  /** The state carried from this seal's range into the next. */
  public static String getCarriedStatePath(long sealNumber) {
    return getPath(sealNumber, "carried.state");
  }

  /** The seal entries of consecutive seals, ending with this one. Few seals have this file. */
  public static String getChainPath(long sealNumber) {
    return getPath(sealNumber, "chain.entries");
  }

  /** A copy of the range's registry entries, after those of any earlier files that it replaces. */
  public static String getRegistryPath(long sealNumber) {
    return getPath(sealNumber, "registry.entries");
  }

  /** A file of the revision of {@code period} that the seal yielded. Not a path in bundles. */
  public static String getRevisionPath(long sealNumber, long period, String fileName) {
    return getPath(sealNumber, "period-" + period + "/" + fileName);
  }
}
