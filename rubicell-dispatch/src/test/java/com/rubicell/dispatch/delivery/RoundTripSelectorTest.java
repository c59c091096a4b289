package com.rubicell.dispatch.delivery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RoundTripSelectorTest {
  private final List<GatewayRegion> regions =
      List.of(createRegion(0, 200, 20, 70, 100), createRegion(1, 85, 150, 40, 55));
  private final RoundTripSelector selector = new RoundTripSelector(regions);

  @Test
  void selectsShortestLinksDuringBurstAndLongestQuarterAfterIt() {
    assertEquals(List.of(20, 40, 55), selectSlice(/* hasBurstEnded= */ false));
    assertEquals(List.of(200, 150), selectSlice(/* hasBurstEnded= */ true));
    assertEquals(List.of(70, 85, 100), selectSlice(/* hasBurstEnded= */ false));
  }

  @Test
  void skipsPausedRegionAndDetachedBattery() {
    regions.get(1).fence.addAnnouncement(1, 0);
    regions.get(0).removeSession(regions.get(0).findSession(20));

    assertEquals(List.of(70, 100, 200), selectSlice(/* hasBurstEnded= */ false));
  }

  @Test
  void leavesRegionWithSimilarLinksInItsOrder() {
    regions.forEach(region -> region.order = createRegion(0, 20, 40).order);

    assertEquals(List.of(), selectSlice(/* hasBurstEnded= */ false));
  }

  @Test
  void continuousInstructionsLeaveOneThirdOfSlicesToOtherBatteries() {
    int ordinaryCount = 0;
    for (int sliceIndex = 0; sliceIndex < 1300; sliceIndex++) {
      regions.forEach(region -> region.order.startFanOut());
      if (selectSlice(/* hasBurstEnded= */ false).isEmpty() && sliceIndex >= 1000) {
        ordinaryCount++;
      }
    }
    assertEquals(100, ordinaryCount);
  }

  private List<Integer> selectSlice(boolean hasBurstEnded) {
    selector.startSlice(hasBurstEnded);
    List<Integer> offsets = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      BatterySession session = selector.selectSession();
      if (session != null) {
        offsets.add(session.offset);
      }
    }
    return offsets;
  }

  /** Each battery's offset equals its round trip. */
  private static GatewayRegion createRegion(int regionIndex, int... roundTripsMillis) {
    var region = new GatewayRegion(regionIndex);
    for (int offset : roundTripsMillis) {
      var enrolment =
          new BatteryEnrolment(
              0, regionIndex, offset, 0, 5000, 5000, 16_000, 0, Long.MAX_VALUE, "");
      region.addSession(new BatterySession(enrolment, 0, region));
      region.order.addBattery(offset, offset);
    }
    region.remainingRowCount = roundTripsMillis.length;
    region.order.startFanOut();
    return region;
  }
}
