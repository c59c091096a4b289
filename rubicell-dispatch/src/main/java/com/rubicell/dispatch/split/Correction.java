package com.rubicell.dispatch.split;

import com.rubicell.dispatch.delivery.leader.LostRoster;
import com.rubicell.dispatch.fleet.Capacity;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.model.dispatch.RegionSplit;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * How a region's setpoints differ from its level: they cover the level less {@code releasedWatts},
 * raised by {@code trimThousandths}.
 *
 * @param releasedWatts the region's output if no battery is held
 * @param homeWatts the mean of {@code ownUse}, which stands in for a value that it lacks
 * @param ownUse by how much holding each battery lowers that output. It is never modified
 */
public record Correction(
    int trimThousandths, long releasedWatts, int homeWatts, OwnUseTable ownUse) {

  private static final OwnUseTable NO_OWN_USE = new OwnUseTable();

  public static final Correction NONE = new Correction(0, 0);

  /** Creates a correction that does not depend on which batteries are held. */
  Correction(int trimThousandths, long releasedWatts) {
    this(trimThousandths, releasedWatts, 0, NO_OWN_USE);
  }

  /** Gives the correction for a region's level at a time. */
  @FunctionalInterface
  public interface Source {
    Correction selectCorrection(int regionIndex, Profile level, long timeMillis);

    /** Returns the region's batteries that no gateway can reach. */
    default List<LostRoster> listLostRosters(int regionIndex) {
      return List.of();
    }
  }

  /** Returns whether the released output depends on which batteries are held. */
  boolean hasHomes() {
    return homeWatts != 0 || ownUse.countKnown() > 0;
  }

  /** The trim was bounded for another remainder, so it is limited to what fits any. */
  Correction addReleasedWatts(long watts) {
    return new Correction(
        Math.min(trimThousandths, RegionSplit.MAX_TRIM_THOUSANDTHS),
        releasedWatts + watts,
        homeWatts,
        ownUse);
  }

  /** Returns the correction of a split that holds {@code offsets}, which must be connected. */
  Correction applyHeldOffsets(BitSet offsets) {
    return new Correction(
        trimThousandths, releasedWatts - ownUse.estimateWatts(offsets, homeWatts));
  }

  /** Returns those of {@code offsets} that add power in {@code direction} if they are held. */
  BitSet selectOpposingOffsets(BitSet offsets, Direction direction) {
    var opposingOffsets = new BitSet();
    offsets.stream()
        .filter(
            offset -> -direction.getSign() * (long) ownUse.getWatts(offset) >= Capacity.MIN_WATTS)
        .forEach(opposingOffsets::set);
    return opposingOffsets;
  }

  /** Returns the greatest magnitude that the setpoints of any split need for {@code levelWatts}. */
  long computeMaxRemainderWatts(long levelWatts, int batteryCount) {
    long unknownWatts = (long) homeWatts * (batteryCount - ownUse.countKnown());
    long exportWatts = ownUse.sumExportWatts() + Math.max(0, unknownWatts);
    long importWatts = ownUse.sumWatts() + unknownWatts - exportWatts;
    return Math.max(
        Math.abs(levelWatts - releasedWatts + exportWatts),
        Math.abs(levelWatts - releasedWatts + importWatts));
  }

  /** As {@link #subtractReleased}, for a re-split. It passes 0 W at other times than the level. */
  Profile computeRemainder(Profile level, long timeMillis) {
    Profile remainder = releasedWatts == 0 ? level : subtractReleased(level).divideAtZero();
    return LowRampSegment.addSteps(remainder).dropSegmentsBefore(timeMillis);
  }

  /** Returns the part of a level that the batteries with setpoints must deliver. */
  Profile subtractReleased(Profile level) {
    return new Profile(
        level.startMillis(),
        level.offsetsMillis(),
        Arrays.stream(level.watts()).map(watts -> watts - releasedWatts).toArray());
  }

  /**
   * Returns {@code split} with the terms that give it an instruction's level. Its setpoints may be
   * below the corrected level because every battery is at its capacity, and so none is released.
   */
  RegionSplit addTerms(RegionSplit split, Profile level) {
    long[] setpointWatts = split.levelWatts();
    long[] correctedWatts = subtractReleased(level).addTrim(trimThousandths).watts();
    long[] released = new long[setpointWatts.length];
    long[] trimWatts = new long[setpointWatts.length];
    for (int point = 0; point < released.length; point++) {
      long missingWatts = level.watts()[point] - setpointWatts[point];
      // The homes that take no setpoint may be expected to give a level that they do not give yet.
      long minWatts = Math.min(Math.min(0, releasedWatts), level.watts()[point]);
      long maxWatts = Math.max(Math.max(0, releasedWatts), level.watts()[point]);
      released[point] =
          setpointWatts[point] == correctedWatts[point]
              ? releasedWatts
              : Math.clamp(missingWatts, minWatts, maxWatts);
      trimWatts[point] = released[point] - missingWatts;
    }
    return split.withTerms(released, trimWatts);
  }
}
