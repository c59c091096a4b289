package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.Declarations;
import com.rubicell.dispatch.request.DispatchEvent.DeclarationsChanged;
import com.rubicell.dispatch.request.DispatchMessages.DispatchAnswer;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.Span;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Each region can export 50 kW and 70 kWh. */
class DeclarationTest {
  private static final int INTERVAL_SECONDS = (int) (Declarations.INTERVAL_MILLIS / 1000);

  private final BookingFixture fixture = new BookingFixture();
  private final DispatchFixture cluster = fixture.cluster;

  @Test
  void declaresTheOfferOfEachHalfHourAsSoonAsABookingIsAccepted() {
    assertEquals(50_000, fetchNorth().regions().getFirst().exportLimitWatts()[0]);
    bookIntervals("evening", 4, 7, 40_000);
    Declarations declarations = fetchNorth();
    Declarations.Region north = declarations.regions().getFirst();
    assertEquals(0, declarations.startMillis() % Declarations.INTERVAL_MILLIS);
    assertTrue(declarations.startMillis() - fixture.getNowMillis() <= Declarations.INTERVAL_MILLIS);
    // The booking leaves 10 kWh.
    assertEquals(20_000, north.exportLimitWatts()[0]);
    for (int i = 0; i < Declarations.INTERVAL_COUNT; i++) {
      var query =
          new DispatchRequest.GetFleet(
              INTERVAL_SECONDS,
              Optional.of(declarations.startMillis() + i * Declarations.INTERVAL_MILLIS));
      DispatchReply.RegionStatus offer =
          cluster.runQuery(query, DispatchReply.FleetStatus.class).regions().getFirst();
      assertEquals(offer.exportCapacityWatts(), north.exportLimitWatts()[i], "interval " + i);
      assertEquals(offer.importCapacityWatts(), north.importLimitWatts()[i], "interval " + i);
    }
  }

  @Test
  void pacesTheCopiesOfOneAnswerByTheirBytes() {
    fetchNorth();
    // A repeated id makes each answer 3 MB, as 1,000 regions would.
    var query = new DispatchRequest.GetDeclarations(Collections.nCopies(1_000, "north"));
    List<Long> sentMillis = new ArrayList<>();
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof DispatchAnswer(_, Declarations _)) {
                sentMillis.add(fixture.getNowMillis());
              }
              return true;
            });
    List<Optional<Declarations>> answers = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      cluster.client.sendQuery(query, Declarations.class, answers::add);
    }

    cluster.runForMillis(1_500);

    assertEquals(12, answers.stream().filter(Optional::isPresent).count());
    for (int i = 3; i < sentMillis.size(); i++) {
      assertTrue(sentMillis.get(i) - sentMillis.get(i - 3) >= 50, sentMillis::toString);
    }
  }

  @Test
  void declaresTheLeastPowerThatALaterBookingNeeds() {
    bookIntervals("empty", 0, 4, 35_000);
    bookIntervals("charge", 4, 5, -30_000);
    bookIntervals("discharge", 6, 7, 18_000);
    Declarations.Region north = fetchNorth().regions().getFirst();
    assertEquals(0, north.exportLimitWatts()[4]);
    assertEquals(40_000, north.importLimitWatts()[4]);
    // The minimum has a margin of 0.01%.
    assertEquals(-20_003, north.requiredWatts()[4]);
    assertEquals(0, north.requiredWatts()[5]);
    fixture.requireRefused(
        RefusalReason.INSUFFICIENT_CAPACITY, createBooking("low", 4, 5, -19_990, "north"));
    assertEquals(-40_000, fetchAvailableWatts("too-low", -19_990));
    assertEquals(north.requiredWatts()[4], fetchAvailableWatts("opposite", 1_000_000));
    bookIntervals("least", 4, 5, north.requiredWatts()[4]);
  }

  @Test
  void dividesABookingSoThatEachRegionHasItsRequiredPower() {
    bookIntervals("empty", 0, 4, 35_000);
    bookIntervals("charge", 4, 5, -30_000);
    bookIntervals("discharge", 6, 7, 18_000);
    cluster.requireAccepted(createBooking("both", 4, 5, -22_000));
    assertEquals(
        List.of(0L, 0L, 0L),
        fixture.fetchNorthSchedule().spans().stream()
            .map(DispatchReply.ScheduledSpan::missingWattHours)
            .toList());
  }

  @Test
  void computesAFewRegionsAgainForEachQuery() {
    long computedMillis = fetchNorth().regions().getFirst().computedMillis();
    cluster.runForMillis(1_000);
    assertTrue(fetchNorth().regions().getFirst().computedMillis() >= computedMillis + 1_000);
  }

  @Test
  void announcesChangesOnlyAfterAQueryAndAlsoUnderTheNextLeader() {
    cluster.runForMillis(10_000);
    assertEquals(List.of(), listChangedRegions());
    fetchNorth();
    cluster.runForMillis(40_000);
    int eventCount = listChangedRegions().size();
    assertEquals(
        Set.of(0, 1),
        listChangedRegions().stream()
            .flatMap(bits -> bits.stream().boxed())
            .collect(Collectors.toSet()));

    bookIntervals("small", 4, 5, 100);
    cluster.runForMillis(40_000);
    assertEquals(eventCount, listChangedRegions().size());
    bookIntervals("large", 6, 9, 45_000);
    cluster.runForMillis(11_000);
    assertEquals(
        List.of(BitSet.valueOf(new long[] {1})),
        listChangedRegions().subList(eventCount, listChangedRegions().size()));

    cluster.restartReplica(cluster.awaitLeader());
    cluster.runForMillis(20_000);
    eventCount = listChangedRegions().size();
    fixture.cancelInstruction("large");
    cluster.runForMillis(11_000);
    assertEquals(eventCount + 1, listChangedRegions().size());
  }

  @Test
  void announcesTheHalfHourThatEntersTheHorizon() {
    long startMillis = fetchNorth().startMillis();
    cluster.runForMillis(startMillis - fixture.getNowMillis() + 40_000);
    long endMillis = startMillis + Declarations.INTERVAL_MILLIS * (Declarations.INTERVAL_COUNT + 1);
    assertEquals(
        new Span(endMillis - Declarations.INTERVAL_MILLIS, endMillis),
        listChanges().getLast().span());
  }

  @Test
  void namesAnUnknownRegionAndCountsThoseThatAreNotComputedYet() {
    cluster.awaitLeader().environment().setBackgroundDelayNanos(2_500_000_000L);
    Declarations reply =
        cluster.runQuery(
            new DispatchRequest.GetDeclarations(List.of("north", "west")), Declarations.class);
    assertEquals(List.of("west"), reply.unknownRegionIds());
    assertEquals(1, reply.pendingCount());
    assertEquals(0, fetchNorth().pendingCount());
  }

  private long fetchAvailableWatts(String id, long watts) {
    InstructionRequest request = createBooking(id, 4, 5, watts, "north");
    return fixture.requireRefused(RefusalReason.INSUFFICIENT_CAPACITY, request).availableWatts();
  }

  private Declarations fetchNorth() {
    return cluster.runQuery(
        new DispatchRequest.GetDeclarations(List.of("north")), Declarations.class);
  }

  private void bookIntervals(String id, int firstInterval, int endInterval, long watts) {
    cluster.requireAccepted(createBooking(id, firstInterval, endInterval, watts, "north"));
  }

  private InstructionRequest createBooking(
      String id, int firstInterval, int endInterval, long watts, String... regionIds) {
    long startMillis =
        (fixture.getNowMillis() / Declarations.INTERVAL_MILLIS + 1) * Declarations.INTERVAL_MILLIS;
    int second = (int) ((startMillis - fixture.originMillis) / 1000);
    return fixture.createBooking(
        id,
        second + firstInterval * INTERVAL_SECONDS,
        second + endInterval * INTERVAL_SECONDS,
        watts,
        regionIds);
  }

  private List<DeclarationsChanged> listChanges() {
    return cluster.listEvents().stream()
        .map(DispatchReply.EventStatus::event)
        .filter(DeclarationsChanged.class::isInstance)
        .map(DeclarationsChanged.class::cast)
        .toList();
  }

  private List<BitSet> listChangedRegions() {
    return listChanges().stream().map(change -> BitSet.valueOf(change.regionBitmap())).toList();
  }
}
