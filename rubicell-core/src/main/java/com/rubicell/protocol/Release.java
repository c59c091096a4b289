package com.rubicell.protocol;

import java.util.Locale;
import java.util.ResourceBundle;

/** Identifies this build. See docs/release.md. */
public final class Release {
  private static final ResourceBundle PROPERTIES =
      ResourceBundle.getBundle("com.rubicell.protocol.release", Locale.ROOT);

  public static final String VERSION = PROPERTIES.getString("version");

  /** An abbreviated commit id, or {@code unknown} if Maven got no {@code release.commit}. */
  public static final String COMMIT = PROPERTIES.getString("commit");

  private Release() {}

  public static String describeBuild() {
    return describeBuild(VERSION, COMMIT, FormatVersion.LATEST);
  }

  public static String describeBuild(String version, String commit, int formatVersion) {
    return version + " (commit " + commit + ", format " + formatVersion + ")";
  }
}
