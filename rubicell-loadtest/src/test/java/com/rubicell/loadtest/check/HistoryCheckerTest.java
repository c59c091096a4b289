package com.rubicell.loadtest.check;

import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.InstructionResult.Status;
import com.rubicell.client.operator.StageTimes;
import com.rubicell.loadtest.check.PublishedJournal.Decision;
import com.rubicell.loadtest.check.PublishedJournal.SetpointColumn;
import com.rubicell.loadtest.check.Violations.Kind;
import com.rubicell.loadtest.history.BatteryHistoryReader;
import com.rubicell.loadtest.history.BatteryHistoryWriter;
import com.rubicell.loadtest.history.BatteryRecorder;
import com.rubicell.loadtest.history.HistoryClock;
import com.rubicell.loadtest.history.InstructionRecord;
import com.rubicell.loadtest.history.InstructionRecord.Answer;
import com.rubicell.loadtest.history.InstructionRecord.SpanPart;
import com.rubicell.loadtest.history.OperatorHistory;
import com.rubicell.loadtest.history.OperatorHistory.ObservedStatement;
import com.rubicell.loadtest.history.RestrictionHistory;
import com.rubicell.loadtest.workload.ScheduledInstruction;
import com.rubicell.loadtest.workload.ScheduledRestriction;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.Span;
import com.rubicell.protocol.ClusterSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Starts from a correct run of one battery and shows that each check fails on a single defect. */
final class HistoryCheckerTest {
  private static final String HISTORY_FILE = "0" + BatteryHistoryWriter.FILE_SUFFIX;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings("test", 1, 5, 2, 3, 30, 3, 5, 0, 250, 15, 60);

  @TempDir Path directory;

  record Defect(String description, Kind expectedKind, Consumer<Run> change) {
    @Override
    public String toString() {
      return description;
    }
  }

  static List<Defect> listDefects() {
    return List.of(
        new Defect(
            "no answer",
            Kind.P1_UNANSWERED,
            run -> run.addRecord("d", 40_000, 0, Answer.UNRESOLVED)),
        new Defect(
            "setpoint above a limit", Kind.R1_LIMIT_EXCEEDED, run -> run.addLimits(499, 499)),
        new Defect(
            "setpoint after an opt-out", Kind.R1_OPT_OUT_IGNORED, run -> run.addLimits(0, 0)),
        new Defect(
            "refused restriction",
            Kind.R1_REFUSED,
            run -> {
              run.addLimits(500, 500);
              run.refusalById = Map.of("limit", "end_at has passed");
            }),
        new Defect("missing entry", Kind.P1_LOST, run -> run.decisions.removeFirst()),
        new Defect(
            "other entry hash",
            Kind.P1_LOST,
            run -> run.decisions.set(0, new Decision("a", 10, "other", true))),
        new Defect(
            "final refusal without an entry",
            Kind.P1_LOST,
            run -> run.addRecord("d", 40_000, 0, new Answer(Status.REFUSED, "expired", 40, "", 0))),
        new Defect(
            "setpoint above the rating", Kind.P1_WRONG_SPLIT, run -> run.maxDischargeWatts = 499),
        new Defect(
            "refusal that took effect",
            Kind.P1_REFUSED_BUT_JOURNALED,
            run -> {
              run.addRecord("d", 40_000, 0, new Answer(Status.REFUSED, "no_quorum", 0, "", 0));
              run.decisions.add(new Decision("d", 40, "hash", true));
            }),
        new Defect(
            "retry accepted again",
            Kind.P1_JOURNALED_TWICE,
            run -> run.decisions.add(new Decision("a", 40, "hash", true))),
        new Defect(
            "later instruction at a lower index",
            Kind.P1_REORDERED,
            run -> run.addInstruction("d", 25, 30_010, 200_000)),
        new Defect(
            "setpoints that do not sum",
            Kind.P1_WRONG_SPLIT,
            run ->
                run.columns.set(
                    0,
                    new SetpointColumn(
                        10,
                        10,
                        0,
                        "north",
                        new int[] {500},
                        new int[] {500},
                        new long[] {500, 499},
                        BitSet.valueOf(new byte[] {1}),
                        new BitSet(),
                        new BitSet(),
                        new BitSet(),
                        new BitSet()))),
        new Defect(
            "booking erased without a word",
            Kind.P1_WRONG_SPAN,
            run -> run.spansByIndex.remove(31L)),
        new Defect(
            "answer that omits what it displaced",
            Kind.P1_WRONG_SPAN,
            run -> run.finalAnswers.get("b").displaced().clear()),
        new Defect(
            "stop of an older instruction during a newer one",
            Kind.P1_WRONG_SPAN,
            run -> run.addColumn(40, 20, 31_000, 0)),
        new Defect("surviving booking never started", Kind.P1_UNSENT, Run::shortenBooking),
        new Defect(
            "booking started in its displaced part",
            Kind.P2_DISPLACED_START,
            run -> {
              run.shortenBooking();
              run.addColumn(50, 31, 90_001, 500);
              run.applySetpoint(90_020, 50);
            }),
        new Defect(
            "cancelled booking started",
            Kind.P2_DISPLACED_START,
            run -> {
              run.addCancellation("future", 40, 40_000);
              run.addColumn(50, 31, 90_010, 500);
            }),
        new Defect(
            "displaced booking started in its first millisecond",
            Kind.P2_DISPLACED_START,
            run -> {
              run.addInstruction("amendment", 40, 40_001, 50_000);
              run.addColumn(50, 31, 90_001, 500);
              run.applySetpoint(90_020, 50);
            }),
        new Defect(
            "displaced booking started beside another caller's instruction",
            Kind.P2_DISPLACED_START,
            run -> {
              run.decisions.add(new Decision("foreign", 5, "hash", true));
              run.shortenBooking();
              run.addColumn(50, 31, 90_001, 500);
              run.applySetpoint(90_020, 50);
            }),
        new Defect(
            "only the stop of a cancelled instruction sent",
            Kind.P1_UNSENT,
            run -> {
              run.events.remove(30_100);
              run.events.put(30_020, (recorder, time) -> recorder.recordIdle(0, time));
              run.addCancellation("c", 40, 50_000);
              run.addColumn(40, 30, 50_000, 0);
              run.events.put(
                  50_020, (recorder, time) -> recorder.recordSetpoint(0, time, 40, 0, true));
            }),
        new Defect(
            "no setpoint of any instruction sent",
            Kind.P1_UNSENT,
            run -> run.events.keySet().removeAll(Set.of(20, 1_020, 30_020, 30_100))),
        new Defect(
            "no stop after the cancellation of the booking that ended a span",
            Kind.P2_LEASE_OVERRUN,
            run -> {
              run.addInstruction("booking", 40, 31_000, 4_000);
              run.addCancellation("booking", 41, 32_000);
              run.addRecord("last", 80_000, 0, new Answer(Status.REFUSED, "no_quorum", 0, "", 0));
            }),
        new Defect(
            "continuation to an entry whose power varies",
            Kind.P2_WRONG_CONTINUATION,
            run -> {
              run.columns.get(1).varying().set(0);
              run.continueSetpoint(1_010, 20, 500, 500);
            }),
        new Defect(
            "provisional setpoint of a booking",
            Kind.P2_DISPLACED_START,
            run -> run.applySetpoint(30_200, 31)),
        new Defect(
            "start 1 ms after the acknowledgement of its cancellation",
            Kind.P2_STALE_START,
            run -> {
              run.addCancellation("c", 40, 31_000);
              run.applySetpoint(31_051, 30);
            }),
        new Defect(
            "newer instruction started after an older booking replaced it",
            Kind.P2_STALE_START,
            run -> {
              run.shortenBooking();
              run.addColumn(50, 31, 91_000, 500);
              run.events.put(
                  91_020, (recorder, time) -> recorder.recordSetpoint(0, time, 50, 500, false));
              run.applySetpoint(91_271, 40);
              run.applySetpoint(91_300, 50);
            }),
        new Defect(
            "uncommitted setpoint",
            Kind.P1_SETPOINT_NOT_JOURNALED,
            run -> run.applySetpoint(500, 11)),
        new Defect(
            "setpoint of another power",
            Kind.P1_SETPOINT_NOT_JOURNALED,
            run ->
                run.events.put(
                    500, (recorder, time) -> recorder.recordSetpoint(0, time, 10, 501, false))),
        new Defect(
            "instruction never sent",
            Kind.P1_UNSENT,
            run -> run.events.put(1_020, (recorder, time) -> recorder.recordIdle(0, time))),
        new Defect(
            "applied but recorded as undelivered",
            Kind.P1_WRONG_DELIVERY_RECORD,
            run -> run.columns.getFirst().notApplied().set(0)),
        new Defect(
            "recorded as applied but not received",
            Kind.P1_WRONG_DELIVERY_RECORD,
            run -> {
              run.columns.getFirst().applied().set(0);
              run.events.remove(20);
            }),
        new Defect(
            "start 1 ms after a newer acknowledgement",
            Kind.P2_STALE_START,
            run -> run.delayFirstSetpoints(1_051)),
        new Defect(
            "return to an older setpoint",
            Kind.P2_STALE_START,
            run -> {
              run.applySetpoint(1_030, 10);
              run.applySetpoint(1_040, 20);
            }),
        new Defect(
            "superseded setpoint held for 20 s",
            Kind.P2_LEASE_OVERRUN,
            run -> {
              run.events.remove(1_020);
              run.applySetpoint(21_000, 20);
            }),
        new Defect(
            "continuation that changes power",
            Kind.P2_WRONG_CONTINUATION,
            run -> run.continueSetpoint(1_010, 20, 400, 500)),
        new Defect(
            "continuation of a power that the journal lacks",
            Kind.P2_WRONG_CONTINUATION,
            run -> run.continueSetpoint(1_010, 20, 400, 400)),
        new Defect(
            "continuation to an older entry",
            Kind.P2_WRONG_CONTINUATION,
            run -> run.continueSetpoint(1_500, 10, 500, 500)),
        new Defect(
            "continuation after the lease of a superseded setpoint",
            Kind.P2_LEASE_OVERRUN,
            run -> {
              run.events.remove(1_020);
              run.continueSetpoint(21_000, 20, 500, 500);
            }),
        new Defect(
            "reading not counted", Kind.P3_READING_LOST, run -> run.latestTotals = "b,1,100"),
        new Defect(
            "reading replaced by another of equal energy",
            Kind.P3_READING_LOST,
            run -> run.journaledSecondOffsets = List.of(0, 2)),
        new Defect(
            "period without a statement",
            Kind.P3_READING_LOST,
            run -> run.addReading(2_900, 90, 1)),
        new Defect(
            "reading counted twice", Kind.P3_READING_INVENTED, run -> run.latestTotals = "b,3,400"),
        new Defect(
            "unknown battery", Kind.P3_READING_INVENTED, run -> run.latestTotals += "\nother,1,0"),
        new Defect("altered energy", Kind.P3_WRONG_ENERGY, run -> run.latestTotals = "b,2,301"),
        new Defect(
            "republished revision", Kind.P3_STATEMENT_ALTERED, run -> run.observedDigest = "other"),
        new Defect(
            "unchained correction", Kind.P3_REVISION_CHAIN, run -> run.previousDigest = "other"),
        new Defect(
            "failed replay",
            Kind.P4_NOT_REPRODUCED,
            run -> run.verificationError = Optional.of("differs")),
        new Defect(
            "correction under a newer ruleset",
            Kind.P4_RULESET_CHANGED,
            run -> run.correctionRuleset = "other"),
        new Defect(
            "forgotten outcome", Kind.P5_ANSWER_CHANGED, run -> run.finalAnswers.remove("a")),
        new Defect(
            "reading never acknowledged",
            Kind.P5_READING_NOT_ACCEPTED,
            run -> run.events.remove(2_030)),
        new Defect(
            "valid reading refused",
            Kind.P5_READING_NOT_ACCEPTED,
            run -> {
              run.addReading(2_900, 62, 1);
              run.events.put(
                  2_930, (recorder, time) -> recorder.recordReadingRefused(0, time, 62, 1));
            }));
  }

  @ParameterizedTest
  @MethodSource("listDefects")
  void detectsExactlyTheDefect(Defect defect) throws IOException {
    Run run = new Run();
    defect.change().accept(run);
    JsonNode report = run.checkRun(directory);
    assertEquals(
        List.of(defect.expectedKind().name()),
        report.path("violations_by_kind").propertyStream().map(Map.Entry::getKey).toList(),
        report.path("violation_examples").toPrettyString());
  }

  @Test
  void hasADefectForEveryCheck() {
    assertEquals(
        Set.of(Kind.values()), listDefects().stream().map(Defect::expectedKind).collect(toSet()));
  }

  @Test
  void computesTheFiguresOfACorrectRun() throws IOException {
    JsonNode report = new Run().checkRun(directory);
    assertEquals(0, report.path("violations").asInt(-1), report.toPrettyString());
    assertEquals(50, report.at("/ack_ms/p99").asDouble(), 0.1);
    assertEquals(10, report.at("/commit_ms/max").asDouble(), 0.1);
    assertEquals(20, report.at("/delivery_ms/p50").asDouble(), 0.1);
    assertEquals(15, report.at("/delivery_beyond_link_ms/regional/max").asDouble(), 0.1);
    assertEquals(30, report.at("/reading_ack_ms/max").asDouble(), 0.1);
    assertEquals("{\"acknowledged\":2,\"counted\":2}", report.path("readings").toString());
  }

  @Test
  void allowsAStartJustBeforeTheNewerAcknowledgement() throws IOException {
    Run run = new Run();
    run.delayFirstSetpoints(1_049);
    JsonNode report = run.checkRun(directory);
    assertEquals(0, report.path("violations").asInt(-1), report.toPrettyString());
    assertEquals(99, report.path("hold_overrun_ms").asDouble(), 1);
    assertEquals(999, report.path("max_setpoint_wait_ms").asDouble(), 1);
  }

  @Test
  void allowsABookingToStartAfterANewerInstruction() throws IOException {
    Run run = new Run();
    run.shortenBooking();
    run.addColumn(50, 31, 91_000, 500);
    run.applySetpoint(91_020, 50);
    JsonNode report = run.checkRun(directory);
    assertEquals(0, report.path("violations").asInt(-1), report.toPrettyString());
  }

  @Test
  void allowsAContinuationInPlaceOfASetpoint() throws IOException {
    Run run = new Run();
    run.continueSetpoint(1_020, 20, 500, 500);
    JsonNode report = run.checkRun(directory);
    assertEquals(0, report.path("violations").asInt(-1), report.toPrettyString());
  }

  @Test
  void rejectsATruncatedHistory() throws IOException {
    new Run().checkRun(directory);
    byte[] content = Files.readAllBytes(directory.resolve(HISTORY_FILE));
    Files.write(directory.resolve(HISTORY_FILE), Arrays.copyOf(content, content.length - 1));
    assertThrows(
        UncheckedIOException.class,
        () -> BatteryHistoryReader.replayHistories(directory, () -> new BatteryRecorder() {}));
  }

  /** Three instructions of 500 W, each applied after 20 ms and acknowledged after 50 ms. */
  static final class Run {
    private final long startEpochNanos = HistoryClock.getEpochNanos();
    private final long startMonotonicNanos = startEpochNanos - HistoryClock.toEpochNanos(0);
    private final List<InstructionRecord> records = new ArrayList<>();
    private final List<Decision> decisions = new ArrayList<>();
    private final List<SetpointColumn> columns = new ArrayList<>();
    private final Map<String, Answer> finalAnswers = new HashMap<>();
    private final Map<Integer, ObjLongConsumer<BatteryRecorder>> events = new TreeMap<>();
    private final Map<Long, Span> spansByIndex = new TreeMap<>();
    private final List<ScheduledRestriction> restrictions = new ArrayList<>();
    Map<String, String> refusalById = Map.of();
    private int maxDischargeWatts = 500;
    private String latestTotals = "b,2,300";
    private List<Integer> journaledSecondOffsets = List.of(0, 1);
    private String observedDigest = "digest-0";
    private String previousDigest = "digest-0";
    private String correctionRuleset = "ruleset";
    private Optional<String> verificationError = Optional.empty();

    Run() {
      events.put(0, (recorder, time) -> recorder.recordConnected(0, time));
      addInstruction("a", 10, 0, 0);
      applySetpoint(20, 10);
      addInstruction("b", 20, 1_000, 0);
      applySetpoint(1_020, 20);
      addInstruction("c", 30, 30_000, 0);
      applySetpoint(30_020, 30);
      // Acknowledged before the start of setpoint 30, which is allowed because it never starts.
      addInstruction("future", 31, 30_001, 60_000);
      applySetpoint(30_100, 30);
      addReading(2_000, 60, 100);
      addReading(3_000, 61, 200);
    }

    /** Adds an instruction of 60 s, whose answer names what it displaces. */
    private void addInstruction(String id, long index, int offsetMillis, int startDelayMillis) {
      long startMillis = (long) offsetMillis + startDelayMillis;
      var span = new Span(startMillis, startMillis + 60_000);
      List<SpanPart> displaced =
          cutSpans((_, older) -> older.cut(startMillis, span.endMillis(), offsetMillis));
      spansByIndex.put(index, span);
      addRecord(
          id,
          offsetMillis,
          startDelayMillis,
          new Answer(
              Status.ACCEPTED,
              "",
              index,
              "hash",
              40_000,
              StageTimes.NONE,
              span,
              displaced,
              List.of()));
      decisions.add(new Decision(id, index, "hash", true));
      addColumn(index, index, offsetMillis, 500);
    }

    private void addCancellation(String targetId, long index, int offsetMillis) {
      long targetIndex = finalAnswers.get(targetId).index();
      List<SpanPart> displaced =
          cutSpans(
              (olderIndex, older) -> olderIndex == targetIndex ? older.endAt(offsetMillis) : older);
      var answer =
          new Answer(
              Status.ACCEPTED,
              "",
              index,
              "hash",
              0,
              StageTimes.NONE,
              new Span(0, 0),
              displaced,
              List.of());
      long nanos = startEpochNanos + offsetMillis * 1_000_000L;
      records.add(
          new InstructionRecord(
              ScheduledInstruction.createCancellation(offsetMillis, "cancellation", targetId),
              nanos,
              nanos,
              nanos + 50_000_000,
              answer));
      finalAnswers.put("cancellation", answer);
      decisions.add(new Decision("cancellation", index, "hash", true));
    }

    /** Lets a newer instruction displace the first second of "future", and continues the run. */
    private void shortenBooking() {
      addInstruction("newer", 40, 31_000, 0);
      applySetpoint(31_020, 40);
      addRecord("last", 100_000, 0, new Answer(Status.REFUSED, "no_quorum", 0, "", 0));
    }

    private List<SpanPart> cutSpans(BiFunction<Long, Span, Span> cut) {
      List<SpanPart> displaced = new ArrayList<>();
      spansByIndex.replaceAll(
          (index, span) -> {
            Span remainder = cut.apply(index, span);
            if (!remainder.equals(span)) {
              displaced.add(new SpanPart(index, "north", span.subtract(remainder)));
            }
            return remainder;
          });
      return displaced;
    }

    private void addColumn(long index, long instructionIndex, int timeMillis, int watts) {
      columns.add(
          new SetpointColumn(
              index,
              instructionIndex,
              timeMillis,
              "north",
              new int[] {watts},
              new int[] {watts},
              new long[] {watts, watts},
              BitSet.valueOf(new long[] {Integer.signum(watts)}),
              new BitSet(),
              new BitSet(),
              new BitSet(),
              new BitSet()));
    }

    private Answer createFinalAnswer(Answer first) {
      List<SpanPart> inForce =
          Stream.ofNullable(spansByIndex.get(first.index()))
              .filter(span -> !span.isEmpty())
              .map(span -> new SpanPart(first.index(), "north", span))
              .toList();
      return new Answer(
          first.status(),
          first.reason(),
          first.index(),
          first.entryHash(),
          0,
          StageTimes.NONE,
          first.ownSpan(),
          first.displaced(),
          inForce);
    }

    private void addRecord(String id, int offsetMillis, int startDelayMillis, Answer answer) {
      var instruction =
          new ScheduledInstruction(
              offsetMillis,
              id,
              List.of("north"),
              500,
              60,
              BigDecimal.ONE,
              List.of(),
              startDelayMillis);
      long nanos = startEpochNanos + offsetMillis * 1_000_000L;
      records.add(new InstructionRecord(instruction, nanos, nanos, nanos + 50_000_000, answer));
      finalAnswers.put(id, answer);
    }

    private void addLimits(int exportWatts, int importWatts) {
      restrictions.add(
          new ScheduledRestriction(
              0,
              new Restriction(
                  "limit",
                  "",
                  List.of("b"),
                  Optional.empty(),
                  60_000,
                  Optional.of(exportWatts),
                  Optional.of(importWatts),
                  Optional.empty())));
    }

    private void applySetpoint(int offsetMillis, long index) {
      events.put(
          offsetMillis, (recorder, time) -> recorder.recordSetpoint(0, time, index, 500, true));
    }

    private void continueSetpoint(int offsetMillis, long index, int previousWatts, int watts) {
      events.put(
          offsetMillis,
          (recorder, time) -> recorder.recordContinuation(0, time, index, previousWatts, watts));
    }

    private void delayFirstSetpoints(int offsetMillis) {
      events.remove(20);
      events.remove(1_020);
      applySetpoint(offsetMillis, 10);
      applySetpoint(offsetMillis + 100, 20);
    }

    private void addReading(int offsetMillis, long second, int joules) {
      events.put(
          offsetMillis, (recorder, time) -> recorder.recordReadingCreated(0, time, second, joules));
      events.put(
          offsetMillis + 30,
          (recorder, time) -> recorder.recordReadingAcknowledged(0, time, second, joules));
    }

    private JsonNode checkRun(Path directory) throws IOException {
      finalAnswers.replaceAll((_, answer) -> createFinalAnswer(answer));
      try (var writer = new BatteryHistoryWriter(directory.resolve(HISTORY_FILE))) {
        events.forEach(
            (offsetMillis, event) ->
                event.accept(writer, startMonotonicNanos + offsetMillis * 1_000_000L));
      }
      new OperatorHistory(
              startEpochNanos, records, List.of(new ObservedStatement(2, 0, observedDigest)))
          .write(directory);
      Path totalsFile =
          Files.writeString(
              directory.resolve("totals.csv"),
              "battery_id,readings_counted,metered_j\n" + latestTotals);
      var workload =
          new Workload(
              List.of(
                  new FleetRow(
                      "b", "north", 1_000, maxDischargeWatts, 1_000, 500, 10, Optional.empty())),
              records.stream().map(InstructionRecord::instruction).toList(),
              List.of(),
              restrictions);
      new RestrictionHistory(Map.of("limit", startEpochNanos / 1_000_000), refusalById, List.of(1L))
          .write(directory);
      var journaledSeconds = new ReadingSeconds(1);
      journaledSecondOffsets.forEach(offset -> journaledSeconds.addReading(0, offset));
      return new HistoryChecker(workload, directory, new CheckOptions(SETTINGS, true, 0))
          .checkRun(
              new PublishedJournal(decisions, columns, new int[1], Map.of(2L, journaledSeconds)),
              List.of(
                  new PublishedStatement(
                      2, 0, "digest-0", "", "ruleset", totalsFile, Optional.empty()),
                  new PublishedStatement(
                      2,
                      1,
                      "digest-1",
                      previousDigest,
                      correctionRuleset,
                      totalsFile,
                      verificationError)),
              finalAnswers);
    }
  }
}
