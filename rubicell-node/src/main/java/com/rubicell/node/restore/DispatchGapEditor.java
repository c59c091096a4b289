package com.rubicell.node.restore;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.AvailabilityEntry;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.DeliveryEntry;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.ExclusionExpiry;
import com.rubicell.model.dispatch.FleetImportEnd;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.IdleOutput;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.dispatch.MeterCorrectionDecision;
import com.rubicell.model.dispatch.OwnUseEntry;
import com.rubicell.model.dispatch.PowerLimitEntry;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.RestrictionParts;
import com.rubicell.model.dispatch.SealDelay;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Continues the dispatch journal after a gap. Each entry keeps its index, and its payload unless it
 * depends on a lost one. 0 W takes the place of whatever may have ended an instruction, so nothing
 * is billed for longer than it ran.
 */
final class DispatchGapEditor {
  private final RecoveredJournal journal;
  private final EntryDependencies dependencies;
  private final Set<Long> replacedIndexes = new HashSet<>();
  private final List<RestoreReport.DiscardedEntry> discardedEntries = new ArrayList<>();
  private final Set<String> discardedInstructionIds = new LinkedHashSet<>();
  private final Map<Integer, Long> lastCeaseIndexByRegion = new HashMap<>();
  private final DeferredMeterCorrections meterCorrections = new DeferredMeterCorrections();
  private final List<Entry> partsInGaps = new ArrayList<>();

  private int[] regionSizesBeforeGap = {};
  private boolean isImportIncomplete;
  private boolean needsCease = true;

  /** Lost parts stay pending, but precede every later gap. */
  private boolean hasRecordedParts;

  DispatchGapEditor(RecoveredJournal journal, EntryDependencies dependencies) {
    this.journal = journal;
    this.dependencies = dependencies;
  }

  /**
   * Must be called in order, with each earlier result applied to the state. A lost entry is passed
   * as an empty one.
   */
  Entry editEntry(Entry entry) {
    EntryHeader header = entry.header();
    if (journal.isLostEntry(header.index())) {
      if (replacedIndexes.isEmpty()) {
        regionSizesBeforeGap = dependencies.state().listRegionSizes();
      }
      recordPendingParts(entry);
      meterCorrections.recordGap();
      return replaceEntry(entry, /* mayEndInstructions= */ true);
    }
    Optional<DispatchEntry> decoded =
        replacedIndexes.isEmpty() ? Optional.empty() : DispatchEntry.decode(entry);
    if (decoded.isEmpty()) {
      return entry;
    }
    DispatchEntry payload =
        removeUncertainOffsets(dependencies.removeUnenrolledBatteries(decoded.get()));
    boolean refersToLostEntry = refersToLostEntry(payload);
    if (!refersToLostEntry && dependencies.canApplyEntry(payload, header.timeMillis())) {
      needsCease |= payload.findInstruction().isPresent();
      return switch (payload) {
        case BatteryExclusion _,
            ExclusionExpiry _,
            AvailabilityEntry _,
            PowerLimitEntry _,
            OwnUseEntry _,
            IdleOutput _ ->
            JournalRebuilder.replacePayload(
                entry, header.type(), header.period(), payload.encode());
        // The first leader then repeats the import's lost steps, and skips the others.
        case FleetImportEnd _ when isImportIncomplete -> JournalRebuilder.annulEntry(entry);
        case FleetImportPart _ -> {
          isImportIncomplete = false;
          yield entry;
        }
        case RestrictionParts _ -> {
          hasRecordedParts = false;
          yield entry;
        }
        case SealDelay _ -> JournalRebuilder.annulEntry(entry);
        case MeterCorrection correction
            when meterCorrections.deferCorrection(
                correction, dependencies.state().getMeterCorrections()) ->
            JournalRebuilder.annulEntry(entry);
        case MeterCorrectionDecision decision when meterCorrections.deferDecision(decision) ->
            JournalRebuilder.annulEntry(entry);
        default -> entry;
      };
    }
    if (payload instanceof Cancellation cancellation
        && !refersToLostEntry
        && dependencies.hasSpanRule(header.timeMillis())) {
      return substitutePayload(entry, Optional.of(removeStops(cancellation)));
    }
    discardedEntries.add(
        new RestoreReport.DiscardedEntry(
            header.index(),
            DispatchEntryType.findByNumber(header.type())
                .orElseThrow()
                .name()
                .toLowerCase(Locale.ROOT)));
    Optional<String> instructionId = DispatchTail.findInstructionId(payload);
    instructionId.ifPresent(discardedInstructionIds::add);
    return payload.findInstruction().isPresent()
        ? replaceInstruction(entry, payload)
        : replaceEntry(entry, instructionId.isPresent() && !refersToLostEntry);
  }

  /** The parts of a large change of restrictions follow its {@link RestrictionParts} in order. */
  private void recordPendingParts(Entry lostEntry) {
    RestrictionParts parts = dependencies.state().getPendingRestrictionParts();
    if (!hasRecordedParts
        && !journal.hasRestrictionsAfter(lostEntry.header().index(), parts.payloads())) {
      hasRecordedParts = true;
      partsInGaps.add(
          JournalRebuilder.replacePayload(
              lostEntry, parts.getType(), parts.getHeaderPeriod(), parts.encode()));
    }
  }

  /** Returns, in place of the first lost entry of each large change, the parts pending there. */
  List<Entry> getPartsInGaps() {
    return partsInGaps;
  }

  /** Returns the proposals and approvals that must follow the recovered journal. */
  List<DispatchEntry> listDeferredApprovals() {
    return meterCorrections.listEntries();
  }

  /**
   * A lost move shifts every offset that is assigned after it, so those may name other batteries.
   * Gateways report their states again.
   */
  private DispatchEntry removeUncertainOffsets(DispatchEntry payload) {
    return switch (payload) {
      case AvailabilityEntry(var regions) -> new AvailabilityEntry(selectCertainOffsets(regions));
      case PowerLimitEntry(var regions) -> new PowerLimitEntry(selectCertainOffsets(regions));
      // Its powers are relative to own use, some of which may be lost.
      case IdleOutput _ -> new IdleOutput(List.of());
      // The leader journals the expiries again.
      case OwnUseEntry(var regions, _) ->
          new OwnUseEntry(
              regions.stream()
                  .filter(region -> region.regionIndex() < regionSizesBeforeGap.length)
                  .map(
                      region ->
                          region.selectOffsetsBefore(regionSizesBeforeGap[region.regionIndex()]))
                  .toList());
      default -> payload;
    };
  }

  private List<RegionAvailability> selectCertainOffsets(List<RegionAvailability> regions) {
    var selected = new ArrayList<RegionAvailability>();
    for (RegionAvailability region : regions) {
      if (region.regionIndex() < regionSizesBeforeGap.length) {
        var stateByOffset = new TreeMap<Integer, Byte>();
        for (int i = 0; i < region.offsets().length; i++) {
          stateByOffset.put(region.offsets()[i], region.states()[i]);
        }
        selected.add(
            RegionAvailability.createFromMap(
                region.regionIndex(),
                stateByOffset.headMap(regionSizesBeforeGap[region.regionIndex()])));
      }
    }
    return selected;
  }

  List<RestoreReport.DiscardedEntry> getDiscardedEntries() {
    return discardedEntries;
  }

  Set<String> getDiscardedInstructionIds() {
    return discardedInstructionIds;
  }

  private boolean refersToLostEntry(DispatchEntry payload) {
    return switch (payload) {
      case Cancellation cancellation -> replacedIndexes.contains(cancellation.targetIndex());
      case DeliveryEntry deliveries ->
          refersToLostEntry(SparseDeliveryEntry.convertEntry(deliveries));
      case SparseDeliveryEntry deliveries ->
          deliveries.regions().stream()
              .anyMatch(region -> replacedIndexes.contains(region.delivery().setpointIndex()));
      default ->
          payload
              .findResplit()
              .filter(
                  resplit ->
                      resplit.instructionIndex()
                              < lastCeaseIndexByRegion.getOrDefault(
                                  resplit.split().regionIndex(), 0L)
                          || replacedIndexes.contains(resplit.instructionIndex()))
              .isPresent();
    };
  }

  /** Ceases all regions if {@code mayEndInstructions}, and otherwise annuls {@code entry}. */
  private Entry replaceEntry(Entry entry, boolean mayEndInstructions) {
    EntryHeader header = entry.header();
    Optional<DispatchEntry> cease =
        mayEndInstructions && needsCease
            ? FleetCease.createCease(dependencies, formatInstructionId(header), header.timeMillis())
            : Optional.empty();
    if (cease.isPresent()) {
      needsCease = false;
      for (int region : cease.get().findInstruction().orElseThrow().getRegionIndexes()) {
        lastCeaseIndexByRegion.put(region, header.index());
      }
    }
    return substitutePayload(entry, cease);
  }

  private Entry replaceInstruction(Entry entry, DispatchEntry payload) {
    if (!needsCease) {
      return substitutePayload(entry, Optional.empty());
    }
    EntryHeader header = entry.header();
    Instruction original = payload.findInstruction().orElseThrow();
    boolean isCease =
        (payload instanceof SpanInstruction span ? span : SpanInstruction.of(original)).isCease();
    boolean usesSpanRule =
        payload instanceof SpanInstruction && dependencies.hasSpanRule(header.timeMillis());
    // The same span makes the same cuts. Without the span rule, every cut is that of a cease, and
    // only a cease is not paid for its difference from a baseline.
    ProfilePoints points =
        isCease || (!usesSpanRule && dependencies.usesMarketInputs(original))
            ? FleetCease.createCeasePoints()
            : ProfilePoints.createConstant(
                0, (int) (original.getEndMillis() - original.startMillis()));
    return substitutePayload(
        entry,
        FleetCease.createReplacement(
                dependencies.state(), formatInstructionId(header), original, points)
            .map(
                replacement ->
                    usesSpanRule ? SpanInstruction.createPlaceholder(replacement) : replacement));
  }

  private Entry substitutePayload(Entry entry, Optional<DispatchEntry> replacement) {
    replacedIndexes.add(entry.header().index());
    isImportIncomplete = true;
    return replacement
        .map(
            payload ->
                JournalRebuilder.replacePayload(
                    entry, payload.getType(), payload.getHeaderPeriod(), payload.encode()))
        .orElseGet(() -> JournalRebuilder.annulEntry(entry));
  }

  private String formatInstructionId(EntryHeader header) {
    return Instruction.RESTORE_ID_PREFIX
        + dependencies.settings().epoch()
        + "-entry-"
        + header.index();
  }

  /** Stops only set the batteries' power. The cut does not depend on them. */
  private static Cancellation removeStops(Cancellation cancellation) {
    return new Cancellation(
        cancellation.instructionId(),
        cancellation.caller(),
        cancellation.requestDigest(),
        cancellation.issuedAtMillis(),
        cancellation.targetId(),
        cancellation.targetIndex(),
        List.of(),
        List.of(),
        cancellation.clientSequence());
  }
}
