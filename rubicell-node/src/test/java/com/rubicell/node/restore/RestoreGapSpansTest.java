package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.journal.Entry;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.PriceReset;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An entry that depends on a lost enrolment must cut a kept instruction as it did before. */
class RestoreGapSpansTest extends RestoreFixture {
  private static final int RUNNING_INDEX = 4;
  private static final int GAP_INDEX = 5;
  private static final int KEPT_INDEX = 6;

  @BeforeEach
  void appendEntriesUpToTheGap() {
    appendEntry(
        dispatchLog,
        1,
        new RulesetEntry(
            "test",
            settings.settlementStartSecond() / settings.periodSeconds(),
            Ruleset.createDefault(settings.periodSeconds()).toCanonicalJson()));
    appendEntry(dispatchLog, 1, SpanInstruction.of(createInstruction("running", 0, 60_000, 1000)));
    enrolBattery(1, List.of());
  }

  @ParameterizedTest
  @CsvSource({
    "true, 0, 30000, 60000, 1000",
    "false, 0, 30000, 60000, 1000",
    "true, 0, 3600000, 60000, 1000",
    "true, 3600000, 0, 60000, 1000",
    "true, 30000, 0, 60000, 1000",
    "true, 30000, 0, 1000, 1000",
    "true, 0, 30000, 1000, 0",
    "true, 30000, 0, 1000, 0"
  })
  void keepsTheSpanThatADiscardedInstructionLeft(
      boolean usesSpanRule, long keptLeadMillis, long leadMillis, int durationMillis, int watts)
      throws IOException {
    appendEntry(
        dispatchLog,
        1,
        SpanInstruction.of(createInstruction("kept", keptLeadMillis, 60_000, 1000)));
    Instruction dependent =
        createInstruction("dependent", leadMillis, durationMillis, watts, watts);
    appendEntry(dispatchLog, 1, usesSpanRule ? SpanInstruction.of(dependent) : dependent);

    assertEquals(List.of("dependent"), restoreWithGap().lostInstructionIds());

    List<Entry> restoredLog = readLog("dispatch-1").subList(0, dispatchLog.size());
    assertEquals(listKeptRemainders(dispatchLog), listKeptRemainders(restoredLog));
    Instruction replacement =
        DispatchEntry.decode(restoredLog.getLast()).orElseThrow().findInstruction().orElseThrow();
    assertEquals(0, Arrays.stream(replacement.totalWatts()).filter(level -> level != 0).count());
  }

  /** Any other instruction of 0 W would be paid for its difference from the baseline. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, 0",
    "0, 0, 30000",
    "0, 0, 3600000",
    "0, 3600000, 0",
    "250, 3600000, 0",
    "0, 30000, 0"
  })
  void makesTheSameCutsWithAnUnpaidPlaceholderUnderGbBalancing(
      long delayMillis, long keptLeadMillis, long leadMillis) throws IOException {
    timeMillis += delayMillis;
    appendEntry(dispatchLog, 1, SpanInstruction.of(createInstruction("cut", 0, 60_000, 1000)));

    List<Entry> restoredLog = restoreUnderGbBalancing(keptLeadMillis, leadMillis);

    assertTrue(
        ((SpanInstruction) DispatchEntry.decode(restoredLog.getLast()).orElseThrow()).isUnpaid());
    assertEquals(listKeptRemainders(dispatchLog), listKeptRemainders(restoredLog));
  }

  @Test
  void keepsACancellationWhoseStopsIncludeALostBattery() throws IOException {
    appendEntry(
        dispatchLog, 1, SpanInstruction.of(createInstruction("kept", 3_600_000, 60_000, 1000)));
    appendEntry(
        dispatchLog,
        1,
        new Cancellation(
            "cancellation",
            "test",
            Digest.ZERO,
            timeMillis,
            "running",
            RUNNING_INDEX,
            List.of(createSplit(0, 0)),
            List.of(),
            Optional.empty()));

    RestoreReport report = restoreWithGap();

    assertEquals(
        List.of(), listKeptRemainders(readLog("dispatch-1").subList(0, dispatchLog.size())));
    assertEquals(List.of(), report.lostInstructionIds());
  }

  @Test
  void writesCeasesThatBillNothing() throws IOException {
    appendEntry(dispatchLog, 1, SpanInstruction.of(createInstruction("kept", 0, 60_000, 1000)));

    restoreWithGap();

    assertEquals(
        List.of("rubicell-restore-epoch-2-entry-5", "rubicell-restore-epoch-2"),
        readLog("dispatch-1").stream()
            .flatMap(entry -> DispatchEntry.decode(entry).stream())
            .filter(entry -> entry instanceof SpanInstruction span && span.isCeaseOfRestore())
            .map(entry -> entry.findInstruction().orElseThrow().instructionId())
            .toList());
  }

  @Test
  void carriesNoPricesOverAGapUnderGbBalancing() throws IOException {
    var _ = restoreUnderGbBalancing(0, 30_000);

    assertEquals(
        new PriceReset(),
        readLog("dispatch-1").stream()
            .flatMap(entry -> DispatchEntry.decode(entry).stream())
            .toList()
            .getLast());
  }

  @ParameterizedTest
  @CsvSource({"2, true", "3, false"})
  void carriesNoPricesIfTheEndOfTheJournalMayBeLost(int replicaCount, boolean isReset)
      throws IOException {
    appendEntry(
        dispatchLog,
        1,
        new RulesetEntry(
            "test",
            settings.settlementStartSecond() / settings.periodSeconds(),
            new Ruleset.GbBalancing(4, 0, 30).toCanonicalJson()));
    for (int replica = 0; replica < replicaCount; replica++) {
      writeReplica("dispatch-" + replica, dispatchLog, dispatchLog.size());
    }

    var _ = createRestorer(false).restoreCluster();

    assertEquals(
        isReset,
        readLog("dispatch-1").stream()
            .flatMap(entry -> DispatchEntry.decode(entry).stream())
            .anyMatch(PriceReset.class::isInstance));
  }

  /** Returns the restored log, up to the replacement of the discarded instruction. */
  private List<Entry> restoreUnderGbBalancing(long keptLeadMillis, long leadMillis)
      throws IOException {
    appendEntry(
        dispatchLog,
        1,
        SpanInstruction.of(createInstruction("kept", keptLeadMillis, 60_000, 1000)));
    appendEntry(
        dispatchLog,
        1,
        new RulesetEntry(
            "test",
            settings.settlementStartSecond() / settings.periodSeconds(),
            new Ruleset.GbBalancing(2, 0, 30).toCanonicalJson()));
    appendEntry(
        dispatchLog,
        1,
        SpanInstruction.of(createInstruction("dependent", leadMillis, 60_000, 1000, 1000)));
    assertEquals(List.of("dependent"), restoreWithGap().lostInstructionIds());
    return readLog("dispatch-1").subList(0, dispatchLog.size());
  }

  private RestoreReport restoreWithGap() throws IOException {
    writeReplica("dispatch-0", dispatchLog, dispatchLog.size());
    damagePayload("dispatch-0", dispatchLog, GAP_INDEX);
    return createRestorer(true).restoreCluster();
  }

  /** Returns what each cut left of the instruction at {@link #KEPT_INDEX}. */
  private static List<Span> listKeptRemainders(List<Entry> log) {
    var schedule = new Schedule(Schedule.Snapshot.EMPTY);
    return log.stream()
        .skip(KEPT_INDEX - 1)
        .flatMap(
            entry ->
                DispatchEntry.decode(entry).stream()
                    .flatMap(
                        payload ->
                            schedule
                                .applyEntry(
                                    entry.header().index(), entry.header().timeMillis(), payload)
                                .stream()))
        .map(Schedule.Cut::remainder)
        .toList();
  }

  private Instruction createInstruction(
      String instructionId, long leadMillis, int durationMillis, int... setpointWatts) {
    long entryMillis = timeMillis + 1000;
    RegionSplit split = createSplit(setpointWatts);
    return new Instruction(
        instructionId,
        "test",
        Digest.ZERO,
        entryMillis,
        /* price= */ 0,
        /* requestsAllRegions= */ true,
        Optional.of(entryMillis + leadMillis),
        entryMillis + leadMillis,
        new int[] {0, durationMillis},
        split.levelWatts(),
        List.of(split));
  }

  private static RegionSplit createSplit(int... setpointWatts) {
    long levelWatts = Arrays.stream(setpointWatts).sum();
    return new RegionSplit(
        0,
        new long[] {levelWatts, levelWatts},
        new byte[2],
        List.of(IntColumn.encode(setpointWatts)));
  }
}
