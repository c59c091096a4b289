package com.rubicell.dispatch.delivery.message;

/**
 * What a gateway's sums hold of one battery's own use. The leader adds the journaled value where
 * they hold nothing. These are bytes, because they are kept in columns.
 */
public final class OwnUseState {

  /** No gateway reports the battery. */
  public static final byte ABSENT = 0;

  /** It follows a setpoint. */
  public static final byte HELD = 1;

  /** It is released and has readings, but those do not show its own use yet. */
  public static final byte UNSETTLED = 2;

  /** It is released, and {@link RegionOutput#sumReleasedWatts} includes its output. */
  public static final byte MEASURED = 3;

  /** It is released, and sends statuses but no live readings. */
  public static final byte UNMETERED = 4;

  public static final int COUNT = 5;

  private OwnUseState() {}
}
