package com.rubicell.dispatch.market;

import com.rubicell.dispatch.DispatchState;
import com.rubicell.dispatch.request.MeterCorrectionList;
import com.rubicell.dispatch.request.MeterCorrectionList.State;
import com.rubicell.journal.EntryHeader;
import com.rubicell.metering.EnrolmentView;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.dispatch.MeterCorrectionDecision;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.dispatch.MeterCorrectionProposal.Row;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Since;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** The proposed meter corrections, and the progress of the approved ones. */
public final class MeterCorrectionLedger {
  private static final int MAX_OPEN_COUNT = 100;
  private static final int MAX_FINISHED_COUNT = 100;

  /** Bounds the entries of one correction, each of which repeats the proposal. */
  private static final long MAX_JOURNAL_BYTES = 64L << 20;

  private final int periodSeconds;

  /** In the order of their last proposal or decision. */
  private final LinkedHashMap<String, Correction> correctionById = new LinkedHashMap<>();

  /** The older finished corrections, for as long as their rows could be proposed again. */
  private final LinkedHashMap<String, Correction> abridgedById = new LinkedHashMap<>();

  /**
   * One correction.
   *
   * @param nextPeriod the first period that has not been given an entry
   * @param isAbridged whether {@code proposal} has only the id and the earliest row
   */
  public record Correction(
      MeterCorrectionProposal proposal,
      Digest digest,
      State state,
      String decidedBy,
      long nextPeriod,
      @Since(7) boolean isAbridged) {
    Correction abridge() {
      Row earliest = Collections.min(proposal.rows(), Comparator.comparingLong(Row::startSecond));
      var abridged =
          new MeterCorrectionProposal("", proposal.correctionId(), "", List.of(earliest));
      return new Correction(abridged, digest, state, decidedBy, nextPeriod, /* isAbridged= */ true);
    }

    boolean isFinished() {
      return state == State.APPLIED || state == State.REJECTED;
    }
  }

  public MeterCorrectionLedger(int periodSeconds, List<Correction> snapshot) {
    this.periodSeconds = periodSeconds;
    for (Correction item : snapshot) {
      (item.isAbridged() ? abridgedById : correctionById).put(item.proposal().correctionId(), item);
    }
  }

  public List<Correction> captureSnapshot() {
    return Stream.concat(abridgedById.values().stream(), correctionById.values().stream()).toList();
  }

  /** Applies the next dispatch entry, of any type. A restore may have lost its predecessors. */
  public void applyEntry(DispatchEntry entry) {
    switch (entry) {
      case MeterCorrectionProposal proposal ->
          correctionById.putLast(
              proposal.correctionId(),
              new Correction(
                  proposal,
                  proposal.computeDigest(),
                  State.PENDING,
                  "",
                  0,
                  /* isAbridged= */ false));
      case MeterCorrectionDecision decision -> {
        Correction item = correctionById.get(decision.correctionId());
        if (item != null && decision.approvedDigest().orElse(item.digest()).equals(item.digest())) {
          State state = decision.approvedDigest().isPresent() ? State.APPROVED : State.REJECTED;
          correctionById.putLast(
              decision.correctionId(),
              new Correction(
                  item.proposal(),
                  item.digest(),
                  state,
                  decision.caller(),
                  0,
                  /* isAbridged= */ false));
          removeOldCorrections();
        }
      }
      case MeterCorrection(String caller, long period, MeterCorrectionProposal proposal) -> {
        boolean isLast = proposal.findNextPeriod(period + 1, periodSeconds).isEmpty();
        correctionById.put(
            proposal.correctionId(),
            new Correction(
                proposal,
                proposal.computeDigest(),
                isLast ? State.APPLIED : State.APPROVED,
                caller,
                period + 1,
                /* isAbridged= */ false));
        removeOldCorrections();
      }
      case Seal seal -> {
        long earliestSecond =
            seal.lastClosedPeriod() * periodSeconds - EnrolmentView.CORRECTION_HORIZON_SECONDS;
        abridgedById
            .values()
            .removeIf(item -> item.proposal().rows().getFirst().startSecond() < earliestSecond);
      }
      default -> {}
    }
  }

  /** Returns the next entry of the earliest approval that lacks one. */
  public Optional<MeterCorrection> findDueEntry() {
    return correctionById.values().stream()
        .filter(item -> item.state() == State.APPROVED)
        .findFirst()
        .map(
            item ->
                new MeterCorrection(
                    item.decidedBy(),
                    item.proposal().findNextPeriod(item.nextPeriod(), periodSeconds).orElseThrow(),
                    item.proposal()));
  }

  /**
   * Returns whether {@code proposal} needs an entry, which a repetition does not.
   *
   * @throws IllegalArgumentException if it cannot be accepted
   */
  public boolean checkProposal(
      MeterCorrectionProposal proposal,
      DispatchState state,
      long settlementStartSecond,
      long timeMillis) {
    Correction existing = correctionById.get(proposal.correctionId());
    if (existing != null) {
      if (!existing.proposal().equals(proposal)) {
        throw new IllegalArgumentException(
            "correction_id " + proposal.correctionId() + " already names another correction");
      }
      return false;
    }
    Correction abridged = abridgedById.get(proposal.correctionId());
    if (abridged != null) {
      throw createDecidedError(abridged);
    }
    if (correctionById.values().stream().filter(item -> !item.isFinished()).count()
        >= MAX_OPEN_COUNT) {
      throw new IllegalArgumentException(
          MAX_OPEN_COUNT + " corrections are open; approve or reject one first");
    }
    long second = timeMillis / 1000;
    Instant earliest =
        Instant.ofEpochSecond(
            Math.max(settlementStartSecond, second - EnrolmentView.CORRECTION_HORIZON_SECONDS));
    for (MeterCorrectionProposal.Row row : proposal.rows()) {
      if (state.getFleet().findBatteryIndex(row.batteryId()) < 0) {
        throw new IllegalArgumentException("battery_id " + row.batteryId() + " is not enrolled");
      }
      if (row.startSecond() < earliest.getEpochSecond() || row.endSecond() > second) {
        throw new IllegalArgumentException(
            String.format(
                Locale.ROOT,
                "start_at and end_at of battery_id %s must be from %s to %s, but were %s and %s",
                row.batteryId(),
                earliest,
                Instant.ofEpochSecond(second),
                Instant.ofEpochSecond(row.startSecond()),
                Instant.ofEpochSecond(row.endSecond())));
      }
    }
    checkPeriods(proposal, state.getMarket());
    return true;
  }

  private void checkPeriods(MeterCorrectionProposal proposal, MarketLedger market) {
    long maxPeriodCount = MAX_JOURNAL_BYTES / (proposal.encode().length + EntryHeader.BYTES);
    long periodCount = 0;
    for (OptionalLong period = proposal.findNextPeriod(0, periodSeconds);
        period.isPresent();
        period = proposal.findNextPeriod(period.getAsLong() + 1, periodSeconds)) {
      if (!market.hasBaselineRule(period.getAsLong())) {
        throw new IllegalArgumentException(
            "the period from "
                + market.getPeriodStart(period.getAsLong())
                + " has an algorithm before pay-as-instructed/4 or gb-balancing/3, which takes no meter correction");
      }
      if (++periodCount > maxPeriodCount) {
        throw new IllegalArgumentException(
            String.format(
                Locale.ROOT,
                "a correction of %s rows may cover %s periods; split the file",
                proposal.rows().size(),
                maxPeriodCount));
      }
    }
  }

  /** As {@link #checkProposal}. */
  public boolean checkDecision(MeterCorrectionDecision decision) {
    Correction item = correctionById.get(decision.correctionId());
    if (item == null) {
      throw new IllegalArgumentException("there is no correction " + decision.correctionId());
    }
    if (!decision.approvedDigest().orElse(item.digest()).equals(item.digest())) {
      throw new IllegalArgumentException(
          "sha256 "
              + decision.approvedDigest().orElseThrow()
              + " is not that of correction "
              + decision.correctionId());
    }
    boolean isRejected = item.state() == State.REJECTED;
    if (item.state() != State.PENDING && isRejected == decision.approvedDigest().isPresent()) {
      throw createDecidedError(item);
    }
    return item.state() == State.PENDING;
  }

  private static IllegalArgumentException createDecidedError(Correction item) {
    return new IllegalArgumentException(
        String.format(
            Locale.ROOT,
            "correction %s was already %s by %s",
            item.proposal().correctionId(),
            item.state() == State.REJECTED ? "rejected" : "approved",
            item.decidedBy()));
  }

  /** Lists all corrections without their rows, or one with them. */
  public MeterCorrectionList listCorrections(Optional<String> correctionId) {
    return new MeterCorrectionList(
        correctionById.values().stream()
            .filter(item -> correctionId.map(item.proposal().correctionId()::equals).orElse(true))
            .map(
                item ->
                    new MeterCorrectionList.Item(
                        item.proposal().correctionId(),
                        item.digest(),
                        item.state(),
                        item.proposal().caller(),
                        item.decidedBy(),
                        item.proposal().reason(),
                        item.proposal().rows().size(),
                        correctionId.isPresent() ? item.proposal().rows() : List.of()))
            .toList());
  }

  private void removeOldCorrections() {
    List<Correction> finished =
        correctionById.values().stream().filter(Correction::isFinished).toList();
    if (finished.size() > MAX_FINISHED_COUNT) {
      Correction oldest = finished.getFirst();
      correctionById.remove(oldest.proposal().correctionId());
      abridgedById.put(oldest.proposal().correctionId(), oldest.abridge());
    }
  }
}
