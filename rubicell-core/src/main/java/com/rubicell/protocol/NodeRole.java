package com.rubicell.protocol;

import java.util.Locale;

/** The job of one server process. */
public enum NodeRole {
  API,
  DISPATCH,
  METERING,
  GATEWAY,
  SETTLER;

  /** Returns whether nodes of this role store a journal. */
  public boolean isReplica() {
    return this == DISPATCH || this == METERING;
  }

  /** Returns the lower-case name used in node ids and configuration. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
