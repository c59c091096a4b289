package com.rubicell.model.reading;

import com.rubicell.model.column.ReadingColumnReader;
import com.rubicell.model.column.Varints;
import com.rubicell.protocol.FormatException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A reusable decoder of a metering entry's payload: readings of the period in the entry's header.
 *
 * <p>A reading's offset in the entry is its index in the column arrays. Readings are stored in
 * groups that name the same instruction. The arrays are valid up to {@link #getReadingCount} and
 * until the next {@link #decode}. The format is specified in docs/spec/readings.md.
 */
public final class ReadingBatch {
  public static final int ENTRY_TYPE = 64;
  public static final int MAX_READING_COUNT = 1 << 18;

  /** The most batteries that a cluster enrols, which bounds every array indexed by battery. */
  public static final int MAX_BATTERY_COUNT = 10_000_000;

  /** The instruction index of a reading that follows no instruction. */
  public static final long NO_INSTRUCTION = 0;

  /** Ends the payload of a batch of early readings. */
  static final byte EARLY_MARKER = 1;

  private static final byte[] NO_PAYLOAD = new byte[0];

  private final ReadingColumnReader columns = new ReadingColumnReader();
  private int readingCount;
  private int groupCount;
  private byte[] earlyPayload = NO_PAYLOAD;
  private int[] batteryIndexes = new int[0];
  private int[] secondOffsets = new int[0];
  private int[] energyJoules = new int[0];
  private int[] groupStarts = new int[1];
  private long[] instructionIndexes = new long[0];

  public void decode(byte[] payload, int periodSeconds) {
    decode(payload, 0, payload.length, periodSeconds);
  }

  /**
   * Replaces the content. Afterwards no battery index is negative, and every second offset is in
   * {@code [0, periodSeconds)}.
   *
   * @throws FormatException if the payload is malformed
   */
  public void decode(byte[] buffer, int offset, int length, int periodSeconds) {
    ByteBuffer input = ByteBuffer.wrap(buffer, offset, length);
    readingCount = (int) Varints.readVarint(input, "reading count", MAX_READING_COUNT);
    groupCount = (int) Varints.readVarint(input, "group count", readingCount);
    ensureCapacity();
    long instructionIndex = 0;
    int start = 0;
    for (int group = 0; group < groupCount; group++) {
      instructionIndex +=
          Varints.readVarint(input, "instruction index delta", Long.MAX_VALUE - instructionIndex);
      int end = start + (int) Varints.readVarint(input, "group size", readingCount - start);
      if (end == start) {
        throw new FormatException("group " + group + " has no readings");
      }
      columns.readColumn(input, batteryIndexes, start, end);
      columns.readColumn(input, secondOffsets, start, end);
      columns.readColumn(input, energyJoules, start, end);
      if (hasOnlyAbsoluteSeconds(start, end, periodSeconds)) {
        resolveBatteryDeltas(batteryIndexes, start, end);
      } else {
        resolveDeltas(start, end, periodSeconds);
      }
      instructionIndexes[group] = instructionIndex;
      groupStarts[group + 1] = end;
      start = end;
    }
    if (start != readingCount) {
      throw new FormatException(
          "reading count is " + readingCount + ", but the groups hold " + start + " readings");
    }
    boolean isEarly = input.remaining() == 1 && buffer[input.position()] == EARLY_MARKER;
    earlyPayload = isEarly ? Arrays.copyOfRange(buffer, offset, offset + length) : NO_PAYLOAD;
    if (input.hasRemaining() && !isEarly) {
      throw new FormatException(
          "a reading batch is followed by " + input.remaining() + " unexpected bytes");
    }
  }

  public int getReadingCount() {
    return readingCount;
  }

  /** Returns whether the readings arrived before their seconds, and so yield to any other. */
  public boolean isEarly() {
    return earlyPayload.length > 0;
  }

  /** Returns a copy of an early batch's payload that the caller may keep. */
  public byte[] getEarlyPayload() {
    return earlyPayload;
  }

  public int[] getBatteryIndexes() {
    return batteryIndexes;
  }

  /** Returns each reading's second, counted from the start of the period. */
  public int[] getSecondOffsets() {
    return secondOffsets;
  }

  public int[] getEnergyJoules() {
    return energyJoules;
  }

  /** Returns the first offset in {@code [start, end)} with {@code batteryIndex}, or {@code end}. */
  public int findBattery(int batteryIndex, int start, int end) {
    int[] batteries = batteryIndexes;
    for (int offset = start; offset < end; offset++) {
      if (batteries[offset] == batteryIndex) {
        return offset;
      }
    }
    return end;
  }

  public int getGroupCount() {
    return groupCount;
  }

  /** Returns the offset of the first reading of {@code group}. */
  public int getGroupStart(int group) {
    return groupStarts[group];
  }

  /** Returns the offset after the last reading of {@code group}. */
  public int getGroupEnd(int group) {
    return groupStarts[group + 1];
  }

  /**
   * Returns the entry index that the readings of {@code group} name, or {@link #NO_INSTRUCTION}.
   */
  public long getInstructionIndex(int group) {
    return instructionIndexes[group];
  }

  /** Returns whether each reading has another battery and a valid second, as live readings do. */
  private boolean hasOnlyAbsoluteSeconds(int start, int end, int periodSeconds) {
    int[] batteries = batteryIndexes;
    int[] seconds = secondOffsets;
    // The first delta may be 0, for battery 0.
    int signs = batteries[start] | seconds[start] | (periodSeconds - 1 - seconds[start]);
    for (int i = start + 1; i < end; i++) {
      signs |= batteries[i] | (batteries[i] - 1) | seconds[i] | (periodSeconds - 1 - seconds[i]);
    }
    return signs >= 0;
  }

  private static void resolveBatteryDeltas(int[] batteries, int start, int end) {
    long batteryIndex = 0;
    for (int i = start; i < end; i++) {
      batteryIndex += batteries[i];
      batteries[i] = (int) batteryIndex;
    }
    if (batteryIndex > Integer.MAX_VALUE) {
      throw new FormatException("a battery index must be below 2^31, but was " + batteryIndex);
    }
  }

  private void resolveDeltas(int start, int end, int periodSeconds) {
    int[] batteries = batteryIndexes;
    int[] seconds = secondOffsets;
    int batteryIndex = 0;
    int secondOffset = -1;
    for (int i = start; i < end; i++) {
      int batteryDelta = batteries[i];
      batteryIndex += batteryDelta;
      secondOffset = seconds[i] + (batteryDelta == 0 ? secondOffset + 1 : 0);
      // Both sums start from a value that is not negative, so an overflow is negative.
      if ((batteryIndex | secondOffset) < 0 || secondOffset >= periodSeconds) {
        throw new FormatException(
            "reading "
                + i
                + " must have a battery index of at least 0 and a second offset in [0, "
                + periodSeconds
                + "), but has "
                + batteryIndex
                + " and "
                + secondOffset);
      }
      batteries[i] = batteryIndex;
      seconds[i] = secondOffset;
    }
  }

  private void ensureCapacity() {
    if (batteryIndexes.length < readingCount) {
      int capacity = Math.min(MAX_READING_COUNT, 2 * readingCount);
      batteryIndexes = new int[capacity];
      secondOffsets = new int[capacity];
      energyJoules = new int[capacity];
    }
    if (instructionIndexes.length < groupCount) {
      instructionIndexes = new long[2 * groupCount];
      groupStarts = new int[2 * groupCount + 1];
    }
  }
}
