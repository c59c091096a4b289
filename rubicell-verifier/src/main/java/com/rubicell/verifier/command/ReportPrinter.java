package com.rubicell.verifier.command;

import com.rubicell.settlement.Money;
import com.rubicell.verifier.AuditReport;
import com.rubicell.verifier.AuditReport.Range;
import com.rubicell.verifier.AuditReport.VerifiedRevision;
import com.rubicell.verifier.BaselineAudit;
import com.rubicell.verifier.trust.ReceiptAudit;
import java.io.PrintWriter;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Prints what a run of {@code verify} shows, and what it leaves open. */
record ReportPrinter(PrintWriter output, AuditReport report) {
  void printTotals(int bundleCount) {
    List<VerifiedRevision> revisions = report.latestRevisions();
    output.printf(
        "Verified %s statements of %s periods. Latest revisions as of seal %s: net %s, %s of %s readings.%n",
        bundleCount,
        revisions.size(),
        report.lastSeal(),
        Money.formatPence(report.invoice().netPence()),
        revisions.stream().mapToLong(VerifiedRevision::readingsCounted).sum(),
        revisions.stream().mapToLong(VerifiedRevision::readingsExpected).sum());
  }

  void printLimits() {
    printRanges("Periods within the span that have no bundle", report.periodsWithoutBundle());
    printRanges(
        "Later seals exist, were not examined, and may have revised these periods",
        report.unexaminedSeals());
    printRanges("Periods with late inputs that await a revision", report.periodsAwaitingRevision());
    printRanges(
        "Periods whose ruleset changed after an instruction was accepted",
        report.periodsWithChangedRuleset());
    printRanges(
        "Periods with a measured baseline whose readings are in no bundle",
        Range.listRuns(
            report.uncheckedBaselines().stream()
                .map(BaselineAudit.Claim::period)
                .collect(Collectors.toCollection(TreeSet::new))));
    report
        .mismatchedBaselines()
        .forEach(claim -> output.println("Baseline mismatch: " + claim.describeMismatch() + "."));
  }

  void printReceipts() {
    ReceiptAudit.Result receipts = report.receipts();
    if (receipts == null) {
      return;
    }
    output.printf(
        "Receipts: %s found in the journal, %s outside the verified ranges.%n",
        receipts.foundCount(), receipts.outsideCount());
    receipts.withoutReceipt().forEach(instruction -> printInstruction("No receipt", instruction));
    receipts
        .unchecked()
        .forEach(instruction -> printInstruction("Receipt not checked", instruction));
  }

  private void printInstruction(String label, ReceiptAudit.Unconfirmed instruction) {
    output.printf(
        "%s: instruction %s (entry %s) is billed %s pence, %s.%n",
        label,
        instruction.instructionId(),
        instruction.entryIndex(),
        instruction.amountPence(),
        instruction.caller() == null
            ? "and its entry is in the bundle of `rubicell export --entry "
                + instruction.entryIndex()
                + "`"
            : "and was sent by " + instruction.caller());
  }

  private void printRanges(String label, List<Range> ranges) {
    if (!ranges.isEmpty()) {
      output.println(label + ": " + Range.formatRanges(ranges) + ".");
    }
  }
}
