package com.rubicell.security;

import java.util.Arrays;
import java.util.Locale;

/**
 * What the holder of a certificate may do. It is the organizational unit of the certificate's
 * subject.
 */
public enum AccessRole {
  OPERATOR,
  ADMINISTRATOR,
  VIEWER,
  AUDITOR,
  BATTERY,
  HUB,
  NODE;

  public boolean isDevice() {
    return this == BATTERY || this == HUB;
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static AccessRole parse(String label) {
    for (AccessRole role : values()) {
      if (role.getLabel().equals(label)) {
        return role;
      }
    }
    throw new IllegalArgumentException(
        "role must be one of "
            + Arrays.stream(values()).map(AccessRole::getLabel).toList()
            + ", but was '"
            + label
            + "'");
  }
}
