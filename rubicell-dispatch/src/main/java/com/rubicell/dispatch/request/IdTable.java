package com.rubicell.dispatch.request;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The ids of the regions and instructions that a reply names by index.
 *
 * @param regionIds by region index
 * @param instructionIndexes ascending; it omits an instruction whose outcome is no longer retained
 * @param instructionIds one for each of {@code instructionIndexes}
 */
public record IdTable(
    List<String> regionIds, long[] instructionIndexes, List<String> instructionIds) {
  public static final IdTable EMPTY = new IdTable(List.of(), new long[0], List.of());

  public Optional<String> findInstructionId(long instructionIndex) {
    int position = Arrays.binarySearch(instructionIndexes, instructionIndex);
    return position < 0 ? Optional.empty() : Optional.of(instructionIds.get(position));
  }
}
