package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.Committed;
import com.rubicell.dispatch.request.DispatchReply.Imported;
import com.rubicell.dispatch.request.DispatchReply.Rejected;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.RevocationFollower;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.FleetImportPart.Row;
import com.rubicell.model.dispatch.IdentityRevocation;
import com.rubicell.model.dispatch.Revocation;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.ShardAddition;
import com.rubicell.model.dispatch.ShardRebalance;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.settlement.Ruleset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdministrationTest {
  private static final String CALLER = "administrator:test";

  private final DispatchFixture fixture = DispatchFixture.createWithFleet(3);

  @Test
  void importsNothingIfLaterPartConflicts() {
    assertInstanceOf(
        Committed.class,
        fixture.appendEntry(createPart(1, 0, 2, DispatchFixture.createRows("east", 5))));
    Rejected rejected =
        assertInstanceOf(
            Rejected.class,
            fixture.appendEntry(
                createPart(
                    1,
                    1,
                    2,
                    List.of(
                        new Row("north-1", "south", DispatchFixture.RATING),
                        new Row("new", "North", DispatchFixture.RATING)))));
    assertEquals(
        List.of("north-1", "new"),
        rejected.batteryErrors().stream().map(DispatchReply.BatteryError::batteryId).toList());
    assertEquals(List.of(10, 10), countBatteries());
    assertEquals(
        new Imported(12, 2, 0, 0),
        fixture.importRows(DispatchFixture.createRows("north", 12), false));
    assertEquals(List.of(12, 10), countBatteries());
  }

  @Test
  void rejectsImportThatAnotherReplaced() {
    fixture.appendEntry(createPart(1, 0, 2, DispatchFixture.createRows("east", 5)));
    fixture.importRows(DispatchFixture.createRows("west", 3), false);
    assertInstanceOf(
        Rejected.class,
        fixture.appendEntry(createPart(1, 1, 2, DispatchFixture.createRows("centre", 5))));
    assertEquals(List.of(10, 10, 3), countBatteries());
  }

  @Test
  void completesImportAfterLeaderCrash() {
    for (int i = 0; i < 4; i++) {
      fixture.appendEntry(createPart(1, i, 5, DispatchFixture.createRows("r" + i, 100)));
    }
    var result =
        fixture.startCommand(
            fixture.client,
            new DispatchRequest.Append(createPart(1, 4, 5, DispatchFixture.createRows("r4", 100))));
    DispatchFixture.Replica leader = fixture.awaitLeader();
    fixture.simulation.runUntil(
        () -> leader.stateMachine().getBatteryCount() == 220, Duration.ofSeconds(5));
    leader.environment().crash();
    assertEquals(Optional.of(new Imported(500, 500, 0, 0)), fixture.awaitResult(result));
    assertEquals(List.of(10, 10, 100, 100, 100, 100, 100), countBatteries());
  }

  @Test
  void slowsAnImportDuringABurstOfInstructionsWithoutStoppingIt() {
    for (int i = 0; i < 9; i++) {
      fixture.appendEntry(createPart(1, i, 10, DispatchFixture.createRows("r" + i, 100)));
    }
    var result =
        fixture.startCommand(
            fixture.client,
            new DispatchRequest.Append(
                createPart(1, 9, 10, DispatchFixture.createRows("r9", 100))));
    DispatchFixture.Replica leader = fixture.awaitLeader();
    int initialCount = leader.stateMachine().getBatteryCount();
    for (int i = 0; i < 200; i++) {
      var _ =
          fixture.startSubmission(
              fixture.createRequest("burst-" + i, 0, "north"), Optional.empty());
      fixture.simulation.runFor(Duration.ofMillis(2));
    }
    int stepCount = (leader.stateMachine().getBatteryCount() - initialCount) / 100;
    assertTrue(stepCount >= 2 && stepCount <= 5, "steps in 400 ms: " + stepCount);
    assertEquals(Optional.of(new Imported(1000, 1000, 0, 0)), fixture.awaitResult(result));
  }

  @Test
  void answersNoCommandFromDeposedLeader() {
    DispatchClient otherClient = fixture.startClient(NodeId.of(NodeRole.API, 1));
    DispatchFixture.Replica deposed = fixture.awaitLeader();
    List<NodeId> others =
        DispatchFixture.SETTINGS.getDispatchReplicas().stream()
            .filter(nodeId -> !nodeId.equals(deposed.environment().getNodeId()))
            .toList();
    others.forEach(
        nodeId -> {
          fixture.simulation.getNetwork().blockLink(nodeId, deposed.environment().getNodeId());
          fixture.simulation.getNetwork().blockLink(nodeId, DispatchFixture.API);
        });
    var result =
        fixture.startCommand(
            fixture.client,
            new DispatchRequest.ChangeBatteries(
                CALLER, DispatchRequest.BatteryAction.EXCLUDE, List.of("east-0")));
    fixture.awaitResult(
        fixture.startCommand(
            otherClient,
            new DispatchRequest.Append(
                createPart(1, 0, 1, DispatchFixture.createRows("east", 1)))));
    assertEquals(Optional.empty(), fixture.awaitResult(result));
  }

  @Test
  void movesAndRetiresAtPeriodBoundary() {
    var rating = new BatteryRating(1, 2, 3, "hub");
    assertEquals(
        new Imported(1, 0, 1, 1),
        fixture.importRows(List.of(new Row("north-0", "south", rating)), true));
    var retireCommand =
        new DispatchRequest.ChangeBatteries(
            CALLER, DispatchRequest.BatteryAction.RETIRE, List.of("north-1"));
    Committed retirement = assertInstanceOf(Committed.class, fixture.runCommand(retireCommand));
    assertEquals(Optional.of(getCurrentPeriod() + 1), retirement.effectivePeriod());
    assertEquals(rating, findBattery("north-0").rating());
    assertEquals(List.of(10, 10), countBatteries());
    fixture.runForMillis(
        (getCurrentPeriod() + 1) * DispatchFixture.PERIOD_SECONDS * 1000
            + 100
            - fixture.simulation.getTimeMillis());
    assertEquals(List.of(8, 11), countBatteries());
    assertTrue(findBattery("north-1").retired());
    assertEquals(
        retirement.effectivePeriod(),
        assertInstanceOf(Committed.class, fixture.runCommand(retireCommand)).effectivePeriod());
    assertInstanceOf(
        Rejected.class, fixture.importRows(List.of(new Row("north-1", "north", rating)), true));
  }

  @Test
  void changesNoBatteryIfOneIsUnknown() {
    assertInstanceOf(
        Rejected.class,
        fixture.runCommand(
            new DispatchRequest.ChangeBatteries(
                CALLER, DispatchRequest.BatteryAction.EXCLUDE, List.of("north-1", "absent"))));
    assertFalse(findBattery("north-1").excluded());
  }

  @Test
  void enrolsNewBatteriesInAddedShard() {
    assertInstanceOf(Rejected.class, fixture.appendEntry(new ShardAddition(CALLER, 3)));
    assertInstanceOf(Committed.class, fixture.appendEntry(new ShardAddition(CALLER, 2)));
    assertInstanceOf(Committed.class, fixture.appendEntry(new ShardAddition(CALLER, 2)));
    fixture.importRows(DispatchFixture.createRows("east", 3), false);
    assertEquals(2, findBattery("east-2").shard());
    assertEquals(
        3,
        fixture
            .runQuery(new DispatchRequest.GetFleet(1), DispatchReply.FleetStatus.class)
            .shardCount());
  }

  @Test
  void rebalancesTheBatteriesThatAreNotRetiredFromAPeriodBoundary() {
    List<String> retiredIds = IntStream.range(0, 8).mapToObj(index -> "north-" + index).toList();
    var retirement =
        new DispatchRequest.ChangeBatteries(
            CALLER, DispatchRequest.BatteryAction.RETIRE, retiredIds);
    runUntilEffective(assertInstanceOf(Committed.class, fixture.runCommand(retirement)));
    fixture.appendEntry(new ShardAddition(CALLER, 2));
    List<Integer> enrolledShards = listActiveShards();

    Committed rebalance =
        assertInstanceOf(
            Committed.class, fixture.appendEntry(ShardRebalance.createProposal(CALLER)));

    assertEquals(Optional.of(getCurrentPeriod() + 1), rebalance.effectivePeriod());
    assertEquals(enrolledShards, listActiveShards());
    runUntilEffective(rebalance);
    fixture.getReplicas().forEach(fixture::restartReplica);
    fixture.awaitLeader();
    assertEquals(List.of(0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2), listActiveShards());
    assertEquals(
        rebalance.effectivePeriod(),
        assertInstanceOf(
                Committed.class, fixture.appendEntry(ShardRebalance.createProposal(CALLER)))
            .effectivePeriod());
    fixture.importRows(DispatchFixture.createRows("east", 3), false);
    assertEquals(
        List.of(0, 1, 2),
        IntStream.range(0, 3).mapToObj(index -> findBattery("east-" + index).shard()).toList());
  }

  @Test
  void refusesRulesetForPeriodThatHasBegun() {
    byte[] json = Ruleset.createDefault(10).toCanonicalJson();
    assertInstanceOf(
        Rejected.class, fixture.appendEntry(new RulesetEntry(CALLER, getCurrentPeriod(), json)));
    assertInstanceOf(
        Rejected.class,
        fixture.appendEntry(
            new RulesetEntry(CALLER, getCurrentPeriod() + 1, Arrays.copyOf(json, 9))));
    var entry = new RulesetEntry(CALLER, DispatchRequest.Append.NEXT_PERIOD, json);
    Committed committed = assertInstanceOf(Committed.class, fixture.appendEntry(entry));
    assertEquals(Optional.of(getCurrentPeriod() + 1), committed.effectivePeriod());
    assertEquals(committed, fixture.appendEntry(entry));
  }

  @Test
  void reportsOriginalPeriodForRulesetRepeatedAfterBoundary() {
    var entry =
        new RulesetEntry(
            CALLER,
            DispatchRequest.Append.NEXT_PERIOD,
            Ruleset.createDefault(10).toCanonicalJson());
    Committed committed = assertInstanceOf(Committed.class, fixture.appendEntry(entry));
    fixture.runForMillis(DispatchFixture.PERIOD_SECONDS * 1000);
    assertEquals(committed, fixture.appendEntry(entry));
  }

  @Test
  void journalsOneDigestForEachRevisionAndOnlyFromSettlers() {
    DispatchClient settler = fixture.startClient(NodeId.of(NodeRole.SETTLER, 0));
    var digest = new DispatchRequest.Append(new StatementDigest(7, 0, 1, Digest.ZERO));
    assertInstanceOf(Rejected.class, fixture.runCommand(digest));
    var first = fixture.startCommand(settler, digest);
    var second = fixture.startCommand(settler, digest);
    assertEquals(fixture.awaitResult(first), fixture.awaitResult(second));
    var other =
        new DispatchRequest.Append(new StatementDigest(7, 0, 1, Digest.compute(new byte[0])));
    assertInstanceOf(
        Rejected.class, fixture.awaitResult(fixture.startCommand(settler, other)).orElseThrow());
    assertEquals(1, fixture.listEvents().size());
  }

  @Test
  void passesEachRevocationToRunningAndNewNodesOnceAndInPages() {
    List<Integer> pageSizes = new ArrayList<>();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                !(message instanceof RevocationFollower.RevocationPage page)
                    || pageSizes.add(page.keys().size()));
    List<String> runningKeys = followRevocations(1);
    List<String> expectedKeys = new ArrayList<>();
    for (int index = 0; index < 1_100; index++) {
      fixture.appendEntry(new Revocation(CALLER, "a" + index));
      expectedKeys.add("a" + index);
    }
    List<String> newKeys = followRevocations(2);
    fixture.runForMillis(1_000);
    assertEquals(1_024, Collections.max(pageSizes));

    pageSizes.clear();
    fixture.appendEntry(new Revocation(CALLER, "a1"));
    fixture.appendEntry(new IdentityRevocation(CALLER, "operator", "room", 5));
    expectedKeys.add("operator:room@5");
    fixture.runForMillis(1_000);
    assertEquals(List.of(1, 1), pageSizes);
    assertEquals(expectedKeys, runningKeys);
    assertEquals(expectedKeys, newKeys);
  }

  @Test
  void expiresTheRevocationsOfAnApiNodeOnlyWhileItIsCutOff() {
    var isCutOff = new AtomicBoolean();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                !(isCutOff.get() && message instanceof RevocationFollower.RevocationPage));
    var environment = fixture.simulation.startNode(NodeId.of(NodeRole.API, 2));
    var follower =
        new RevocationFollower(
            environment, new LeaderTracker(environment, DispatchFixture.SETTINGS), _ -> {});
    assertFalse(follower.isCurrent());
    fixture.runForMillis(70_000);
    assertTrue(follower.isCurrent());

    isCutOff.set(true);
    fixture.runForMillis(58_000);
    assertTrue(follower.isCurrent());
    fixture.runForMillis(2_000);
    assertFalse(follower.isCurrent());

    isCutOff.set(false);
    fixture.runForMillis(200);
    assertTrue(follower.isCurrent());
  }

  private List<String> followRevocations(int gatewayIndex) {
    List<String> keys = new ArrayList<>();
    var environment = fixture.simulation.startNode(NodeId.of(NodeRole.GATEWAY, gatewayIndex));
    var _ =
        new RevocationFollower(
            environment, new LeaderTracker(environment, DispatchFixture.SETTINGS), keys::add);
    return keys;
  }

  private static FleetImportPart createPart(
      long importId, int partIndex, int partCount, List<Row> rows) {
    return new FleetImportPart(
        CALLER, importId, partIndex, partCount, Optional.empty(), false, rows);
  }

  private long getCurrentPeriod() {
    return fixture.simulation.getTimeMillis() / 1000 / DispatchFixture.PERIOD_SECONDS;
  }

  private List<Integer> countBatteries() {
    return fixture.listRegions().stream().map(DispatchReply.RegionStatus::countBatteries).toList();
  }

  private void runUntilEffective(Committed change) {
    long startMillis =
        change.effectivePeriod().orElseThrow() * DispatchFixture.PERIOD_SECONDS * 1000;
    fixture.runForMillis(startMillis + 2000 - fixture.simulation.getTimeMillis());
  }

  private List<Integer> listActiveShards() {
    return IntStream.range(8, 20)
        .mapToObj(index -> findBattery((index < 10 ? "north-" : "south-") + index % 10).shard())
        .toList();
  }

  private DispatchReply.BatteryStatus findBattery(String batteryId) {
    return fixture
        .runQuery(
            new DispatchRequest.FindBatteries(List.of(batteryId)), DispatchReply.Batteries.class)
        .batteries()
        .getFirst();
  }
}
