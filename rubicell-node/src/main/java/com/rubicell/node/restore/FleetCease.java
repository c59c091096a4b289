package com.rubicell.node.restore;

import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RegionSplit;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Creates the ceases that a restore journals. */
final class FleetCease {
  private FleetCease() {}

  /** Returns a cease that ends every instruction and booking, unless the fleet has no region. */
  static Optional<DispatchEntry> createCease(
      DispatchReplica state, String instructionId, long timeMillis) {
    return createCease(state, instructionId, timeMillis, _ -> true).map(DispatchEntry.class::cast);
  }

  /** Returns a cease of the region indexes that {@code regionFilter} accepts, if there are any. */
  static Optional<Instruction> createCease(
      DispatchReplica state, String instructionId, long timeMillis, IntPredicate regionFilter) {
    int[] regionSizes = state.listRegionSizes();
    int[] regionIndexes = IntStream.range(0, regionSizes.length).filter(regionFilter).toArray();
    if (regionIndexes.length == 0) {
      return Optional.empty();
    }
    boolean requestsAllRegions = regionIndexes.length == regionSizes.length;
    var cease =
        new InstructionRequest(
            instructionId,
            timeMillis,
            requestsAllRegions
                ? List.of()
                : IntStream.of(regionIndexes).mapToObj(state::getRegionId).toList(),
            /* price= */ 0,
            Optional.empty(),
            new int[] {0, InstructionRequest.CEASE_DURATION_MILLIS},
            new long[2]);
    List<RegionSplit> splits =
        IntStream.of(regionIndexes)
            .mapToObj(
                region ->
                    new RegionSplit(
                        region,
                        cease.totalWatts(),
                        new byte[cease.totalWatts().length],
                        List.of(IntColumn.encode(new int[regionSizes[region]]))))
            .toList();
    return Optional.of(
        new Instruction(
            cease.instructionId(),
            ClusterRestorer.CALLER,
            cease.computeDigest(),
            timeMillis,
            cease.price(),
            requestsAllRegions,
            cease.startAtMillis(),
            timeMillis,
            cease.pointOffsetsMillis(),
            cease.totalWatts(),
            splits));
  }
}
