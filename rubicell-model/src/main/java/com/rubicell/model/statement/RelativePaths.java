package com.rubicell.model.statement;

import java.util.regex.Pattern;

/** Validates the paths of bundle and archive files, which arrive from other processes. */
public final class RelativePaths {
  private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]{0,99}";
  private static final Pattern PATH = Pattern.compile(NAME + "(/" + NAME + "){0,5}");

  private RelativePaths() {}

  /** Returns {@code path} if it cannot leave the directory against which it is resolved. */
  public static String checkPath(String path) {
    if (!PATH.matcher(path).matches()) {
      throw new IllegalArgumentException(
          "path must be up to 6 names that match "
              + NAME
              + ", joined with /, but was '"
              + path
              + "'");
    }
    return path;
  }
}
