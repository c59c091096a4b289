package com.rubicell.protocol;

/** Reports a record or enum constant whose {@link Since} version is above the version in use. */
public final class UnsupportedVersionException extends FormatException {
  UnsupportedVersionException(String name, int requiredVersion, int version) {
    super(name + " requires format version " + requiredVersion + ", but the version is " + version);
  }
}
