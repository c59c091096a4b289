package com.rubicell.settlement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.protocol.Digest;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CarriedStateTest {
  private static final int DAY_MILLIS = 86_400_000;
  private static final int PERIOD_MILLIS = 1_800_000;
  private static final List<RegionSplit> REGIONS =
      IntStream.range(0, 500)
          .mapToObj(i -> new RegionSplit(i, new long[2], new byte[2], List.of(new byte[0])))
          .toList();

  private CarriedState state =
      new CarriedState(new CarriedInputs(1800, Digest.ZERO, new long[0], List.of()));
  private long lastIndex;

  @Test
  void limitsUnexpiredLevelsAcrossSnapshotsAndSeals() {
    assertEquals(2_000, addUntilRefused(DAY_MILLIS));
    assertEquals(2_000, addUntilRefused(PERIOD_MILLIS));

    state = CarriedState.decode(state.encode());
    assertTrue(state.findExceededLimit(1).orElseThrow().endsWith("the limit is 4000000"));

    closePeriods(1);
    assertEquals(Optional.empty(), state.findExceededLimit(PERIOD_MILLIS));
    assertEquals(0, addUntilRefused(PERIOD_MILLIS + 1));
    closePeriods(48);
    assertEquals(Optional.empty(), state.findExceededLimit(DAY_MILLIS));
  }

  private int addUntilRefused(int durationMillis) {
    int count = 0;
    for (; count < 10_000 && state.findExceededLimit(durationMillis).isEmpty(); count++) {
      applyPayload(
          new Instruction(
              "a",
              "operator:test",
              Digest.ZERO,
              0,
              0,
              true,
              Optional.empty(),
              0,
              new int[] {0, durationMillis},
              new long[2],
              REGIONS));
    }
    return count;
  }

  private void closePeriods(long lastPeriod) {
    applyPayload(
        new Seal(1, Digest.ZERO, 0, lastPeriod, List.of(), new long[0], false, Digest.ZERO));
  }

  private void applyPayload(DispatchEntry payload) {
    state.applyPayload(
        new EntryHeader(
            0,
            ++lastIndex,
            1,
            0,
            payload.getType(),
            EntryHeader.NO_PERIOD,
            0,
            Digest.ZERO,
            Digest.ZERO),
        payload);
  }
}
