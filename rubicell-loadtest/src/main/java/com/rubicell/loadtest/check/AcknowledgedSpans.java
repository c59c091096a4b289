package com.rubicell.loadtest.check;

import com.rubicell.loadtest.check.PublishedJournal.SetpointColumn;
import com.rubicell.loadtest.check.Violations.Kind;
import com.rubicell.loadtest.history.InstructionRecord;
import com.rubicell.loadtest.history.InstructionRecord.Answer;
import com.rubicell.loadtest.history.InstructionRecord.SpanPart;
import com.rubicell.model.dispatch.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * When the operator was told that each instruction is in force: its own span, less each part that a
 * later acknowledgement named as displaced.
 */
final class AcknowledgedSpans {
  private static final Span EMPTY = new Span(0, 0);

  private record Key(long instructionIndex, String regionId) {}

  /** The part of a span that the acknowledged entry {@code entryIndex} displaced. */
  private record Displacement(long entryIndex, Span span) {}

  private final Map<Long, InstructionRecord> recordsByIndex;
  private final Map<Key, List<Displacement>> displacements = new HashMap<>();
  private final Map<Key, Span> spans = new HashMap<>();
  private final List<String> errors = new ArrayList<>();

  AcknowledgedSpans(List<InstructionRecord> records, PublishedJournal journal) {
    recordsByIndex = new TreeMap<>(RegionTimeline.indexAcceptedRecords(records));
    for (SetpointColumn column : journal.columns()) {
      InstructionRecord record = recordsByIndex.get(column.instructionIndex());
      if (record != null && column.entryIndex() == column.instructionIndex()) {
        spans.put(new Key(column.instructionIndex(), column.regionId()), record.answer().ownSpan());
      }
    }
    recordsByIndex.forEach(
        (index, record) -> record.answer().displaced().forEach(part -> subtractPart(index, part)));
  }

  Span getSpan(SetpointColumn column) {
    return spans.getOrDefault(new Key(column.instructionIndex(), column.regionId()), EMPTY);
  }

  /** Checks the spans against each other, the journal's setpoints and the lookups after the run. */
  void checkSpans(
      PublishedJournal journal, Map<String, Answer> finalAnswers, Violations violations) {
    journal.columns().forEach(column -> checkPowerIsInSpan(column, violations));
    // What an entry displaced is unknown if its answer is not in this history.
    if (journal.decisions().stream()
        .anyMatch(
            decision -> decision.isAccepted() && !recordsByIndex.containsKey(decision.index()))) {
      return;
    }
    Map<String, NavigableMap<Long, SpanPart>> partsByRegion = new HashMap<>();
    Map<Long, Set<SpanPart>> partsByInstruction = new HashMap<>();
    spans.forEach(
        (key, span) -> {
          if (!span.isEmpty()) {
            var part = new SpanPart(key.instructionIndex(), key.regionId(), span);
            partsByInstruction
                .computeIfAbsent(key.instructionIndex(), _ -> new HashSet<>())
                .add(part);
            addDisjointPart(
                partsByRegion.computeIfAbsent(key.regionId(), _ -> new TreeMap<>()), part);
          }
        });
    recordsByIndex.forEach(
        (index, record) -> {
          Answer last = finalAnswers.get(record.instruction().instructionId());
          Set<SpanPart> expected = partsByInstruction.getOrDefault(index, Set.of());
          if (last != null && !expected.equals(Set.copyOf(last.inForce()))) {
            errors.add(
                "the acknowledgements leave "
                    + expected
                    + ", but the status has "
                    + last.inForce());
          }
        });
    for (SetpointColumn column : journal.columns()) {
      if (column.entryIndex() != column.instructionIndex()) {
        checkResplit(column, partsByRegion.getOrDefault(column.regionId(), new TreeMap<>()));
      }
    }
    errors.forEach(error -> violations.add(Kind.P1_WRONG_SPAN, error));
  }

  private void subtractPart(long entryIndex, SpanPart part) {
    var key = new Key(part.instructionIndex(), part.regionId());
    Span span = spans.getOrDefault(key, EMPTY);
    Span displaced = part.span();
    displacements
        .computeIfAbsent(key, _ -> new ArrayList<>())
        .add(new Displacement(entryIndex, displaced));
    if (displaced.endMillis() == span.endMillis()
        && displaced.startMillis() >= span.startMillis()) {
      spans.put(key, new Span(span.startMillis(), displaced.startMillis()));
    } else if (displaced.startMillis() == span.startMillis()
        && displaced.endMillis() < span.endMillis()) {
      spans.put(key, new Span(displaced.endMillis(), span.endMillis()));
    } else {
      errors.add(part + " was displaced, but is neither end of " + span);
    }
  }

  private void addDisjointPart(NavigableMap<Long, SpanPart> partsByStart, SpanPart part) {
    Map.Entry<Long, SpanPart> previous = partsByStart.lowerEntry(part.span().endMillis());
    if (previous != null && previous.getValue().span().endMillis() > part.span().startMillis()) {
      errors.add(
          "no acknowledgement resolved the overlap of " + previous.getValue() + " and " + part);
    }
    partsByStart.put(part.span().startMillis(), part);
  }

  /** Only an earlier entry counts, because one in the same millisecond may follow the re-split. */
  private void checkPowerIsInSpan(SetpointColumn column, Violations violations) {
    InstructionRecord record = recordsByIndex.get(column.instructionIndex());
    if (record == null || column.entryIndex() == column.instructionIndex() || !column.hasPower()) {
      return;
    }
    boolean isDisplaced =
        displacements
            .getOrDefault(new Key(column.instructionIndex(), column.regionId()), List.of())
            .stream()
            .anyMatch(
                part ->
                    part.entryIndex() < column.entryIndex()
                        && part.span().contains(column.timeMillis()));
    if (isDisplaced || !record.answer().ownSpan().contains(column.timeMillis())) {
      violations.add(
          Kind.P2_DISPLACED_START,
          describeColumn(column) + ", outside its " + getSpan(column) + " in " + column.regionId());
    }
  }

  private void checkResplit(SetpointColumn column, NavigableMap<Long, SpanPart> partsByStart) {
    Map.Entry<Long, SpanPart> current = partsByStart.lowerEntry(column.timeMillis());
    if (current != null
        && current.getValue().span().contains(column.timeMillis())
        && current.getValue().instructionIndex() != column.instructionIndex()
        && !column.hasPower()
        && !recordsByIndex.containsKey(column.entryIndex())) {
      errors.add(describeColumn(column) + ", during " + current.getValue());
    }
  }

  private static String describeColumn(SetpointColumn column) {
    return "entry "
        + column.entryIndex()
        + " has setpoints for instruction "
        + column.instructionIndex()
        + " at "
        + column.timeMillis();
  }
}
