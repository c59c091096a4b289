package com.rubicell.openadr;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.InstructionResult;
import com.rubicell.client.operator.InstructionStatus;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.ScheduledSpan;
import com.rubicell.model.dispatch.Instruction;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Books a region's effective schedule. The bookings of one value of one event have consecutive ids,
 * so their outcomes tell any instance what was booked, refused or overridden before.
 */
final class RegionReconciler implements Reconciler {
  private static final Logger LOG = LoggerFactory.getLogger(RegionReconciler.class);
  private static final int MAX_ROUND_COUNT = 16;

  /** The refusals that concern the time of a submission, and not its content. */
  private static final Set<String> TRANSIENT_REASONS =
      Set.of("out_of_order", "expired", "issued_in_future");

  private final AdapterConfiguration configuration;
  private final OperatorClient client;
  private final String regionId;
  private final String clientIdPrefix;
  private final Map<String, Refusal> refusalsByIdPrefix = new HashMap<>();

  RegionReconciler(AdapterConfiguration configuration, OperatorClient client, String regionId) {
    this.configuration = configuration;
    this.client = client;
    this.regionId = regionId;
    clientIdPrefix = configuration.getIdPrefix();
  }

  @Override
  public List<Refusal> reconcile(EventSource source, Runnable acceptanceListener)
      throws IOException, InterruptedException {
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      List<ScheduledSpan> spans = client.fetchSchedule(regionId);
      List<Event> events = source.fetchEvents();
      Instant now = Instant.now();
      Map<String, List<Segment>> segments =
          Segment.computeEffectiveSchedule(events, Event.SETPOINT, now).stream()
              .collect(Collectors.groupingBy(this::getIdPrefix));
      refusalsByIdPrefix.keySet().retainAll(segments.keySet());
      BookingPlan plan =
          BookingPlan.compute(
              segments, spans, clientIdPrefix, now, /* reliesOnDisplacement= */ true);
      if (listOpenBookings(plan).isEmpty()) {
        plan =
            BookingPlan.compute(
                segments, spans, clientIdPrefix, now, /* reliesOnDisplacement= */ false);
      }
      List<Segment> bookings = listOpenBookings(plan);
      if (plan.cancelledIds().isEmpty() && bookings.isEmpty()) {
        return Stream.concat(
                refusalsByIdPrefix.values().stream(),
                plan.overridden().stream().map(this::createOverride))
            .distinct()
            .toList();
      }
      for (String id : plan.cancelledIds()) {
        cancelInstruction(id, acceptanceListener);
      }
      for (Segment segment : bookings) {
        bookSegment(segment, acceptanceListener);
      }
    }
    throw new IOException(
        "the schedule of region "
            + regionId
            + " still differs after "
            + MAX_ROUND_COUNT
            + " rounds");
  }

  private List<Segment> listOpenBookings(BookingPlan plan) {
    return plan.bookings().stream()
        .filter(segment -> !refusalsByIdPrefix.containsKey(getIdPrefix(segment)))
        .toList();
  }

  private void bookSegment(Segment segment, Runnable acceptanceListener)
      throws IOException, InterruptedException {
    String idPrefix = getIdPrefix(segment);
    for (int number = 0; !refusalsByIdPrefix.containsKey(idPrefix); number++) {
      String id = idPrefix + number;
      Optional<InstructionStatus> status = number == 0 ? Optional.empty() : client.fetchStatus(id);
      if (status.isEmpty()) {
        InstructionResult result = submitBooking(id, segment);
        if (result.status() == InstructionResult.Status.ACCEPTED) {
          acceptanceListener.run();
          LOG.info(
              "event {}: booked {} W in {} from {} to {} as {}",
              segment.eventId(),
              segment.watts(),
              regionId,
              segment.range().start(),
              segment.range().end(),
              id);
          return;
        }
        if (result.getReason().equals("out_of_order")) {
          // Another caller has a newer view, so the next round reads the schedule again.
          return;
        }
        if (TRANSIENT_REASONS.contains(result.getReason())
            || !result.body().path("final").asBoolean()) {
          throw new IOException("instruction " + id + " was not accepted: " + result.body());
        }
        status = client.fetchStatus(id);
      }
      InstructionStatus earlier =
          status.orElseThrow(() -> new IOException("instruction " + id + " has no outcome"));
      findRefusal(segment, earlier.body())
          .ifPresent(refusal -> refusalsByIdPrefix.put(idPrefix, refusal));
      TimeRange remainder = segment.range().dropBefore(Instant.now().plusSeconds(1));
      if (earlier.listSpans().stream()
          .anyMatch(
              span ->
                  !remainder.intersect(new TimeRange(span.startAt(), span.endAt())).isEmpty())) {
        // Another instance has booked it since the schedule was read.
        return;
      }
    }
  }

  private Optional<Refusal> findRefusal(Segment segment, JsonNode status) {
    String reason = status.path("reason").asText();
    if (status.path("outcome").asText().equals("refused") && !TRANSIENT_REASONS.contains(reason)) {
      return Optional.of(
          new Refusal(
              segment.eventId(),
              Optional.of(segment.source()),
              reason,
              status.path("detail").asText()));
    }
    return isOverridden(status, clientIdPrefix)
        ? Optional.of(createOverride(segment))
        : Optional.empty();
  }

  /** A restore is no caller: it ceases every booking, and asks that each be made again. */
  static boolean isOverridden(JsonNode status, String clientIdPrefix) {
    return Stream.concat(
            status.findValues("ended_by").stream(), status.findValues("cut_by").stream())
        .map(cause -> cause.path("instruction_id").asText())
        .anyMatch(
            id -> !id.startsWith(clientIdPrefix) && !id.startsWith(Instruction.RESTORE_ID_PREFIX));
  }

  private Refusal createOverride(Segment segment) {
    return new Refusal(
        segment.eventId(),
        Optional.of(segment.source()),
        "overridden",
        "another caller's instruction or cease takes precedence in region " + regionId);
  }

  private InstructionResult submitBooking(String id, Segment segment) throws InterruptedException {
    return submitInOrder(
        issuedAt ->
            client.submit(segment.createInstruction(id, issuedAt, regionId, getPrice(segment))));
  }

  /** Two instances may both cancel an instruction. The second cancellation displaces nothing. */
  private void cancelInstruction(String id, Runnable acceptanceListener)
      throws IOException, InterruptedException {
    String cancellationId = clientIdPrefix + "cancel-" + Ids.computeHash(UUID.randomUUID());
    InstructionResult result =
        submitInOrder(issuedAt -> client.cancelInstruction(id, cancellationId, issuedAt));
    if (result.status() == InstructionResult.Status.ACCEPTED) {
      acceptanceListener.run();
      LOG.info("cancelled {} in {}", id, regionId);
    } else if (!result.getReason().equals("out_of_order")) {
      throw new IOException("the cancellation of " + id + " was not accepted: " + result.body());
    }
  }

  private InstructionResult submitInOrder(
      Function<Instant, CompletableFuture<InstructionResult>> submitter)
      throws InterruptedException {
    CompletableFuture<InstructionResult> result;
    synchronized (client) {
      result = submitter.apply(Instant.now().truncatedTo(ChronoUnit.MILLIS));
    }
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("OperatorClient failed a submission", e);
    }
  }

  private BigDecimal getPrice(Segment segment) {
    return Objects.requireNonNull(configuration.pricesByProgramId().get(segment.programId()));
  }

  /** The price is omitted, so that instances with different files do not rebook in turn. */
  private String getIdPrefix(Segment segment) {
    TimeRange source = segment.source();
    return clientIdPrefix
        + Ids.computeHash(
            segment.eventId(), regionId, source.start(), source.end(), segment.watts())
        + "-";
  }
}
