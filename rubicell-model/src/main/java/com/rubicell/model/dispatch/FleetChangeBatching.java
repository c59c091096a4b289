package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;

/**
 * From the first such entry on, due moves and retirements take effect in batches, and a move that a
 * later one replaces has no effect. Before it, one takes effect at each entry, so older journals
 * keep their region offsets. See docs/spec/setpoints.md.
 */
@Since(3)
public record FleetChangeBatching() implements DispatchEntry {
  /** A batch ends with the change that brings it to this many batteries. */
  public static final int MAX_BATTERY_COUNT = 50_000;
}
