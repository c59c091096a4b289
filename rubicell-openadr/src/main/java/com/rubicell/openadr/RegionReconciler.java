package com.rubicell.openadr;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.InstructionResult;
import com.rubicell.client.operator.InstructionStatus;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.ScheduledSpan;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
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
  private static final int MAX_OUT_OF_ORDER_COUNT = 4;

  /** The refusals that concern the time of a submission, and not its content. */
  private static final Set<String> TRANSIENT_REASONS =
      Set.of("out_of_order", "expired", "issued_in_future");

  private final AdapterConfiguration configuration;
  private final OperatorClient client;
  private final String regionId;
  private final String clientIdPrefix;
  private final Overrides overrides;

  /** By segment of the effective schedule, so one whose range changes is tried again. */
  private final Map<Segment, Refusal> refusalsBySegment = new HashMap<>();

  private final Map<String, String> versionsByEventId = new HashMap<>();
  private final Map<String, Instant> overrideStartsByIdPrefix = new HashMap<>();

  RegionReconciler(AdapterConfiguration configuration, OperatorClient client, String regionId) {
    this.configuration = configuration;
    this.client = client;
    this.regionId = regionId;
    clientIdPrefix = configuration.getIdPrefix();
    overrides = new Overrides(clientIdPrefix);
  }

  @Override
  public List<Refusal> reconcile(EventSource source, Runnable acceptanceListener)
      throws IOException, InterruptedException {
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      var view = new ScheduleView(client, regionId);
      List<Event> events = source.fetchEvents();
      versionsByEventId.clear();
      events.forEach(event -> versionsByEventId.put(event.id(), event.version()));
      Instant now = Instant.now();
      List<Segment> segments = Segment.computeEffectiveSchedule(events, Event.SETPOINT, now);
      Map<String, List<Segment>> segmentsByIdPrefix =
          segments.stream().collect(Collectors.groupingBy(this::getIdPrefix));
      refusalsBySegment.keySet().retainAll(new HashSet<>(segments));
      overrideStartsByIdPrefix.keySet().retainAll(segmentsByIdPrefix.keySet());
      List<Segment> bookable = segments.stream().flatMap(this::streamBookablePart).toList();
      BookingPlan plan =
          BookingPlan.compute(
              segmentsByIdPrefix,
              bookable,
              view.getSpans(),
              clientIdPrefix,
              now,
              /* reliesOnDisplacement= */ true);
      if (plan.bookings().isEmpty()) {
        plan =
            BookingPlan.compute(
                segmentsByIdPrefix,
                bookable,
                view.getSpans(),
                clientIdPrefix,
                now,
                /* reliesOnDisplacement= */ false);
      }
      if (plan.cancelledIds().isEmpty() && plan.bookings().isEmpty()) {
        return Stream.concat(
                refusalsBySegment.values().stream(),
                Stream.concat(
                        plan.overridden().stream(),
                        segments.stream()
                            .filter(
                                segment ->
                                    segment.range().end().isAfter(getOverrideStart(segment))))
                    .map(this::createOverride))
            .distinct()
            .toList();
      }
      if (cancelInstructions(plan, view, acceptanceListener)) {
        for (Segment part : plan.bookings()) {
          Segment segment =
              Objects.requireNonNull(segmentsByIdPrefix.get(getIdPrefix(part))).stream()
                  .filter(candidate -> candidate.range().contains(part.range().start()))
                  .findFirst()
                  .orElseThrow();
          if (!bookPart(part, segment, view, acceptanceListener)) {
            break;
          }
        }
      }
    }
    throw new IOException(
        "the schedule of region "
            + regionId
            + " still differs after "
            + MAX_ROUND_COUNT
            + " rounds");
  }

  private Stream<Segment> streamBookablePart(Segment segment) {
    TimeRange range =
        segment.range().intersect(new TimeRange(Instant.MIN, getOverrideStart(segment)));
    return refusalsBySegment.containsKey(segment) || range.isEmpty()
        ? Stream.empty()
        : Stream.of(segment.withRange(range));
  }

  private Instant getOverrideStart(Segment segment) {
    return overrideStartsByIdPrefix.getOrDefault(getIdPrefix(segment), Instant.MAX);
  }

  /**
   * Cancels what the plan names, and each booking whose override a displacement would hide. Returns
   * false if one of those has outdated the plan.
   */
  private boolean cancelInstructions(
      BookingPlan plan, ScheduleView view, Runnable acceptanceListener)
      throws IOException, InterruptedException {
    boolean isPlanCurrent = true;
    for (ScheduledSpan span : view.getSpans()) {
      String id = span.instructionId();
      boolean isCancelled = plan.cancelledIds().contains(id);
      TimeRange range = ScheduleView.getRange(span);
      if (!isCancelled
          && plan.bookings().stream().noneMatch(part -> part.range().overlaps(range))) {
        continue;
      }
      Optional<Instant> overrideStart =
          client.fetchStatus(id).flatMap(status -> overrides.findStart(status.body()));
      boolean hidesOverride = !isCancelled && overrideStart.filter(range.end()::equals).isPresent();
      if (isCancelled || hidesOverride) {
        cancelInstruction(id, overrides.createCancellationId(overrideStart), acceptanceListener);
        isPlanCurrent &= !hidesOverride;
      }
    }
    return isPlanCurrent;
  }

  /** Books a part of a segment of the effective schedule. Returns false if the view is outdated. */
  private boolean bookPart(
      Segment part, Segment segment, ScheduleView view, Runnable acceptanceListener)
      throws IOException, InterruptedException {
    String idPrefix = getIdPrefix(part);
    int outOfOrderCount = 0;
    for (int number = 0;
        !refusalsBySegment.containsKey(segment)
            && !part.range().end().isAfter(getOverrideStart(part));
        number++) {
      String id = idPrefix + number;
      Optional<InstructionStatus> status = number == 0 ? Optional.empty() : client.fetchStatus(id);
      boolean isNewOutcome = false;
      if (status.isEmpty()) {
        Instant issuedAt = view.fetchIssueTime(part.range()).orElse(null);
        if (issuedAt == null) {
          return false;
        }
        InstructionResult result =
            awaitResult(
                client.submit(part.createInstruction(id, issuedAt, regionId, getPrice(part))));
        if (result.status() == InstructionResult.Status.ACCEPTED) {
          acceptanceListener.run();
          view.addBooking(id);
          LOG.info(
              "event {}: booked {} W in {} from {} to {} as {}",
              part.eventId(),
              part.watts(),
              regionId,
              part.range().start(),
              part.range().end(),
              id);
          return true;
        }
        if (result.getReason().equals("out_of_order")) {
          // Another caller has issued something since, which may not concern this part.
          view.expireReadTime();
          if (++outOfOrderCount == MAX_OUT_OF_ORDER_COUNT) {
            return false;
          }
          continue;
        }
        if (TRANSIENT_REASONS.contains(result.getReason())
            || !result.body().path("final").asBoolean()) {
          throw new IOException("instruction " + id + " was not accepted: " + result.body());
        }
        isNewOutcome = !result.getReason().equals("id_conflict");
        status = client.fetchStatus(id);
      }
      InstructionStatus earlier =
          status.orElseThrow(() -> new IOException("instruction " + id + " has no outcome"));
      recordRefusal(segment, id, earlier.body(), isNewOutcome);
      overrides
          .findStart(earlier.body())
          .filter(getOverrideStart(part)::isAfter)
          .ifPresent(start -> overrideStartsByIdPrefix.put(idPrefix, start));
      TimeRange remainder = part.range().dropBefore(Instant.now().plusSeconds(1));
      if (!view.containsId(id)
          && earlier.listSpans().stream()
              .anyMatch(
                  span ->
                      !remainder
                          .intersect(new TimeRange(span.startAt(), span.endAt()))
                          .isEmpty())) {
        // Another instance has booked it since the schedule was read.
        return true;
      }
    }
    return true;
  }

  /**
   * A refusal's status has no span. So a new one is cancelled, which changes nothing, under an id
   * that tells any instance which segment and version of the event was refused.
   */
  private void recordRefusal(Segment segment, String id, JsonNode status, boolean isNewOutcome)
      throws IOException, InterruptedException {
    String reason = status.path("reason").asText();
    if (!status.path("outcome").asText().equals("refused") || TRANSIENT_REASONS.contains(reason)) {
      return;
    }
    String recordId =
        clientIdPrefix
            + "refused-"
            + Ids.computeHash(
                id,
                segment.range().start(),
                segment.range().end(),
                Objects.requireNonNull(versionsByEventId.get(segment.eventId())));
    if (isNewOutcome) {
      cancelInstruction(id, recordId, () -> {});
    }
    if (isNewOutcome || client.fetchStatus(recordId).isPresent()) {
      refusalsBySegment.put(
          segment,
          new Refusal(
              segment.eventId(),
              Optional.of(segment.source()),
              reason,
              status.path("detail").asText()));
    }
  }

  private Refusal createOverride(Segment segment) {
    return new Refusal(
        segment.eventId(),
        Optional.of(segment.source()),
        "overridden",
        "another caller's instruction or cease takes precedence in region " + regionId);
  }

  /** Two instances may both cancel an instruction. The second cancellation displaces nothing. */
  private void cancelInstruction(String id, String cancellationId, Runnable acceptanceListener)
      throws IOException, InterruptedException {
    InstructionResult result =
        awaitResult(
            client.cancelInstruction(
                id, cancellationId, Instant.now().truncatedTo(ChronoUnit.MILLIS)));
    if (result.status() == InstructionResult.Status.ACCEPTED) {
      acceptanceListener.run();
      LOG.info("cancelled {} in {}", id, regionId);
    } else if (!result.getReason().equals("out_of_order")) {
      throw new IOException("the cancellation of " + id + " was not accepted: " + result.body());
    }
  }

  private static InstructionResult awaitResult(CompletableFuture<InstructionResult> result)
      throws InterruptedException {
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
