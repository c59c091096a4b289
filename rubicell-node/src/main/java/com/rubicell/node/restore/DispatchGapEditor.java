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
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.PowerLimitEntry;
import com.rubicell.model.dispatch.RegionAvailability;
import com.rubicell.model.dispatch.SealDelay;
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
import java.util.function.IntPredicate;

/**
 * Continues the dispatch journal after a gap. Each entry keeps its index, and its payload unless it
 * depends on a lost one. A cease takes the place of whatever may have ended an instruction, so
 * nothing is billed for longer than it ran.
 */
final class DispatchGapEditor {
  private final RecoveredJournal journal;
  private final EntryDependencies dependencies;
  private final Set<Long> replacedIndexes = new HashSet<>();
  private final List<RestoreReport.DiscardedEntry> discardedEntries = new ArrayList<>();
  private final Set<String> discardedInstructionIds = new LinkedHashSet<>();
  private final Map<Integer, Long> lastCeaseIndexByRegion = new HashMap<>();
  private int[] regionSizesBeforeGap = {};
  private boolean isImportIncomplete;
  private boolean needsCease = true;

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
      return replaceEntry(entry, _ -> true);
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
        case BatteryExclusion _, ExclusionExpiry _, AvailabilityEntry _, PowerLimitEntry _ ->
            JournalRebuilder.replacePayload(
                entry, header.type(), header.period(), payload.encode());
        // The first leader then repeats the import's lost steps, and skips the others.
        case FleetImportEnd _ when isImportIncomplete -> JournalRebuilder.annulEntry(entry);
        case FleetImportPart _ -> {
          isImportIncomplete = false;
          yield entry;
        }
        case SealDelay _ -> JournalRebuilder.annulEntry(entry);
        default -> entry;
      };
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
    return replaceEntry(
        entry,
        region ->
            instructionId.isPresent() && !refersToLostEntry && mayCoverRegion(payload, region));
  }

  /**
   * A lost move shifts every offset that is assigned after it, so those may name other batteries.
   * Gateways report their states again.
   */
  private DispatchEntry removeUncertainOffsets(DispatchEntry payload) {
    return switch (payload) {
      case AvailabilityEntry(var regions) -> new AvailabilityEntry(selectCertainOffsets(regions));
      case PowerLimitEntry(var regions) -> new PowerLimitEntry(selectCertainOffsets(regions));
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

  /** A cancellation does not list the regions in which its target has yet to start. */
  private static boolean mayCoverRegion(DispatchEntry payload, int regionIndex) {
    return payload
        .findInstruction()
        .map(
            instruction ->
                instruction.regions().stream()
                    .anyMatch(split -> split.regionIndex() == regionIndex))
        .orElse(true);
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

  /** Ceases the regions in which {@code entry} may have ended an instruction. */
  private Entry replaceEntry(Entry entry, IntPredicate regionFilter) {
    EntryHeader header = entry.header();
    replacedIndexes.add(header.index());
    isImportIncomplete = true;
    if (!needsCease) {
      return JournalRebuilder.annulEntry(entry);
    }
    String instructionId =
        "rubicell-restore-epoch-" + dependencies.settings().epoch() + "-entry-" + header.index();
    Instruction cease =
        FleetCease.createCease(
                dependencies.state(), instructionId, header.timeMillis(), regionFilter)
            .orElse(null);
    if (cease == null) {
      return JournalRebuilder.annulEntry(entry);
    }
    needsCease = !cease.requestsAllRegions();
    cease
        .regions()
        .forEach(split -> lastCeaseIndexByRegion.put(split.regionIndex(), header.index()));
    return JournalRebuilder.replacePayload(
        entry, cease.getType(), cease.getHeaderPeriod(), cease.encode());
  }
}
