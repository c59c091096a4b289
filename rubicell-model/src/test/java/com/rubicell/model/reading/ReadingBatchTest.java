package com.rubicell.model.reading;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.protocol.FormatException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReadingBatchTest {
  private static final int PERIOD_SECONDS = 1800;

  /** The example in docs/spec/readings.md. */
  private static final String EXAMPLE_HEX =
      "0402" + "00010012000e0000" + "2a0302000b03004501" + "02f02e1c";

  private record Reading(long instruction, int battery, int second, int joules) {}

  private final ReadingBatch batch = new ReadingBatch();

  @Test
  void matchesSpecificationExample() {
    List<Reading> readings =
        List.of(
            new Reading(0, 9, 7, 0),
            new Reading(42, 3, 5, 3000),
            new Reading(42, 5, 0, 3003),
            new Reading(42, 5, 6, 3001));
    assertEquals(EXAMPLE_HEX, HexFormat.of().formatHex(encodeReadings(readings.reversed())));
    assertEquals(readings, decodeReadings(HexFormat.of().parseHex(EXAMPLE_HEX)));
  }

  @Test
  void decodesAndChecksTheSpecificationsPatchesAndBands() {
    String hex = "0301" + "0003" + "4000020100e707" + "000e" + "62020c000080bb0300c501";
    assertEquals(
        List.of(
            new Reading(0, 1000, 7, 3001),
            new Reading(0, 1001, 7, 0),
            new Reading(0, 1002, 7, 3003)),
        decodeReadings(HexFormat.of().parseHex(hex)));
    for (String invalidHex :
        List.of(hex.replace("00e707", "03e707"), hex.replace("6202", "6102"))) {
      byte[] payload = HexFormat.of().parseHex(invalidHex);
      assertThrows(FormatException.class, () -> decodeReadings(payload));
    }
  }

  @Test
  void storesClusteredEnergiesOfDistantBatteriesInAboutTheirEntropy() {
    var random = new SplittableRandom(4);
    List<Reading> readings = new ArrayList<>();
    for (int row = 0; row < 512; row++) {
      readings.add(new Reading(1, 900_000 + row, 0, 1700 * random.nextInt(4) + random.nextInt(16)));
    }
    byte[] payload = encodeReadings(readings);
    assertEquals(readings, decodeReadings(payload));
    assertTrue(payload.length * Byte.SIZE < 7 * readings.size(), "length=" + payload.length);
  }

  @Test
  void decodesWhatItEncodesInStableSortedOrder() {
    var random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 1000; iteration++) {
      List<Reading> readings = generateReadings(random, random.nextInt(600));
      byte[] payload = encodeReadings(readings);
      readings.sort(
          Comparator.comparingLong(Reading::instruction)
              .thenComparingInt(Reading::battery)
              .thenComparingInt(Reading::second));
      assertEquals(readings, decodeReadings(payload), "iteration=" + iteration);
    }
  }

  @Test
  void rejectsSecondOutsideThePeriod() {
    byte[] payload = encodeReadings(List.of(new Reading(0, 1, PERIOD_SECONDS, 0)));
    var exception = assertThrows(FormatException.class, () -> decodeReadings(payload));
    assertTrue(exception.getMessage().contains("[0, 1800)"), exception.getMessage());
  }

  @Test
  void neverReadsPastTheGivenLength() {
    byte[] payload = encodeReadings(generateReadings(new SplittableRandom(2), 300));
    for (int length = 0; length < payload.length; length++) {
      int prefixLength = length;
      assertThrows(
          FormatException.class, () -> batch.decode(payload, 0, prefixLength, PERIOD_SECONDS));
    }
  }

  @Test
  void corruptedPayloadIsRejectedOrWithinRange() {
    var random = new SplittableRandom(3);
    int rejectedCount = 0;
    for (int iteration = 0; iteration < 5000; iteration++) {
      byte[] payload = encodeReadings(generateReadings(random, 20));
      payload[random.nextInt(payload.length)] = (byte) random.nextInt();
      try {
        for (Reading reading : decodeReadings(payload)) {
          assertTrue(reading.battery() >= 0 && reading.instruction() >= 0, reading.toString());
          assertTrue(
              reading.second() >= 0 && reading.second() < PERIOD_SECONDS, reading.toString());
        }
      } catch (FormatException _) {
        rejectedCount++;
      }
    }
    assertTrue(rejectedCount > 500, "rejectedCount=" + rejectedCount);
  }

  private static List<Reading> generateReadings(SplittableRandom random, int readingCount) {
    long instructionBound = 1L << random.nextInt(random.nextBoolean() ? 3 : 63);
    int batteryBound = Integer.MAX_VALUE >> random.nextInt(31);
    int secondBound = 1 + random.nextInt(PERIOD_SECONDS);
    int energyShift = random.nextInt(32);
    int firstLevel = random.nextInt();
    int levelStep = random.nextInt(4000);
    boolean hasOutliers = random.nextBoolean();
    List<Reading> readings = new ArrayList<>();
    for (int i = 0; i < readingCount; i++) {
      readings.add(
          new Reading(
              random.nextLong(instructionBound),
              random.nextInt(batteryBound),
              random.nextInt(secondBound),
              random.nextInt(50) == 0 && hasOutliers
                  ? random.nextInt()
                  : firstLevel
                      + levelStep * random.nextInt(5)
                      + (random.nextInt() >> energyShift)));
    }
    return readings;
  }

  private static byte[] encodeReadings(List<Reading> readings) {
    var builder = new ReadingBatchBuilder();
    for (Reading reading : readings) {
      builder.addReading(
          reading.battery(), reading.second(), reading.joules(), reading.instruction());
    }
    return builder.encode();
  }

  private List<Reading> decodeReadings(byte[] payload) {
    batch.decode(payload, PERIOD_SECONDS);
    List<Reading> readings = new ArrayList<>();
    for (int group = 0; group < batch.getGroupCount(); group++) {
      for (int row = batch.getGroupStart(group); row < batch.getGroupEnd(group); row++) {
        readings.add(
            new Reading(
                batch.getInstructionIndex(group),
                batch.getBatteryIndexes()[row],
                batch.getSecondOffsets()[row],
                batch.getEnergyJoules()[row]));
      }
    }
    return readings;
  }
}
