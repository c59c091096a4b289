package com.rubicell.dispatch;

import com.rubicell.dispatch.delivery.leader.DeliveryCoordinator;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.market.MarketLeader;
import com.rubicell.dispatch.request.DispatchRequest.Submit;
import com.rubicell.dispatch.restriction.RestrictionLedger;
import com.rubicell.dispatch.schedule.DeferredRisks;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.schedule.Schedule.Level;
import com.rubicell.dispatch.seal.SealCoordinator;
import com.rubicell.dispatch.split.BookingDivision;
import com.rubicell.dispatch.split.BookingPlanner;
import com.rubicell.dispatch.split.ParallelLoop;
import com.rubicell.dispatch.split.Splitter;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.OperatorRequest;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.Refusal;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.protocol.Digest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds the entry that accepts or refuses one submission. It changes no state. */
final class InstructionDecision {
  /**
   * Two days of five-minute blocks are 576 spans. Each acceptance reads all of its regions' spans.
   */
  static final int MAX_REGION_SPAN_COUNT = 1024;

  /** Bounds the answer to a fleet-wide cease, which names every span, and the carried state. */
  static final int MAX_SPAN_COUNT = 65_536;

  /**
   * A clock that stays further ahead would otherwise block a cease's regions for its whole lead.
   */
  private static final long MAX_ORDERING_LEAD_MILLIS = 60_000;

  private final Context context;
  private final DispatchState state;
  private final Fleet fleet;
  private final Schedule schedule;
  private final Submit submission;
  private final Digest requestDigest;
  private final long timeMillis;
  private final boolean hasSpanRule;
  private final List<BookingPlanner> planners = new ArrayList<>();

  /** The entry of the first stop that passed this request, once it has been looked up. */
  private @Nullable Long passingIndex;

  /** What the decisions of one leadership read. */
  record Context(
      DispatchState state,
      MarketLeader market,
      AppendedDecisions appended,
      LeaderLog log,
      DeliveryCoordinator delivery,
      SealCoordinator seals,
      Splitter splitter) {}

  InstructionDecision(Context context, Submit submission, Digest requestDigest, long timeMillis) {
    this.context = context;
    this.submission = submission;
    this.requestDigest = requestDigest;
    this.timeMillis = timeMillis;
    state = context.state();
    fleet = state.getFleet();
    schedule = context.appended().getSchedule();
    hasSpanRule = state.isSpanRuleInForce(timeMillis);
  }

  /**
   * Returns a snapshot for dividing a booking in the background, unless {@code division} is current
   * or the booking will be refused anyway.
   */
  Optional<BookingDivision> captureBooking(Optional<BookingDivision> division) {
    if (!(submission.instruction() instanceof InstructionRequest request)
        || timeMillis - request.issuedAtMillis() > InstructionProcessor.MAX_AGE_MILLIS
        || request.regionIds().stream().anyMatch(id -> fleet.findRegionIndex(id) < 0)
        || division.filter(each -> isCurrent(each, request)).isPresent()) {
      return Optional.empty();
    }
    int[] regionIndexes = listRegionIndexes(request);
    ProfilePoints points = request.getPoints();
    var profile =
        new Profile(request.startAtMillis().orElseThrow(), points.offsetsMillis(), points.watts());
    return Optional.of(
        createPlanner()
            .captureBooking(regionIndexes, profile, context.splitter().getParallelLoop()));
  }

  private boolean isCurrent(BookingDivision division, InstructionRequest request) {
    return division.getRegionCount() == listRegionIndexes(request).length
        && createPlanner().isCurrent(division);
  }

  /** A booking uses {@code division} if that is current. */
  DispatchEntry createEntry(Optional<BookingDivision> division) {
    long ageMillis = timeMillis - submission.instruction().issuedAtMillis();
    if (ageMillis > InstructionProcessor.MAX_AGE_MILLIS
        && !isTimelyStop(submission, context.log())) {
      return createRefusal(
          RefusalReason.EXPIRED,
          "issued_at is "
              + ageMillis
              + " ms before journal time; the limit is "
              + InstructionProcessor.MAX_AGE_MILLIS);
    }
    if (-ageMillis > InstructionProcessor.MAX_CLOCK_LEAD_MILLIS
        && !isTimelyStop(submission, context.log())) {
      return createRefusal(
          RefusalReason.ISSUED_IN_FUTURE,
          "issued_at is "
              + -ageMillis
              + " ms after journal time; the limit is "
              + InstructionProcessor.MAX_CLOCK_LEAD_MILLIS);
    }
    return switch (submission.instruction()) {
      case InstructionRequest request ->
          decideRegions(request, division.filter(each -> isCurrent(each, request)));
      case CancellationRequest request -> decideCancellation(request);
    };
  }

  /** Returns whether a cease or cancellation is on time by a clock that disputes journal time. */
  static boolean isTimelyStop(Submit submission, LeaderLog log) {
    return submission.isStop()
        && Arrays.stream(log.listAlternativeTimesMillis())
            .map(clockMillis -> clockMillis - submission.instruction().issuedAtMillis())
            .anyMatch(
                ageMillis ->
                    ageMillis <= InstructionProcessor.MAX_AGE_MILLIS
                        && -ageMillis <= InstructionProcessor.MAX_CLOCK_LEAD_MILLIS);
  }

  long countProjectionSteps() {
    return planners.stream().mapToLong(BookingPlanner::countSteps).sum();
  }

  private DispatchEntry decideRegions(
      InstructionRequest request, Optional<BookingDivision> division) {
    if (!hasSpanRule && !request.isCease()) {
      return createVersion1Refusal();
    }
    for (String regionId : request.regionIds()) {
      if (fleet.findRegionIndex(regionId) < 0) {
        return createRefusal(RefusalReason.UNKNOWN_REGION, "there is no region '" + regionId + "'");
      }
    }
    if (fleet.getRegionCount() == 0) {
      return createRefusal(
          RefusalReason.UNKNOWN_REGION, "there is no region, because no battery is enrolled");
    }
    int[] regionIndexes = listRegionIndexes(request);
    if (!request.isCease()
        && schedule
            .getIssueOrder()
            .getPassedRequests()
            .isPassed(request.instructionId(), request.issuedAtMillis())) {
      return createRefusal(
          RefusalReason.OUT_OF_ORDER,
          "a cease or cancellation that follows this instruction was decided without it");
    }
    int[] lateIndexes =
        Arrays.stream(regionIndexes).filter(index -> findViolation(index).isPresent()).toArray();
    if (lateIndexes.length == 0) {
      return decideSpan(request, regionIndexes, lateIndexes, division);
    }
    if (!hasSpanRule || !request.isCease() || lateIndexes.length == regionIndexes.length) {
      return createOutOfOrderRefusal(lateIndexes);
    }
    return decideSpan(
        request,
        Arrays.stream(regionIndexes)
            .filter(index -> Arrays.binarySearch(lateIndexes, index) < 0)
            .toArray(),
        lateIndexes,
        division);
  }

  private int[] listRegionIndexes(InstructionRequest request) {
    return request.regionIds().isEmpty()
        ? IntStream.range(0, fleet.getRegionCount()).toArray()
        : request.regionIds().stream().mapToInt(fleet::findRegionIndex).sorted().toArray();
  }

  private Optional<String> findViolation(int regionIndex) {
    return schedule
        .getIssueOrder()
        .findViolation(
            submission,
            regionIndex,
            laterMillis ->
                isOrderedBy(laterMillis, context.appended().getAcceptanceTime(regionIndex)))
        .or(() -> findFollowingInstruction(regionIndex));
  }

  /**
   * A cease that a cancellation has passed still ends what precedes it. An instruction of its issue
   * time that was accepted after that cancellation follows both.
   */
  private Optional<String> findFollowingInstruction(int regionIndex) {
    OperatorRequest request = submission.instruction();
    if (passingIndex == null) {
      passingIndex =
          schedule
              .getIssueOrder()
              .getPassedRequests()
              .listPassingIds(request.instructionId(), request.issuedAtMillis())
              .stream()
              .mapToLong(context.appended()::findIndex)
              .filter(index -> index > 0)
              .min()
              .orElse(Long.MAX_VALUE);
    }
    long afterIndex = passingIndex;
    return afterIndex != Long.MAX_VALUE
            && schedule.getLevels(regionIndex).stream()
                .anyMatch(
                    level ->
                        level.issuedAtMillis() == request.issuedAtMillis()
                            && level.instructionIndex() > afterIndex)
        ? Optional.of("an instruction of the same issued_at after a stop that passed this request")
        : Optional.empty();
  }

  /**
   * Returns whether an accepted instruction of {@code laterIssueMillis} makes this one out of
   * order. A cease that a clock ahead of journal time admitted orders what was issued before its
   * entry. It orders the rest only while such a clock may still be right, or journal time has
   * stepped to it before what that clock issued earlier has expired.
   */
  private boolean isOrderedBy(long laterIssueMillis, AppendedDecisions.AcceptanceTime acceptance) {
    long earliestClockMillis = laterIssueMillis - InstructionProcessor.MAX_CLOCK_LEAD_MILLIS;
    long elapsedMillis =
        (context.log().getMonotonicNanos() - acceptance.monotonicNanos()) / 1_000_000;
    return earliestClockMillis <= acceptance.timeMillis()
        || submission.instruction().issuedAtMillis() <= acceptance.timeMillis()
        || (earliestClockMillis <= timeMillis
            && elapsedMillis
                <= InstructionProcessor.MAX_AGE_MILLIS + InstructionProcessor.MAX_CLOCK_LEAD_MILLIS)
        || (laterIssueMillis <= timeMillis + MAX_ORDERING_LEAD_MILLIS
            && Arrays.stream(context.log().listAlternativeTimesMillis())
                .anyMatch(clockMillis -> earliestClockMillis <= clockMillis));
  }

  private DispatchEntry decideSpan(
      InstructionRequest request,
      int[] regionIndexes,
      int[] skippedIndexes,
      Optional<BookingDivision> earlierDivision) {
    long statedStartMillis = request.startAtMillis().orElse(timeMillis);
    long startMillis = Math.max(timeMillis, statedStartMillis);
    boolean isLate = statedStartMillis < timeMillis && !request.isCease();
    if (isLate && statedStartMillis <= timeMillis - request.getDurationMillis()) {
      return createRefusal(
          RefusalReason.EXPIRED,
          "the span from start_at ended at "
              + Instant.ofEpochMilli(statedStartMillis + request.getDurationMillis())
              + ", and journal time is "
              + Instant.ofEpochMilli(timeMillis));
    }
    ProfilePoints points =
        isLate
            ? request.getPoints().dropBefore((int) (timeMillis - statedStartMillis))
            : request.getPoints();
    var profile = new Profile(startMillis, points.offsetsMillis(), points.watts());
    Optional<Refusal> refusal =
        request.isCease()
            ? findCeaseRefusal(regionIndexes, profile.getSpan())
            : findSettlementRefusal(regionIndexes, profile.getSpan());
    if (refusal.isPresent()) {
      return refusal.get();
    }
    boolean isBooking = startMillis > timeMillis;
    if (!isBooking && profile.hasPowerAfter(timeMillis) && context.delivery().isStalled()) {
      return createRefusal(
          RefusalReason.INSUFFICIENT_CAPACITY,
          "no gateway can send setpoints: each is down, cut off or overloaded");
    }
    ParallelLoop loop = context.splitter().getParallelLoop();
    BookingDivision division =
        isBooking
            ? earlierDivision.orElseGet(
                () ->
                    createPlanner()
                        .captureBooking(regionIndexes, profile, loop)
                        .divideProfile(loop))
            : null;
    Splitter.Result result =
        division != null
            ? division.getResult()
            : context.splitter().splitInstruction(regionIndexes, profile);
    if (result instanceof Splitter.Infeasible infeasible) {
      return createCapacityRefusal(infeasible, regionIndexes, profile.getSpan());
    }
    List<RegionSplit> splits = ((Splitter.Feasible) result).regions();
    Optional<String> excess =
        SizeLimits.findSetpointExcess(splits, index -> fleet.getRegion(index).getMaxRatedWatts());
    if (excess.isPresent()) {
      return createRefusal(RefusalReason.TOO_MANY_SETPOINTS, excess.get());
    }
    var instruction =
        new Instruction(
            request.instructionId(),
            submission.caller(),
            requestDigest,
            request.issuedAtMillis(),
            request.price(),
            request.regionIds().isEmpty(),
            request.startAtMillis(),
            startMillis,
            points.offsetsMillis(),
            points.watts(),
            splits);
    Optional<String> violation = instruction.findViolation();
    if (violation.isPresent()) {
      return createRefusal(
          RefusalReason.INSUFFICIENT_CAPACITY,
          "the leader found no split that settlement would accept: " + violation.get());
    }
    if (!hasSpanRule) {
      return instruction;
    }
    List<EnergyDeficit> atRisk =
        division != null
            ? division.getDeficits()
            : request.isCease() ? List.of() : findBookingsAtRisk(instruction);
    if (division != null && !atRisk.isEmpty()) {
      return createDeficitRefusal(atRisk.getFirst(), division.getAvailableWatts());
    }
    return new SpanInstruction(
        instruction,
        isLate ? request.pointOffsetsMillis() : new int[0],
        isLate ? request.totalWatts() : new long[0],
        skippedIndexes,
        atRisk,
        submission.clientSequence(),
        /* isPlaceholder= */ false);
  }

  /** A booked cease that has nothing to stop would only add spans, so it is limited too. */
  private Optional<Refusal> findCeaseRefusal(int[] regionIndexes, Span span) {
    if (span.startMillis() <= timeMillis) {
      return Optional.empty();
    }
    for (int regionIndex : regionIndexes) {
      List<Level> levels = schedule.getLevels(regionIndex);
      if (levels.subList(Schedule.findPosition(levels, span.startMillis()), levels.size()).stream()
          .anyMatch(level -> !level.profile().isStop())) {
        return Optional.empty();
      }
    }
    return findExceededSpanLimit(regionIndexes, span)
        .map(detail -> createRefusal(RefusalReason.TOO_MANY_UNEXPIRED, detail));
  }

  private Optional<Refusal> findSettlementRefusal(int[] regionIndexes, Span span) {
    return context
        .seals()
        .findExceededLimit(span.endMillis() - timeMillis)
        .or(() -> findExceededSpanLimit(regionIndexes, span))
        .map(detail -> createRefusal(RefusalReason.TOO_MANY_UNEXPIRED, detail))
        .or(
            () ->
                context
                    .market()
                    .findMissingPrices(regionIndexes, span, timeMillis, this::getRegionId)
                    .map(detail -> createRefusal(RefusalReason.MISSING_PRICES, detail)));
  }

  /** Only a booking that adds to the number of spans is limited, so an amendment always fits. */
  private Optional<String> findExceededSpanLimit(int[] regionIndexes, Span span) {
    if (span.startMillis() <= timeMillis) {
      return Optional.empty();
    }
    int addedCount = 0;
    for (int regionIndex : regionIndexes) {
      int oldCount = schedule.getLevels(regionIndex).size();
      int newCount =
          schedule
              .previewInsertion(
                  Level.createCandidate(regionIndex, Profile.createStop(span.startMillis()), span),
                  span.endMillis(),
                  timeMillis)
              .size();
      if (newCount > Math.max(oldCount, MAX_REGION_SPAN_COUNT)) {
        return Optional.of(
            "region "
                + getRegionId(regionIndex)
                + " has "
                + oldCount
                + " open spans; the limit is "
                + MAX_REGION_SPAN_COUNT);
      }
      addedCount += newCount - oldCount;
    }
    int spanCount = schedule.countLevels() + addedCount;
    return addedCount > 0 && spanCount > MAX_SPAN_COUNT
        ? Optional.of(
            "the regions would have " + spanCount + " open spans; the limit is " + MAX_SPAN_COUNT)
        : Optional.empty();
  }

  private List<EnergyDeficit> findBookingsAtRisk(Instruction instruction) {
    Map<Integer, List<Level>> newLevels = new TreeMap<>();
    Span span = instruction.getSpan();
    if (DeferredRisks.isDeferred(schedule, instruction.getRegionIndexes(), timeMillis)) {
      return List.of();
    }
    for (RegionSplit split : instruction.regions()) {
      if (schedule.hasBookingAfter(split.regionIndex(), span.endMillis(), timeMillis)) {
        Profile profile =
            createPlanner()
                .estimateUncontrolledOutput(split.regionIndex(), span)
                .computeBatteryProfile(Profile.ofRegion(instruction, split));
        Level level = Level.createCandidate(split.regionIndex(), profile, span);
        newLevels.put(
            split.regionIndex(), schedule.previewInsertion(level, span.endMillis(), timeMillis));
      }
    }
    return findBookingsAtRisk(newLevels);
  }

  private List<EnergyDeficit> findBookingsAtRisk(Map<Integer, List<Level>> newLevels) {
    return newLevels.isEmpty()
        ? List.of()
        : createPlanner().findBookingsAtRisk(newLevels, context.splitter().getParallelLoop());
  }

  private DispatchEntry decideCancellation(CancellationRequest request) {
    if (!hasSpanRule) {
      return createVersion1Refusal();
    }
    long targetIndex = context.appended().findIndex(request.targetId());
    if (targetIndex == 0) {
      return createRefusal(
          RefusalReason.UNKNOWN_INSTRUCTION,
          "cancel names '" + request.targetId() + "', but no retained outcome has that id");
    }
    List<RegionSplit> stops = new ArrayList<>();
    Map<Integer, List<Level>> newLevels = new TreeMap<>();
    int[] regionIndexes = context.appended().listRegionIndexes(targetIndex);
    boolean isDeferred = DeferredRisks.isDeferred(schedule, regionIndexes, timeMillis);
    for (int regionIndex : regionIndexes) {
      if (mayFollow(regionIndex, targetIndex)) {
        stops.add(
            Splitter.createSplit(
                regionIndex,
                new long[2],
                _ -> IntColumn.encode(new int[fleet.getRegion(regionIndex).getOffsetCount()])));
      }
      if (!isDeferred && schedule.hasBookingAfter(regionIndex, timeMillis, timeMillis)) {
        List<Level> remainingLevels =
            schedule.getLevels(regionIndex).stream()
                .filter(level -> level.instructionIndex() != targetIndex)
                .toList();
        newLevels.put(regionIndex, remainingLevels);
      }
    }
    List<EnergyDeficit> atRisk = findBookingsAtRisk(newLevels);
    return new Cancellation(
        request.instructionId(),
        submission.caller(),
        requestDigest,
        request.issuedAtMillis(),
        request.targetId(),
        targetIndex,
        stops,
        atRisk,
        submission.clientSequence());
  }

  /**
   * Returns whether the region's newest setpoints belong to the instruction and it may still have
   * power. Its span does not tell: setpoints start shortly after it, and can outlast it. Nor do the
   * setpoints alone: a re-split gives 0 W to offline batteries, which run until their leases end.
   */
  private boolean mayFollow(int regionIndex, long instructionIndex) {
    OptionalLong unappliedIndex = context.log().findUnappliedAssignment(regionIndex);
    return unappliedIndex.isPresent()
        ? unappliedIndex.getAsLong() == instructionIndex
        : state
            .getSchedule()
            .findAssignment(regionIndex)
            .filter(assignment -> assignment.instructionIndex() == instructionIndex)
            .filter(
                assignment ->
                    assignment.holdsBatteryAfter(timeMillis)
                        || schedule
                            .findLevelInForce(regionIndex, timeMillis)
                            .filter(level -> level.instructionIndex() == instructionIndex)
                            .filter(level -> level.profile().hasPowerAfter(timeMillis))
                            .isPresent())
            .isPresent();
  }

  private BookingPlanner createPlanner() {
    planners.add(
        new BookingPlanner(
            state,
            schedule,
            new LeaderConditions(context.delivery(), context.market()),
            timeMillis));
    return planners.getLast();
  }

  private Refusal createVersion1Refusal() {
    return createRefusal(
        RefusalReason.UNSUPPORTED_BY_RULESET,
        "only cease is accepted under a /1 ruleset, which ends at "
            + Instant.ofEpochMilli(state.getPeriodStartMillis(state.getPeriod(timeMillis) + 1)));
  }

  private Refusal createOutOfOrderRefusal(int[] regionIndexes) {
    String otherIds =
        Arrays.stream(regionIndexes)
            .limit(Refusal.MAX_LISTED_REGION_COUNT)
            .skip(1)
            .mapToObj(this::getRegionId)
            .collect(Collectors.joining(", "));
    int omittedCount = regionIndexes.length - Refusal.MAX_LISTED_REGION_COUNT;
    return createRefusal(
        RefusalReason.OUT_OF_ORDER,
        "region "
            + getRegionId(regionIndexes[0])
            + " has accepted "
            + findViolation(regionIndexes[0]).orElseThrow()
            + (otherIds.isEmpty() ? "" : "; it is also out of order in: " + otherIds)
            + (omittedCount > 0 ? " and " + omittedCount + " more" : ""));
  }

  private Refusal createCapacityRefusal(
      Splitter.Infeasible infeasible, int[] regionIndexes, Span span) {
    boolean isBooking = span.startMillis() > timeMillis;
    Direction direction = infeasible.requestedWatts() > 0 ? Direction.EXPORT : Direction.IMPORT;
    long slowLinkWatts =
        Arrays.stream(regionIndexes)
            .mapToLong(
                index -> context.state().getFleet().getRegion(index).sumSlowLinkWatts(direction))
            .sum();
    RestrictionLedger restrictions = state.getRestrictions();
    long restrictedCount =
        Arrays.stream(regionIndexes)
            .mapToObj(
                index ->
                    isBooking
                        ? restrictions.getLimits(index, span)
                        : restrictions.getSetpointLimits(index, span))
            .mapToLong(limits -> limits.countRestricted(direction))
            .sum();
    return createRefusal(
        RefusalReason.INSUFFICIENT_CAPACITY,
        infeasible.availableWatts(),
        infeasible.requestedWatts()
            + " W was requested, but "
            + infeasible.availableWatts()
            + " W is available for "
            + Math.ceilDiv(infeasible.durationMillis(), 1000)
            + (isBooking ? " s from start_at, beside the energy that is already booked" : " s")
            + (infeasible.leastWatts() == 0
                ? ""
                : "; homes that take no setpoint allow no less than "
                    + infeasible.leastWatts()
                    + " W")
            + (restrictedCount == 0
                ? ""
                : "; restrictions apply to " + restrictedCount + " of the batteries")
            + (slowLinkWatts == 0
                ? ""
                : "; another " + slowLinkWatts + " W of rated power is on slow links"));
  }

  private Refusal createDeficitRefusal(EnergyDeficit deficit, long availableWatts) {
    return createRefusal(
        RefusalReason.INSUFFICIENT_CAPACITY,
        availableWatts,
        "the booking '"
            + context
                .appended()
                .findId(deficit.instructionIndex())
                .orElse("#" + deficit.instructionIndex())
            + "' would then lack "
            + deficit.missingWattHours()
            + " Wh in region "
            + getRegionId(deficit.regionIndex())
            + "; amend or cancel it first");
  }

  private Refusal createRefusal(RefusalReason reason, String detail) {
    return createRefusal(reason, 0, detail);
  }

  private Refusal createRefusal(RefusalReason reason, long availableWatts, String detail) {
    return new Refusal(
        submission.instruction().instructionId(),
        submission.caller(),
        requestDigest,
        reason,
        availableWatts,
        submission.instruction() instanceof InstructionRequest request
            ? detail + Refusal.formatRegionSuffix(request.regionIds())
            : detail);
  }

  private String getRegionId(int regionIndex) {
    return fleet.getRegion(regionIndex).getRegionId();
  }
}
