package com.rubicell.loadtest.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.rubicell.client.operator.InstructionResult.Status;
import com.rubicell.loadtest.check.PublishedJournal.Decision;
import com.rubicell.loadtest.check.PublishedJournal.SetpointColumn;
import com.rubicell.loadtest.check.Violations.Kind;
import com.rubicell.loadtest.history.InstructionRecord;
import com.rubicell.loadtest.history.InstructionRecord.Answer;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Checks the operator's answers against the published journal (P1) and later answers (P5). */
final class InstructionCheck {
  private final List<String> fleetRegionIds;
  private final Violations violations;
  private final Map<String, Decision> decisionsById = new HashMap<>();
  private final Map<Long, List<SetpointColumn>> columnsByIndex;

  InstructionCheck(PublishedJournal journal, List<String> fleetRegionIds, Violations violations) {
    this.fleetRegionIds = fleetRegionIds;
    this.violations = violations;
    columnsByIndex = journal.columns().stream().collect(groupingBy(SetpointColumn::entryIndex));
    for (Decision decision : journal.decisions()) {
      Decision first = decisionsById.putIfAbsent(decision.instructionId(), decision);
      if (first != null && decision.isAccepted()) {
        violations.add(Kind.P1_JOURNALED_TWICE, decision + " follows " + first);
      }
    }
  }

  /** {@code finalAnswers} holds the result of looking up each id after the run. */
  void checkAnswers(List<InstructionRecord> records, Map<String, Answer> finalAnswers) {
    List<InstructionRecord> accepted = new ArrayList<>();
    Set<String> acceptedIds = new HashSet<>();
    for (InstructionRecord record : records) {
      String id = record.instruction().instructionId();
      Answer answer = record.answer();
      if (answer.reason().equals("id_conflict")) {
        continue; // The answer concerns other content; the id's first use is checked.
      }
      Decision decision = decisionsById.get(id);
      String description = id + " was answered " + answer + ", and the journal has " + decision;
      if (answer.status() == Status.UNRESOLVED) {
        violations.add(Kind.P1_UNANSWERED, description);
        continue;
      }
      if (!record.isAccepted()) {
        if (decision != null && decision.isAccepted()) {
          violations.add(Kind.P1_REFUSED_BUT_JOURNALED, description);
        } else if (answer.index() > 0 && (decision == null || decision.index() != answer.index())) {
          violations.add(Kind.P1_LOST, description);
        }
      } else if (!new Decision(id, answer.index(), answer.entryHash(), true).equals(decision)) {
        violations.add(Kind.P1_LOST, description);
      } else if (acceptedIds.add(id)) {
        if (!record.instruction().isCancellation()) {
          checkSplit(record);
        }
        accepted.add(record);
      }
      checkFinalAnswer(id, answer, finalAnswers.getOrDefault(id, Answer.UNRESOLVED));
    }
    checkOrder(accepted);
  }

  private void checkFinalAnswer(String id, Answer first, Answer last) {
    boolean isConsistent =
        first.status() == Status.ACCEPTED
            ? last.status() == Status.ACCEPTED
                && last.index() == first.index()
                && last.entryHash().equals(first.entryHash())
            : last.status() != Status.ACCEPTED;
    if (!isConsistent) {
      violations.add(Kind.P5_ANSWER_CHANGED, id + " was answered " + first + ", and later " + last);
    }
  }

  private void checkSplit(InstructionRecord record) {
    List<SetpointColumn> columns = columnsByIndex.getOrDefault(record.answer().index(), List.of());
    long[] missingWatts = computeExpectedWatts(record);
    for (SetpointColumn column : columns) {
      long[] totalWatts = Arrays.copyOf(column.totalWatts(), missingWatts.length);
      Arrays.setAll(missingWatts, point -> missingWatts[point] - totalWatts[point]);
    }
    Set<String> regionIds = columns.stream().map(SetpointColumn::regionId).collect(toSet());
    if (Arrays.stream(missingWatts).anyMatch(watts -> watts != 0)
        || !regionIds.equals(Set.copyOf(listRegionIds(record)))) {
      violations.add(
          Kind.P1_WRONG_SPLIT,
          record.instruction()
              + " has setpoints in "
              + regionIds
              + " that lack "
              + Arrays.toString(missingWatts)
              + " W");
    }
  }

  /**
   * Journal order must agree with issue order in each region, and with real time across regions.
   */
  private void checkOrder(List<InstructionRecord> accepted) {
    accepted.sort(Comparator.comparingLong(record -> record.answer().index()));
    Map<String, InstructionRecord> previousByRegion = new HashMap<>();
    long latestSubmissionNanos = Long.MIN_VALUE;
    for (InstructionRecord record : accepted) {
      boolean isReordered = record.answeredNanos() < latestSubmissionNanos;
      latestSubmissionNanos = Math.max(latestSubmissionNanos, record.submittedNanos());
      for (String regionId : listRegionIds(record)) {
        InstructionRecord previous = previousByRegion.put(regionId, record);
        isReordered |= previous != null && previous.scheduledNanos() > record.scheduledNanos();
      }
      if (isReordered) {
        violations.add(
            Kind.P1_REORDERED, record + " is journaled after an instruction that was issued later");
      }
    }
  }

  /** Returns the requested power, from the acceptance on if the stated start had passed by then. */
  private static long[] computeExpectedWatts(InstructionRecord record) {
    InstructionRequest request =
        record.instruction().createRequest(record.scheduledNanos() / 1_000_000);
    Span span = record.answer().ownSpan();
    boolean keepsStatedEnd =
        request.startAtMillis().equals(Optional.of(span.endMillis() - request.getDurationMillis()));
    long elapsedMillis =
        keepsStatedEnd ? span.startMillis() - request.startAtMillis().orElseThrow() : 0;
    return request.getPoints().dropBefore((int) elapsedMillis).watts();
  }

  private List<String> listRegionIds(InstructionRecord record) {
    if (record.instruction().isCancellation()) {
      return List.of();
    }
    return record.instruction().regionIds().isEmpty()
        ? fleetRegionIds
        : record.instruction().regionIds();
  }
}
