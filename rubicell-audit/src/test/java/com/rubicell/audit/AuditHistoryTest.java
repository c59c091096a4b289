package com.rubicell.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.audit.Alarm.Kind;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.Digest;
import com.rubicell.verifier.trust.ReceiptAudit.Unconfirmed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditHistoryTest {
  private static final int PERIOD_SECONDS = 1800;
  private static final long PERIOD = 1000;

  private final AuditHistory history =
      new AuditHistory(
          new AuditHistory.Snapshot(
              AuditHistory.FORMAT_VERSION,
              PERIOD_SECONDS,
              Map.of(PERIOD, createPeriod(1, "a")),
              Map.of(),
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              Map.of()));

  @Test
  void reportsTheNextPeriodOnlyAfterItsEnd() {
    long endSecond = (PERIOD + 2) * PERIOD_SECONDS;
    assertEquals(List.of(), history.listOverdueStatements(endSecond));
    assertEquals(List.of(Kind.OVERDUE), listKinds(history.listOverdueStatements(endSecond + 1)));
  }

  @Test
  void reportsAWithheldCorrectionAfterARestart(@TempDir Path root) throws IOException {
    history.scheduleRevisions(createSeal(2, false, PERIOD));
    history.putPeriod(PERIOD + 1, createPeriod(2, "b"));
    try (var directory = new StateDirectory(root)) {
      directory.writeHistory(history);
      AuditHistory restored = directory.readHistory();
      long cutoffSecond = (PERIOD + 2) * PERIOD_SECONDS + 1;
      assertEquals(
          List.of(
              new Alarm(
                  Kind.OVERDUE,
                  "no verified revision of period 1000 counts the late inputs of seal 2")),
          restored.listOverdueStatements(cutoffSecond));

      restored.putPeriod(PERIOD, createPeriod(2, "a", "c"));
      assertEquals(List.of(), restored.listOverdueStatements(cutoffSecond));
    }
  }

  @Test
  void expectsTheCorrectionOfAnOldPeriodOnlyFromASealThatRevisesAll() {
    history.scheduleRevisions(createSeal(60, false, PERIOD));
    assertFalse(history.hasDueRevision());
    history.scheduleRevisions(createSeal(61, true));
    assertTrue(history.hasDueRevision());
  }

  @Test
  void reportsAListingThatChangesOrOmitsAVerifiedRevision() {
    assertEquals(List.of(), compareListing("a", "5"));
    assertEquals(List.of(Kind.DIFFERENCE), compareListing("b", "5"));
    assertEquals(List.of(Kind.DIFFERENCE), compareListing("a", "6"));
    assertEquals(List.of(Kind.FORK), listKinds(history.compareListing(List.of())));
  }

  @Test
  void readsAStateWithoutReceiptDigests(@TempDir Path root) throws IOException {
    assertEquals(history.createSnapshot(), loadLegacyState(root));
  }

  @Test
  void comparesAPeriodThatAnEarlierReleaseVerifiedWithoutReceipts(@TempDir Path root)
      throws IOException {
    ReceiptCheck check = loadLegacyState(root).periods().get(PERIOD).receipts();
    var receipts = new ReceiptIndex(List.of(Files.createFile(root.resolve("receipts.jsonl"))));

    assertTrue(check.needsComparison(receipts));

    var earlier = new Unconfirmed("earlier", check.afterIndex(), "", 1);
    var own = new Unconfirmed("own", check.afterIndex() + 1, "operator:room", 1);
    ReceiptCheck merged =
        check.mergeComparison(
            new ReceiptCheck(
                check.afterIndex(),
                check.lastIndex(),
                0,
                ReceiptCheck.computeDigest(List.of()),
                List.of(),
                List.of(earlier, own)));
    // The receipt of an earlier range may have been compared, and then removed from the file.
    assertEquals(List.of(own), merged.withoutReceipt());
    assertFalse(merged.needsComparison(receipts));
  }

  /** Writes and reads a state file whose only period has no receipts and no receipts_digest. */
  private static AuditHistory.Snapshot loadLegacyState(Path root) throws IOException {
    try (var directory = new StateDirectory(root)) {
      Files.writeString(
          root.resolve("state.json"),
          """
   {"format_version":1,"period_seconds":1800,"seal_hashes":{},"expected_revisions":[],
    "periods":{"1000":{"seal":1,"digests":["a"],"net_pence":"5","receipts":
     {"after_index":0,"last_index":0,"receipt_count":0,"mismatches":[],"without_receipt":[]}}}}
   """);
      return directory.readHistory().createSnapshot();
    }
  }

  private List<Kind> compareListing(String digest, String netPence) {
    return listKinds(
        history.compareListing(
            List.of(
                new StatementSummary(PERIOD, 0, 1, digest, "", "", 1, netPence, 0, 0, List.of()))));
  }

  private static List<Kind> listKinds(List<Alarm> alarms) {
    return alarms.stream().map(Alarm::kind).toList();
  }

  private static AuditHistory.Period createPeriod(long seal, String... digests) {
    return new AuditHistory.Period(
        seal, List.of(digests), "5", "", new ReceiptCheck(0, 0, 0, "", List.of(), List.of()));
  }

  private static Seal createSeal(long number, boolean revisesAll, long... periods) {
    long closedPeriod = PERIOD + number - 1;
    return new Seal(
        number,
        Digest.ZERO,
        closedPeriod,
        closedPeriod,
        List.of(),
        periods,
        revisesAll,
        Digest.ZERO);
  }
}
