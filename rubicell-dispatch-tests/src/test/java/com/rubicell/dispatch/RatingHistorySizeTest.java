package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.dispatch.delivery.message.BatteryLookupResponse;
import com.rubicell.dispatch.delivery.message.GatewayUpdate;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.protocol.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Messages to gateways stay small, however many former ratings their batteries have. */
final class RatingHistorySizeTest {
  private static final int BATTERY_COUNT = 2_000;
  private static final int CHANGE_COUNT = 30;

  private final DispatchFixture fixture = new DispatchFixture(1);
  private int maxUpdateBytes;
  private int maxResponseBytes;

  @Test
  void boundsUpdatesAndLookupsInBytesAndStillAnswersEachLookup() {
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof GatewayUpdate update) {
                int size = RecordCodec.of(GatewayUpdate.class).computeSize(update);
                maxUpdateBytes = Math.max(maxUpdateBytes, size);
              } else if (message instanceof BatteryLookupResponse response) {
                int size = RecordCodec.of(BatteryLookupResponse.class).computeSize(response);
                maxResponseBytes = Math.max(maxResponseBytes, size);
              }
              return true;
            });
    for (int version = 0; version <= CHANGE_COUNT; version++) {
      fixture.importRegion(
          "north", BATTERY_COUNT, new BatteryRating(1, 1, 1, "%064d".formatted(version)));
    }

    List<BatteryEnrolment> enrolments = lookUpBatteries();

    assertEquals(
        IntStream.range(0, BATTERY_COUNT).boxed().toList(),
        enrolments.stream().map(BatteryEnrolment::batteryIndex).toList());
    assertTrue(enrolments.stream().allMatch(each -> each.formerRatings().size() == CHANGE_COUNT));
    assertTrue(maxUpdateBytes < 3_100_000, maxUpdateBytes + " bytes in an update");
    assertTrue(maxResponseBytes < 1_100_000, maxResponseBytes + " bytes in a response");
  }

  @Test
  void keepsNoChangeOfCapacityAlone() {
    fixture.importRegion("north", BATTERY_COUNT, new BatteryRating(1, 1, 1, ""));
    fixture.importRegion("north", BATTERY_COUNT, new BatteryRating(1, 1, 2, ""));
    fixture.importRegion("north", 1, new BatteryRating(1, 2, 2, ""));

    assertEquals(1, lookUpBatteries().stream().mapToInt(each -> each.formerRatings().size()).sum());
  }

  private List<BatteryEnrolment> lookUpBatteries() {
    List<BatteryEnrolment> enrolments = new ArrayList<>();
    for (int i = 0; i < BATTERY_COUNT; i++) {
      fixture
          .gateway
          .delivery()
          .lookUpBattery("north-" + i, enrolment -> enrolments.add(enrolment.orElseThrow()));
    }
    fixture.runForMillis(2_000);
    return enrolments;
  }
}
