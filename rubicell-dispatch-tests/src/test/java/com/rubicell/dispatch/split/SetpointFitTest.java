package com.rubicell.dispatch.split;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.dispatch.DispatchFixture;
import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.LimitedRegion;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.split.SetpointFit.Misfit;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.RegionSplit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SetpointFitTest {
  @Test
  void findsAnOfflineBatteryWhoseOnlySetpointIsAtALaterPoint() {
    var state = new DispatchState(DispatchFixture.SETTINGS);
    var rating = new BatteryRating(5_000, 5_000, 16_000, "");
    List<Enrolment.Battery> batteries =
        Stream.of("a", "b").map(id -> new Enrolment.Battery(id, 0, 0, rating)).toList();
    state.getFleet().applyEnrolment(new Enrolment("", 0, List.of("north"), 0, batteries));
    Region region = state.getFleet().getRegion(0);
    byte available = RegionAvailability.createState(8, 8);
    region.applyAvailability(
        new RegionAvailability(0, new int[] {0, 1}, new byte[] {available, available}));
    var profile = new Profile(0, new int[] {0, 60_000}, new long[] {200, 100});
    int[][] setpoints = {{200, 0}, {0, 100}};
    RegionSplit split =
        Splitter.createSplit(
            0, profile.watts(), watts -> IntColumn.encode(setpoints[watts == 200 ? 0 : 1]));
    var fit = new SetpointFit(new Schedule.Assignment(2, 1, 1, 0, profile, split), setpoints);
    var limited = new LimitedRegion(region, BatteryLimits.NONE);
    assertEquals(Misfit.NONE, fit.assessMisfit(limited, profile, Correction.NONE, 0));

    region.applyAvailability(
        new RegionAvailability(0, new int[] {1}, new byte[] {RegionAvailability.OFFLINE}));

    assertEquals(Misfit.MINOR, fit.assessMisfit(limited, profile, Correction.NONE, 0));
  }
}
