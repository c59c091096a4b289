package com.rubicell.gateway.delivery;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The sessions whose commands share one write, as those of a hub do, in the order of attachment.
 */
final class WriteGroup {
  /** Includes every member that is in its region's {@link FanOutQueue}. */
  final BitSet queuedPositions = new BitSet();

  private final BitSet usedPositions = new BitSet();
  private GatewayRegion[] regions = {};
  private int[] rows = {};

  /** Returns the member's position. */
  int addMember(GatewayRegion region, int row) {
    int position = usedPositions.nextClearBit(0);
    if (position == rows.length) {
      rows = Arrays.copyOf(rows, 2 * position + 4);
      regions = Arrays.copyOf(regions, rows.length);
    }
    usedPositions.set(position);
    regions[position] = region;
    rows[position] = row;
    return position;
  }

  void removeMember(int position) {
    usedPositions.clear(position);
    queuedPositions.clear(position);
  }

  GatewayRegion getRegion(int position) {
    return regions[position];
  }

  int getRow(int position) {
    return rows[position];
  }
}
