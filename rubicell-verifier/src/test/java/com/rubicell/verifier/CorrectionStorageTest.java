package com.rubicell.verifier;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.settlement.Ruleset;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.SealedFileReader;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.SettledStatement;
import com.rubicell.verifier.replay.StoreSettlement;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What a correction stores, and how many files a bundle has, must not follow the fleet's size or
 * the cluster's age.
 */
class CorrectionStorageTest {
  private static final int PERIOD_SECONDS = 60;
  private static final long PERIOD = 30_000_000;
  private static final int BATTERY_COUNT = 2000;

  @TempDir private Path directory;
  private Path store;
  private SyntheticSettler settler;
  private SyntheticJournals journals;
  private long instructionIndex;

  @BeforeEach
  void settleFirstPeriod() throws IOException {
    store = directory.resolve("store");
    settler = new SyntheticSettler(store, 1);
    journals =
        new SyntheticJournals(
            new Genesis(BundleSigner.CLUSTER_ID, PERIOD_SECONDS, PERIOD * PERIOD_SECONDS, 1),
            Ruleset.createDefault(3, PERIOD_SECONDS),
            settler::appendEntry);
    journals.enrolBatteries("north", 0, BATTERY_COUNT, 0);
    journals.advanceTime(journals.getPeriodStartMillis(PERIOD));
    instructionIndex =
        journals.appendConstantInstruction("A", 0, 1_000_000, PERIOD_SECONDS, 16_000_000);
    journals.sealPeriods(PERIOD);
    settler.settleNewSeals();
  }

  @Test
  void storesOnlyTheChangedRows() throws IOException {
    correctFirstPeriod(3, 0, 1);
    journals.enrolBatteries("north", 0, 1, 0);

    SettledStatement correction = correctFirstPeriod(2, 1, 2);

    List<String> rows =
        Files.readAllLines(
            store.resolve(SealFiles.getRevisionPath(3, PERIOD, StoreSettlement.CHANGED_ROWS_FILE)));
    assertEquals(
        List.of(
            "battery-0,north,2,60,1,0,0",
            "battery-1,north,2,60,1995,0,0",
            "battery-2000,north,0,60,0,0,0"),
        rows.subList(1, rows.size()));
    assertTrue(sumStoredBytes(correction) < 2000, correction.files().toString());
    assertEquals(5, correction.statement().readings().counted());
    assertVerified(settler.writeBundle(correction, directory));
  }

  @Test
  void storesAWholeRevisionOnceTheLateReadingsAreAsLarge() throws IOException {
    SettledStatement first = correctFirstPeriod(BATTERY_COUNT, 0, 10);
    SettledStatement second = correctFirstPeriod(BATTERY_COUNT, 10, 59);
    SettledStatement third = correctFirstPeriod(1, 58, 60);

    assertEquals(
        List.of(false, true, false),
        Stream.of(first, second, third)
            .map(settled -> settled.files().getFirst().endsWith("statement.json"))
            .toList());
    assertEquals(1, third.statement().readings().duplicates());
    assertVerified(settler.writeBundle(third, directory));
  }

  @Test
  void correctsAPeriodWhoseSavedTotalsAreLost() throws IOException {
    correctFirstPeriod(BATTERY_COUNT, 0, 59);
    for (long sealNumber : List.of(1L, 2L)) {
      Files.delete(store.resolve(SealFiles.getRevisionPath(sealNumber, PERIOD, "totals.state")));
    }

    assertVerified(settler.writeBundle(correctFirstPeriod(1, 59, 60), directory));
  }

  @Test
  void readsAStateFileAboveTheLimitForBundles() throws IOException {
    int sizeBytes = 576_000_000;
    try (var sparseFile = new RandomAccessFile(directory.resolve("totals.state").toFile(), "rw")) {
      sparseFile.setLength(sizeBytes);
    }
    var reader = new SealedFileReader(directory::resolve);

    assertEquals(sizeBytes, reader.decodeStateFile("totals.state", bytes -> bytes).length);
    assertThrows(VerificationException.class, () -> reader.readBytes("totals.state"));
  }

  @Test
  void boundsTheFileCountAfterAnEnrolmentInEveryPeriod() throws IOException {
    for (int sealNumber = 2; sealNumber < 130; sealNumber++) {
      journals.enrolBatteries("north", 0, 1, 0);
      if (sealNumber == 50) {
        correctFirstPeriod(1, 0, 1);
      } else {
        journals.sealPeriods(journals.getNextOpenPeriod());
      }
    }
    Path recent = settler.writeBundle(settler.settleNewSeals().getLast(), directory);
    Path correction = settler.writeBundle(correctFirstPeriod(1, 1, 2), directory);

    assertTrue(countFiles(recent) <= 15, countFiles(recent) + " files");
    assertTrue(countFiles(correction) <= 25, countFiles(correction) + " files");
    assertVerified(recent);
    assertVerified(correction);

    Path chain = correction.resolve(SealFiles.getChainPath(128));
    byte[] original = Files.readAllBytes(chain);
    byte[] altered = original.clone();
    int secondEntryOffset = EntryHeader.BYTES + EntryHeader.decode(original, 0).payloadLength();
    int termOffset = 16;
    altered[secondEntryOffset + termOffset] ^= 2;
    Files.write(chain, altered);
    assertResult(1, "hash", correction);
    Files.write(chain, original);
    Files.delete(correction.resolve(SealFiles.getSealPath(50)));
    assertResult(1, "seals/50/seal.entries: the file is missing", correction);
  }

  /**
   * Journals the seconds {@code [startSecond, endSecond)} of the first batteries, and the next
   * seal.
   */
  private SettledStatement correctFirstPeriod(int batteryCount, int startSecond, int endSecond)
      throws IOException {
    var batch = new ReadingBatchBuilder();
    for (int battery = 0; battery < batteryCount; battery++) {
      for (int second = startSecond; second < endSecond; second++) {
        batch.addReading(
            battery, second, (997 * battery + second * second * second) % 5000, instructionIndex);
      }
    }
    journals.appendReadings(0, PERIOD, batch.encode());
    journals.sealPeriods(journals.getNextOpenPeriod());
    return settler.settleNewSeals().getLast();
  }

  private long sumStoredBytes(SettledStatement settled) {
    return settled.files().stream().mapToLong(path -> store.resolve(path).toFile().length()).sum();
  }

  private static long countFiles(Path bundle) throws IOException {
    try (Stream<Path> paths = Files.walk(bundle)) {
      return paths.filter(Files::isRegularFile).count();
    }
  }

  private void assertVerified(Path bundle) throws IOException {
    assertResult(0, "OK", bundle);
  }

  private void assertResult(int expectedStatus, String expectedText, Path bundle)
      throws IOException {
    for (Verifier verifier : Verifier.values()) {
      verifier
          .verifyBundles(bundle, "--trust", BundleSigner.writeTrustFile(directory))
          .assertResult(expectedStatus, expectedText);
    }
  }
}
