package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import com.rubicell.dispatch.request.DispatchReply.Outcome;
import com.rubicell.dispatch.request.DispatchReply.Refused;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.testkit.KnownIssue;
import org.junit.jupiter.api.Test;

/** Two gateways had ten idle batteries of 5 kW each, and the first has just been killed. */
class LostGatewayCapacityTest {
  private static final int BATTERY_COUNT = 20;
  private static final long REMAINING_WATTS = 50_000;

  private final DispatchFixture fixture = new DispatchFixture(1);

  LostGatewayCapacityTest() {
    DispatchFixture.Gateway lostGateway = fixture.gateway;
    DispatchFixture.Gateway remainingGateway = fixture.startGateway(1);
    fixture.importRegion("north", BATTERY_COUNT, DispatchFixture.RATING);
    for (int index = 0; index < BATTERY_COUNT; index++) {
      fixture.gateway = index % 2 == 0 ? lostGateway : remainingGateway;
      fixture.connectInverter("north-" + index, new TestInverter());
    }
    fixture.runForMillis(10_000);
    lostGateway.environment().crash();
  }

  @Test
  void refusesTheLostCapacityAfterSevenSeconds() {
    fixture.runForMillis(7_000);

    Outcome outcome = submitWholeCapacity();
    fixture.runForMillis(1_000);

    long setpointWatts = fixture.sumPowerWatts("north");
    KnownIssue.expectFailure(
        "instructions are accepted on a lost gateway's batteries for 8 to 14 s",
        () -> assertInstanceOf(Refused.class, outcome, "setpointWatts=" + setpointWatts));
  }

  @Test
  void refusesTheLostCapacityOnceAllLeasesHaveEnded() {
    fixture.runForMillis(15_000);

    Refused refused = assertInstanceOf(Refused.class, submitWholeCapacity());

    assertEquals(RefusalReason.INSUFFICIENT_CAPACITY, refused.reason());
    assertEquals(REMAINING_WATTS, refused.availableWatts());
  }

  private Outcome submitWholeCapacity() {
    return fixture.submitRequest(fixture.createRequest("whole", 2 * REMAINING_WATTS, "north"));
  }
}
