package com.rubicell.node.restore;

import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.SpanInstruction;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Creates the ceases and other instructions of 0 W that a restore journals. */
final class FleetCease {
  private FleetCease() {}

  /**
   * Returns a cease that ends every instruction and booking, unless the fleet has no region. See
   * {@link SpanInstruction#isCeaseOfRestore}.
   */
  static Optional<DispatchEntry> createCease(
      EntryDependencies dependencies, String instructionId, long timeMillis) {
    ProfilePoints points = createCeasePoints();
    return createIdleInstruction(
            dependencies.state(),
            instructionId,
            timeMillis,
            timeMillis,
            Optional.empty(),
            points,
            _ -> true)
        .map(cease -> dependencies.hasSpanRule(timeMillis) ? SpanInstruction.of(cease) : cease);
  }

  /**
   * Returns the 0 W {@code points} from the start of {@code original}, in those of its regions that
   * exist, if there are any.
   */
  static Optional<Instruction> createReplacement(
      DispatchReplica state, String instructionId, Instruction original, ProfilePoints points) {
    return createIdleInstruction(
        state,
        instructionId,
        original.issuedAtMillis(),
        original.startMillis(),
        original.requestedStartMillis().filter(millis -> millis == original.startMillis()),
        points,
        region -> IntStream.of(original.getRegionIndexes()).anyMatch(index -> index == region));
  }

  static ProfilePoints createCeasePoints() {
    return new ProfilePoints(new int[] {0, InstructionRequest.CEASE_DURATION_MILLIS}, new long[2]);
  }

  private static Optional<Instruction> createIdleInstruction(
      DispatchReplica state,
      String instructionId,
      long issuedAtMillis,
      long startMillis,
      Optional<Long> requestedStartMillis,
      ProfilePoints points,
      IntPredicate regionFilter) {
    int[] regionSizes = state.listRegionSizes();
    int[] regionIndexes = IntStream.range(0, regionSizes.length).filter(regionFilter).toArray();
    if (regionIndexes.length == 0) {
      return Optional.empty();
    }
    boolean requestsAllRegions = regionIndexes.length == regionSizes.length;
    var request =
        new InstructionRequest(
            instructionId,
            issuedAtMillis,
            requestsAllRegions
                ? List.of()
                : IntStream.of(regionIndexes).mapToObj(state::getRegionId).toList(),
            /* price= */ 0,
            requestedStartMillis,
            points.offsetsMillis(),
            points.watts());
    List<RegionSplit> splits =
        IntStream.of(regionIndexes)
            .mapToObj(
                region ->
                    new RegionSplit(
                        region,
                        request.totalWatts(),
                        new byte[request.totalWatts().length],
                        List.of(IntColumn.encode(new int[regionSizes[region]]))))
            .toList();
    return Optional.of(
        new Instruction(
            request.instructionId(),
            ClusterRestorer.CALLER,
            request.computeDigest(),
            issuedAtMillis,
            request.price(),
            requestsAllRegions,
            request.startAtMillis(),
            startMillis,
            request.pointOffsetsMillis(),
            request.totalWatts(),
            splits));
  }
}
