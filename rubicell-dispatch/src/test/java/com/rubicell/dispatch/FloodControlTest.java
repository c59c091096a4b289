package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.InstructionRequest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FloodControlTest {
  /** The counts are of the requests that remain after the decision of a first one. */
  @ParameterizedTest
  @CsvSource({
    // Two bursts that waited for an election.
    "2000000, 2, 80, 70000, false",
    "4000000, 2, 80, 140000, false",
    "2000000, 8, 0, 0, false",
    "2000000, 9, 0, 0, true",
    "2000000, 0, 640, 6250, false",
    "2000000, 0, 641, 6250, true",
    "180000, 22, 0, 0, false",
    "180000, 23, 0, 0, true"
  })
  void backlogIsAFloodOnlyBeyondEightFleetsOr640Requests(
      int batteryCount, int fleetWideCount, int regionalCount, int regionSize, boolean isFlood) {
    var floods = new FloodControl((_, _) -> {}, () -> batteryCount, () -> {});
    QueuedSubmission first = createItem("first", batteryCount);
    floods.addItem(first);
    IntStream.range(0, fleetWideCount)
        .forEach(i -> floods.addItem(createItem("fleet-" + i, batteryCount)));
    IntStream.range(0, regionalCount)
        .forEach(i -> floods.addItem(createItem("region-" + i, regionSize)));

    floods.removeItem(first);

    assertEquals(isFlood, floods.hasFlood());
  }

  /** A second of the stress workload at 6,000 a minute, in 40 regions. */
  @ParameterizedTest
  @ValueSource(ints = {180_000, 2_000_000, 4_000_000})
  void ordinaryWorkloadIsPausedForLessThanHalfOfItsTime(int batteryCount) {
    var pauseNanos = new AtomicLong();
    var floods =
        new FloodControl(
            (task, delayNanos) -> {
              pauseNanos.addAndGet(delayNanos);
              task.run();
            },
            () -> batteryCount,
            () -> {});

    for (int i = 0; i < 100; i++) {
      floods.recordDecision(batteryCount / 20, /* isBooking= */ false, 0, 0);
    }

    assertTrue(pauseNanos.get() > 0 && pauseNanos.get() < 500_000_000, pauseNanos.toString());
  }

  @ParameterizedTest
  @CsvSource({"20, 80", "80, 80", "120, 40", "200, 0"})
  void pauseShrinksWhenTheDecisionIsSlow(long decisionMillis, long expectedPauseMillis) {
    var pauseNanos = new AtomicLong(-1);
    var floods = new FloodControl((_, nanos) -> pauseNanos.set(nanos), () -> 2_000_000, () -> {});

    floods.recordDecision(2_000_000, /* isBooking= */ false, 0, decisionMillis * 1_000_000);

    assertEquals(expectedPauseMillis, pauseNanos.get() / 1_000_000);
  }

  private static QueuedSubmission createItem(String id, int setpointCount) {
    var request = InstructionRequest.createConstant(id, 0, List.of(), 0, 1_000, 60);
    return new QueuedSubmission(
        new Submit("operator:grid", request, Optional.empty()),
        () -> true,
        _ -> {},
        0,
        setpointCount);
  }
}
