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
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Validates and answers the commands that add and end restrictions. Each may be repeated. */
public final class RestrictionCommands {
  /** About 500,000 opt-outs of single batteries, and part of the snapshot's spare room. */
  private static final long MAX_BYTE_COUNT = 64_000_000;

  private static final long GUARANTEE_POLL_NANOS = 10_000_000;

  private final LeaderLog log;
  private final DispatchState state;
  private final BiConsumer<DispatchEntry, Runnable> appender;

  /** {@code appender} runs its task once the entry is applied, and no other command before. */
  public RestrictionCommands(
      LeaderLog log, DispatchState state, BiConsumer<DispatchEntry, Runnable> appender) {
    this.log = log;
    this.state = state;
    this.appender = appender;
  }

  /** Journals the restrictions that are new, or none if one is invalid. */
  public void addRestrictions(RestrictionAddition request, Consumer<DispatchReply> responder) {
    RestrictionLedger ledger = state.getRestrictions();
    long timeMillis = log.getTimeMillis();
    List<Restriction> added = new ArrayList<>();
    List<BatteryError> errors = new ArrayList<>();
    Set<String> ids = new LinkedHashSet<>();
    long byteCount = ledger.getByteCount();
    for (Restriction restriction : request.restrictions()) {
      String id = restriction.restrictionId();
      Optional<StoredRestriction> stored = ledger.findRestriction(id);
      if (!ids.add(id)) {
        errors.add(new BatteryError(id, "restriction_id must be unique"));
      } else if (stored.filter(earlier -> earlier.isRepeatedBy(restriction)).isEmpty()) {
        findError(restriction, stored, timeMillis)
            .ifPresent(detail -> errors.add(new BatteryError(id, detail)));
        added.add(restriction);
        byteCount += RestrictionLedger.computeByteCount(request.caller(), restriction);
      }
    }
    if (!errors.isEmpty()) {
      responder.accept(
          new Rejected(errors.size() + " of the restrictions are invalid; none was added", errors));
    } else if (added.isEmpty()) {
      awaitGuarantee(List.copyOf(ids), 0, responder);
    } else if (byteCount > MAX_BYTE_COUNT) {
      responder.accept(
          new Rejected(
              "the restrictions that have not ended, or ended in the last 24 hours, would take "
                  + byteCount
                  + " bytes; the limit is "
                  + MAX_BYTE_COUNT,
              List.of()));
    } else {
      appender.accept(
          new RestrictionAddition(request.caller(), added),
          () -> awaitGuarantee(List.copyOf(ids), added.size(), responder));
    }
  }

  /** Ends the restrictions, or none if one is unknown. */
  public void endRestrictions(RestrictionEnd request, Consumer<DispatchReply> responder) {
    List<BatteryError> errors =
        request.restrictionIds().stream()
            .filter(id -> state.getRestrictions().findRestriction(id).isEmpty())
            .map(id -> new BatteryError(id, "no restriction has this restriction_id"))
            .toList();
    if (errors.isEmpty()) {
      appender.accept(
          request,
          () ->
              responder.accept(
                  new DispatchReply.Committed(log.getAppliedIndex(), Optional.empty())));
    } else {
      responder.accept(
          new Rejected(errors.size() + " of the restrictions are unknown; none was ended", errors));
    }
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
  private void awaitGuarantee(List<String> ids, int addedCount, Consumer<DispatchReply> responder) {
    long appliedIndex = log.getAppliedIndex();
    if (ids.stream()
        .flatMap(id -> state.getRestrictions().findRestriction(id).stream())
        .allMatch(StoredRestriction::isGuaranteed)) {
      responder.accept(createReply(ids, addedCount));
    } else {
      pollGuarantee(appliedIndex, () -> responder.accept(createReply(ids, addedCount)));
    }
  }

  private void pollGuarantee(long index, Runnable task) {
    if (state.getRestrictions().isGuaranteedThrough(index)) {
      task.run();
    } else {
      log.schedule(GUARANTEE_POLL_NANOS, () -> pollGuarantee(index, task));
    }
  }

  private RestrictionsAdded createReply(List<String> ids, int addedCount) {
    long[] guaranteedMillis = new long[ids.size()];
    long index = 0;
    long guaranteeIndex = 0;
    for (int i = 0; i < guaranteedMillis.length; i++) {
      StoredRestriction stored = state.getRestrictions().findRestriction(ids.get(i)).orElse(null);
      if (stored != null) {
        guaranteedMillis[i] = stored.guaranteedMillis();
        index = Math.max(index, stored.index());
        guaranteeIndex = Math.max(guaranteeIndex, stored.guaranteeIndex());
      }
    }
    ScheduleChange change =
        state
            .getEvents()
            .findStatus(guaranteeIndex)
            .map(DispatchReply.EventStatus::getChange)
            .orElse(ScheduleChange.NONE);
    return new RestrictionsAdded(
        index,
        addedCount,
        guaranteedMillis,
        change.atRisk(),
        state.createIdTable(change.streamInstructionIndexes()));
  }
}
