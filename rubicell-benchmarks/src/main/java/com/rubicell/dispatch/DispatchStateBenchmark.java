package com.rubicell.dispatch;

import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.query.EventStore;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.ScheduleChange;
import com.rubicell.dispatch.restriction.EveningRestrictions;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.split.BookingPlanner;
import com.rubicell.dispatch.split.Correction;
import com.rubicell.dispatch.split.ParallelLoop;
import com.rubicell.dispatch.split.RegionConditions;
import com.rubicell.dispatch.split.SplitPolicy;
import com.rubicell.dispatch.split.Splitter;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Times the dispatch state's operations that grow with the fleet or with a day's outcomes. Its
 * arguments are the numbers of batteries, of their models and optionally of regions and of zones,
 * which adds restrictions: 2000000 8 330 4200.
 */
public final class DispatchStateBenchmark {
  private static final int OUTCOMES_PER_DAY = 2_000 * 60 * 24;
  private static final ParallelLoop PARALLEL =
      (count, body) -> IntStream.range(0, count).parallel().forEach(body);

  private static int regionCount;

  private DispatchStateBenchmark() {}

  public static void main(String[] arguments) {
    var state =
        new DispatchState(
            new ClusterSettings("benchmark", 1, 5, 1, 3, 1800, 60, 60, 0, 250, 15, 60));
    regionCount = arguments.length > 2 ? Integer.parseInt(arguments[2]) : 40;
    Fleet fleet = state.getFleet();
    enrolFleet(fleet, Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
    if (arguments.length > 3) {
      measureRestrictions(state, Integer.parseInt(arguments[3]));
    }
    measureSplit(
        "constant",
        state,
        new Profile(
            0,
            new int[] {0, 1_800_000},
            LongStream.of(1, 1).map(factor -> factor * 1_234 * fleet.getBatteryCount()).toArray()));
    measureSplit(
        "8 points",
        state,
        new Profile(
            0,
            IntStream.range(0, 8).map(point -> point * 300_000).toArray(),
            LongStream.rangeClosed(1, 8)
                .map(factor -> factor * 234 * fleet.getBatteryCount())
                .toArray()));
    measureStress(state, 0);
    measureStress(state, 400);
    measureBookings(state, 200, /* reverses= */ false);
    measureBookings(state, 1_500, /* reverses= */ true);
    measureAvailability(fleet);
    measureSnapshot("fleet", Fleet.Snapshot.class, fleet::captureSnapshot, Fleet::new);

    var events = new EventStore(EventStore.Snapshot.EMPTY);
    for (int index = 1; index <= OUTCOMES_PER_DAY; index++) {
      events.addEvent(
          index,
          0,
          new DispatchEvent.InstructionAccepted(
              "instruction-" + index,
              "operator:grid",
              Digest.ZERO,
              Digest.ZERO,
              0,
              1,
              1,
              1,
              new byte[5],
              ScheduleChange.NONE));
    }
    measureOperation(
        "1,000 lookups of a new id",
        20,
        () ->
            IntStream.range(0, 1_000)
                .filter(number -> events.findDecision(System.nanoTime() + "-" + number).isPresent())
                .count());
    measureSnapshot(
        "outcomes", EventStore.Snapshot.class, events::captureSnapshot, EventStore::new);
  }

  /** Leaves the restrictions in force for the other measurements. */
  private static void measureRestrictions(DispatchState state, int zoneCount) {
    var restrictions = new EveningRestrictions(state, zoneCount);
    measureOperation("restrictions: apply the addition", 10, restrictions::createLedger);
    restrictions.applyRestrictions();
    measureOperation("restrictions: derive all regions", 20, restrictions::deriveRegions);
    measureOperation("restrictions: examine all shares", 40, restrictions::proposeShares);
    measureOperation(
        "restrictions: capture snapshot", 20, state.getRestrictions()::captureSnapshot);
  }

  private static void measureSplit(String name, DispatchState state, Profile profile) {
    Fleet fleet = state.getFleet();
    int[] regionIndexes = IntStream.range(0, regionCount).toArray();
    int runCount = 100_000_000 / fleet.getBatteryCount() / profile.watts().length + 4;
    var result =
        (Splitter.Feasible)
            measureOperation(
                name + ": split, one thread",
                runCount,
                () ->
                    createSplitter(state, ParallelLoop.SEQUENTIAL)
                        .splitInstruction(regionIndexes, profile));
    measureOperation(
        name + ": split, parallel",
        runCount,
        () -> createSplitter(state, PARALLEL).splitInstruction(regionIndexes, profile));
    List<byte[]> columns =
        result.regions().stream().flatMap(split -> split.columns().stream()).toList();
    long setpointCount =
        measureOperation(
            name + ": decode",
            runCount,
            () -> columns.stream().mapToLong(column -> IntColumn.decode(column).length).sum());
    System.out.printf(
        Locale.ROOT,
        "%s: %.2f bits a setpoint%n",
        name,
        8.0 * columns.stream().mapToLong(column -> column.length).sum() / setpointCount);
  }

  /**
   * Times splits that start from the previous one's setpoints, as in a stress event. A released
   * battery outputs {@code homeWatts}.
   */
  private static void measureStress(DispatchState state, int homeWatts) {
    System.out.println("Homes of " + homeWatts + " W:");
    var splitter =
        new Splitter(
            state,
            PARALLEL,
            (index, _, _) ->
                new Correction(0, (long) homeWatts * state.getBatteryCount(index), homeWatts, new OwnUseTable()),
            _ -> createPlanner(state, state.getSchedule()));
    var random = new SplittableRandom(1);
    Function<int[], Splitter.Result> split =
        indexes ->
            splitter.splitInstruction(
                indexes,
                Profile.createConstant(
                    0,
                    300_000,
                    random.nextLong(-1_500, 1_500)
                        * Arrays.stream(indexes).map(state::getBatteryCount).sum()));
    measureOperation(
        "100 regional splits in a burst",
        2 * regionCount,
        () -> random.ints(100, 0, regionCount).mapToObj(i -> split.apply(new int[] {i})).toList());
    measureOperation(
        "fleet-wide split, parallel",
        100,
        () -> split.apply(IntStream.range(0, regionCount).toArray()));
  }

  /**
   * Times what bookings add to the leader's work, with 48 blocks in each region. They have {@code
   * batteryWatts} for each battery, and may reverse every 4 hours.
   */
  private static void measureBookings(DispatchState state, long batteryWatts, boolean reverses) {
    System.out.println(reverses ? "Blocks that reverse:" : "Blocks that export:");
    int[] regionIndexes = IntStream.range(0, regionCount).toArray();
    long regionWatts = batteryWatts * state.getFleet().getBatteryCount() / regionCount;
    var schedule = new Schedule(Schedule.Snapshot.EMPTY);
    for (int index = 0; index < 48 * regionCount; index++) {
      Profile block =
          Profile.createConstant(
              60_000 + index / regionCount * 1_800_000L,
              1_800_000,
              reverses && index / regionCount / 8 % 2 == 1 ? -regionWatts * 10 / 9 : regionWatts);
      schedule.insertLevel(
          new Schedule.Level(index % regionCount, index + 1L, 0, block, block.getSpan(), 0),
          block.getEndMillis(),
          0,
          new ArrayList<>());
    }
    Profile urgent = Profile.createConstant(0, 1_800_000, 3_000 * regionWatts / batteryWatts);
    Map<Integer, List<Schedule.Level>> newLevels = new TreeMap<>();
    for (int index : regionIndexes) {
      newLevels.put(
          index,
          schedule.previewInsertion(
              Schedule.Level.createCandidate(index, urgent, urgent.getSpan()),
              urgent.getEndMillis(),
              0));
    }
    for (var levels : List.of(Map.of(0, newLevels.get(0)), newLevels)) {
      measureOperation(
          "bookings at risk, " + levels.size() + " regions",
          20_000 / levels.size(),
          () -> createPlanner(state, schedule).findBookingsAtRisk(levels, PARALLEL));
    }
    Profile amendment = Profile.createConstant(60_000, 1_800_000, regionCount * regionWatts);
    measureOperation(
        "fleet-wide booking, parallel",
        20,
        () -> {
          BookingPlanner planner = createPlanner(state, schedule);
          return planner.captureBooking(regionIndexes, amendment, PARALLEL).divideProfile(PARALLEL).getResult();
        });
    measureOperation(
        "fleet-wide booking, snapshot on the node thread",
        20,
        () -> createPlanner(state, schedule).captureBooking(regionIndexes, amendment, PARALLEL));
    measureOperation(
        "future capacity, one direction",
        20,
        () ->
            Arrays.stream(regionIndexes)
                .mapToLong(
                    index ->
                        createPlanner(state, schedule)
                            .captureOffer(index, amendment.getSpan())
                            .computeWatts(Direction.EXPORT))
                .sum());
  }

  private static void measureAvailability(Fleet fleet) {
    var random = new SplittableRandom(1);
    measureOperation(
        "availability of every battery",
        20,
        () -> {
          assignRandomStates(fleet, random);
          return fleet;
        });
  }

  private static Splitter createSplitter(DispatchState state, ParallelLoop loop) {
    return new Splitter(
        state, loop, (_, _, _) -> Correction.NONE, _ -> createPlanner(state, state.getSchedule()));
  }

  private static BookingPlanner createPlanner(DispatchState state, Schedule schedule) {
    return new BookingPlanner(state, schedule, RegionConditions.NONE, 0);
  }

  private static <S> void measureSnapshot(
      String name, Class<S> type, Supplier<S> capture, Function<S, ?> restore) {
    S snapshot = measureOperation(name + ": capture snapshot", 6, capture);
    byte[] bytes =
        measureOperation(
            name + ": encode snapshot", 2, () -> RecordCodec.of(type).encode(snapshot));
    measureOperation(
        name + ": restore " + bytes.length / 1_000_000 + " MB",
        2,
        () -> restore.apply(RecordCodec.of(type).decode(bytes)));
  }

  /**
   * Prints the minimum, median and maximum of the second half of the runs, and returns the last
   * result.
   */
  private static <T> T measureOperation(String name, int runCount, Supplier<T> operation) {
    double[] millis = new double[runCount];
    T result = operation.get();
    for (int i = 0; i < runCount; i++) {
      long startNanos = System.nanoTime();
      result = operation.get();
      millis[i] = (System.nanoTime() - startNanos) / 1e6;
    }
    Arrays.sort(millis, runCount / 2, runCount);
    System.out.printf(
        Locale.ROOT,
        "%-34s min %8.2f  median %8.2f  max %8.2f ms%n",
        name,
        millis[runCount / 2],
        millis[runCount * 3 / 4],
        millis[runCount - 1]);
    return result;
  }

  /** Creates equal regions of batteries at uniformly random charge levels. */
  private static void enrolFleet(Fleet fleet, int batteryCount, int modelCount) {
    var random = new SplittableRandom(1);

    fleet.applyEnrolment(
        new Enrolment(
            "",
            0,
            IntStream.range(0, regionCount).mapToObj(index -> "region-" + index).toList(),
            0,
            IntStream.range(0, batteryCount)
                .mapToObj(
                    index -> {
                      int step = (int) (16_800L * random.nextInt(modelCount) / modelCount);
                      return new Enrolment.Battery(
                          "battery-" + index,
                          index % regionCount,
                          0,
                          new BatteryRating(3_000 + step / 3, 3_000 + step / 3, 5_000 + step, ""));
                    })
                .toList()));
    assignRandomStates(fleet, random);
  }

  private static void assignRandomStates(Fleet fleet, SplittableRandom random) {
    for (int regionIndex = 0; regionIndex < regionCount; regionIndex++) {
      byte[] states = new byte[fleet.getRegion(regionIndex).getOffsetCount()];
      for (int i = 0; i < states.length; i++) {
        states[i] =
            RegionAvailability.createState(
                random.nextInt(
                    SplitPolicy.MIN_PREFERRED_LINK_CLASS, RegionAvailability.LINK_CLASS_COUNT),
                random.nextInt(RegionAvailability.CHARGE_LEVEL_COUNT));
      }
      fleet
          .getRegion(regionIndex)
          .applyAvailability(
              new RegionAvailability(
                  regionIndex, IntStream.range(0, states.length).toArray(), states));
    }
  }
}
