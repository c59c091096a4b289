package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.LeaderLog;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.BatteryError;
import com.rubicell.dispatch.request.DispatchReply.Rejected;
import com.rubicell.dispatch.request.RestrictionsAdded;
import com.rubicell.dispatch.request.ScheduleChange;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.RestrictionParts;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Validates and answers the commands that add and end restrictions. Each may be repeated. */
public final class RestrictionCommands {
  /** About 500,000 opt-outs of single batteries, and part of the snapshot's spare room. */
  private static final long MAX_BYTE_COUNT = 64_000_000;

  /** The pause between two steps of a large request. */
  public static final long STEP_DELAY_NANOS = 2_000_000;

  private static final int LOOKUPS_PER_STEP = 2_000;
  private static final long POLL_INTERVAL_NANOS = 10_000_000;

  private final LeaderLog log;
  private final DispatchState state;
  private final BiConsumer<DispatchEntry, Runnable> appender;

  private final Consumer<Runnable> pauser;

  /** What the examination of a request's parts has found so far. */
  private static final class Examination {
    private final SequencedSet<String> ids = new LinkedHashSet<>();
    private final List<BatteryError> errors = new ArrayList<>();
    private final List<byte[]> neededPayloads = new ArrayList<>();
    private int addedCount;
    private long addedByteCount;
    private boolean isGuaranteed = true;
  }

  /** The guarantees that have been looked up for an answer. */
  private static final class Guarantees {
    private final LongArrayList timesMillis = new LongArrayList();
    private long additionIndex;
    private long guaranteeIndex;
  }

  /**
   * {@code appender} runs its task once the entry is applied, and {@code pauser} after {@link
   * #STEP_DELAY_NANOS}. No other command runs before.
   */
  public RestrictionCommands(
      LeaderLog log,
      DispatchState state,
      BiConsumer<DispatchEntry, Runnable> appender,
      Consumer<Runnable> pauser) {
    this.log = log;
    this.state = state;
    this.appender = appender;
    this.pauser = pauser;
  }

  /**
   * Ends the restrictions, or adds those that are new. It changes none if one is invalid. Each part
   * is examined in its own task.
   */
  public void changeRestrictions(RestrictionParts request, Consumer<DispatchReply> responder) {
    examinePart(request, 0, new Examination(), responder);
  }

  private void examinePart(
      RestrictionParts request, int index, Examination result, Consumer<DispatchReply> responder) {
    DispatchEntry part = request.decodePart(index);
    if (part instanceof RestrictionEnd end) {
      end.restrictionIds().stream()
          .filter(id -> state.getRestrictions().findRestriction(id).isEmpty())
          .forEach(
              id ->
                  result.errors.add(
                      new BatteryError(id, "no restriction has this restriction_id")));
      result.neededPayloads.add(request.payloads().get(index));
    } else {
      examineAddition((RestrictionAddition) part, result);
    }
    if (index + 1 < request.payloads().size()) {
      pauser.accept(() -> examinePart(request, index + 1, result, responder));
    } else if (request.isEnd()) {
      finishEnd(result, responder);
    } else {
      finishAddition(result, responder);
    }
  }

  private void examineAddition(RestrictionAddition part, Examination result) {
    long timeMillis = log.getTimeMillis();
    List<Restriction> added = new ArrayList<>();
    for (Restriction restriction : part.restrictions()) {
      String id = restriction.restrictionId();
      Optional<StoredRestriction> stored = state.getRestrictions().findRestriction(id);
      if (!result.ids.add(id)) {
        result.errors.add(new BatteryError(id, "restriction_id must be unique"));
      } else if (stored
          .filter(earlier -> earlier.isRepeatedBy(restriction, timeMillis))
          .isPresent()) {
        result.isGuaranteed &= stored.get().isGuaranteed();
      } else {
        findError(restriction, stored, timeMillis)
            .ifPresent(detail -> result.errors.add(new BatteryError(id, detail)));
        added.add(restriction);
        result.addedByteCount += RestrictionLedger.computeByteCount(part.caller(), restriction);
      }
    }
    if (!added.isEmpty()) {
      result.addedCount += added.size();
      result.neededPayloads.add(new RestrictionAddition(part.caller(), added).encode());
    }
  }

  private void finishAddition(Examination result, Consumer<DispatchReply> responder) {
    long byteCount = state.getRestrictions().getByteCount() + result.addedByteCount;
    Runnable answer = () -> answerAddition(result, new Guarantees(), responder);
    if (!result.errors.isEmpty()) {
      responder.accept(
          new Rejected(
              result.errors.size() + " of the restrictions are invalid; none was added",
              result.errors));
    } else if (result.addedCount == 0) {
      pollGuarantee(result.isGuaranteed ? 0 : log.getAppliedIndex(), answer);
    } else if (byteCount > MAX_BYTE_COUNT) {
      responder.accept(
          new Rejected(
              "the restrictions that have not ended, or ended in the last 24 hours, would take "
                  + byteCount
                  + " bytes; the limit is "
                  + MAX_BYTE_COUNT,
              List.of()));
    } else {
      appendParts(
          new RestrictionParts(/* isEnd= */ false, result.neededPayloads),
          () -> pollGuarantee(log.getAppliedIndex(), answer));
    }
  }

  private void finishEnd(Examination result, Consumer<DispatchReply> responder) {
    if (result.errors.isEmpty()) {
      appendParts(
          new RestrictionParts(/* isEnd= */ true, result.neededPayloads),
          () ->
              responder.accept(
                  new DispatchReply.Committed(log.getAppliedIndex(), Optional.empty())));
    } else {
      responder.accept(
          new Rejected(
              result.errors.size() + " of the restrictions are unknown; none was ended",
              result.errors));
    }
  }

  /** Runs {@code completion} once every part is applied. */
  private void appendParts(RestrictionParts parts, Runnable completion) {
    appender.accept(
        parts.payloads().size() == 1 ? parts.decodePart(0) : parts,
        () -> pollCondition(() -> !state.getRestrictions().hasPendingParts(), completion));
  }

  private Optional<String> findError(
      Restriction restriction, Optional<StoredRestriction> stored, long timeMillis) {
    if (stored.filter(earlier -> earlier.endMillis() > timeMillis).isPresent()) {
      return Optional.of(
          "restriction_id belongs to a restriction with other values; end that one first, or use another id");
    }
    if (restriction.endMillis() <= timeMillis) {
      return Optional.of(
          "end_at must be in the future, but was " + Instant.ofEpochMilli(restriction.endMillis()));
    }
    Fleet fleet = state.getFleet();
    String zoneId = restriction.zoneId();
    Optional<String> spelling = fleet.getZones().findSpelling(zoneId);
    if (!zoneId.isEmpty() && !spelling.equals(Optional.of(zoneId))) {
      return Optional.of(
          "zone_id must be a zone of the fleet, but was '"
              + zoneId
              + spelling.map(other -> "', which differs in letter case from '" + other).orElse("")
              + "'");
    }
    return restriction.batteryIds().stream()
        .filter(batteryId -> fleet.findBatteryIndex(batteryId) < 0)
        .findFirst()
        .map(batteryId -> "battery_ids must be enrolled, but '" + batteryId + "' is not");
  }

  /** Guarantees are journaled in order, so the newest restriction's is the last. */
  private void pollGuarantee(long index, Runnable task) {
    pollCondition(() -> state.getRestrictions().isGuaranteedThrough(index), task);
  }

  private void pollCondition(BooleanSupplier condition, Runnable task) {
    if (condition.getAsBoolean()) {
      task.run();
    } else {
      log.schedule(POLL_INTERVAL_NANOS, () -> pollCondition(condition, task));
    }
  }

  private void answerAddition(
      Examination result, Guarantees found, Consumer<DispatchReply> responder) {
    for (int i = 0; i < LOOKUPS_PER_STEP && !result.ids.isEmpty(); i++) {
      StoredRestriction stored =
          state.getRestrictions().findRestriction(result.ids.removeFirst()).orElse(null);
      found.timesMillis.add(stored == null ? 0 : stored.guaranteedMillis());
      if (stored != null) {
        found.additionIndex = Math.max(found.additionIndex, stored.index());
        found.guaranteeIndex = Math.max(found.guaranteeIndex, stored.guaranteeIndex());
      }
    }
    if (!result.ids.isEmpty()) {
      log.schedule(STEP_DELAY_NANOS, () -> answerAddition(result, found, responder));
      return;
    }
    ScheduleChange change =
        state
            .getEvents()
            .findStatus(found.guaranteeIndex)
            .map(DispatchReply.EventStatus::getChange)
            .orElse(ScheduleChange.NONE);
    responder.accept(
        new RestrictionsAdded(
            found.additionIndex,
            result.addedCount,
            found.timesMillis.toLongArray(),
            change.atRisk(),
            state.createIdTable(change.streamInstructionIndexes())));
  }
}
