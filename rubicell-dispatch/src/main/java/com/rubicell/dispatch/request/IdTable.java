package com.rubicell.dispatch.request;

import com.rubicell.protocol.Since;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The ids of the regions and instructions that a reply names by index.
 *
 * @param regionIds one for each of {@code regionIndexes}, or by region index if that is empty
 * @param instructionIndexes ascending; it omits an instruction whose outcome is no longer retained
 * @param instructionIds one for each of {@code instructionIndexes}
 * @param regionIndexes ascending
 */
public record IdTable(
    List<String> regionIds,
    long[] instructionIndexes,
    List<String> instructionIds,
    @Since(6) int[] regionIndexes) {
  public static final IdTable EMPTY = new IdTable(List.of(), new long[0], List.of());

  /** Creates a table that names every region. */
  public IdTable(List<String> regionIds, long[] instructionIndexes, List<String> instructionIds) {
    this(regionIds, instructionIndexes, instructionIds, new int[0]);
  }

  public String getRegionId(int regionIndex) {
    return regionIds.get(
        regionIndexes.length == 0 ? regionIndex : Arrays.binarySearch(regionIndexes, regionIndex));
  }

  public Optional<String> findInstructionId(long instructionIndex) {
    int position = Arrays.binarySearch(instructionIndexes, instructionIndex);
    return position < 0 ? Optional.empty() : Optional.of(instructionIds.get(position));
  }
}
