package com.rubicell.settler;

import com.rubicell.model.dispatch.MeasurementRevision;
import com.rubicell.settler.archive.Catalog;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.LatestRevisions;
import com.rubicell.verifier.replay.MeasurementReviser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Journals new values of the measured baselines that published revisions contradict. Every settler
 * does so, and the leader drops equal entries. A period that fails delays no other.
 */
final class MeasurementTask implements RetryLoop.Task {
  /** A pass reads whole periods again, so it takes at most a quarter of its thread's time. */
  private static final int PAUSE_FACTOR = 3;

  private final Catalog catalog;
  private final MeasurementReviser reviser;
  private final JournalWriter journalWriter;

  /** Holds a seal up to which every revised measurement is journaled. It may lag. */
  private final Path progressFile;

  private final NavigableSet<Long> pendingPeriods = new TreeSet<>();
  private long lastSeal = -1;

  MeasurementTask(
      Path storeDirectory,
      Catalog catalog,
      MeasurementReviser reviser,
      JournalWriter journalWriter) {
    this.catalog = catalog;
    this.reviser = reviser;
    this.journalWriter = journalWriter;
    progressFile = storeDirectory.resolve("measurements.seal");
  }

  @Override
  public void run() throws IOException, InterruptedException {
    long sealNumber = catalog.getFirstUnfinishedSeal() - 1;
    if (lastSeal < 0) {
      lastSeal = readProgress(sealNumber);
    }
    if (sealNumber <= lastSeal && pendingPeriods.isEmpty()) {
      return;
    }
    long startNanos = System.nanoTime();
    LatestRevisions revisions = reviser.readRevisions(sealNumber);
    pendingPeriods.addAll(reviser.listAffectedPeriods(lastSeal, revisions));
    lastSeal = sealNumber;
    VerificationException failure = null;
    var entries = new ArrayList<MeasurementRevision>();
    var revisedPeriods = new TreeSet<Long>();
    for (long period : pendingPeriods) {
      try {
        entries.addAll(reviser.reviseMeasurements(period, revisions));
        revisedPeriods.add(period);
      } catch (VerificationException e) {
        failure = e;
      }
    }
    Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
    entries.forEach(entry -> journalWriter.appendEntry(entry).join());
    pendingPeriods.removeAll(revisedPeriods);
    if (failure == null) {
      Files.writeString(progressFile, Long.toString(sealNumber));
    }
    Thread.sleep(duration.multipliedBy(PAUSE_FACTOR));
    if (failure != null) {
      throw failure;
    }
  }

  /**
   * The last seals are checked again, because a restore may have lost their entries. A settler
   * without the file leaves earlier seals to its peers.
   */
  private long readProgress(long sealNumber) throws IOException {
    long savedSeal;
    try {
      savedSeal = Math.min(sealNumber, Long.parseLong(Files.readString(progressFile)));
    } catch (NoSuchFileException | NumberFormatException _) {
      savedSeal = sealNumber;
    }
    return Math.max(0, savedSeal - ReplaySession.MAX_OPEN_SEALS);
  }
}
