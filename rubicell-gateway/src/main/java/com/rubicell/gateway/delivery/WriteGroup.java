package com.rubicell.gateway.delivery;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The sessions whose commands share one write, as those of a hub do, in the order of attachment.
 * One more group has all that share none.
 *
 * <p>No other table of delivery refers to a session. The collector therefore keeps them in this
 * order, in which a hub reports.
 */
final class WriteGroup {
  final int number;
  @Nullable BatterySession[] sessions = new BatterySession[0];

  /** A bitmap that includes every member that is in its region's {@link FanOutQueue}. */
  long[] queuedWords = {};

  private final BitSet usedPositions = new BitSet();
  private GatewayRegion[] regions = {};
  private int[] rows = {};

  WriteGroup(int number) {
    this.number = number;
  }

  boolean isShared() {
    return number != BatterySink.NO_WRITE_GROUP;
  }

  /** Returns the member's position. */
  int addMember(BatterySession session) {
    int position = usedPositions.nextClearBit(0);
    if (position == rows.length) {
      rows = Arrays.copyOf(rows, 2 * position + 4);
      sessions = Arrays.copyOf(sessions, rows.length);
      regions = Arrays.copyOf(regions, rows.length);
      queuedWords = Arrays.copyOf(queuedWords, Math.ceilDiv(rows.length, Long.SIZE));
    }
    usedPositions.set(position);
    sessions[position] = session;
    return position;
  }

  /** Records the row that a member has got. */
  void setRow(BatterySession session) {
    regions[session.position] = session.region;
    rows[session.position] = session.row;
  }

  void removeMember(int position) {
    sessions[position] = null;
    usedPositions.clear(position);
    clearQueued(position);
  }

  void markQueued(int position) {
    queuedWords[position >> 6] |= 1L << position;
  }

  void clearQueued(int position) {
    queuedWords[position >> 6] &= ~(1L << position);
  }

  GatewayRegion getRegion(int position) {
    return regions[position];
  }

  int getRow(int position) {
    return rows[position];
  }
}
