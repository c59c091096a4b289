package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.Outcome;
import com.rubicell.dispatch.request.DispatchReply.Refused;
import com.rubicell.model.dispatch.RefusalReason;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two gateways have ten batteries of 5 kW each, and the first is killed. */
class LostGatewayCapacityTest {
  private static final int BATTERY_COUNT = 20;
  private static final long REMAINING_WATTS = 50_000;

  private final DispatchFixture fixture = new DispatchFixture(1);

  private final DispatchFixture.Gateway lostGateway = fixture.gateway;

  LostGatewayCapacityTest() {
    DispatchFixture.Gateway remainingGateway = fixture.startGateway(1);
    fixture.importRegion("north", BATTERY_COUNT, DispatchFixture.RATING);
    for (int index = 0; index < BATTERY_COUNT; index++) {
      fixture.gateway = index % 2 == 0 ? lostGateway : remainingGateway;
      fixture.connectInverter("north-" + index, new TestInverter());
    }
    fixture.runForMillis(10_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {2_300, 7_000, 11_000, 15_000})
  void refusesTheLostCapacity(int elapsedMillis) {
    lostGateway.environment().crash();
    fixture.runForMillis(elapsedMillis);

    Refused refused = assertInstanceOf(Refused.class, submitWholeCapacity());

    assertEquals(RefusalReason.INSUFFICIENT_CAPACITY, refused.reason());
    assertEquals(REMAINING_WATTS, refused.availableWatts());
  }

  /** The first instruction precedes the detection of the loss, and so uses the lost batteries. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3_000})
  void deliversTheRemainingCapacity(int elapsedMillis) {
    lostGateway.environment().crash();
    fixture.runForMillis(elapsedMillis);

    fixture.requireAccepted(fixture.createRequest("remaining", REMAINING_WATTS, "north"));
    fixture.runForMillis(3_500 - elapsedMillis);

    assertEquals(REMAINING_WATTS, fixture.sumPowerWatts("north"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_500, 3_000})
  void offsetsAndReportsTheLostBatteriesUnderAReversal(int elapsedMillis) {
    fixture.requireAccepted(fixture.createRequest("export", REMAINING_WATTS, "north"));
    fixture.runForMillis(10_000);
    lostGateway.environment().crash();
    fixture.runForMillis(elapsedMillis);

    fixture.requireAccepted(fixture.createRequest("import", -10_000, "north"));
    fixture.runForMillis(3_500 - elapsedMillis);

    assertEquals(-10_000, fixture.sumPowerWatts("north"));
    fixture.runForMillis(3_500);
    DispatchReply.RegionStatus status = fixture.listRegions().getFirst();
    assertEquals(0, status.shortfallWatts());
    assertEquals(0, status.excessWatts());
    fixture.runForMillis(9_000);
    assertEquals(-10_000, fixture.sumPowerWatts("north"));
  }

  private Outcome submitWholeCapacity() {
    return fixture.submitRequest(fixture.createRequest("whole", 2 * REMAINING_WATTS, "north"));
  }
}
