package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.DispatchRequest.BatteryAction;
import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.BatteryMove;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BatteryRetirement;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.FleetImportPart.Row;
import com.rubicell.model.dispatch.Revocation;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.ShardAddition;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.CarriedState;
import com.rubicell.settlement.Ruleset;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** No sequence of commands may make a replica or settlement fail to apply the journal. */
class CommandSequenceTest {
  private static final String CALLER = "administrator:test";
  private static final List<String> REGION_IDS = List.of("north", "south", "east", "west");
  private static final long PERIOD_MILLIS = DispatchFixture.PERIOD_SECONDS * 1000L;

  @Test
  void doesNotMoveABatteryThatWasRetiredWhileItsRowWasStaged() {
    DispatchFixture fixture = DispatchFixture.createWithFleet(1);
    fixture.appendEntry(
        createPart(1, 0, 2, List.of(new Row("north-0", "south", DispatchFixture.RATING))));
    fixture.runCommand(createChange(BatteryAction.RETIRE, List.of("north-0")));
    assertEquals(
        new DispatchReply.Imported(2, 1, 0, 0),
        fixture.appendEntry(createPart(1, 1, 2, DispatchFixture.createRows("east", 1))));
    fixture.runForMillis(2 * PERIOD_MILLIS);
    assertEquals(List.of(9, 10, 1), countBatteries(fixture));
  }

  @Test
  void appliesAJournalThatMovesARetiredBattery() {
    DispatchFixture fixture = DispatchFixture.createWithFleet(1);
    JournalReplica journal = fixture.awaitLeader().journal();
    long timeMillis = journal.getNextEntryTimeMillis();
    long period = timeMillis / PERIOD_MILLIS + 1;
    for (DispatchEntry entry :
        List.of(
            new BatteryRetirement(CALLER, period, new int[] {0}),
            new BatteryMove(CALLER, period, List.of(), new int[] {0, 1}, new int[] {1, 1}))) {
      journal.append(entry.getType(), entry.getHeaderPeriod(), timeMillis, entry.encode());
    }
    fixture.runForMillis(2 * PERIOD_MILLIS);
    assertEquals(List.of(8, 11), countBatteries(fixture));
    assertInstanceOf(
        DispatchReply.Rejected.class,
        fixture.importRows(DispatchFixture.createRows("north", 1), true));
  }

  static LongStream streamSeeds() {
    return LongStream.range(0, Long.getLong("commandSequence.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void appliesEveryRandomSequence(long seed) {
    DispatchFixture fixture = DispatchFixture.createWithFleet(seed);
    var sender = new RandomCommandSender(fixture, new SplittableRandom(seed));
    for (int step = 0; step < 120; step++) {
      sender.runStep();
    }
    fixture.runForMillis(PERIOD_MILLIS + 5_000);

    int activeCount =
        fixture.awaitLeader().stateMachine().getBatteryCount() - sender.retiredIds.size();
    assertEquals(activeCount, countBatteries(fixture).stream().mapToInt(count -> count).sum());
    var registry = new com.rubicell.settlement.Registry();
    var carriedState = new CarriedState();
    for (Entry entry : fixture.readEntries()) {
      carriedState.apply(entry);
      if (carriedState.isRegistryEntry(entry.header().type())) {
        registry.applyPayload(entry.header(), DispatchEntry.decode(entry).orElseThrow());
      }
    }
    assertEquals(fixture.listRegions().size(), registry.getRegionCount());
    // Replicas that restarted from a snapshot reach the state of those that applied every entry.
    fixture.simulation.runUntil(
        () ->
            fixture.getReplicas().stream()
                    .map(replica -> Digest.compute(replica.stateMachine().captureSnapshot().get()))
                    .distinct()
                    .count()
                == 1,
        Duration.ofSeconds(2));
  }

  /** Interleaves the parts of imports with other commands, instructions, restarts and periods. */
  private static final class RandomCommandSender {
    private final DispatchFixture fixture;
    private final SplittableRandom random;
    private final ArrayDeque<FleetImportPart> unsentParts = new ArrayDeque<>();
    private final Set<String> retiredIds = new TreeSet<>();

    RandomCommandSender(DispatchFixture fixture, SplittableRandom random) {
      this.fixture = fixture;
      this.random = random;
    }

    void runStep() {
      long period = fixture.simulation.getTimeMillis() / PERIOD_MILLIS + random.nextInt(-1, 3);
      switch (random.nextInt(20)) {
        case 0, 1 -> changeBattery(BatteryAction.RETIRE);
        case 2 -> changeBattery(BatteryAction.EXCLUDE);
        case 3 -> changeBattery(BatteryAction.INCLUDE);
        case 4 -> fixture.runForMillis(random.nextLong(PERIOD_MILLIS));
        case 5 -> fixture.appendEntry(new ShardAddition(CALLER, random.nextInt(1, 5)));
        case 6 ->
            fixture.appendEntry(
                new RulesetEntry(
                    CALLER,
                    period,
                    Ruleset.createDefault(5 * random.nextInt(1, 5)).toCanonicalJson()));
        case 7 -> fixture.appendEntry(new Revocation(CALLER, "a" + random.nextInt(3)));
        case 8, 9 ->
            fixture.submitRequest(
                fixture.createRequest(
                    "i" + random.nextLong(), random.nextLong(-20_000, 20_000), selectRegionId()));
        case 10 -> fixture.restartReplica(fixture.getReplicas().get(random.nextInt(3)));
        default -> sendImportPart();
      }
    }

    private void changeBattery(BatteryAction action) {
      String batteryId = selectBatteryId();
      if (fixture.runCommand(createChange(action, List.of(batteryId)))
              instanceof DispatchReply.Committed
          && action == BatteryAction.RETIRE) {
        retiredIds.add(batteryId);
      }
    }

    private void sendImportPart() {
      if (unsentParts.isEmpty() || random.nextInt(20) == 0) {
        long importId = random.nextLong();
        int partCount = random.nextInt(1, 5);
        for (int index = partCount - 1; index >= 0; index--) {
          unsentParts.addFirst(createPart(importId, index, partCount, createRows()));
        }
      }
      fixture.appendEntry(unsentParts.remove());
    }

    private List<Row> createRows() {
      return Stream.generate(this::selectBatteryId)
          .filter(batteryId -> !retiredIds.contains(batteryId))
          .limit(random.nextInt(1, 30))
          .distinct()
          .map(
              batteryId ->
                  new Row(
                      batteryId,
                      selectRegionId(),
                      new BatteryRating(
                          selectLimit(), selectLimit(), Math.max(1, selectLimit()), "")))
          .toList();
    }

    private int selectLimit() {
      return List.of(0, 1, 5_000, 5_000, BatteryRating.MAX_VALUE).get(random.nextInt(5));
    }

    private String selectRegionId() {
      return REGION_IDS.get(random.nextInt(REGION_IDS.size()));
    }

    private String selectBatteryId() {
      return selectRegionId() + "-" + random.nextInt(10);
    }
  }

  private static FleetImportPart createPart(
      long importId, int partIndex, int partCount, List<Row> rows) {
    return new FleetImportPart(
        CALLER, importId, partIndex, partCount, Optional.empty(), true, rows);
  }

  private static DispatchRequest.Command createChange(
      BatteryAction action, List<String> batteryIds) {
    return new DispatchRequest.ChangeBatteries(CALLER, action, batteryIds);
  }

  private static List<Integer> countBatteries(DispatchFixture fixture) {
    return fixture.listRegions().stream().map(DispatchReply.RegionStatus::countBatteries).toList();
  }
}
