package com.rubicell.settlement.period;

import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.dispatch.MeterCorrectionProposal.Row;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.settlement.Rounding;
import com.rubicell.settlement.algorithm.PeriodInterval;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One period's meter corrections, as a function of a reading's original value. Immutable. */
public final class MeterCorrections {
  public static final MeterCorrections NONE = new MeterCorrections(List.of(), 0);

  private final List<MeterCorrection> entries;
  private final long startSecond;
  private final BitSet correctedBatteries = new BitSet();

  /** Each battery's rows that overlap the period, in journal order. */
  private final Map<Integer, List<AppliedRow>> rowsByBattery = new HashMap<>();

  private final Map<Integer, List<MeterCorrection>> entriesByRegion = new HashMap<>();

  private record AppliedRow(String correctionId, Row row) {}

  private MeterCorrections(List<MeterCorrection> entries, long startSecond) {
    this.entries = entries;
    this.startSecond = startSecond;
  }

  /** {@code entries} are in journal order. A row of an unknown battery has no effect. */
  public static MeterCorrections create(
      List<MeterCorrection> entries, PeriodInterval interval, PeriodFleet fleet) {
    var corrections = new MeterCorrections(List.copyOf(entries), interval.getStartSecond());
    for (MeterCorrection entry : entries) {
      var regions = new BitSet();
      for (Row row : entry.proposal().rows()) {
        int battery = fleet.findBatteryIndex(row.batteryId());
        if (battery >= 0
            && interval.clampToOffset(row.startSecond())
                < interval.clampToOffset(row.endSecond())) {
          corrections.correctedBatteries.set(battery);
          corrections
              .rowsByBattery
              .computeIfAbsent(battery, _ -> new ArrayList<>())
              .add(new AppliedRow(entry.proposal().correctionId(), row));
          regions.set(fleet.regionIndexes()[battery]);
        }
      }
      regions.stream()
          .forEach(
              region ->
                  corrections
                      .entriesByRegion
                      .computeIfAbsent(region, _ -> new ArrayList<>())
                      .add(entry));
    }
    return corrections;
  }

  /** Returns whether no reading can change. */
  public boolean isEmpty() {
    return rowsByBattery.isEmpty();
  }

  public boolean hasSameEffect(MeterCorrections other) {
    return rowsByBattery.equals(other.rowsByBattery);
  }

  public List<MeterCorrection> getEntries() {
    return entries;
  }

  /** Lists the entries with a row of one of the region's batteries. */
  public List<MeterCorrection> listEntries(int regionIndex) {
    return entriesByRegion.getOrDefault(regionIndex, List.of());
  }

  /** Returns the id of the correction that applies to a reading, or an empty string. */
  public String findCorrectionId(int battery, int secondOffset) {
    AppliedRow applied = findRow(battery, secondOffset);
    return applied == null ? "" : applied.correctionId();
  }

  public int correctEnergy(int battery, int secondOffset, int joules) {
    AppliedRow applied = findRow(battery, secondOffset);
    if (applied == null) {
      return joules;
    }
    long scaledJoules =
        Rounding.divideAndRound(
            (long) joules * applied.row().scalePpm(), MeterCorrectionProposal.UNIT_SCALE_PPM);
    return Math.clamp(
        scaledJoules + applied.row().offsetJoules(), Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  /** Changes the energies of a decoded batch in place. */
  void correctBatch(ReadingBatch batch) {
    int[] batteries = batch.getBatteryIndexes();
    int[] energies = batch.getEnergyJoules();
    int readingCount = isEmpty() ? 0 : batch.getReadingCount();
    for (int offset = 0; offset < readingCount; offset++) {
      if (correctedBatteries.get(batteries[offset])) {
        energies[offset] =
            correctEnergy(batteries[offset], batch.getSecondOffsets()[offset], energies[offset]);
      }
    }
  }

  private @Nullable AppliedRow findRow(int battery, int secondOffset) {
    if (!correctedBatteries.get(battery)) {
      return null;
    }
    long second = startSecond + secondOffset;
    for (AppliedRow applied : rowsByBattery.getOrDefault(battery, List.of()).reversed()) {
      if (second >= applied.row().startSecond() && second < applied.row().endSecond()) {
        return applied;
      }
    }
    return null;
  }
}
