package com.rubicell.audit;

import com.rubicell.attestation.Receipt;
import com.rubicell.attestation.TrustFile;
import com.rubicell.verifier.trust.ReceiptAudit.Unconfirmed;
import com.rubicell.verifier.trust.TrustInputs;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The distinct receipts in some files, by entry index. */
final class ReceiptIndex {
  private final NavigableMap<Long, Set<Receipt>> receiptsByIndex = new TreeMap<>();

  ReceiptIndex(List<Path> files) {
    for (Path file : files) {
      for (Receipt receipt : TrustInputs.readReceipts(file)) {
        receiptsByIndex.computeIfAbsent(receipt.index(), _ -> new LinkedHashSet<>()).add(receipt);
      }
    }
  }

  List<Receipt> listReceipts(long afterIndex, long lastIndex) {
    return receiptsByIndex
        .subMap(afterIndex, false, Math.max(afterIndex, lastIndex), true)
        .values()
        .stream()
        .flatMap(Set::stream)
        .toList();
  }

  boolean hasSignedReceipt(Unconfirmed instruction, TrustFile trustFile) {
    return receiptsByIndex.getOrDefault(instruction.entryIndex(), Set.of()).stream()
        .anyMatch(
            receipt ->
                receipt.instructionId().equals(instruction.instructionId())
                    && receipt.isSignedBy(trustFile));
  }
}
