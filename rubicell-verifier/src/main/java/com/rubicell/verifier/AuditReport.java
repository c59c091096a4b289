package com.rubicell.verifier;

import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.Invoice;
import com.rubicell.verifier.trust.ReceiptAudit;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the bundles of one run show together. docs/spec/bundles.md defines its JSON.
 *
 * @param failures empty if the run passes
 * @param lastSeal the highest seal in any bundle
 * @param unexaminedSeals seals that are known to exist, are in no bundle, and may have revised a
 *     period
 * @param periodsAwaitingRevision periods with sealed inputs whose revision is not yet due
 * @param periodsWithChangedRuleset periods whose ruleset changed after an instruction for them was
 *     accepted
 * @param mismatchedBaselines measured baselines that the readings contradict
 * @param uncheckedBaselines measured baselines whose readings are in no bundle
 * @param receipts null if none were compared
 */
public record AuditReport(
    List<String> failures,
    List<VerifiedRevision> latestRevisions,
    List<Range> periodsWithoutBundle,
    long lastSeal,
    List<Range> unexaminedSeals,
    List<Range> periodsAwaitingRevision,
    List<Range> periodsWithChangedRuleset,
    List<BaselineAudit.Claim> mismatchedBaselines,
    List<BaselineAudit.Claim> uncheckedBaselines,
    ReceiptAudit.@Nullable Result receipts,
    Invoice invoice) {

  /** The totals of a revision that was reproduced. */
  public record VerifiedRevision(
      long period,
      int revision,
      Digest sha256,
      long netPence,
      long readingsCounted,
      long readingsExpected) {}

  /** Consecutive periods or seals, both ends included. */
  public record Range(long first, long last) {
    /** Lists the ranges between consecutive {@code numbers}. */
    static List<Range> listGaps(SortedSet<Long> numbers) {
      var gaps = new ArrayList<Range>();
      long previous = numbers.first();
      for (long number : numbers) {
        if (number > previous + 1) {
          gaps.add(new Range(previous + 1, number - 1));
        }
        previous = number;
      }
      return gaps;
    }

    /** Lists the longest ranges of consecutive {@code numbers}. */
    public static List<Range> listRuns(SortedSet<Long> numbers) {
      var runs = new ArrayList<Range>();
      for (long number : numbers) {
        boolean continuesRun = !runs.isEmpty() && runs.getLast().last == number - 1;
        runs.add(new Range(continuesRun ? runs.removeLast().first : number, number));
      }
      return runs;
    }

    public static String formatRanges(List<Range> ranges) {
      return ranges.stream()
          .map(range -> range.first + (range.last == range.first ? "" : " to " + range.last))
          .collect(Collectors.joining(", "));
    }
  }
}
