package com.rubicell.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.DispatchRequest.Append;
import com.rubicell.dispatch.request.DispatchRequest.BatteryAction;
import com.rubicell.dispatch.request.DispatchRequest.ChangeBatteries;
import com.rubicell.dispatch.request.DispatchRequest.Command;
import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BatteryRetirement;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.FleetImportPart.Row;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.Span;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.testkit.Simulation;
import com.rubicell.verifier.replay.StoreSettlement;
import com.rubicell.verifier.store.RangeSpool;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Homes of unequal, steady use go through outages, moves, retirements and changes of leader, on the
 * production replicas, gateways and clients. In the last revisions, a fleet that ignores its
 * setpoints earns nothing, and one that follows them is charged only for its true shortfall. Odd
 * seeds have the first kind of fleet. Every third seed has meters of 1 Wh.
 */
class SteadyHomesTest {
  private static final String CALLER = "administrator:test";
  private static final List<String> REGION_IDS = List.of("north", "south");
  private static final int PERIOD_SECONDS = 20;
  private static final int HOME_COUNT = 40;

  /** This home's link fails for good before the first instruction. */
  private static final int SILENT_HOME = 0;

  /** The homes below this index never leave, so that the silent one is a tenth of its region. */
  private static final int FIRST_MOVABLE_HOME = 20;

  /** A kilojoule is a penny. */
  private static final long PRICE = 3_600_000_000L;

  private static final int NO_REGION = -1;

  private record Level(int regionIndex, Span span, long watts) {}

  private final List<ReplicaNode> replicas = new ArrayList<>();
  private final List<SteadyHome> batteries = new ArrayList<>();
  private final List<NavigableMap<Long, Integer>> regionByPeriodByHome = new ArrayList<>();
  private final List<Level> levels = new ArrayList<>();
  private final List<Seal> seals = new ArrayList<>();
  private final long[] bookedUntilMillis = new long[REGION_IDS.size()];
  private final Set<Integer> retiredHomes = new HashSet<>();
  private RunContext context;
  private CommittedJournals journals;
  private ClientNode api;
  private int[] ownUseWatts;
  private boolean followsSetpoints;
  private int stepJoules;

  static LongStream generateSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("rubicell.seedCount", 6));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void paysOnlyForWhatTheFleetChanges(long seed, @TempDir Path directory) throws IOException {
    followsSetpoints = seed % 2 == 0;
    stepJoules = seed % 3 == 0 ? 3600 : 1;
    startCluster(seed);
    runForSeconds(seed % 4 == 1 ? 5 : 60);
    batteries.get(SILENT_HOME).disconnect();
    runForSeconds(PERIOD_SECONDS + 10);
    for (int second = 0; second < 400; second++) {
      injectEvent();
      runForSeconds(1);
    }
    runForSeconds(160);

    List<Statement.Region> instructed = new ArrayList<>();
    for (Statement statement : settleLastRevisions(directory)) {
      for (int index = 0; index < statement.regions().size(); index++) {
        Statement.Region region = statement.regions().get(index);
        if (region.assessment().instructedJ().signum() > 0) {
          checkRegion(statement.period(), index, region);
          instructed.add(region);
        }
        assertEquals(0, region.assessment().secondsWithoutBaseline(), region.toString());
      }
    }
    assertTrue(instructed.size() >= 5, "only " + instructed.size() + " regions were instructed");
  }

  /** Each meter can be a step off in a window, and in the shortest measurement of 10 s. */
  private void checkRegion(long period, int regionIndex, Statement.Region region) {
    String message = "period " + period + ": " + region;
    long toleranceJoules = (long) HOME_COUNT * (stepJoules + 1) * (1 + PERIOD_SECONDS / 10);
    assertEquals(
        (double) sumOwnUse(regionIndex, period) * PERIOD_SECONDS,
        (double) region.assessment().baselineJ(),
        (double) toleranceJoules,
        message);
    long deliveredJoules = sumDeliveredJoules(regionIndex, period);
    assertEquals(
        (double) deliveredJoules,
        region.assessment().deliveredJ().doubleValue(),
        (double) toleranceJoules,
        message);
    if (!followsSetpoints) {
      assertTrue(region.netPence() <= toleranceJoules / 1000, message);
    } else if (deliveredJoules >= region.assessment().instructedJ().longValueExact() * 0.99
        && listLevels(regionIndex, period * PERIOD_SECONDS, (period + 1) * PERIOD_SECONDS).size()
            == 1) {
      assertTrue(region.payAsInstructed().shortfallJ() <= toleranceJoules, message);
    }
  }

  /** Returns the true change of the region's output, in the instructed directions. */
  private long sumDeliveredJoules(int regionIndex, long period) {
    long joules = 0;
    for (long second = period * PERIOD_SECONDS; second < (period + 1) * PERIOD_SECONDS; second++) {
      for (Level level : listLevels(regionIndex, second, second + 1)) {
        int direction = Long.signum(level.watts() - sumOwnUse(regionIndex, period));
        for (int home : streamHomes(regionIndex, period).toArray()) {
          joules += direction * batteries.get(home).getChangeJoules(second);
        }
      }
    }
    return joules;
  }

  private List<Level> listLevels(int regionIndex, long startSecond, long endSecond) {
    return levels.stream()
        .filter(level -> level.regionIndex() == regionIndex)
        .filter(level -> level.span().startMillis() < 1000 * endSecond)
        .filter(level -> level.span().endMillis() > 1000 * startSecond)
        .toList();
  }

  private void injectEvent() {
    RandomGenerator random = context.getRandom();
    int home = random.nextInt(FIRST_MOVABLE_HOME, HOME_COUNT);
    switch (random.nextInt(100)) {
      case 0, 1, 2 -> startOutage(random.nextInt(1, HOME_COUNT), random.nextInt(1, 60));
      case 3, 4, 5 ->
          importHomes(
              IntStream.range(home, Math.min(HOME_COUNT, home + 6)), _ -> random.nextInt(2));
      case 6 -> {
        if (batteries.get(home).isLinkUp() && retiredHomes.add(home)) {
          sendCommand(new ChangeBatteries(CALLER, BatteryAction.RETIRE, List.of("b" + home)));
        }
      }
      case 7, 8 ->
          replicas.stream()
              .filter(replica -> replica.journalId == JournalIds.DISPATCH && replica.isLeader())
              .forEach(ReplicaNode::restartProcess);
      case 9, 10, 11, 12 -> bookRegion(random.nextInt(REGION_IDS.size()));
      default -> {}
    }
  }

  /** A retired battery's backlog is refused, so such a home has no outage. */
  private void startOutage(int firstHome, int durationSeconds) {
    for (int home = firstHome; home < Math.min(HOME_COUNT, firstHome + 15); home++) {
      SteadyHome battery = batteries.get(home);
      if (battery.isLinkUp() && !retiredHomes.contains(home)) {
        battery.disconnect();
        context.simulation().schedule(TimeUnit.SECONDS.toNanos(durationSeconds), battery::connect);
      }
    }
  }

  private void bookRegion(int regionIndex) {
    RandomGenerator random = context.getRandom();
    long nowMillis = context.simulation().getTimeMillis();
    if (bookedUntilMillis[regionIndex] > nowMillis) {
      return;
    }
    long startMillis = (nowMillis / 1000 + context.drawElement(List.of(1, 5, 50))) * 1000;
    int durationMillis = 1000 * random.nextInt(5, 50);
    bookedUntilMillis[regionIndex] = startMillis + durationMillis;
    long deviationWatts = context.drawElement(List.of(-8000, 8000));
    long watts = sumOwnUse(regionIndex, nowMillis / 1000 / PERIOD_SECONDS) + deviationWatts;
    var request =
        new InstructionRequest(
            "i" + nowMillis,
            nowMillis,
            List.of(REGION_IDS.get(regionIndex)),
            Long.signum(deviationWatts) * PRICE,
            Optional.of(startMillis),
            new int[] {0, durationMillis},
            new long[] {watts, watts});
    api.executeRequest(
        client ->
            client.submitInstruction(
                new DispatchRequest.Submit("operator:test", request, Optional.empty()), _ -> {}));
  }

  private int getRegion(int home, long period) {
    return regionByPeriodByHome.get(home).floorEntry(period).getValue();
  }

  private IntStream streamHomes(int regionIndex, long period) {
    return IntStream.range(0, HOME_COUNT).filter(home -> getRegion(home, period) == regionIndex);
  }

  private long sumOwnUse(int regionIndex, long period) {
    return streamHomes(regionIndex, period).mapToLong(home -> ownUseWatts[home]).sum();
  }

  private void recordEntry(DispatchEntry payload) {
    switch (payload) {
      case Seal seal -> seals.add(seal);
      case BatteryMove move -> {
        for (int i = 0; i < move.batteryIndexes().length; i++) {
          regionByPeriodByHome
              .get(move.batteryIndexes()[i])
              .put(move.effectivePeriod(), move.regionIndexes()[i]);
        }
      }
      case BatteryRetirement retirement ->
          IntStream.of(retirement.batteryIndexes())
              .forEach(
                  home ->
                      regionByPeriodByHome.get(home).put(retirement.effectivePeriod(), NO_REGION));
      default ->
          payload
              .findInstruction()
              .ifPresent(
                  instruction ->
                      levels.add(
                          new Level(
                              instruction.getRegionIndexes()[0],
                              instruction.getSpan(),
                              instruction.totalWatts()[0])));
    }
  }

  private void startCluster(long seed) {
    var simulation = new Simulation(seed);
    var settings =
        new ClusterSettings(
            "homes",
            1,
            3,
            1,
            3,
            PERIOD_SECONDS,
            2,
            PERIOD_SECONDS,
            Simulation.START_TIME_MILLIS / 1000,
            250,
            15,
            120);
    context =
        new RunContext(
            Scenario.RANDOM_FAULTS,
            simulation,
            new AtomicReference<>(settings),
            Ruleset.LATEST_ALGORITHM_VERSION,
            /* hasHomes= */ true,
            /* changesVoters= */ false,
            new Statistics(),
            /* printsTrace= */ false);
    journals = new CommittedJournals(context);
    journals.addDispatchListener((_, payload) -> recordEntry(payload));
    for (int journalId = 0; journalId < 2; journalId++) {
      JournalIds.getReplicas(settings, journalId)
          .forEach(nodeId -> replicas.add(new ReplicaNode(context, nodeId, journals)));
    }
    var gateways = List.of(new GatewayNode(context, 0), new GatewayNode(context, 1));
    api = new ClientNode(context, NodeId.of(NodeRole.API, 0));
    replicas.forEach(SimulatedNode::restartProcess);
    gateways.forEach(SimulatedNode::restartProcess);
    api.restartProcess();
    runForSeconds(2);
    ownUseWatts = context.getRandom().ints(HOME_COUNT, -1000, 2000).toArray();
    importHomes(IntStream.range(0, HOME_COUNT), home -> 2 * home / FIRST_MOVABLE_HOME % 2);
    runForSeconds(2);
    var eventLoop = new SimulatedEventLoop(simulation);
    for (int home = 0; home < HOME_COUNT; home++) {
      regionByPeriodByHome.add(new TreeMap<>(Map.of(0L, 2 * home / FIRST_MOVABLE_HOME % 2)));
      batteries.add(
          new SteadyHome(
              context,
              gateways,
              eventLoop,
              "b" + home,
              new SteadyHome.Behaviour(ownUseWatts[home], followsSetpoints, stepJoules)));
      batteries.getLast().connect();
    }
  }

  private void importHomes(IntStream homes, IntUnaryOperator regionFinder) {
    var rating =
        new BatteryRating(
            SimulatedBattery.RATED_WATTS,
            SimulatedBattery.RATED_WATTS,
            SimulatedBattery.CAPACITY_WATT_HOURS,
            "");
    List<Row> rows =
        homes
            .filter(home -> !retiredHomes.contains(home))
            .mapToObj(
                home -> new Row("b" + home, REGION_IDS.get(regionFinder.applyAsInt(home)), rating))
            .toList();
    if (!rows.isEmpty()) {
      sendCommand(
          new Append(
              new FleetImportPart(
                  CALLER, context.getRandom().nextLong(), 0, 1, Optional.empty(), true, rows)));
    }
  }

  private void sendCommand(Command command) {
    api.executeRequest(client -> client.sendCommand(command, _ -> {}));
  }

  private void runForSeconds(int durationSeconds) {
    context.simulation().runFor(Duration.ofSeconds(durationSeconds));
  }

  private Collection<Statement> settleLastRevisions(Path store) throws IOException {
    var spool = new RangeSpool(store, 0, List.of());
    for (int journalId = 0; journalId < 2; journalId++) {
      for (Entry entry : journals.getEntries(journalId)) {
        spool.appendEntry(entry);
      }
    }
    var settlement = new StoreSettlement(store, store::resolve, 1);
    var statementByPeriod = new TreeMap<Long, Statement>();
    for (Seal seal : seals) {
      assertTrue(spool.completeNextSeal().isPresent());
      List<Long> periods = new ArrayList<>();
      LongStream.rangeClosed(seal.firstClosedPeriod(), seal.lastClosedPeriod())
          .forEach(periods::add);
      settlement.prepareSeal(seal.number()).revisedPeriods().forEach(periods::add);
      for (long period : periods) {
        statementByPeriod.put(period, settlement.settlePeriod(seal.number(), period).statement());
      }
    }
    return statementByPeriod.values();
  }
}
