package com.rubicell.audit;

import com.rubicell.verifier.trust.ReceiptAudit.Unconfirmed;
import java.util.List;
import java.util.Objects;

/**
 * The comparison of receipts with the dispatch entries that closed a period.
 *
 * @param afterIndex the index before the first of those entries
 * @param receiptCount how many receipts had an index in that range
 */
record ReceiptCheck(
    long afterIndex,
    long lastIndex,
    int receiptCount,
    List<String> mismatches,
    List<Unconfirmed> withoutReceipt) {
  ReceiptCheck {
    // The state file has no null values.
    withoutReceipt =
        withoutReceipt.stream()
            .map(
                instruction ->
                    new Unconfirmed(
                        instruction.instructionId(),
                        instruction.entryIndex(),
                        Objects.requireNonNullElse(instruction.caller(), ""),
                        instruction.amountPence()))
            .toList();
  }
}
