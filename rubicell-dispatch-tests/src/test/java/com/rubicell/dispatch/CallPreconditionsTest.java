package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import com.rubicell.dispatch.request.CallerCertificate;
import com.rubicell.dispatch.request.DispatchMessages.DispatchAnswer;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.Accepted;
import com.rubicell.dispatch.request.DispatchReply.Committed;
import com.rubicell.dispatch.request.DispatchReply.Revoked;
import com.rubicell.dispatch.request.DispatchReply.Ticket;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.DispatchRequest.BatteryAction;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.model.dispatch.IdentityRevocation;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.RestrictionParts;
import com.rubicell.model.dispatch.Revocation;
import com.rubicell.protocol.RevocationList;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallPreconditionsTest {
  private static final String CALLER = "operator:former";
  private static final CallerCertificate CERTIFICATE =
      new CallerCertificate(CALLER, "a1", 100, new int[0]);

  private final DispatchFixture fixture = DispatchFixture.createWithFleet(1);

  @Test
  void refusesEveryRequestOfARevokedCertificateButNotOfItsReplacement() {
    fixture.appendEntry(new IdentityRevocation("administrator:test", "operator", "former", 100));
    fixture.restartReplica(fixture.awaitLeader());
    Submit submission = createSubmission("late", Optional.empty());
    for (DispatchRequest request :
        List.of(
            submission,
            createChange(BatteryAction.RETIRE, "north-0"),
            new DispatchRequest.ListRulesets())) {
      assertInstanceOf(Revoked.class, fixture.awaitResult(startRequest(request, CERTIFICATE)));
    }
    assertEquals(List.of(), fixture.listEvents());
    assertInstanceOf(
        Accepted.class,
        fixture.awaitResult(
            startRequest(submission, new CallerCertificate(CALLER, "b2", 101, new int[0]))));
  }

  @Test
  void refusesTheRenewalOfARevokedCertificateButNotOfItsSibling() {
    BigInteger generationStep = BigInteger.ONE.shiftLeft(RevocationList.RENEWAL_RANDOM_BIT_COUNT);
    BigInteger revoked = BigInteger.ONE.shiftLeft(126).add(BigInteger.TWO);
    fixture.appendEntry(new Revocation("administrator:test", revoked.toString(16)));
    String renewal = revoked.add(generationStep).toString(16);
    var query = new DispatchRequest.ListRulesets();

    assertInstanceOf(
        Revoked.class,
        fixture.awaitResult(
            startRequest(query, new CallerCertificate(CALLER, renewal, 100, new int[] {2}))));
    assertInstanceOf(
        DispatchReply.Rulesets.class,
        fixture.awaitResult(
            startRequest(query, new CallerCertificate(CALLER, renewal, 100, new int[] {3}))));
  }

  @Test
  void refusesAnInstructionThatWasHeldDuringTheRevocation() {
    Submit accepted = createSubmission("accepted", Optional.empty());
    fixture.awaitResult(startRequest(accepted, CERTIFICATE));
    var heldReply = startRequest(createSubmission("held", Optional.of("absent")), CERTIFICATE);
    fixture.runForMillis(100);
    fixture.appendEntry(new Revocation("administrator:test", CERTIFICATE.serialNumber()));
    assertInstanceOf(Revoked.class, fixture.awaitResult(heldReply));
    assertInstanceOf(Accepted.class, fixture.awaitResult(startRequest(accepted, CERTIFICATE)));
  }

  @Test
  void doesNotRefuseTheResendOfACommittedChangeAsRevoked() {
    var dropsAnswers = new AtomicBoolean(true);
    fixture
        .simulation
        .getNetwork()
        .addFilter((_, _, message) -> !(message instanceof DispatchAnswer && dropsAnswers.get()));
    var reply = new CompletableFuture<Optional<DispatchReply>>();
    fixture.client.sendRequest(
        "",
        new DispatchRequest.Append(new Revocation(CALLER, CERTIFICATE.serialNumber())),
        Optional.of(CERTIFICATE),
        Optional.empty(),
        reply::complete);
    fixture.runForMillis(50);
    var laterReply = new CompletableFuture<Optional<DispatchReply>>();
    fixture.client.sendRequest(
        "",
        createChange(BatteryAction.RETIRE, "north-0"),
        Optional.of(CERTIFICATE),
        Optional.of(Ticket.NONE),
        laterReply::complete);
    fixture.restartReplica(fixture.awaitLeader());
    dropsAnswers.set(false);

    assertEquals(Optional.empty(), fixture.awaitResult(reply));
    assertEquals(Optional.of(new Revoked()), fixture.awaitResult(laterReply));
  }

  @Test
  void doesNotRunADelayedChangeAfterALaterConflictingOne() {
    DispatchRequest inclusion = createChange(BatteryAction.INCLUDE, "north-0");
    DispatchRequest unrelated = createChange(BatteryAction.EXCLUDE, "north-1");
    DispatchRequest exclusion = createChange(BatteryAction.EXCLUDE, "north-0");
    Ticket inclusionTicket = fetchTicket(inclusion);
    Ticket unrelatedTicket = fetchTicket(unrelated);
    assertInstanceOf(Committed.class, sendChange(exclusion, fetchTicket(exclusion)));

    Ticket newTicket = assertInstanceOf(Ticket.class, sendChange(inclusion, inclusionTicket));
    assertInstanceOf(Committed.class, sendChange(unrelated, unrelatedTicket));
    assertEquals(2, fixture.listRegions().getFirst().excludedCount());
    assertInstanceOf(Committed.class, sendChange(inclusion, newTicket));
    assertEquals(1, fixture.listRegions().getFirst().excludedCount());
  }

  @Test
  void doesNotRunADelayedChangeOfRestrictionsAfterALaterOneOfAnotherSize() {
    List<String> ids = IntStream.range(0, 1_000).mapToObj(i -> "limit-" + i).toList();
    var small = new DispatchRequest.Append(new RestrictionEnd(CALLER, ids.subList(0, 1)));
    var large =
        new DispatchRequest.Append(RestrictionParts.divideEnd(new RestrictionEnd(CALLER, ids)));
    for (var pair : List.of(List.of(small, large), List.of(large, small), List.of(large, large))) {
      Ticket delayedTicket = fetchTicket(pair.getFirst());
      assertInstanceOf(
          DispatchReply.Rejected.class, sendChange(pair.getLast(), fetchTicket(pair.getLast())));
      assertInstanceOf(Ticket.class, sendChange(pair.getFirst(), delayedTicket));
    }
  }

  @Test
  void replacesTheTicketOfAnEarlierTerm() {
    DispatchRequest exclusion = createChange(BatteryAction.EXCLUDE, "north-0");
    Ticket ticket = fetchTicket(exclusion);
    fixture.restartReplica(fixture.awaitLeader());
    assertInstanceOf(Ticket.class, sendChange(exclusion, ticket));
    assertEquals(0, fixture.listRegions().getFirst().excludedCount());
  }

  private Submit createSubmission(String instructionId, Optional<String> afterId) {
    return new Submit(CALLER, fixture.createRequest(instructionId, 5_000, "north"), afterId, 2_000);
  }

  private static DispatchRequest createChange(BatteryAction action, String batteryId) {
    return new DispatchRequest.ChangeBatteries(CALLER, action, List.of(batteryId));
  }

  private CompletableFuture<DispatchReply> startRequest(
      DispatchRequest request, CallerCertificate certificate) {
    var reply = new CompletableFuture<Optional<DispatchReply>>();
    fixture.client.sendRequest(
        "", request, Optional.of(certificate), Optional.empty(), reply::complete);
    return reply.thenApply(Optional::orElseThrow);
  }

  private Ticket fetchTicket(DispatchRequest change) {
    return assertInstanceOf(Ticket.class, sendChange(change, Ticket.NONE));
  }

  private DispatchReply sendChange(DispatchRequest change, Ticket ticket) {
    var reply = new CompletableFuture<Optional<DispatchReply>>();
    fixture.client.sendRequest("", change, Optional.empty(), Optional.of(ticket), reply::complete);
    return fixture.awaitResult(reply).orElseThrow();
  }
}
