package com.rubicell.audit;

import com.rubicell.attestation.Receipt;
import com.rubicell.attestation.TrustFile;
import com.rubicell.protocol.Digest;
import com.rubicell.verifier.trust.ReceiptAudit.Unconfirmed;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The comparison of receipts with the dispatch entries that closed a period.
 *
 * @param afterIndex the index before the first of those entries
 * @param receiptCount the most receipts with an index in that range that one comparison had
 * @param receiptsDigest identifies those of the last comparison, or is {@link #NOT_COMPARED}
 */
record ReceiptCheck(
    long afterIndex,
    long lastIndex,
    int receiptCount,
    String receiptsDigest,
    List<String> mismatches,
    List<Unconfirmed> withoutReceipt) {
  static final String NOT_COMPARED = "not compared";

  /** Of a state without digests, which also does not record whether receipts were compared. */
  static final String UNKNOWN_DIGEST = "";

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

  static String computeDigest(List<Receipt> receipts) {
    MessageDigest hasher = Digest.createHasher();
    receipts.forEach(
        receipt -> hasher.update(receipt.toJson().toString().getBytes(StandardCharsets.UTF_8)));
    return Digest.fromBytes(hasher.digest()).toHex();
  }

  boolean needsComparison(ReceiptIndex receipts) {
    List<Receipt> rangeReceipts = receipts.listReceipts(afterIndex, lastIndex);
    return receiptsDigest.equals(NOT_COMPARED)
        || (receiptsDigest.equals(UNKNOWN_DIGEST) && receiptCount == 0)
        || (!rangeReceipts.isEmpty() && !computeDigest(rangeReceipts).equals(receiptsDigest));
  }

  /**
   * Keeps the findings of this comparison, whose receipts may have left the files before {@code
   * next}.
   */
  ReceiptCheck mergeComparison(ReceiptCheck next) {
    if (receiptsDigest.equals(NOT_COMPARED)) {
      return next;
    }
    Set<Long> unconfirmedIndexes =
        withoutReceipt.stream().map(Unconfirmed::entryIndex).collect(Collectors.toSet());
    return new ReceiptCheck(
        afterIndex,
        lastIndex,
        Math.max(receiptCount, next.receiptCount),
        next.receiptsDigest,
        Stream.concat(mismatches.stream(), next.mismatches.stream()).distinct().toList(),
        next.withoutReceipt.stream()
            .filter(
                instruction ->
                    unconfirmedIndexes.contains(instruction.entryIndex())
                        || (receiptCount == 0 && instruction.entryIndex() > afterIndex))
            .toList());
  }

  /**
   * Removes the instructions of earlier ranges that have a receipt. An earlier period's bundle
   * compares the two.
   */
  ReceiptCheck applyEarlierReceipts(ReceiptIndex receipts, TrustFile trustFile) {
    return new ReceiptCheck(
        afterIndex,
        lastIndex,
        receiptCount,
        receiptsDigest,
        mismatches,
        withoutReceipt.stream()
            .filter(
                instruction ->
                    instruction.entryIndex() > afterIndex
                        || !receipts.hasSignedReceipt(instruction, trustFile))
            .toList());
  }
}
