package com.rubicell.loadtest.field;

/** Which parts of the battery protocol a simulated battery uses. */
public enum Firmware {
  /** Every extension. */
  CURRENT,
  /** Version 1 of the protocol without any extension. */
  RELEASED
}
