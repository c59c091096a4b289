package com.rubicell.verifier.trust;

import com.rubicell.attestation.AttestationException;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.period.PeriodFleet;
import java.util.Arrays;
import java.util.BitSet;

/** Checks that an instruction entry carries out the request whose digest it holds. */
final class RequestCheck {
  /** A leader splits over committed regions, so it may omit one that was created this recently. */
  private static final long NEW_REGION_MILLIS = 60_000;

  private RequestCheck() {}

  /** Throws an {@link AttestationException} if the entry differs from the request. */
  static void checkInstruction(EntryHeader header, DispatchEntry entry, PeriodFleet fleet) {
    String instructionId =
        entry instanceof Cancellation cancellation
            ? cancellation.instructionId()
            : entry.findInstruction().orElseThrow().instructionId();
    try {
      switch (entry) {
        case Cancellation cancellation ->
            checkDigest(
                "ids and issue time",
                cancellation.reconstructRequest().computeDigest(),
                cancellation.requestDigest());
        case SpanInstruction span ->
            checkRequest(
                header,
                span.instruction(),
                span.reconstructRequest(fleet.regionIds()),
                span.skippedRegionIndexes(),
                fleet);
        default -> {
          Instruction instruction = entry.findInstruction().orElseThrow();
          checkRequest(
              header,
              instruction,
              instruction.reconstructRequest(fleet.regionIds()),
              new int[0],
              fleet);
        }
      }
    } catch (IllegalArgumentException e) {
      throw new AttestationException(
          "acknowledged instruction "
              + instructionId
              + " was altered: entry "
              + header.index()
              + ": "
              + e.getMessage(),
          e);
    }
  }

  private static void checkRequest(
      EntryHeader header,
      Instruction instruction,
      InstructionRequest request,
      int[] skippedRegionIndexes,
      PeriodFleet fleet) {
    checkDigest(
        "price, regions, times and power", request.computeDigest(), instruction.requestDigest());
    Fields.requireEqual(
        "start_ms",
        instruction.startMillis(),
        Math.max(
            header.timeMillis(), instruction.requestedStartMillis().orElse(header.timeMillis())));
    if (instruction.requestsAllRegions()) {
      var regionIndexes = new BitSet();
      instruction.regions().forEach(split -> regionIndexes.set(split.regionIndex()));
      Arrays.stream(skippedRegionIndexes).forEach(regionIndexes::set);
      checkOmittedRegion(header, regionIndexes.nextClearBit(0), fleet);
    }
  }

  private static void checkDigest(String fieldNames, Digest digest, Digest receiptDigest) {
    if (!digest.equals(receiptDigest)) {
      throw new IllegalArgumentException(
          "its "
              + fieldNames
              + " have the request digest "
              + digest
              + ", but its receipt has "
              + receiptDigest);
    }
  }

  private static void checkOmittedRegion(EntryHeader header, int omittedRegion, PeriodFleet fleet) {
    if (omittedRegion < fleet.regionCreationMillis().length
        && fleet.regionCreationMillis()[omittedRegion] < header.timeMillis() - NEW_REGION_MILLIS) {
      throw new IllegalArgumentException(
          "the request is for every region, but the entry omits "
              + fleet.regionIds().get(omittedRegion));
    }
  }
}
