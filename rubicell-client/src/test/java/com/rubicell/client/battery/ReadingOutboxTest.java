package com.rubicell.client.battery;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadingOutboxTest {
  @TempDir private Path directory;

  private final List<String> failures = new ArrayList<>();
  private DirectoryOutbox outbox;
  private ReadingStore store;
  private OutboxRecorder recorder;

  @AfterEach
  void closeOutbox() throws IOException {
    outbox.close();
  }

  @Test
  void keepsLiveUnacknowledgedAndBacklogReadingsThroughARewrite() throws IOException {
    openOutbox("a", "b");
    addReading(0, 1);
    store.moveLiveReadingsToBacklog();
    addReading(1, 2);
    store.registerMessage(takeLiveReadings());
    addReading(0, 3);
    takeLiveReadings();
    addReading(1, 4);

    recorder.rewriteOutbox();
    addReading(0, 5);

    assertEquals(List.of("a 1", "a 5", "b 2", "b 4"), listStoredReadings());
  }

  @Test
  void keepsTheReadingsOfABatteryThatIsAbsentForOneRun() throws IOException {
    openOutbox("a", "b");
    addReading(1, 7);

    openOutbox("a");
    recorder.rewriteOutbox();
    openOutbox("b", "a");

    assertEquals(List.of(1, 0), List.of(store.countBacklog(0), store.countBacklog(1)));
  }

  @Test
  void staysSmallWhileOneReadingIsNeverAcknowledged() throws IOException {
    openOutbox("a");
    addReading(0, 0);
    store.moveLiveReadingsToBacklog();
    for (int second = 1; second < 1000; second++) {
      addReading(0, second);
      takeLiveReadings();
      recorder.maintainOutbox();
    }

    List<String> readings = listStoredReadings();
    assertEquals("a 0", readings.getFirst());
    assertTrue(readings.size() <= 63, readings::toString);
  }

  @Test
  void losesOnlyTheLineThatACrashCut() throws IOException {
    openOutbox("a");
    addReading(0, 1);
    addReading(0, 2);
    outbox.close();
    byte[] bytes = Files.readAllBytes(getFile());
    int lineOffset = new String(bytes, ISO_8859_1).lastIndexOf("\na,2,");
    int lineEnd = new String(bytes, ISO_8859_1).stripTrailing().length();

    for (int length = lineOffset; length < lineEnd; length++) {
      Files.write(getFile(), Arrays.copyOf(bytes, length));
      openOutbox("a");
      addReading(0, 3);
      assertEquals(List.of("a 1", "a 3"), listStoredReadings());
      outbox.close();
    }
  }

  @Test
  void keepsTheLastSyncedLineIfAPowerLossAppendsZeros() throws IOException {
    openOutbox("a");
    addReading(0, 1);
    outbox.close();
    Files.write(getFile(), new byte[8], StandardOpenOption.APPEND);

    openOutbox("a");

    assertEquals(List.of("a 1"), listStoredReadings());
  }

  @Test
  void reportsADamagedLineAndKeepsTheLaterOnes() throws IOException {
    openOutbox("a");
    addReading(0, 1);
    addReading(0, 2);
    outbox.close();
    Files.writeString(getFile(), Files.readString(getFile()).replace("a,1,", "a,9,"));

    openOutbox("a");
    recorder.maintainOutbox();

    assertEquals(List.of("a 2"), listStoredReadings());
    assertEquals(List.of("ignored 1 damaged lines of " + getFile().toRealPath()), failures);
  }

  @Test
  void repeatsAFailedWriteAndReportsItOnce() throws IOException {
    openOutbox("a");
    addReading(0, 1);
    Path obstacle = Files.createDirectory(directory.resolve("readings.tmp"));
    recorder.rewriteOutbox();
    assertThrows(IOException.class, outbox::syncReadings);
    addReading(0, 2);
    assertThrows(IOException.class, outbox::syncReadings);
    recorder.maintainOutbox();

    Files.delete(obstacle);

    assertEquals(List.of("a 1", "a 2"), listStoredReadings());
    assertEquals(1, failures.size());
  }

  @Test
  void servesOneClient() throws IOException {
    openOutbox("a");

    assertThrows(IOException.class, () -> ReadingOutbox.openDirectory(directory));
    assertThrows(IllegalArgumentException.class, outbox::takeLoadedReadings);
    outbox.close();
    assertFalse(recorder.recordReadings(0, new ReadingQueue()));
  }

  @Test
  void refusesOnlyTheReadingsOfAnInvalidBatteryId() throws IOException {
    openOutbox("a,b", "c");

    assertThrows(IllegalArgumentException.class, () -> addReading(0, 1));
    addReading(1, 2);

    assertEquals(List.of("c 2"), listStoredReadings());
  }

  private void openOutbox(String... batteryIds) throws IOException {
    if (outbox != null) {
      outbox.close();
    }
    outbox = new DirectoryOutbox(directory);
    store = new ReadingStore(Collections.<BatteryDevice>nCopies(batteryIds.length, null), 2000);
    recorder =
        new OutboxRecorder(
            outbox,
            store,
            new BatteryIds(batteryIds.length, slot -> batteryIds[slot]),
            /* isHub= */ true,
            failures::add);
  }

  private void addReading(int slot, long second) {
    var reading = new ReadingQueue();
    reading.addReading(slot, second, -100, 1L << 40);
    assertTrue(recorder.recordReadings(slot, reading));
    store.addLiveReading(slot, second, -100, 1L << 40);
  }

  private ReadingQueue takeLiveReadings() {
    return store.takeLiveReadings(BitSet.valueOf(new long[] {-1}));
  }

  private Path getFile() {
    return directory.resolve("readings");
  }

  /** Returns what a restart after a crash would find. */
  private List<String> listStoredReadings() throws IOException {
    outbox.syncReadings();
    Map<String, ReadingQueue> readingsById = new TreeMap<>();
    new OutboxFile(getFile()).loadReadings(readingsById);
    List<String> rows = new ArrayList<>();
    readingsById.forEach(
        (id, readings) -> {
          for (int row = 0; row < readings.getReadingCount(); row++) {
            assertEquals(-100, readings.getEnergyJoules(row));
            assertEquals(1L << 40, readings.getInstructionIndex(row));
            rows.add(id + " " + readings.getSecond(row));
          }
        });
    return rows;
  }
}
