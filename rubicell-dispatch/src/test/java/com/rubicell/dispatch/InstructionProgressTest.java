package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.split.Splitter;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.RegionDelivery;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import java.util.BitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InstructionProgressTest {
  /** Battery 0 has {@code watts}, and battery 1 is held at 0 W. */
  @ParameterizedTest
  @CsvSource({"1000, 1, false", "1000, 0, true", "0, 1, true"})
  void holdOfZeroWattsStartsOnlySetpointsWithoutPower(
      int watts, int confirmedOffset, boolean hasStarted) {
    RegionSplit split =
        Splitter.createSplit(
                0, new long[] {watts, watts}, _ -> IntColumn.encode(new int[] {watts, 0}))
            .withHeld(BitSet.valueOf(new long[] {0b11}));
    var progress = new InstructionProgress();
    progress.addAssignment(
        new Schedule.Assignment(1, 1, 1, 0, Profile.createConstant(0, 60_000, watts), split));
    byte[] none = {};

    progress.applyDelivery(
        new SparseDeliveryEntry.Region(
            new RegionDelivery(1, 0, true, new byte[] {(byte) (1 << confirmedOffset)}, none, none),
            none,
            none));

    assertEquals(hasStarted, progress.sumEvidence().hasStarted(/* needsPower= */ true));
  }
}
