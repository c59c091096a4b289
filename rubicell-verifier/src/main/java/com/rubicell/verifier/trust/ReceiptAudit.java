package com.rubicell.verifier.trust;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.Receipt;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.ExactSum;
import com.rubicell.settlement.algorithm.RegionInstruction;
import com.rubicell.settlement.period.PeriodFleet;
import com.rubicell.settlement.period.PeriodInputs;
import com.rubicell.settlement.statement.GbBalancingResult;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.replay.BundleReplay;
import com.rubicell.verifier.replay.ReplayedBundle;
import com.rubicell.verifier.replay.RulesetChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the operator's receipts with the journal in both directions: each receipt must have its
 * entry, and each instruction its receipt. It collects every difference. Not thread-safe.
 */
public final class ReceiptAudit {
  private final Map<Long, List<Receipt>> receiptsByIndex;
  private final Set<Receipt> foundReceipts = new HashSet<>();
  private final Map<Receipt, String> mismatchByReceipt = new LinkedHashMap<>();
  private final Map<Long, Unconfirmed> unconfirmedByIndex = new TreeMap<>();
  private final Map<Long, ExactSum> billedPenceByIndex = new HashMap<>();
  private final Set<Long> examinedSeals = new HashSet<>();
  private final Set<Long> examinedPeriods = new HashSet<>();
  private final Map<Long, String> algorithmChangeByPeriod = new TreeMap<>();

  /**
   * An instruction or cancellation that no receipt was shown to confirm.
   *
   * @param caller null if its entry is in none of the closing ranges
   * @param amountPence what the verified periods bill for it
   */
  public record Unconfirmed(
      String instructionId, long entryIndex, @Nullable String caller, long amountPence) {}

  /**
   * The comparison of all receipts.
   *
   * @param outsideCount the receipts whose entry is in none of the closing ranges
   * @param mismatches a message for each acknowledged instruction that the journal lacks or
   *     altered, and each period whose algorithm changed under one
   * @param unchecked the billed instructions whose receipt is outside
   */
  public record Result(
      int foundCount,
      int outsideCount,
      List<String> mismatches,
      List<Unconfirmed> withoutReceipt,
      List<Unconfirmed> unchecked) {}

  private record Request(String instructionId, String caller, Digest digest) {}

  /** The signatures of {@code receipts} must have been verified. */
  public ReceiptAudit(List<Receipt> receipts) {
    receiptsByIndex = receipts.stream().distinct().collect(Collectors.groupingBy(Receipt::index));
  }

  public void examineBundle(BundleReplay replay, ReplayedBundle bundle) {
    bundle.dispatchHeaders().forEach(this::compareHeader);
    if (examinedSeals.add(bundle.claims().getFirst().sealNumber())) {
      replay.readDispatchEntries(bundle, entry -> compareEntry(entry, bundle.inputs().fleet()));
    }
    // No correction changes what is instructed, so one revision of a period suffices.
    if (examinedPeriods.add(bundle.statement().period())) {
      bundle.statement().regions().forEach(region -> addAmounts(region, bundle.inputs()));
      bundle
          .rulesetChange()
          .filter(RulesetChange::changesAlgorithm)
          .ifPresent(
              change -> algorithmChangeByPeriod.put(change.period(), change.describeChange()));
    }
  }

  public Result createResult() {
    var withoutReceipt = new ArrayList<Unconfirmed>();
    var unchecked = new ArrayList<Unconfirmed>();
    for (Unconfirmed entry : unconfirmedByIndex.values()) {
      ExactSum billedPence = billedPenceByIndex.getOrDefault(entry.entryIndex(), new ExactSum());
      var instruction =
          new Unconfirmed(
              entry.instructionId(),
              entry.entryIndex(),
              entry.caller(),
              ExactSum.saturateValue(billedPence.getValue()));
      if (!receiptsByIndex.containsKey(instruction.entryIndex()) || instruction.caller() != null) {
        withoutReceipt.add(instruction);
      } else if (!isCompared(instruction.entryIndex())) {
        unchecked.add(instruction);
      }
    }
    int receiptCount = receiptsByIndex.values().stream().mapToInt(List::size).sum();
    return new Result(
        foundReceipts.size(),
        receiptCount - foundReceipts.size() - mismatchByReceipt.size(),
        Stream.concat(
                mismatchByReceipt.entrySet().stream()
                    .sorted(Map.Entry.comparingByKey(Comparator.comparingLong(Receipt::index)))
                    .map(Map.Entry::getValue),
                algorithmChangeByPeriod.values().stream())
            .toList(),
        withoutReceipt,
        unchecked);
  }

  private void compareHeader(EntryHeader header) {
    for (Receipt receipt : listReceipts(header.index())) {
      compareField(receipt, "entry hash", receipt.entryHash(), header.computeHash());
      if (!DispatchEntryType.INSTRUCTION.matchesHeaderType(header.type())) {
        recordOmission(receipt, "an instruction", "type " + header.type());
      }
    }
  }

  /**
   * The entry hash does not suffice: the operator cannot tell if a receipt has that of an unrelated
   * or altered entry.
   */
  private void compareEntry(Entry entry, PeriodFleet fleet) {
    EntryHeader header = entry.header();
    compareHeader(header);
    if (!DispatchEntryType.INSTRUCTION.matchesHeaderType(header.type())) {
      return;
    }
    DispatchEntry payload = DispatchEntry.decode(entry).orElseThrow();
    Request request = extractRequest(payload);
    boolean hasReceipt = false;
    for (Receipt receipt : listReceipts(header.index())) {
      compareField(receipt, "instruction_id", receipt.instructionId(), request.instructionId());
      compareField(receipt, "request_digest", receipt.requestDigest(), request.digest());
      if (!mismatchByReceipt.containsKey(receipt)) {
        hasReceipt = true;
        try {
          RequestCheck.checkInstruction(header, payload, fleet);
          foundReceipts.add(receipt);
        } catch (AttestationException e) {
          mismatchByReceipt.put(receipt, String.valueOf(e.getMessage()));
        }
      }
    }
    if (!hasReceipt) {
      // The journal's text must not be able to add lines or escape sequences to a report.
      String caller = request.caller().replaceAll("[^ -~]", "?");
      unconfirmedByIndex.put(
          header.index(), new Unconfirmed(request.instructionId(), header.index(), caller, 0));
    }
  }

  /**
   * {@code gb-balancing} has no amount for one instruction, so that of the region's offers and bids
   * stands for it.
   */
  private void addAmounts(Statement.Region region, PeriodInputs inputs) {
    var penceByIndex = new HashMap<Long, Long>();
    if (region.payAsInstructed() != null) {
      region
          .payAsInstructed()
          .lines()
          .forEach(line -> penceByIndex.put(line.entryIndex(), line.amountPence()));
    }
    GbBalancingResult balancing = region.gbBalancing();
    long regionPence =
        balancing == null
            ? 0
            : ExactSum.saturateValue(balancing.offerPence().add(balancing.bidPence()));

    int regionIndex = inputs.fleet().regionIds().indexOf(region.regionId());
    for (RegionInstruction instruction : inputs.listBilledInstructions(regionIndex)) {
      long index = instruction.entryIndex();
      if (listReceipts(index).stream().noneMatch(foundReceipts::contains)) {
        for (Receipt receipt : listReceipts(index)) {
          compareField(
              receipt, "instruction_id", receipt.instructionId(), instruction.instructionId());
        }
        unconfirmedByIndex.putIfAbsent(
            index, new Unconfirmed(instruction.instructionId(), index, null, 0));
        billedPenceByIndex
            .computeIfAbsent(index, _ -> new ExactSum())
            .add(penceByIndex.getOrDefault(index, regionPence));
      }
    }
  }

  private static Request extractRequest(DispatchEntry payload) {
    if (payload instanceof Cancellation cancellation) {
      return new Request(
          cancellation.instructionId(), cancellation.caller(), cancellation.requestDigest());
    }
    Instruction instruction = payload.findInstruction().orElseThrow();
    return new Request(
        instruction.instructionId(), instruction.caller(), instruction.requestDigest());
  }

  private List<Receipt> listReceipts(long entryIndex) {
    return receiptsByIndex.getOrDefault(entryIndex, List.of());
  }

  private boolean isCompared(long entryIndex) {
    return listReceipts(entryIndex).stream()
        .anyMatch(
            receipt -> foundReceipts.contains(receipt) || mismatchByReceipt.containsKey(receipt));
  }

  private <T> void compareField(Receipt receipt, String fieldName, T expected, T actual) {
    if (!expected.equals(actual)) {
      recordOmission(receipt, fieldName + " " + expected, actual.toString());
    }
  }

  private void recordOmission(Receipt receipt, String expected, String actual) {
    mismatchByReceipt.putIfAbsent(
        receipt,
        "acknowledged instruction %s is omitted: its receipt requires %s at index %s, but the journal has %s"
            .formatted(receipt.instructionId(), expected, receipt.index(), actual));
  }
}
