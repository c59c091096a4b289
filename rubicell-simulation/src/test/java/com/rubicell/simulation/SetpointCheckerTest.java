package com.rubicell.simulation;

import static org.junit.jupiter.api.Assertions.assertThrows;

import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.RegionSplit;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SetpointCheckerTest {
  /** With 1,000 W required of two batteries, the bound of the trim is 11,200 W. */
  @ParameterizedTest
  @CsvSource({"12201, 11200, 3", "12201, 11201, 3", "-10201, -11201, 3", "12200, 11200, 4"})
  void rejectsTermsOneStepBeyondEachRule(int setpointWatts, long trimWatts, byte heldBits) {
    SetpointChecker.checkTerms(1, createSplit(12_200, 11_200, (byte) 3));
    assertThrows(
        Check.Violation.class,
        () -> SetpointChecker.checkTerms(1, createSplit(setpointWatts, trimWatts, heldBits)));
  }

  private static RegionSplit createSplit(int setpointWatts, long trimWatts, byte heldBits) {
    return new RegionSplit(
        /* regionIndex= */ 0,
        /* levelWatts= */ new long[] {1500},
        /* columnIndexes= */ new byte[] {0},
        List.of(IntColumn.encode(new int[] {setpointWatts, 0})),
        /* releasedWatts= */ new long[] {500},
        new long[] {trimWatts},
        new byte[] {heldBits});
  }
}
