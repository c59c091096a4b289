package com.rubicell.model.dispatch;

import com.rubicell.protocol.Digest;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * An accepted instruction with all its setpoints. Power is linear between points. Constant power
 * has two equal points, and a cease is an instruction of 0 W.
 *
 * @param requestsAllRegions whether the request named no region
 * @param requestedStartMillis the request's {@code start_at}
 * @param startMillis the later of the requested start and the entry's time
 * @param pointOffsetsMillis each point's time after the start: 0 first, never decreasing, the end
 *     last. Equal times make a step.
 * @param totalWatts the power at each point, which is the sum of the regions' levels
 * @param regions in ascending order of region index
 */
public record Instruction(
    String instructionId,
    String caller,
    Digest requestDigest,
    long issuedAtMillis,
    long price,
    boolean requestsAllRegions,
    Optional<Long> requestedStartMillis,
    long startMillis,
    int[] pointOffsetsMillis,
    long[] totalWatts,
    List<RegionSplit> regions)
    implements DispatchEntry {
  public static final int MAX_POINT_COUNT = 64;

  /** The last millisecond of the year 9999. */
  public static final long MAX_TIME_MILLIS = 253_402_300_799_999L;

  /** The caller of the instructions that a restore journals. */
  public static final String RESTORE_CALLER = "administrator:restore";

  /** Starts the id of each such instruction, and is followed by the restore's epoch. */
  public static final String RESTORE_ID_PREFIX = "rubicell-restore-epoch-";

  public Instruction {
    Fields.requireIdentifier("instruction_id", instructionId);
    Fields.requireRange("startMillis", startMillis, 0, MAX_TIME_MILLIS);
    requireValidOffsets(pointOffsetsMillis);
    Fields.requireEqual("totalWatts.length", totalWatts.length, pointOffsetsMillis.length);
    Fields.requireRange("regions.size", regions.size(), 1, Integer.MAX_VALUE);
    long previousRegionIndex = -1;
    for (RegionSplit region : regions) {
      Fields.requireRange(
          "regionIndex", region.regionIndex(), previousRegionIndex + 1, Integer.MAX_VALUE);
      Fields.requireEqual("levelWatts.length", region.levelWatts().length, totalWatts.length);
      previousRegionIndex = region.regionIndex();
    }
  }

  @Override
  public Optional<Instruction> findInstruction() {
    return Optional.of(this);
  }

  public int[] getRegionIndexes() {
    return regions.stream().mapToInt(RegionSplit::regionIndex).toArray();
  }

  /**
   * Describes the first rule for its splits and their sums that it breaks. A replay refuses such an
   * entry, and every statement from it on.
   */
  public Optional<String> findViolation() {
    long[] sums = new long[totalWatts.length];
    for (RegionSplit split : regions) {
      Optional<String> violation = split.findViolation();
      if (violation.isPresent()) {
        return violation;
      }
      Arrays.setAll(sums, point -> Math.addExact(sums[point], split.levelWatts()[point]));
    }
    return Arrays.equals(sums, totalWatts)
        ? Optional.empty()
        : Optional.of(
            "the levels of the regions sum to "
                + Arrays.toString(sums)
                + " W, but the instruction states "
                + Arrays.toString(totalWatts)
                + " W");
  }

  /** Returns the span in each region at acceptance. */
  public Span getSpan() {
    return new Span(startMillis, getEndMillis());
  }

  public long getEndMillis() {
    return startMillis + pointOffsetsMillis[pointOffsetsMillis.length - 1];
  }

  /**
   * Returns the request that this entry carries out. In an honest entry, its digest is {@link
   * #requestDigest}.
   *
   * @param regionIds the ids of all regions, by region index
   * @throws IllegalArgumentException if no valid request has these values
   */
  public InstructionRequest reconstructRequest(List<String> regionIds) {
    return new InstructionRequest(
        instructionId,
        issuedAtMillis,
        requestsAllRegions
            ? List.of()
            : regions.stream().map(split -> regionIds.get(split.regionIndex())).toList(),
        price,
        requestedStartMillis,
        pointOffsetsMillis,
        totalWatts);
  }

  /** Requires 2 to 64 offsets that start at 0, never decrease and end after 0. */
  public static void requireValidOffsets(int[] offsetsMillis) {
    Fields.requireRange("the number of profile points", offsetsMillis.length, 2, MAX_POINT_COUNT);
    Fields.requireEqual("the first profile offset (ms)", offsetsMillis[0], 0);
    for (int i = 1; i < offsetsMillis.length; i++) {
      Fields.requireRange(
          "the next profile offset (ms)",
          offsetsMillis[i],
          offsetsMillis[i - 1],
          Integer.MAX_VALUE);
    }
    Fields.requireRange(
        "the last profile offset (ms)",
        offsetsMillis[offsetsMillis.length - 1],
        1,
        Integer.MAX_VALUE);
  }
}
