package com.rubicell.api.route;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.api.ApiException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedPositionsTest {
  @Test
  void usesIndexesUntilARestoreReusesOne() {
    var positions = new FeedPositions(/* epoch= */ 3, /* feedEpoch= */ 1);

    assertEquals(14, positions.toPosition(14));
    assertEquals(14, positions.toIndex(14));
  }

  /** Position 0 is refused too once any event has expired. */
  @Test
  void tellsACallerWithAnEarlierPositionToOmitAfter() {
    var error = assertThrows(ApiException.class, () -> new FeedPositions(2, 2).toIndex(14));

    assertTrue(String.valueOf(error.getMessage()).contains("omit after"), error.getMessage());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 9000, 65535})
  void acceptsOnlyZeroAndThePositionsOfTheLastRestore(int feedEpoch) {
    var positions = new FeedPositions(feedEpoch, feedEpoch);
    long earlierPosition = new FeedPositions(feedEpoch - 1, feedEpoch - 1).toPosition(14);

    assertThrows(ApiException.class, () -> positions.toIndex(earlierPosition));
    assertEquals(0, positions.toIndex(0));
    assertEquals(14, positions.toIndex(positions.toPosition(14)));
    assertTrue(positions.toPosition(14) < 1L << 53);
  }
}
