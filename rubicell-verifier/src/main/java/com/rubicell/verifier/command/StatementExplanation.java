package com.rubicell.verifier.command;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.settlement.Money;
import com.rubicell.settlement.algorithm.PowerProfile;
import com.rubicell.settlement.algorithm.RegionInstruction;
import com.rubicell.settlement.period.CountedReadings;
import com.rubicell.settlement.period.MeterCorrections;
import com.rubicell.settlement.period.PeriodFleet;
import com.rubicell.settlement.period.PeriodInputs;
import com.rubicell.settlement.statement.GbBalancingResult;
import com.rubicell.settlement.statement.PayAsInstructedResult;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.settlement.statement.Statement.Region;
import com.rubicell.verifier.replay.BundleReplay;
import com.rubicell.verifier.replay.ReplayedBundle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables that lead from a reproduced statement to its instructions, batteries and readings. */
final class StatementExplanation {
  /** The last columns of {@link #listReadings}, which only a corrected reading needs. */
  static final int CORRECTION_COLUMN_COUNT = 2;

  private static final int ANY = -1;

  private final BundleReplay replay;
  private final ReplayedBundle bundle;
  private final PeriodFleet fleet;
  private final MeterCorrections corrections;
  private final Map<Long, String> instructionIdByIndex = new HashMap<>();
  private final int selectedRegion;
  private final int selectedBattery;
  private final long selectedInstruction;

  private record Reading(
      EntryHeader entry,
      int offset,
      int battery,
      int secondOffset,
      int joules,
      int originalJoules,
      long instructionIndex,
      boolean yields) {}

  private record ClassifiedReading(Reading reading, boolean isDuplicate) {}

  /** Throws an {@link IllegalArgumentException} for an id that the bundle does not know. */
  StatementExplanation(
      BundleReplay replay,
      ReplayedBundle bundle,
      @Nullable String regionId,
      @Nullable String instructionId,
      @Nullable String batteryId) {
    this.replay = replay;
    this.bundle = bundle;
    fleet = bundle.inputs().fleet();
    corrections = bundle.inputs().meterCorrections();
    long instructionIndex = ANY;
    for (int region = 0; region < fleet.regionIds().size(); region++) {
      for (RegionInstruction instruction : listInstructions(bundle.inputs(), region)) {
        instructionIdByIndex.put(instruction.entryIndex(), instruction.instructionId());
        if (instruction.instructionId().equals(instructionId)) {
          instructionIndex = instruction.entryIndex();
        }
      }
    }
    selectedInstruction = requireKnown("--instruction", instructionId, instructionIndex);
    selectedRegion = (int) requireKnown("--region", regionId, fleet.regionIds().indexOf(regionId));
    selectedBattery =
        (int) requireKnown("--battery", batteryId, fleet.batteryIds().indexOf(batteryId));
  }

  /** Returns the table of the most specific id that is selected. */
  Table createTable() {
    if (selectedBattery != ANY) {
      return listReadings().removeUnusedColumns(CORRECTION_COLUMN_COUNT);
    }
    if (selectedInstruction != ANY) {
      return listBatteries();
    }
    return selectedRegion != ANY ? listLines() : listRegions();
  }

  private Table listRegions() {
    var table =
        new Table(
            "region_id",
            "readings_counted",
            "readings_expected",
            "metered_j",
            "uninstructed_j",
            "invalid_reference_j",
            "net_pence");
    for (Region region : bundle.statement().regions()) {
      table.addRow(
          region.regionId(),
          region.readingsCounted(),
          region.readingsExpected(),
          region.energy().meteredJ(),
          region.energy().uninstructedJ(),
          region.energy().invalidReferenceJ(),
          region.netPence());
    }
    return table;
  }

  /**
   * Lists the amounts that add up to the selected region's net. Under {@code gb-balancing}, an
   * instruction has no amount of its own.
   */
  private Table listLines() {
    Region region = findSelectedRegion();
    var table =
        new Table(
            "line", "instruction_id", "price_per_mwh", "volume_j", "delivered_j", "amount_pence");
    if (region.payAsInstructed() != null) {
      PayAsInstructedResult result = region.payAsInstructed();
      for (PayAsInstructedResult.Line line : result.lines()) {
        table.addRow(
            "instruction",
            line.instructionId(),
            convertPrice(line.price()),
            line.instructedJ(),
            line.deliveredJ(),
            line.amountPence());
      }
      table.addRow(
          "non_delivery", "", "", result.shortfallJ(), "", -result.nonDeliveryChargePence());
    }
    if (region.gbBalancing() != null) {
      GbBalancingResult result = region.gbBalancing();
      if (result.pairs() == null) {
        addVolume(
            table,
            "offer",
            result.offerPrice(),
            result.offerJ(),
            result.nonDeliveredOfferJ(),
            result.offerPence());
        addVolume(
            table,
            "bid",
            result.bidPrice(),
            result.bidJ(),
            result.nonDeliveredBidJ(),
            result.bidPence());
      } else {
        for (GbBalancingResult.PairResult pair : result.pairs()) {
          String suffix = "_of_pair_" + pair.pairId();
          addVolume(
              table,
              "offer" + suffix,
              pair.offerPrice(),
              pair.offerJ(),
              Math.max(pair.nonDeliveredJ(), 0),
              pair.offerPence());
          addVolume(
              table,
              "bid" + suffix,
              pair.bidPrice(),
              pair.bidJ(),
              Math.min(pair.nonDeliveredJ(), 0),
              pair.bidPence());
        }
      }
      table.addRow(
          "non_delivery",
          "",
          "",
          result.nonDeliveredOfferJ() + result.nonDeliveredBidJ(),
          "",
          result.nonDeliveryPence());
      table.addRow(
          "imbalance",
          "",
          convertPrice(Objects.requireNonNull(bundle.statement().systemPrice()).price()),
          result.imbalanceJ(),
          "",
          result.imbalancePence());
      for (RegionInstruction instruction : bundle.inputs().listBilledInstructions(selectedRegion)) {
        table.addRow("instruction", instruction.instructionId(), "", "", "", "");
      }
    }
    return table;
  }

  private static void addVolume(
      Table table,
      String line,
      long price,
      BigInteger joules,
      long nonDeliveredJoules,
      BigInteger pence) {
    table.addRow(
        line,
        "",
        convertPrice(price),
        joules,
        joules.subtract(BigInteger.valueOf(nonDeliveredJoules)),
        pence);
  }

  /** Describes what the selected region's lines were measured against, under the baseline rule. */
  Optional<Table> describeAssessment() {
    Statement.Assessment assessment =
        selectedRegion == ANY || selectedBattery != ANY || selectedInstruction != ANY
            ? null
            : findSelectedRegion().assessment();
    if (assessment == null) {
      return Optional.empty();
    }
    var table =
        new Table(
            "baseline_j",
            "baseline_origin",
            "instructed_j",
            "delivered_j",
            "readings_missing",
            "offline_batteries",
            "capped_j");
    var origins = new ArrayList<String>();
    if (assessment.secondsWithImportedBaseline() > 0) {
      origins.add("imported for " + assessment.secondsWithImportedBaseline() + " s");
    }
    if (assessment.measuredBaseline() != null) {
      origins.add("measured at " + Instant.ofEpochSecond(assessment.measuredBaseline().startS()));
    }
    if (assessment.baselineChanges() != null) {
      for (Statement.BaselineChange change : assessment.baselineChanges()) {
        origins.add(change.powerW() + " W from " + Instant.ofEpochSecond(change.fromS()));
      }
    }
    if (origins.isEmpty() || assessment.secondsWithoutBaseline() > 0) {
      origins.add("none for " + assessment.secondsWithoutBaseline() + " instructed s");
    }
    table.addRow(
        assessment.baselineJ(),
        String.join("; ", origins),
        assessment.instructedJ(),
        assessment.deliveredJ(),
        assessment.readingsMissing(),
        assessment.offlineBatteries(),
        assessment.cappedJ());
    return Optional.of(table);
  }

  /**
   * Lists the meter corrections of the selected region, or of all. A region's last row has their
   * total change.
   */
  Optional<Table> describeMeterCorrections() {
    var table =
        new Table(
            "region_id",
            "meter_correction",
            "proposed_by",
            "approved_by",
            "region_change_pence",
            "reason");
    for (Region region : bundle.statement().regions()) {
      int regionIndex = fleet.regionIds().indexOf(region.regionId());
      if (region.meterCorrections() != null && isSelected(selectedRegion, regionIndex)) {
        List<MeterCorrection> entries = corrections.listEntries(regionIndex);
        for (int index = 0; index < entries.size(); index++) {
          MeterCorrection entry = entries.get(index);
          table.addRow(
              region.regionId(),
              entry.proposal().correctionId(),
              Fields.removeControlCharacters(entry.proposal().caller()),
              Fields.removeControlCharacters(entry.caller()),
              index == entries.size() - 1 ? region.meterCorrections().netPence() : "",
              Fields.removeControlCharacters(entry.proposal().reason()));
        }
      }
    }
    return Optional.of(table).filter(Table::hasRows);
  }

  private Region findSelectedRegion() {
    String regionId = fleet.regionIds().get(selectedRegion);
    return bundle.statement().regions().stream()
        .filter(region -> region.regionId().equals(regionId))
        .findFirst()
        .orElseThrow();
  }

  Table describeInstruction() {
    var table =
        new Table("region_id", "entry_index", "price_per_mwh", "start", "in_force_ms", "profile");
    for (int region = 0; region < fleet.regionIds().size(); region++) {
      List<RegionInstruction> inForce = bundle.inputs().schedules().get(region).instructions();
      for (RegionInstruction instruction : listInstructions(bundle.inputs(), region)) {
        if (instruction.entryIndex() == selectedInstruction && isSelected(selectedRegion, region)) {
          long startMillis = instruction.span().startMillis();
          table.addRow(
              fleet.regionIds().get(region),
              instruction.entryIndex(),
              convertPrice(instruction.price()),
              Instant.ofEpochMilli(startMillis),
              inForce.contains(instruction) ? instruction.span().endMillis() - startMillis : 0,
              formatProfile(instruction.profile(), startMillis));
        }
      }
    }
    return table;
  }

  /**
   * Returns a region's instructions that readings can name, and then those that are only billed.
   */
  private static List<RegionInstruction> listInstructions(PeriodInputs inputs, int regionIndex) {
    return Stream.concat(
            inputs.schedules().get(regionIndex).instructions().stream(),
            inputs.listBilledInstructions(regionIndex).stream())
        .distinct()
        .toList();
  }

  /** Lists the batteries whose counted readings name the selected instruction. */
  private Table listBatteries() {
    long[] readingCounts = new long[fleet.getBatteryCount()];
    long[] deliveredJoules = new long[fleet.getBatteryCount()];
    long[] invalidJoules = new long[fleet.getBatteryCount()];
    readSelectedReadings(
        classified -> {
          Reading reading = classified.reading();
          if (!classified.isDuplicate()) {
            readingCounts[reading.battery()]++;
            (isAttributed(reading) ? deliveredJoules : invalidJoules)[reading.battery()] +=
                reading.joules();
          }
        });
    var table =
        new Table(
            "battery_id", "region_id", "readings_counted", "delivered_j", "invalid_reference_j");
    for (int battery : fleet.indexesSortedById()) {
      if (readingCounts[battery] > 0) {
        table.addRow(
            fleet.batteryIds().get(battery),
            fleet.regionIds().get(fleet.regionIndexes()[battery]),
            readingCounts[battery],
            deliveredJoules[battery],
            invalidJoules[battery]);
      }
    }
    return table;
  }

  /** Lists the selected battery's readings by time, each duplicate after the one that counted. */
  Table listReadings() {
    var readings = new ArrayList<ClassifiedReading>();
    readSelectedReadings(readings::add);
    readings.sort(Comparator.comparingInt(classified -> classified.reading().secondOffset()));
    var table =
        new Table(
            "time",
            "energy_j",
            "counted_as",
            "instruction_id",
            "instruction_index",
            "journal",
            "entry_index",
            "offset",
            "original_j",
            "correction_id");
    for (ClassifiedReading classified : readings) {
      Reading reading = classified.reading();
      table.addRow(
          Instant.ofEpochMilli(bundle.inputs().interval().toMillis(reading.secondOffset())),
          reading.joules(),
          classified.isDuplicate() ? "duplicate" : classifyReading(reading),
          instructionIdByIndex.getOrDefault(reading.instructionIndex(), ""),
          reading.instructionIndex(),
          reading.entry().journalId(),
          reading.entry().index(),
          reading.offset(),
          reading.originalJoules(),
          corrections.findCorrectionId(reading.battery(), reading.secondOffset()));
    }
    return table;
  }

  private void readSelectedReadings(Consumer<ClassifiedReading> consumer) {
    var counted = new CountedReadings(bundle.statement().periodSeconds(), fleet.getBatteryCount());
    Consumer<Reading> counter =
        reading -> {
          boolean isDuplicate = !counted.add(reading.battery(), reading.secondOffset());
          if (isSelected(selectedInstruction, reading.instructionIndex())) {
            consumer.accept(new ClassifiedReading(reading, isDuplicate));
          }
        };
    var earlyReadings = new ArrayList<Reading>();
    replay.selectReadings(
        bundle,
        shard -> selectedBattery == ANY || fleet.mayHoldReadings(shard, selectedBattery),
        this::selectCandidates,
        reading -> {
          if (reading.yields()) {
            earlyReadings.add(reading);
          } else {
            counter.accept(reading);
          }
        });
    earlyReadings.sort(Comparator.comparingInt(reading -> reading.entry().journalId()));
    earlyReadings.forEach(counter);
  }

  /** Returns the selected readings, and those that could make a selected one a duplicate. */
  private List<Reading> selectCandidates(EntryHeader entry, ReadingBatch batch) {
    boolean hasDuplicates = bundle.statement().readings().duplicates() > 0;
    int[] batteries = batch.getBatteryIndexes();
    var readings = new ArrayList<Reading>();
    for (int group = 0; group < batch.getGroupCount(); group++) {
      long instructionIndex = batch.getInstructionIndex(group);
      if (hasDuplicates || isSelected(selectedInstruction, instructionIndex)) {
        int end = batch.getGroupEnd(group);
        for (int offset = findCandidate(batch, batch.getGroupStart(group), end);
            offset < end;
            offset = findCandidate(batch, offset + 1, end)) {
          int battery = batteries[offset];
          if (isSelected(selectedRegion, fleet.regionIndexes()[battery])) {
            readings.add(
                new Reading(
                    entry,
                    offset,
                    battery,
                    batch.getSecondOffsets()[offset],
                    corrections.correctEnergy(
                        battery, batch.getSecondOffsets()[offset], batch.getEnergyJoules()[offset]),
                    batch.getEnergyJoules()[offset],
                    instructionIndex,
                    batch.isEarly() && bundle.inputs().ruleset().hasBaselineRule()));
          }
        }
      }
    }
    return readings;
  }

  private int findCandidate(ReadingBatch batch, int start, int end) {
    return selectedBattery == ANY ? start : batch.findBattery(selectedBattery, start, end);
  }

  private boolean isEligible(Reading reading) {
    return bundle
        .inputs()
        .eligibility()
        .isEligible(reading.battery(), reading.secondOffset(), reading.joules());
  }

  private boolean isAttributed(Reading reading) {
    return isEligible(reading)
        && bundle
            .inputs()
            .attribution()
            .isAttributed(
                fleet.regionIndexes()[reading.battery()],
                reading.instructionIndex(),
                reading.secondOffset());
  }

  private String classifyReading(Reading reading) {
    if (!isEligible(reading)) {
      return "ineligible";
    }
    if (reading.instructionIndex() == ReadingBatch.NO_INSTRUCTION) {
      return "uninstructed";
    }
    return isAttributed(reading) ? "attributed" : "invalid_reference";
  }

  private static boolean isSelected(long selectedIndex, long index) {
    return selectedIndex == ANY || selectedIndex == index;
  }

  private static long requireKnown(String optionName, @Nullable String id, long index) {
    if (id != null && index == ANY) {
      throw new IllegalArgumentException(optionName + ": the bundle has no id '" + id + "'");
    }
    return index;
  }

  private static BigDecimal convertPrice(long price) {
    return BigDecimal.valueOf(price, Money.PRICE_SCALE);
  }

  private static String formatProfile(PowerProfile profile, long startMillis) {
    return IntStream.range(0, profile.watts().length)
        .mapToObj(
            point ->
                profile.watts()[point]
                    + " W at "
                    + (profile.timesMillis()[point] - startMillis)
                    + " ms")
        .collect(Collectors.joining(", "));
  }
}
