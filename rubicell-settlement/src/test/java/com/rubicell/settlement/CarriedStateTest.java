package com.rubicell.settlement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.span.SpanState;
import com.rubicell.testkit.KnownIssue;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CarriedStateTest {
  private static final int DAY_MILLIS = 86_400_000;
  private static final int PERIOD_MILLIS = 1_800_000;
  private static final List<RegionSplit> REGIONS =
      IntStream.range(0, 500)
          .mapToObj(i -> new RegionSplit(i, new long[2], new byte[2], List.of(new byte[0])))
          .toList();

  private CarriedState state =
      new CarriedState(
          new CarriedInputs(1800, Digest.ZERO, new long[0], List.of(), SpanState.EMPTY));
  private long lastIndex;
  private long timeMillis;

  @Test
  void limitsUnexpiredLevelsAcrossSnapshotsAndSeals() {
    assertEquals(2_000, addUntilRefused(DAY_MILLIS));
    assertEquals(2_000, addUntilRefused(PERIOD_MILLIS));

    state = CarriedState.decode(state.encode());
    assertTrue(state.findExceededLimit(1).orElseThrow().endsWith("the limit is 520000000"));

    closePeriods(1);
    assertEquals(Optional.empty(), state.findExceededLimit(PERIOD_MILLIS));
    assertEquals(0, addUntilRefused(PERIOD_MILLIS + 1));
    closePeriods(48);
    assertEquals(Optional.empty(), state.findExceededLimit(DAY_MILLIS));
  }

  /** 2,000 instructions a minute for 40 regions each, until the state's size is periodic. */
  @ParameterizedTest
  @CsvSource({"false, " + DAY_MILLIS + ", 2", "true, " + PERIOD_MILLIS + ", 3"})
  void displacedInstructionsDoNotFillTheLimitUnderTheSpanRule(
      boolean isGbBalancing, int durationMillis, long periodCount) {
    Ruleset ruleset =
        isGbBalancing ? new Ruleset.GbBalancing(2, 0, 30) : Ruleset.createDefault(2, 60);
    applyPayload(new RulesetEntry("test", 0, ruleset.toCanonicalJson()));
    long[] levelWatts = {5_000_000, 5_000_000};
    List<RegionSplit> regions =
        IntStream.range(0, 40)
            .mapToObj(i -> new RegionSplit(i, levelWatts, new byte[2], List.of(new byte[0])))
            .toList();
    for (; timeMillis < periodCount * PERIOD_MILLIS + 120_000; timeMillis += 30) {
      assertEquals(Optional.empty(), state.findExceededLimit(durationMillis));
      applyPayload(SpanInstruction.of(createInstruction(durationMillis, regions)));
      if (timeMillis > PERIOD_MILLIS && timeMillis % PERIOD_MILLIS == 60_000) {
        closePeriods(timeMillis / PERIOD_MILLIS - 1);
        CarriedState restored = CarriedState.decode(state.encode());
        assertEquals(state.computeDigest(0), restored.computeDigest(0));
        state = restored;
      }
    }
    assertEquals(40, state.listOpenSpans().size());
  }

  @Test
  void hourLongInstructionsDoNotFillTheLimitUnderGbBalancing() {
    KnownIssue.expectFailure(
        "long fleet-wide instructions at the peak rate reach the size limit",
        () -> displacedInstructionsDoNotFillTheLimitUnderTheSpanRule(true, 2 * PERIOD_MILLIS, 4));
  }

  private Instruction createInstruction(int durationMillis, List<RegionSplit> regions) {
    return new Instruction(
        new UUID(0, lastIndex).toString(),
        "operator:test",
        Digest.ZERO,
        timeMillis,
        16_000_000,
        true,
        Optional.empty(),
        timeMillis,
        new int[] {0, durationMillis},
        new long[2],
        regions);
  }

  private int addUntilRefused(int durationMillis) {
    int count = 0;
    for (; count < 10_000 && state.findExceededLimit(durationMillis).isEmpty(); count++) {
      applyPayload(createInstruction(durationMillis, REGIONS));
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
            timeMillis,
            payload.getType(),
            EntryHeader.NO_PERIOD,
            0,
            Digest.ZERO,
            Digest.ZERO),
        payload);
  }
}
