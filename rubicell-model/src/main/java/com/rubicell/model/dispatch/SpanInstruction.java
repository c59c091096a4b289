package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * An instruction accepted under the span rule: unless it is a cease, it leaves the bookings after
 * its end in force. See {@link Span#cut}.
 *
 * @param instruction what is carried out. If the stated start had passed, its profile is the
 *     remainder of the requested one.
 * @param requestedOffsetsMillis the request's offsets if its stated start had passed, else empty
 * @param requestedTotalWatts the request's power at each of {@code requestedOffsetsMillis}
 * @param skippedRegionIndexes the regions of a cease that had accepted an instruction issued later,
 *     and that it leaves unchanged
 * @param atRisk the bookings whose missing energy this instruction increases
 * @param clientSequence the request's position among those of its client
 * @param isPlaceholder a restore wrote it for an instruction that it had to discard. It makes the
 *     same cuts, and is not paid.
 */
public record SpanInstruction(
    Instruction instruction,
    int[] requestedOffsetsMillis,
    long[] requestedTotalWatts,
    int[] skippedRegionIndexes,
    List<EnergyDeficit> atRisk,
    @Since(6) Optional<ClientSequence> clientSequence,
    @Since(6) boolean isPlaceholder)
    implements DispatchEntry {
  public SpanInstruction {
    boolean isCease = isCease(instruction, requestedOffsetsMillis);
    long startMillis = instruction.startMillis();
    long statedStartMillis = instruction.requestedStartMillis().orElse(startMillis);
    Fields.requireEqual(
        "requestedTotalWatts.length", requestedTotalWatts.length, requestedOffsetsMillis.length);
    if (isCease) {
      Fields.requireRange("start_at_ms", statedStartMillis, Long.MIN_VALUE, startMillis);
      if (instruction.regions().stream().anyMatch(RegionSplit::hasTerms)) {
        throw new IllegalArgumentException("a cease must have no released_w, trim_w or held");
      }
    } else if (requestedOffsetsMillis.length == 0) {
      Fields.requireEqual("start_at_ms", statedStartMillis, startMillis);
    } else {
      Instruction.requireValidOffsets(requestedOffsetsMillis);
      var requested = new ProfilePoints(requestedOffsetsMillis, requestedTotalWatts);
      Fields.requireRange(
          "start_at_ms",
          statedStartMillis,
          startMillis - requested.getDurationMillis() + 1,
          startMillis - 1);
      ProfilePoints remainder = requested.dropBefore((int) (startMillis - statedStartMillis));
      if (!Arrays.equals(remainder.offsetsMillis(), instruction.pointOffsetsMillis())
          || !Arrays.equals(remainder.watts(), instruction.totalWatts())) {
        throw new IllegalArgumentException(
            "offsets_ms and total_w must be the remainder of the requested profile from start_ms "
                + startMillis);
      }
    }
    if (!isCease) {
      Fields.requireEqual("skippedRegionIndexes.length", skippedRegionIndexes.length, 0);
    }
    if (isPlaceholder
        && !(instruction.instructionId().startsWith(Instruction.RESTORE_ID_PREFIX)
            && Arrays.stream(instruction.totalWatts()).allMatch(watts -> watts == 0))) {
      throw new IllegalArgumentException(
          "a placeholder must have a total_w of 0 and an id that starts with "
              + Instruction.RESTORE_ID_PREFIX);
    }
  }

  /** Wraps an instruction that is carried out exactly as requested, and puts nothing at risk. */
  public static SpanInstruction of(Instruction instruction) {
    return new SpanInstruction(
        instruction, new int[0], new long[0], new int[0], List.of(), Optional.empty(), false);
  }

  public static SpanInstruction createPlaceholder(Instruction instruction) {
    return new SpanInstruction(
        instruction, new int[0], new long[0], new int[0], List.of(), Optional.empty(), true);
  }

  @Override
  public Optional<Instruction> findInstruction() {
    return Optional.of(instruction);
  }

  public boolean isCease() {
    return isCease(instruction, requestedOffsetsMillis);
  }

  /** Returns whether a restore wrote this cease. No operator cancelled what it ends. */
  public boolean isCeaseOfRestore() {
    return isCease()
        && !isPlaceholder
        && instruction.caller().equals(Instruction.RESTORE_CALLER)
        && instruction.instructionId().startsWith(Instruction.RESTORE_ID_PREFIX);
  }

  /** Returns whether settlement counts it as a cease, which needs and fixes no price. */
  public boolean isUnpaid() {
    return isPlaceholder || isCease();
  }

  private static boolean isCease(Instruction instruction, int[] requestedOffsetsMillis) {
    return requestedOffsetsMillis.length == 0
        && new ProfilePoints(instruction.pointOffsetsMillis(), instruction.totalWatts()).isCease();
  }

  /** Returns the end of the cut that this entry makes in older spans. */
  public long getCutEndMillis() {
    return isCease() ? Span.INFINITE_MILLIS : instruction.getEndMillis();
  }

  /** As {@link Instruction#reconstructRequest}. */
  public InstructionRequest reconstructRequest(List<String> regionIds) {
    boolean isRemainder = requestedOffsetsMillis.length > 0;
    for (int regionIndex : skippedRegionIndexes) {
      Fields.requireRange("each of skippedRegionIndexes", regionIndex, 0, regionIds.size() - 1L);
    }
    return new InstructionRequest(
        instruction.instructionId(),
        instruction.issuedAtMillis(),
        instruction.requestsAllRegions()
            ? List.of()
            : IntStream.concat(
                    instruction.regions().stream().mapToInt(RegionSplit::regionIndex),
                    Arrays.stream(skippedRegionIndexes))
                .mapToObj(regionIds::get)
                .toList(),
        instruction.price(),
        instruction.requestedStartMillis(),
        isRemainder ? requestedOffsetsMillis : instruction.pointOffsetsMillis(),
        isRemainder ? requestedTotalWatts : instruction.totalWatts());
  }
}
