package com.rubicell.fuzz;

import com.rubicell.model.column.IntColumn;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.protocol.FormatException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Packed integer columns and reading batches. Decoded values must survive each encoder. */
final class ColumnTarget implements FuzzTarget {
  private static final int PERIOD_SECONDS = 1800;

  private record Reading(int battery, int second, int joules, long instructionIndex) {}

  @Override
  public List<byte[]> createSeeds() {
    var seeds = new ArrayList<byte[]>();
    var random = new SplittableRandom(1);
    for (int shift = 0; shift < Integer.SIZE - 1; shift++) {
      int[] values =
          random.ints(5L * shift, Integer.MIN_VALUE >> shift, Integer.MAX_VALUE >> shift).toArray();
      seeds.add(IntColumn.encode(values));
      seeds.add(IntColumn.encodeDeltas(values, values.length));
    }
    Inputs.createEntries(1).stream()
        .filter(entry -> entry.header().type() == ReadingBatch.ENTRY_TYPE)
        .forEach(entry -> seeds.add(entry.payload()));
    return seeds;
  }

  @Override
  public boolean checkInput(byte[] input) {
    boolean isColumn = checkColumn(input);
    return checkBatch(input) || isColumn;
  }

  private static boolean checkColumn(byte[] input) {
    int[] values;
    try {
      values = IntColumn.decode(input);
    } catch (FormatException _) {
      return false;
    }
    Inputs.assertEqual(
        "sum", Arrays.stream(values).asLongStream().sum(), IntColumn.sumValues(input));
    Inputs.assertEqual("values", values, IntColumn.decode(IntColumn.encode(values)));
    Inputs.assertEqual(
        "deltas", values, IntColumn.decode(IntColumn.encodeDeltas(values, values.length)));
    return true;
  }

  private static boolean checkBatch(byte[] input) {
    List<Reading> readings;
    try {
      readings = decodeReadings(input, input.length);
    } catch (FormatException _) {
      return false;
    }
    byte[] paddedInput = Arrays.copyOf(input, input.length + 2 * Long.BYTES);
    Arrays.fill(paddedInput, input.length, paddedInput.length, (byte) -1);
    Inputs.assertEqual(
        "readings in a larger buffer", readings, decodeReadings(paddedInput, input.length));

    var builder = new ReadingBatchBuilder();
    for (Reading reading : readings) {
      builder.addReading(
          reading.battery(), reading.second(), reading.joules(), reading.instructionIndex());
    }
    byte[] encoded = builder.encode();
    Inputs.assertEqual(
        "readings", Set.copyOf(readings), Set.copyOf(decodeReadings(encoded, encoded.length)));
    return true;
  }

  private static List<Reading> decodeReadings(byte[] buffer, int length) {
    var batch = new ReadingBatch();
    batch.decode(buffer, 0, length, PERIOD_SECONDS);
    var readings = new ArrayList<Reading>();
    for (int group = 0; group < batch.getGroupCount(); group++) {
      for (int row = batch.getGroupStart(group); row < batch.getGroupEnd(group); row++) {
        readings.add(
            new Reading(
                batch.getBatteryIndexes()[row],
                batch.getSecondOffsets()[row],
                batch.getEnergyJoules()[row],
                batch.getInstructionIndex(group)));
      }
    }
    return readings;
  }
}
