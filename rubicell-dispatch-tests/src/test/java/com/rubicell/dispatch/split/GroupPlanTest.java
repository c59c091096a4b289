package com.rubicell.dispatch.split;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.fleet.ChargeEstimate;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.schedule.EnergyProjection;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.protocol.ClusterSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupPlanTest {
  private static final int LEVEL_UNITS = (1 << 24) / RegionAvailability.CHARGE_LEVEL_COUNT;

  private final DispatchState state =
      new DispatchState(new ClusterSettings("test", 1, 5, 1, 3, 1800, 60, 60, 0, 250, 15, 60));

  @Test
  void chargesABatteryJustBelowItsUsableRangeIfALaterExportNeedsItsPower() {
    List<Enrolment.Battery> batteries =
        List.of(
            new Enrolment.Battery("small", 0, 0, new BatteryRating(5_000, 5_000, 5_000, "")),
            new Enrolment.Battery("large", 0, 0, new BatteryRating(5_000, 5_000, 100_000, "")));
    state.getFleet().applyEnrolment(new Enrolment("", 0, List.of("north"), 0, batteries));
    byte[] states = {RegionAvailability.createState(8, 0), RegionAvailability.createState(8, 4)};
    state
        .getFleet()
        .getRegion(0)
        .applyAvailability(new RegionAvailability(0, new int[] {0, 1}, states));
    insertLevel(1, Profile.createConstant(0, 1_800_000, -2_000));
    insertLevel(2, Profile.createConstant(1_800_000, 300_000, 10_000));

    EnergyProjection projection =
        new BookingPlanner(state, state.getSchedule(), RegionConditions.NONE, 0).getProjection(0);
    var estimate = new ChargeEstimate(0, states, new int[] {LEVEL_UNITS * 99 / 100, 0}, new int[2]);
    long joules =
        projection.planGroupJoules(estimate, Direction.IMPORT).get(projection.getGroupKey(0));
    assertTrue(joules >= 5_000 * 300, "joules=" + joules);
  }

  private void insertLevel(long index, Profile profile) {
    state
        .getSchedule()
        .insertLevel(
            new Schedule.Level(0, index, 0, profile, profile.getSpan(), 0),
            profile.getEndMillis(),
            0,
            new ArrayList<>());
  }
}
