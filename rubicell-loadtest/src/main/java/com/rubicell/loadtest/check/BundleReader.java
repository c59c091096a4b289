package com.rubicell.loadtest.check;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.attestation.AttestationException;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.loadtest.check.PublishedJournal.Decision;
import com.rubicell.loadtest.check.PublishedJournal.SetpointColumn;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.model.dispatch.AvailabilityEntry;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.DeliveryEntry;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.Refusal;
import com.rubicell.model.dispatch.RegionDelivery;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Resplit;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import com.rubicell.model.dispatch.TrimmedResplit;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.statement.JournalRange;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.BundleVerifier;
import com.rubicell.verifier.bundle.SealedFileReader;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.trust.TrustInputs;
import com.rubicell.verifier.trust.TrustVerifier;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Verifies bundles and extracts the journals from them. Bundles must be read in ascending order of
 * period, and no battery may have moved between regions.
 */
public final class BundleReader {
  private record ColumnKey(long entryIndex, int regionIndex) {}

  private record PeriodRange(long period, int periodSeconds, JournalRange range) {}

  private final List<FleetRow> fleet;
  private final BundleVerifier verifier;
  private final Set<JournalRange> knownRanges = new HashSet<>();
  private final Map<PeriodRange, Path> bundlesByReadingRange = new HashMap<>();
  private final Map<String, Integer> rowsByBatteryId = new HashMap<>();
  private final IntList rowsByBatteryIndex = new IntArrayList();
  private final List<String> regionIds = new ArrayList<>();
  private final Map<Integer, Integer> regionSizes = new HashMap<>();
  private final Map<String, Integer> offsetsByBatteryId = new HashMap<>();
  private final List<Decision> decisions = new ArrayList<>();
  private final Map<ColumnKey, SetpointColumn> columns = new LinkedHashMap<>();
  private final SlowLinkMeasurement slowLinks = new SlowLinkMeasurement();
  private final NonDeliveryMeasurement nonDelivery = new NonDeliveryMeasurement();
  private long meteringBytes;

  public BundleReader(List<FleetRow> fleet, Path trustFile, Path receiptsFile) {
    this.fleet = fleet;
    fleet.forEach(row -> rowsByBatteryId.put(row.batteryId(), rowsByBatteryId.size()));
    verifier =
        new BundleVerifier(
            new TrustVerifier(
                TrustInputs.readTrustFile(trustFile),
                Optional.empty(),
                TrustInputs.readReceipts(receiptsFile)),
            List.of(),
            Runtime.getRuntime().availableProcessors());
  }

  /** With {@code isLast}, also verifies all bundles against each other and the receipts. */
  public PublishedStatement readBundle(Path bundle, boolean isLast) throws IOException {
    byte[] json = Files.readAllBytes(bundle.resolve(Statement.FILE_NAME));
    Statement statement = Statement.parse(json);
    nonDelivery.addRevision(
        (statement.period() + 1) * statement.periodSeconds() * 1_000,
        statement.regions().stream()
            .flatMap(region -> Stream.ofNullable(region.payAsInstructed()))
            .toList());
    Optional<String> error = Optional.empty();
    try {
      for (JournalRange range : statement.ranges()) {
        // Each seal yields a revision 0, and only that bundle has all dispatch payloads.
        if (statement.revision() == 0 && knownRanges.add(range)) {
          readRange(new SealedFileReader(bundle::resolve), range);
        }
      }
      verifier.verifyBundle(bundle);
      for (JournalRange range : statement.ranges()) {
        if (range.journal() != JournalIds.DISPATCH) {
          bundlesByReadingRange.putIfAbsent(
              new PeriodRange(statement.period(), statement.periodSeconds(), range), bundle);
        }
      }
      if (isLast) {
        verifier.finish();
      }
    } catch (VerificationException | AttestationException e) {
      error = Optional.of(String.valueOf(e.getMessage()));
    }
    Statement.Correction correction = statement.correction();
    return new PublishedStatement(
        statement.period(),
        statement.revision(),
        Digest.compute(json).toHex(),
        correction == null ? "" : correction.previousRevisionDigest().toHex(),
        statement.ruleset().digest().toHex(),
        bundle.resolve("batteries.csv"),
        error);
  }

  public PublishedJournal getJournal() {
    // A reading may precede the range that enrols its battery, so readings are decoded last.
    Map<Long, ReadingSeconds> readingSecondsByPeriod = new HashMap<>();
    bundlesByReadingRange.forEach(
        (range, bundle) ->
            readReadings(
                new SealedFileReader(bundle::resolve),
                range,
                readingSecondsByPeriod.computeIfAbsent(
                    range.period(), _ -> new ReadingSeconds(fleet.size()))));
    return new PublishedJournal(
        decisions,
        List.copyOf(columns.values()),
        fleet.stream()
            .mapToInt(row -> offsetsByBatteryId.getOrDefault(row.batteryId(), Integer.MAX_VALUE))
            .toArray(),
        readingSecondsByPeriod);
  }

  /** Returns the size of all metering entries in the ranges read so far, with their headers. */
  public long getMeteringBytes() {
    return meteringBytes;
  }

  /** Adds the figures of a workload that ran from {@code startMillis} to {@code endMillis}. */
  public void addFigures(long startMillis, long endMillis, ObjectNode report) {
    report.put("slow_link_percent", slowLinks.computePercent(startMillis, endMillis));
    // A battery creates a reading up to a second after that second ends.
    report.put("non_delivery_percent", nonDelivery.computePercent(endMillis - 1_000));
  }

  private void readRange(SealedFileReader reader, JournalRange range) {
    List<EntryHeader> headers = reader.readHeaders(range);
    if (range.journal() != JournalIds.DISPATCH) {
      meteringBytes +=
          headers.stream()
              .mapToLong(header -> (long) EntryHeader.BYTES + header.payloadLength())
              .sum();
      return;
    }
    reader
        .splitPayloads(range, headers, EntryHeader.NO_PERIOD, Long.MAX_VALUE)
        .forEach(
            chunk ->
                reader.readPayloads(
                    chunk,
                    (header, buffer) ->
                        DispatchEntry.decode(
                                new Entry(header, Arrays.copyOf(buffer, header.payloadLength())))
                            .ifPresent(entry -> addEntry(header, entry))));
  }

  private void readReadings(
      SealedFileReader reader, PeriodRange periodRange, ReadingSeconds seconds) {
    JournalRange range = periodRange.range();
    ReadingBatch batch = new ReadingBatch();
    for (var chunk :
        reader.splitPayloads(
            range, reader.readHeaders(range), periodRange.period(), Long.MAX_VALUE)) {
      reader.readPayloads(
          chunk,
          (header, buffer) -> {
            batch.decode(buffer, 0, header.payloadLength(), periodRange.periodSeconds());
            for (int offset = 0; offset < batch.getReadingCount(); offset++) {
              int row = rowsByBatteryIndex.getInt(batch.getBatteryIndexes()[offset]);
              if (row >= 0) {
                seconds.addReading(row, batch.getSecondOffsets()[offset]);
              }
            }
          });
    }
  }

  private void addEntry(EntryHeader header, DispatchEntry entry) {
    long index = header.index();
    switch (entry) {
      case Enrolment enrolment -> {
        regionIds.addAll(enrolment.newRegionIds());
        for (Enrolment.Battery battery : enrolment.batteries()) {
          rowsByBatteryIndex.add((int) rowsByBatteryId.getOrDefault(battery.batteryId(), -1));
          slowLinks.addBattery(battery.regionIndex(), battery.rating().maxDischargeWatts());
          offsetsByBatteryId.put(
              battery.batteryId(), regionSizes.merge(battery.regionIndex(), 1, Integer::sum) - 1);
        }
      }
      case Instruction instruction -> {
        decisions.add(
            new Decision(instruction.instructionId(), index, header.computeHash().toHex(), true));
        instruction.regions().forEach(split -> addColumn(header, index, split));
      }
      case SpanInstruction spanInstruction -> addEntry(header, spanInstruction.instruction());
      case Cancellation cancellation -> {
        decisions.add(
            new Decision(cancellation.instructionId(), index, header.computeHash().toHex(), true));
        cancellation.stops().forEach(stop -> addColumn(header, cancellation.targetIndex(), stop));
      }
      case Refusal refusal ->
          decisions.add(
              new Decision(refusal.instructionId(), index, header.computeHash().toHex(), false));
      case Resplit resplit -> addColumn(header, resplit.instructionIndex(), resplit.split());
      case AvailabilityEntry availability ->
          availability
              .regions()
              .forEach(region -> slowLinks.applyAvailability(header.timeMillis(), region));
      case TrimmedResplit trimmed -> addEntry(header, trimmed.findResplit().orElseThrow());
      case SparseDeliveryEntry delivery ->
          delivery.regions().forEach(region -> addDelivery(region.delivery()));
      case DeliveryEntry delivery -> delivery.regions().forEach(this::addDelivery);
      default -> {}
    }
  }

  private void addColumn(EntryHeader header, long instructionIndex, RegionSplit split) {
    long entryIndex = header.index();
    List<int[]> decodedColumns = split.columns().stream().map(IntColumn::decode).toList();
    byte[] columnIndexes = split.columnIndexes();
    BitSet nonZero = new BitSet();
    BitSet varying = new BitSet();
    int[] initialWatts = decodedColumns.get(columnIndexes[0]);
    for (int[] watts : decodedColumns) {
      IntStream.range(0, watts.length).filter(offset -> watts[offset] != 0).forEach(nonZero::set);
      IntStream.range(0, watts.length)
          .filter(offset -> watts[offset] != initialWatts[offset])
          .forEach(varying::set);
    }
    columns.put(
        new ColumnKey(entryIndex, split.regionIndex()),
        new SetpointColumn(
            entryIndex,
            instructionIndex,
            header.timeMillis(),
            regionIds.get(split.regionIndex()),
            initialWatts,
            decodedColumns.get(columnIndexes[columnIndexes.length - 2]),
            sumLevels(split),
            nonZero,
            varying,
            new BitSet(),
            new BitSet(),
            BitSet.valueOf(split.heldOffsets())));
  }

  /** Returns the level that the setpoints themselves, and the terms, give at each point. */
  private static long[] sumLevels(RegionSplit split) {
    long[] watts = split.sumSetpoints();
    Arrays.setAll(
        watts, point -> watts[point] + split.getReleasedWatts(point) - split.getTrimWatts(point));
    return watts;
  }

  /** In a closing record, a setpoint that is neither applied nor unconfirmed was not applied. */
  private void addDelivery(RegionDelivery delivery) {
    SetpointColumn column =
        columns.get(new ColumnKey(delivery.setpointIndex(), delivery.regionIndex()));
    if (column == null) {
      throw new IllegalArgumentException(
          "a delivery record names entry "
              + delivery.setpointIndex()
              + ", which has no setpoints in region "
              + delivery.regionIndex());
    }
    column.applied().or(BitSet.valueOf(delivery.applied()));
    if (delivery.closed()) {
      column.notApplied().set(0, column.initialWatts().length);
      column.notApplied().andNot(BitSet.valueOf(delivery.applied()));
      column.notApplied().andNot(BitSet.valueOf(delivery.unconfirmed()));
    }
  }
}
