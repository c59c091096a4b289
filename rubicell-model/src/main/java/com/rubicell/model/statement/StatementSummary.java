package com.rubicell.model.statement;

import java.util.List;

/**
 * One published revision, as the API lists it. The signed statement is authoritative.
 *
 * @param period the period index: its start in Unix seconds divided by the period length
 * @param seal the number of the seal that yielded this revision
 * @param sha256 the hexadecimal digest of the statement
 * @param periodStart the start of the period in RFC 3339 format
 * @param netPence a decimal integer, because JSON numbers cannot hold every 64-bit value
 */
public record StatementSummary(
    long period,
    int revision,
    long seal,
    String sha256,
    String periodStart,
    String settlementDate,
    int settlementPeriod,
    String netPence,
    long readingsCounted,
    long readingsExpected,
    List<String> signers) {

  public StatementSummary withSigners(List<String> newSigners) {
    return new StatementSummary(
        period,
        revision,
        seal,
        sha256,
        periodStart,
        settlementDate,
        settlementPeriod,
        netPence,
        readingsCounted,
        readingsExpected,
        newSigners);
  }

  /** Returns the name of this revision's directory in an export of several bundles. */
  public String formatBundleName() {
    return period + "-r" + revision;
  }
}
