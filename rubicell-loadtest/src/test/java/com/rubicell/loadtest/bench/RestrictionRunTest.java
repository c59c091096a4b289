package com.rubicell.loadtest.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.loadtest.workload.ScheduledRestriction;
import com.rubicell.model.dispatch.Restriction;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestrictionRunTest {
  @ParameterizedTest
  @CsvSource({"-1, 2", "0, 2", "70, 4", "1000, 5"})
  void sendsAllDueRowsInOneRequest(long offsetMillis, int expectedCount) {
    var limit =
        new Restriction(
            "limit",
            "zone",
            List.of(),
            Optional.of(0L),
            60_000,
            Optional.of(1_000),
            Optional.empty(),
            Optional.empty());
    List<ScheduledRestriction> rows =
        LongStream.of(0, 0, 27, 54, 81)
            .mapToObj(millis -> new ScheduledRestriction(millis, limit))
            .toList();

    assertEquals(rows.subList(0, expectedCount), RestrictionRun.selectDueRows(rows, offsetMillis));
  }
}
