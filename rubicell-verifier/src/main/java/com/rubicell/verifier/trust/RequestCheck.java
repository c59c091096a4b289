package com.rubicell.verifier.trust;

import com.rubicell.attestation.AttestationException;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.period.PeriodFleet;

/** Checks that an instruction entry carries out the request whose digest it holds. */
final class RequestCheck {
  /** A leader splits over committed regions, so it may omit one that was created this recently. */
  private static final long NEW_REGION_MILLIS = 60_000;

  private RequestCheck() {}

  /** Throws an {@link AttestationException} if the entry differs from the request. */
  static void checkInstruction(EntryHeader header, Instruction instruction, PeriodFleet fleet) {
    try {
      Digest digest = instruction.reconstructRequest(fleet.regionIds()).computeDigest();
      if (!digest.equals(instruction.requestDigest())) {
        throw new IllegalArgumentException(
            "its price, regions, times and power have the request digest "
                + digest
                + ", but its receipt has "
                + instruction.requestDigest());
      }
      Fields.requireEqual(
          "start_ms",
          instruction.startMillis(),
          Math.max(
              header.timeMillis(), instruction.requestedStartMillis().orElse(header.timeMillis())));
      if (instruction.requestsAllRegions()) {
        checkAllRegions(header, instruction, fleet);
      }
    } catch (IllegalArgumentException e) {
      throw new AttestationException(
          "acknowledged instruction "
              + instruction.instructionId()
              + " was altered: entry "
              + header.index()
              + ": "
              + e.getMessage(),
          e);
    }
  }

  private static void checkAllRegions(
      EntryHeader header, Instruction instruction, PeriodFleet fleet) {
    int omittedRegion = 0;
    while (omittedRegion < instruction.regions().size()
        && instruction.regions().get(omittedRegion).regionIndex() == omittedRegion) {
      omittedRegion++;
    }
    if (omittedRegion < fleet.regionCreationMillis().length
        && fleet.regionCreationMillis()[omittedRegion] < header.timeMillis() - NEW_REGION_MILLIS) {
      throw new IllegalArgumentException(
          "the request is for every region, but the entry omits "
              + fleet.regionIds().get(omittedRegion));
    }
  }
}
