package com.rubicell.dispatch;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.protocol.RecordCodec;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * Keeps each entry and the snapshot within what a replica can store. See journal/size-limits.md.
 */
public final class SizeLimits {
  /** Leaves room for an instruction's other fields, the largest of which lists bookings at risk. */
  private static final long MAX_COLUMN_BYTES = JournalReplica.MAX_PAYLOAD_BYTES - (2 << 20);

  /**
   * What the events, the batteries and a staged import share of a snapshot, which must fit in one
   * array. The remaining 347 MB are for the schedule, open deliveries and the registry.
   */
  public static final long SHARED_SNAPSHOT_BYTES = 1_800_000_000;

  /** Leaves the events of several hours at peak. */
  private static final long MAX_FLEET_BYTES = 1_500_000_000;

  /** An upper bound on what a battery takes in a snapshot beyond the size of its staged row. */
  private static final int BATTERY_OVERHEAD_BYTES = 48;

  private SizeLimits() {}

  /**
   * Describes why the setpoints of an instruction, or of a re-split of it, might not fit.
   *
   * @param maxWattsSource gives the greatest rating in a region
   */
  static Optional<String> findSetpointExcess(
      List<RegionSplit> splits, IntUnaryOperator maxWattsSource) {
    long byteCount = 0;
    long maxResplitBytes = 0;
    for (RegionSplit split : splits) {
      for (byte[] column : split.columns()) {
        byteCount += column.length;
      }
      // A re-split cannot be refused and may compress less. The limit on power bounds one column.
      if (split.columns().size() > 1) {
        long batteryCount = IntColumn.countValues(split.columns().getFirst());
        // A ramp's re-split can have a column for each of the most points, with a bit for the sign.
        long bitCount =
            Integer.SIZE
                + 1L
                - Integer.numberOfLeadingZeros(maxWattsSource.applyAsInt(split.regionIndex()));
        long bytesPerBattery =
            Math.max(
                (long) split.columns().size() * Integer.BYTES,
                InstructionRequest.MAX_POINT_COUNT * bitCount / Byte.SIZE);
        maxResplitBytes = Math.max(maxResplitBytes, batteryCount * bytesPerBattery);
      }
    }
    long requiredBytes = Math.max(byteCount, maxResplitBytes);
    return requiredBytes <= MAX_COLUMN_BYTES
        ? Optional.empty()
        : Optional.of(
            "the setpoints need up to "
                + requiredBytes
                + " bytes, and the limit is "
                + MAX_COLUMN_BYTES
                + "; divide the instruction by region or by time");
  }

  /** Returns the bytes of events that fit beside the fleet and the staged import. */
  static long computeEventBytes(DispatchState state) {
    return SHARED_SNAPSHOT_BYTES
        - computeFleetBytes(state)
        - state.getImports().computeStagedBytes();
  }

  private static long computeFleetBytes(DispatchState state) {
    return state.getFleet().computeSnapshotBytes() + state.getRatingHistory().getSnapshotBytes();
  }

  /** Describes why the fleet might outgrow its share once {@code part} is staged and enrolled. */
  static Optional<String> findImportExcess(DispatchState state, FleetImportPart part) {
    long stagedBytes =
        (part.partIndex() == 0 ? 0 : state.getImports().computeStagedBytes())
            + RecordCodec.of(FleetImportPart.class).computeSize(part);
    long rowCount = (long) part.partIndex() * FleetImportPart.MAX_ROW_COUNT + part.rows().size();
    return computeFleetBytes(state) + 2 * stagedBytes + rowCount * BATTERY_OVERHEAD_BYTES
            <= MAX_FLEET_BYTES
        ? Optional.empty()
        : Optional.of(
            "the fleet, its former ratings and the first "
                + rowCount
                + " rows could take more than "
                + MAX_FLEET_BYTES
                + " bytes; nothing was imported; divide the file");
  }
}
