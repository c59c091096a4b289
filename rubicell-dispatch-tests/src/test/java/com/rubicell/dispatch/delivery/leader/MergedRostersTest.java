package com.rubicell.dispatch.delivery.leader;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.rubicell.dispatch.delivery.message.OffsetValues;
import com.rubicell.model.dispatch.RegionAvailability;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MergedRostersTest {
  private static final int BATTERY_COUNT = 5;

  @Test
  void equalsTheBestOfFourRostersAfterEveryChange() {
    var random = new Random(1);
    var merged = new MergedRosters(BATTERY_COUNT);
    OffsetValues[] rosters = new OffsetValues[4];
    Service[] services = new Service[rosters.length];
    Arrays.fill(rosters, OffsetValues.EMPTY);
    Arrays.fill(services, Service.NORMAL);
    for (int step = 0; step < 5_000; step++) {
      int gateway = random.nextInt(rosters.length);
      int[] offsets = {random.nextInt(BATTERY_COUNT)};
      if (random.nextInt(5) == 0) {
        Service service = new Service(random.nextInt(-1, Service.FAILED.level() + 1));
        merged.changeService(rosters[gateway], services[gateway], service);
        services[gateway] = service;
      } else {
        var delta =
            rosters[gateway].getValue(offsets[0]) != 0 && random.nextBoolean()
                ? new OffsetValues.Delta(0, offsets, OffsetValues.EMPTY)
                : new OffsetValues.Delta(
                    0, new int[0], new OffsetValues(offsets, new byte[] {drawState(random)}));
        merged.applyDelta(delta, rosters[gateway], services[gateway]);
        rosters[gateway] = rosters[gateway].applyDelta(delta);
      }
      assertArrayEquals(selectBestStates(rosters, services), merged.getBestStates());
    }
  }

  @Test
  void countsAFifthRosterAndThenNeedsAnotherMerge() {
    var merged = new MergedRosters(1);
    for (int chargeLevel = 1; chargeLevel <= 5; chargeLevel++) {
      byte[] states = {RegionAvailability.createState(15, chargeLevel)};
      merged.changeService(new OffsetValues(new int[1], states), Service.FAILED, Service.NORMAL);
    }
    assertEquals(RegionAvailability.createState(15, 5), merged.getBestStates()[0]);
    assertFalse(merged.isUpdatable());
  }

  private static byte drawState(Random random) {
    return switch (random.nextInt(8)) {
      case 0 -> RegionAvailability.OFFLINE;
      case 1 -> RegionAvailability.IDENTITY_CONFLICT;
      default -> RegionAvailability.createState(random.nextInt(14, 16), random.nextInt(2));
    };
  }

  private static byte[] selectBestStates(OffsetValues[] rosters, Service[] services) {
    byte[] states = new byte[BATTERY_COUNT];
    for (int gateway = 0; gateway < rosters.length; gateway++) {
      int[] offsets = rosters[gateway].offsets();
      for (int row = 0; row < offsets.length; row++) {
        byte state = rosters[gateway].values()[row];
        states[offsets[row]] =
            RegionAvailability.selectBetter(
                states[offsets[row]], services[gateway].limitState(offsets[row], state));
      }
    }
    return states;
  }
}
