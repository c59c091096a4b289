package com.rubicell.dispatch.split;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.dispatch.restriction.SetpointLimits;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.protocol.ClusterSettings;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Splits, checks and re-splits a small, varied fleet of its own until the JVM has compiled those
 * loops. A follower would otherwise run them in profiling code during a failover, several times
 * slower. See journal/resplit-cost.md.
 */
public final class SplitWarmUp {
  private static final int INSTRUCTION_COUNT = 4_000;
  private static final int REGION_COUNT = 4;
  private static final int BATTERIES_PER_REGION = 700;
  private static final int MODEL_COUNT = 5;
  private static final int MAX_BATTERY_WATTS = 2_500;
  private static final int HOME_WATTS = 600;

  private final DispatchState state;
  private final RandomGenerator random;
  private final Splitter splitter;
  private int homeWatts;
  private OwnUseTable ownUse = new OwnUseTable();

  public SplitWarmUp(ClusterSettings settings, ParallelLoop parallelLoop, RandomGenerator random) {
    this.random = random;
    state = new DispatchState(settings);
    splitter =
        new Splitter(
            state,
            parallelLoop,
            (_, _, _) -> createCorrection(),
            timeMillis ->
                new BookingPlanner(state, state.getSchedule(), RegionConditions.NONE, timeMillis));
    List<Enrolment.Battery> batteries =
        IntStream.range(0, REGION_COUNT * BATTERIES_PER_REGION)
            .mapToObj(this::createBattery)
            .toList();
    List<String> regionIds = IntStream.range(0, REGION_COUNT).mapToObj(i -> "region-" + i).toList();
    state.getFleet().applyEnrolment(new Enrolment("", 0, regionIds, 0, batteries));
    IntStream.range(0, REGION_COUNT).forEach(i -> changeStates(i, BATTERIES_PER_REGION));
  }

  public void runSplits() {
    long timeMillis = 0;
    for (int number = 0; number < INSTRUCTION_COUNT; number++) {
      timeMillis += random.nextInt(4_000);
      homeWatts = HOME_WATTS * random.nextInt(-1, 2);
      ownUse = new OwnUseTable();
      for (int offset = 0; homeWatts != 0 && offset < BATTERIES_PER_REGION; offset++) {
        ownUse.setValue(offset, homeWatts * random.nextInt(3));
      }
      int[] regionIndexes =
          number % 8 == 0
              ? IntStream.range(0, REGION_COUNT).toArray()
              : new int[] {random.nextInt(REGION_COUNT)};
      long watts =
          random.nextLong(-MAX_BATTERY_WATTS, MAX_BATTERY_WATTS)
              * BATTERIES_PER_REGION
              * regionIndexes.length;
      Profile profile = Profile.createConstant(timeMillis, random.nextInt(1_000, 2_000_000), watts);
      if (splitter.splitInstruction(regionIndexes, profile) instanceof Splitter.Feasible result) {
        result.regions().forEach(split -> checkAndResplit(split, profile));
      }
    }
  }

  private void checkAndResplit(RegionSplit split, Profile total) {
    int regionIndex = split.regionIndex();
    long timeMillis = total.startMillis();
    var setpoints = new Profile(timeMillis, total.offsetsMillis(), split.computeSetpointWatts());
    var fit =
        new SetpointFit(
            new Schedule.Assignment(1, 1, 1, timeMillis, setpoints, split),
            splitter.decodeColumns(split));
    for (int i = 0; i < 2; i++) {
      changeStates(regionIndex, random.nextInt(1, 20));
      fit.assessMisfit(
          SetpointLimits.limitRegion(state, regionIndex, timeMillis, total.getEndMillis()),
          setpoints,
          createCorrection(),
          timeMillis);
    }
    // A new leader decodes its predecessor's setpoints.
    var _ = split.decodeSetpoints(0);
    // The link threads select each gateway's setpoints like this.
    int[] offsets =
        random.ints(random.nextInt(1, BATTERIES_PER_REGION), 0, BATTERIES_PER_REGION).toArray();
    var _ =
        IntColumn.createSelector(split.columns().getFirst()).encodeSubset(offsets, offsets.length);
    var level = new Profile(timeMillis, total.offsetsMillis(), split.levelWatts());
    splitter.splitLevel(
        new Schedule.Level(regionIndex, 1, 0, level, level.getSpan(), 0),
        1,
        createCorrection(),
        Splitter.Cause.CORRECTION,
        timeMillis);
  }

  private Correction createCorrection() {
    return new Correction(
        random.nextInt(2) * 30, (long) homeWatts * BATTERIES_PER_REGION, homeWatts, ownUse);
  }

  private Enrolment.Battery createBattery(int index) {
    int model = random.nextInt(MODEL_COUNT);
    var rating = new BatteryRating(3_000 + 500 * model, 3_000 + 700 * model, 800 << model, "");
    return new Enrolment.Battery("battery-" + index, index % REGION_COUNT, 0, rating);
  }

  /** Link class 0 is offline. */
  private void changeStates(int regionIndex, int count) {
    int first = random.nextInt(BATTERIES_PER_REGION - count + 1);
    byte[] states = new byte[count];
    for (int i = 0; i < count; i++) {
      int linkClass = random.nextInt(RegionAvailability.LINK_CLASS_COUNT);
      int level = linkClass == 0 ? 0 : random.nextInt(RegionAvailability.CHARGE_LEVEL_COUNT);
      states[i] = RegionAvailability.createState(linkClass, level);
    }
    int[] offsets = IntStream.range(first, first + count).toArray();
    state
        .getFleet()
        .getRegion(regionIndex)
        .applyAvailability(new RegionAvailability(regionIndex, offsets, states));
  }
}
