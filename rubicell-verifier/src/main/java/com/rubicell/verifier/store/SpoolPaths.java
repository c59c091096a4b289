package com.rubicell.verifier.store;

/** Names the files in a settler's store that hold committed entries which no seal covers yet. */
public final class SpoolPaths {
  static final String DIRECTORY = "spool";

  private SpoolPaths() {}

  public static String getHeadersPath(int journalId) {
    return DIRECTORY + "/" + journalId + ".headers";
  }

  public static String getPayloadsPath(int journalId, long period) {
    return DIRECTORY + "/" + journalId + "." + period + ".payloads";
  }
}
