package com.rubicell.model.reading;

import com.rubicell.model.column.RadixSort;
import com.rubicell.model.column.ReadingColumnWriter;
import com.rubicell.model.column.Varints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Collects readings of one period in any order, and encodes the payload that {@link ReadingBatch}
 * decodes.
 *
 * <p>The payload is sorted by instruction, battery and second, and then by order of addition.
 * Batteries that follow one instruction have nearby indexes and similar energies, so this order
 * removes the instruction column and narrows the others.
 */
public final class ReadingBatchBuilder {

  private final IntArrayList batteryIndexes = new IntArrayList();
  private final IntArrayList secondOffsets = new IntArrayList();
  private final IntArrayList energies = new IntArrayList();
  private final IntArrayList instructionCodes = new IntArrayList();
  private final LongArrayList instructionByCode = new LongArrayList();
  private final Long2IntOpenHashMap codeByInstruction = new Long2IntOpenHashMap();
  private long lastInstructionIndex = -1;
  private int lastCode;

  /** Adds one of at most {@link ReadingBatch#MAX_READING_COUNT} readings. Duplicates are kept. */
  public void addReading(
      int batteryIndex, int secondOffset, int energyJoules, long instructionIndex) {
    if (batteryIndex < 0 || secondOffset < 0 || instructionIndex < 0) {
      throw new IllegalArgumentException(
          "batteryIndex, secondOffset and instructionIndex must not be negative, but were "
              + batteryIndex
              + ", "
              + secondOffset
              + " and "
              + instructionIndex);
    }
    if (getReadingCount() == ReadingBatch.MAX_READING_COUNT) {
      throw new IllegalStateException(
          "a batch holds at most " + ReadingBatch.MAX_READING_COUNT + " readings");
    }
    if (instructionIndex != lastInstructionIndex) {
      lastInstructionIndex = instructionIndex;
      lastCode = codeByInstruction.getOrDefault(instructionIndex, -1);
      if (lastCode < 0) {
        lastCode = instructionByCode.size();
        codeByInstruction.put(instructionIndex, lastCode);
        instructionByCode.add(instructionIndex);
      }
    }
    batteryIndexes.add(batteryIndex);
    secondOffsets.add(secondOffset);
    energies.add(energyJoules);
    instructionCodes.add(lastCode);
  }

  public int getReadingCount() {
    return batteryIndexes.size();
  }

  /** Returns the number of readings that fit without a new array. */
  public int getCapacity() {
    return batteryIndexes.elements().length;
  }

  /** Removes all readings, and keeps the capacity. */
  public void clear() {
    batteryIndexes.clear();
    secondOffsets.clear();
    energies.clear();
    instructionCodes.clear();
    instructionByCode.clear();
    codeByInstruction.clear();
    lastInstructionIndex = -1;
  }

  /** Like {@link #encode}, for readings that arrived before their seconds. */
  public byte[] encodeEarly() {
    byte[] payload = encode();
    byte[] markedPayload = Arrays.copyOf(payload, payload.length + 1);
    markedPayload[payload.length] = ReadingBatch.EARLY_MARKER;
    return markedPayload;
  }

  public byte[] encode() {
    int readingCount = getReadingCount();
    long[] instructions = instructionByCode.toLongArray();
    Arrays.sort(instructions);
    int[] groupByCode = new int[instructions.length];
    for (int group = 0; group < instructions.length; group++) {
      groupByCode[codeByInstruction.get(instructions[group])] = group;
    }
    int[] groups = new int[readingCount];
    int[] groupSizes = new int[instructions.length];
    int[] rows = new int[readingCount];
    for (int row = 0; row < readingCount; row++) {
      groups[row] = groupByCode[instructionCodes.getInt(row)];
      groupSizes[groups[row]]++;
      rows[row] = row;
    }
    rows = RadixSort.sortRows(rows, secondOffsets.elements());
    rows = RadixSort.sortRows(rows, batteryIndexes.elements());
    rows = RadixSort.sortRows(rows, groups);

    int maxSize = 2 * Varints.MAX_BYTES;
    for (int groupSize : groupSizes) {
      maxSize += 2 * Varints.MAX_BYTES + 3 * ReadingColumnWriter.computeMaxSize(groupSize);
    }
    ByteBuffer output = ByteBuffer.allocate(maxSize);
    Varints.writeVarint(output, readingCount);
    Varints.writeVarint(output, instructions.length);
    var writer = new ReadingColumnWriter();
    int start = 0;
    for (int group = 0; group < instructions.length; group++) {
      Varints.writeVarint(output, instructions[group] - (group == 0 ? 0 : instructions[group - 1]));
      Varints.writeVarint(output, groupSizes[group]);
      writeColumns(writer, output, rows, start, groupSizes[group]);
      start += groupSizes[group];
    }
    return Arrays.copyOf(output.array(), output.position());
  }

  private void writeColumns(
      ReadingColumnWriter writer, ByteBuffer output, int[] rows, int start, int groupSize) {
    int[] batteryColumn = new int[groupSize];
    int[] secondColumn = new int[groupSize];
    int[] energyColumn = new int[groupSize];
    int previousBattery = 0;
    int previousSecond = -1;
    for (int i = 0; i < groupSize; i++) {
      int row = rows[start + i];
      int battery = batteryIndexes.getInt(row);
      int second = secondOffsets.getInt(row);
      batteryColumn[i] = battery - previousBattery;
      secondColumn[i] = battery == previousBattery ? second - previousSecond - 1 : second;
      energyColumn[i] = energies.getInt(row);
      previousBattery = battery;
      previousSecond = second;
    }
    writer.writeColumn(output, batteryColumn);
    writer.writeColumn(output, secondColumn);
    writer.writeClusteredColumn(output, energyColumn);
  }
}
