package com.rubicell.verifier.store;

/** Names the files in a settler's store that hold committed entries which no seal covers yet. */
public final class SpoolPaths {
  static final String DIRECTORY = "spool";
  static final String HEADERS_SUFFIX = "headers";

  private SpoolPaths() {}

  public static String getHeadersPath(int journalId) {
    return getPathPrefix(journalId) + HEADERS_SUFFIX;
  }

  /** Returns the file that holds the {@link SpoolEpoch}. */
  public static String getEpochPath(int journalId) {
    return getPathPrefix(journalId) + "epoch";
  }

  public static String getPayloadsPath(int journalId, long period) {
    return getPathPrefix(journalId) + period + ".payloads";
  }

  /** Returns where a {@link RetainedSpool} keeps the spool's file {@code path}. */
  public static String getRetainedPath(String path) {
    return DIRECTORY + "/retained." + path.substring(DIRECTORY.length() + 1);
  }

  static String getPathPrefix(int journalId) {
    return DIRECTORY + "/" + journalId + ".";
  }
}
