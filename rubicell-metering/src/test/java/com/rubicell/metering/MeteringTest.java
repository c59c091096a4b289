package com.rubicell.metering;

import static com.rubicell.metering.MeteringFixture.PERIOD_SECONDS;
import static com.rubicell.metering.MeteringFixture.START_SECOND;
import static com.rubicell.metering.MeteringFixture.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.ClientMessages.LeaderWatch;
import com.rubicell.journal.EntryHeader;
import com.rubicell.metering.MeteringFixture.Reading;
import com.rubicell.metering.UploadStatistics.BatteryCount;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Lane;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.NetworkConditions;
import com.rubicell.testkit.SimulatedEnvironment;
import com.rubicell.testkit.SimulatedNetwork;
import com.rubicell.testkit.SimulatedNetwork.MessageFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MeteringTest {
  private final MeteringFixture fixture = new MeteringFixture();
  private final SimulatedNetwork network = fixture.simulation.getNetwork();

  @Test
  void firstCommittedValueStandsWhenReadingsAreResentInReverse() {
    List<Reading> original = createReadings(0, START_SECOND - 60, 60);
    fixture.commitReadings(original);
    List<Reading> resent = new ArrayList<>(original.reversed());
    resent.set(30, new Reading(0, resent.get(30).second(), 4999));
    fixture.commitReadings(resent);

    assertEquals(original, fixture.readJournal(0));
    assertEquals(
        List.of(new BatteryCount(0, 60)), fixture.uploader.getStatistics().mostDuplicates());
  }

  @Test
  void sendsALateReadingToTheShardOfItsOwnSecond() {
    List<Reading> earlier = createReadings(0, START_SECOND - 60, 20);
    fixture.commitReadings(earlier);
    fixture.shardMap =
        ShardMap.EMPTY.withAssignment(new ShardMap.Assignment(START_SECOND - 30, new int[] {0, 1}));
    List<Reading> all = createReadings(0, START_SECOND - 60, 60);
    fixture.commitReadings(all);
    fixture.commitReadings(all);

    assertEquals(all.subList(0, 30), fixture.readJournal(0));
    assertEquals(all.subList(30, 60), fixture.readJournal(1));
  }

  @Test
  void leaderIgnoresAResendOfAnUnansweredUpload() {
    NodeId leader = fixture.waitForLeader(0);
    SimulatedEnvironment gateway = fixture.simulation.startNode(NodeId.of(NodeRole.GATEWAY, 1));
    var answers = new ArrayList<UploadCommitted>();
    gateway.registerHandler(
        UploadCommitted.class, Set.of(NodeRole.METERING), (_, answer) -> answers.add(answer));
    var columns = new ReadingColumns();
    columns.addReading(0, START_SECOND, 1, 0);
    ReadingUpload upload = columns.createUpload(7, /* backlog= */ false, new long[0]);

    gateway.send(leader, upload);
    gateway.send(leader, upload);
    fixture.simulation.runFor(Duration.ofSeconds(1));
    assertEquals(1, answers.size());

    gateway.send(leader, upload);
    fixture.simulation.runFor(Duration.ofSeconds(1));
    assertEquals(
        List.of(0, 1), answers.stream().map(answer -> answer.duplicateRows().length).toList());
  }

  @Test
  void gatewayWatchesFollowersRarelyUntilTheLeaderIsSilent() {
    fixture.commitReadings(createReadings(0, START_SECOND, 1));
    NodeId leader = fixture.waitForLeader(0);
    NodeId follower = new NodeId(NodeRole.METERING, 0, (leader.index() + 1) % 3);
    var destinations = new ArrayList<NodeId>();
    network.addFilter(
        (_, destination, message) ->
            !(message instanceof LeaderWatch) || destinations.add(destination));

    fixture.simulation.runFor(Duration.ofSeconds(4));

    assertEquals(20, Collections.frequency(destinations, leader));
    assertEquals(5, Collections.frequency(destinations, follower));
    network.blockLink(leader, NodeId.of(NodeRole.GATEWAY, 0));
    fixture.simulation.runFor(Duration.ofMillis(200));
    destinations.clear();
    fixture.simulation.runFor(Duration.ofMillis(600));
    assertEquals(3, Collections.frequency(destinations, follower));
  }

  @Test
  void refusedReadingsBlockNoOther() {
    List<Reading> valid =
        List.of(
            new Reading(0, START_SECOND, -3300 - 36_000),
            new Reading(0, START_SECOND + ReadingValidator.MAX_LEAD_SECONDS, 5500 + 36_000));
    List<Reading> readings =
        new ArrayList<>(
            List.of(
                new Reading(2, START_SECOND + ReadingValidator.MAX_LEAD_SECONDS + 1, 0),
                new Reading(0, MeteringFixture.ENROLLED_SECOND - 1, 0),
                new Reading(0, MeteringFixture.ENROLLED_SECOND, 0),
                new Reading(0, START_SECOND, -3301 - 36_000),
                new Reading(0, START_SECOND, Integer.MIN_VALUE)));
    readings.addAll(valid);
    fixture.commitReadings(readings);

    assertEquals(
        List.of(
            "in_future",
            "before_enrolment",
            "past_correction_horizon",
            "exceeds_rating",
            "exceeds_rating"),
        fixture.refusals.stream().map(ReadingRefusal::getLabel).toList());
    assertEquals(valid, fixture.readJournal(0));
  }

  @Test
  void acceptsReadingsOfRetiredBatteryUntilItsRetirement() {
    var lastValid = new Reading(MeteringFixture.RETIRED_BATTERY_INDEX, START_SECOND - 1, 7);
    fixture.commitReadings(
        List.of(new Reading(MeteringFixture.RETIRED_BATTERY_INDEX, START_SECOND, 7), lastValid));

    assertEquals(List.of(ReadingRefusal.AFTER_RETIREMENT), fixture.refusals);
    assertEquals(List.of(lastValid), fixture.readJournal(0));
  }

  @Test
  void acknowledgesNeitherOriginalNorDuplicateWithoutMajority() {
    fixture.commitReadings(createReadings(0, START_SECOND - 9, 1));
    MessageFilter noReplication = (source, destination, _) -> source.role() != destination.role();
    network.addFilter(noReplication);
    fixture.submitReadings(true, createReadings(0, START_SECOND, 1));
    fixture.simulation.runFor(Duration.ofMillis(150));
    long duplicateToken = fixture.submitReadings(true, createReadings(0, START_SECOND, 1));
    fixture.simulation.runFor(Duration.ofSeconds(5));
    assertEquals(1, fixture.committedTokens.size());

    network.removeFilter(noReplication);
    fixture.waitForCommit(duplicateToken);
    assertEquals(2, fixture.readJournal(0).size());
  }

  @Test
  void newLeaderCommitsResentLiveReadingsWithoutAFullBatchDelay() {
    fixture.commitReadings(createReadings(0, START_SECOND - 1, 1));
    NodeId previousLeader = fixture.waitForLeader(0);
    network.isolateNodes(Set.of(previousLeader));
    long token = fixture.submitReadings(false, createReadings(0, START_SECOND, 1));
    fixture.simulation.runUntil(
        () -> fixture.listLeaders(0).stream().anyMatch(leader -> !leader.equals(previousLeader)),
        TIMEOUT);

    fixture.simulation.runFor(Duration.ofMillis(200));

    assertTrue(fixture.committedTokens.contains(token));
  }

  @Test
  void fullQueueOfUnreachableShardDefersOnlyThatShard() {
    MessageFilter noShard1 =
        (source, destination, _) -> source.role() != NodeRole.GATEWAY || destination.shard() != 1;
    network.addFilter(noShard1);
    long hubToken =
        fixture.submitReadings(
            false, List.of(new Reading(0, START_SECOND, 1), new Reading(1, START_SECOND, 1)));
    int batchSize = ReadingUploader.MAX_QUEUED_READINGS / 8;
    List<Reading> batch = createReadings(1, START_SECOND - batchSize, batchSize);
    for (int queued = 0; queued < ReadingUploader.MAX_QUEUED_READINGS; queued += batchSize) {
      fixture.submitReadings(false, batch);
    }
    assertEquals(1, fixture.deferredCount);
    fixture.commitReadings(
        List.of(new Reading(3, START_SECOND, 1), new Reading(2, START_SECOND, 1)));
    assertEquals(2, fixture.deferredCount);
    assertEquals(2, fixture.readJournal(0).size());
    assertEquals(1, fixture.committedTokens.size());

    network.removeFilter(noShard1);
    fixture.waitForCommit(hubToken);
    fixture.simulation.runUntil(
        () -> fixture.uploader.getStatistics().pendingCount() == 0, TIMEOUT);
    assertEquals(batchSize + 1, fixture.readJournal(1).size());
  }

  @Test
  void countsAStalledShardWhileAnotherCommits() {
    MessageFilter noShard1 =
        (source, destination, _) -> source.role() != NodeRole.GATEWAY || destination.shard() != 1;
    network.addFilter(noShard1);
    long token = fixture.submitReadings(false, List.of(new Reading(1, START_SECOND, 1)));
    fixture.simulation.runUntil(
        () -> fixture.uploader.getStatistics().stalledShardCount() > 0, TIMEOUT);
    fixture.commitReadings(List.of(new Reading(0, START_SECOND, 1)));
    assertEquals(1, fixture.uploader.getStatistics().stalledShardCount());

    network.removeFilter(noShard1);
    fixture.waitForCommit(token);
    assertEquals(0, fixture.uploader.getStatistics().stalledShardCount());
  }

  @Test
  void stalledBacklogUsesCreditAndDelaysNoLiveReading() {
    MessageFilter noBacklog =
        (source, _, message) -> source.role() != NodeRole.GATEWAY || message.getLane() != Lane.BULK;
    network.addFilter(noBacklog);
    long backlogToken = fixture.submitReadings(true, createReadings(0, START_SECOND - 1200, 1200));
    fixture.commitReadings(createReadings(0, START_SECOND, 1));
    assertEquals(
        ReadingUploader.BACKLOG_CREDIT_READINGS - 1200, fixture.uploader.getBacklogCredit(0));

    network.removeFilter(noBacklog);
    fixture.waitForCommit(backlogToken);
    assertEquals(ReadingUploader.BACKLOG_CREDIT_READINGS, fixture.uploader.getBacklogCredit(0));
  }

  @Test
  void deduplicatesAgainstSnapshotAfterEveryReplicaRestarts() {
    network.setConditions(NetworkConditions.FAULTY);
    List<Reading> readings = createReadings(0, START_SECOND - 50_000, 50_000);
    fixture.commitReadings(readings);
    fixture.simulation.runFor(Duration.ofSeconds(2));
    fixture.restartAllReplicas();
    assertTrue(fixture.getReplica(fixture.waitForLeader(0)).getStatus().snapshotIndex() > 0);

    fixture.commitReadings(readings);
    assertEquals(readings.size(), fixture.readJournal(0).size());
  }

  @Test
  void cutListsExactlyThePeriodsSinceThePreviousCut() {
    Environment dispatch = fixture.simulation.startNode(NodeId.of(NodeRole.DISPATCH, 0));
    List<CutResponse> cuts = new ArrayList<>();
    dispatch.registerHandler(
        CutResponse.class, Set.of(NodeRole.METERING), (_, cut) -> cuts.add(cut));
    fixture.commitReadings(createReadings(0, START_SECOND - 600, 601));
    dispatch.send(fixture.waitForLeader(0), new CutRequest(1, 0, START_SECOND));
    fixture.simulation.runUntil(() -> cuts.size() == 1, TIMEOUT);
    fixture.commitReadings(createReadings(0, START_SECOND - 700, 701));
    dispatch.send(
        fixture.waitForLeader(0), new CutRequest(2, cuts.getFirst().index(), START_SECOND));
    fixture.simulation.runUntil(() -> cuts.size() == 2, TIMEOUT);

    long period = START_SECOND / PERIOD_SECONDS;
    assertArrayEquals(new long[] {period - 1, period}, cuts.getFirst().periods());
    assertArrayEquals(new long[] {period - 1}, cuts.getLast().periods());
    EntryHeader lastHeader = fixture.readEntries(0).getLast().header();
    assertEquals(lastHeader.index(), cuts.getLast().index());
    assertEquals(lastHeader.computeHash(), cuts.getLast().entryHash());
  }

  @Test
  void cutIncludesTheEarlyReadingsOfItsPeriodsAfterEveryReplicaRestarts() {
    List<Reading> early = createReadings(0, START_SECOND + 10, 40_000);
    var onTime = new Reading(0, START_SECOND + 10, 4999);
    fixture.lastDueSecond = START_SECOND;
    fixture.commitReadings(early);
    fixture.commitReadings(List.of(new Reading(0, START_SECOND + 11, 4998)));
    fixture.simulation.runFor(Duration.ofSeconds(2));
    fixture.restartAllReplicas();
    assertTrue(fixture.getReplica(fixture.waitForLeader(0)).getStatus().snapshotIndex() > 0);
    fixture.lastDueSecond = onTime.second();
    fixture.commitReadings(List.of(onTime));

    CutResponse cut = requestCut(early.getLast().second());

    List<Reading> expected = new ArrayList<>(early.subList(0, early.size() - 1));
    expected.set(0, onTime);
    assertEquals(expected, fixture.readJournal(0));
    assertEquals(fixture.readEntries(0).getLast().header().index(), cut.index());
  }

  @Test
  void firstBacklogValueReplacesAnEarlyOne() {
    var trueValue = new Reading(0, START_SECOND + 10, 3000);
    fixture.lastDueSecond = START_SECOND;
    fixture.commitReadings(List.of(new Reading(0, trueValue.second(), 0)));
    fixture.lastDueSecond = trueValue.second();

    fixture.waitForCommit(
        fixture.submitReadings(true, List.of(trueValue, new Reading(0, trueValue.second(), 1))));

    requestCut(trueValue.second() + 1);
    assertEquals(List.of(trueValue), fixture.readJournal(0));
  }

  @Test
  void longLeadsLeaveRoomForAShortOne() {
    fillEarlyReadingSet();

    assertEquals(List.of(3000), reportSecondTwice(START_SECOND + 100));
  }

  @Test
  void journalsTheTrueValueOfAnEarlyReadingThatCouldNotWait() {
    fillEarlyReadingSet();
    long second = START_SECOND + 3600;

    assertEquals(List.of(0, 3000), reportSecondTwice(second));
    assertEquals(
        List.of(new Reading(32, second, 0)), fixture.readBatches(0, ReadingBatch::isEarly));
  }

  @Test
  void appendsBothRanksInTheOrderOfTheirArrival() {
    fillEarlyReadingSet();
    var early = new Reading(32, START_SECOND + 3600, 0);
    var trueValue = new Reading(32, early.second(), 3000);
    fixture.submitReadings(false, List.of(early));
    fixture.lastDueSecond = early.second();

    fixture.commitReadings(List.of(trueValue));

    assertEquals(List.of(early, trueValue), fixture.readJournal(0));
  }

  @Test
  void journalsTheFirstValueOfEachRankAfterACutAndARestart() {
    List<Reading> early = createReadings(0, START_SECOND + 10, 40_000);
    long endSecond = early.getLast().second() + 1;
    fixture.lastDueSecond = START_SECOND;
    fixture.commitReadings(early);
    requestCut(endSecond);
    fixture.commitReadings(createReadings(2, START_SECOND - 50_000, 50_000));
    fixture.simulation.runFor(Duration.ofSeconds(2));
    fixture.restartAllReplicas();
    var trueValue = new Reading(0, START_SECOND + 10, 4999);

    fixture.commitReadings(List.of(new Reading(0, START_SECOND + 11, 1)));
    requestCut(endSecond);
    fixture.lastDueSecond = trueValue.second();
    fixture.commitReadings(List.of(trueValue));
    fixture.commitReadings(List.of(new Reading(0, trueValue.second(), 2)));

    assertEquals(early, fixture.readBatches(0, ReadingBatch::isEarly));
    assertEquals(
        List.of(trueValue),
        fixture.readBatches(0, batch -> !batch.isEarly() && batch.getBatteryIndexes()[0] == 0));
  }

  @Test
  void dropsAnEarlyReadingWhoseTrueValueIsPagedOut() {
    var trueValue = new Reading(0, START_SECOND + 10, 4999);
    fixture.lastDueSecond = START_SECOND;
    fixture.commitReadings(List.of(new Reading(0, trueValue.second(), 0)));
    fixture.lastDueSecond = Long.MAX_VALUE;
    List<Reading> readingsWithGaps =
        IntStream.range(0, 100)
            .mapToObj(i -> new Reading(0, trueValue.second() + 2L * i, 4999))
            .toList();
    fixture.commitReadings(readingsWithGaps);

    requestCut(trueValue.second() + 1);

    assertEquals(readingsWithGaps, fixture.readJournal(0));
  }

  @Test
  void appendsShortLeadsBeyondTheirReserveToABatchAtOnce() {
    fillEarlyReadingSet();
    List<Reading> shortLeads = new ArrayList<>();
    for (int battery = 0; battery < EarlyReadingSet.RESERVED_READING_COUNT / 256; battery++) {
      shortLeads.addAll(createReadings(2 * battery, START_SECOND + 40, 256));
    }
    fixture.commitReadings(shortLeads.subList(0, shortLeads.size() / 2));
    fixture.commitReadings(shortLeads.subList(shortLeads.size() / 2, shortLeads.size()));
    List<Reading> excess = createReadings(0, START_SECOND + 39, 1);

    fixture.commitReadings(excess);

    assertEquals(excess, fixture.readJournal(0));
  }

  @Test
  void releasesEarlyReadingsBeforeTheirCutOnlyIfManyWait() {
    List<Reading> early = createReadings(32, START_SECOND + 10, 1);
    fixture.lastDueSecond = START_SECOND;
    fixture.commitReadings(early);
    fixture.simulation.runFor(Duration.ofSeconds(100));
    fixture.commitReadings(createReadings(34, START_SECOND + 3600, 1));
    assertEquals(List.of(), fixture.readJournal(0));

    fillEarlyReadingSet();

    assertTrue(fixture.readJournal(0).containsAll(early));
  }

  @Test
  void appendsEarlyReadingsBeyondTheLimitToABatchAtOnce() {
    fillEarlyReadingSet();
    List<Reading> excess = createReadings(32, START_SECOND + 3600, 1);

    fixture.commitReadings(excess);
    fixture.commitReadings(excess);

    assertEquals(excess, fixture.readJournal(0));

    Reading waiting = createReadings(0, START_SECOND + 3600, 1).getFirst();
    fixture.commitReadings(List.of(new Reading(0, waiting.second(), 4999)));
    assertEquals(excess, fixture.readJournal(0));
    requestCut(waiting.second() + 1);
    assertTrue(fixture.readJournal(0).contains(waiting));
  }

  private void fillEarlyReadingSet() {
    fixture.lastDueSecond = START_SECOND;
    for (int battery = 0; battery < 16; battery++) {
      fixture.commitReadings(
          createReadings(2 * battery, START_SECOND + 3600, EarlyReadingSet.MAX_READING_COUNT / 16));
    }
  }

  /** Reports 0 J early and 3,000 J on time, and returns the values in the reading batches. */
  private List<Integer> reportSecondTwice(long second) {
    fixture.lastDueSecond = START_SECOND;
    fixture.commitReadings(List.of(new Reading(32, second, 0)));
    fixture.lastDueSecond = second;
    fixture.commitReadings(List.of(new Reading(32, second, 3000)));
    return fixture.readJournal(0).stream()
        .filter(reading -> reading.second() == second)
        .map(Reading::energyJoules)
        .toList();
  }

  private CutResponse requestCut(long endSecond) {
    Environment dispatch = fixture.simulation.startNode(NodeId.of(NodeRole.DISPATCH, 0));
    List<CutResponse> cuts = new ArrayList<>();
    dispatch.registerHandler(
        CutResponse.class, Set.of(NodeRole.METERING), (_, cut) -> cuts.add(cut));
    NodeId leader = fixture.waitForLeader(0);
    dispatch.scheduleRepeating(
        Duration.ofMillis(100).toNanos(),
        () -> dispatch.send(leader, new CutRequest(1, 0, endSecond)));
    fixture.simulation.runUntil(() -> !cuts.isEmpty(), TIMEOUT);
    return cuts.getFirst();
  }

  private static List<Reading> createReadings(
      int batteryIndex, long firstSecond, int readingCount) {
    return IntStream.range(0, readingCount)
        .mapToObj(i -> new Reading(batteryIndex, firstSecond + i, i * 997 % 4000))
        .toList();
  }
}
