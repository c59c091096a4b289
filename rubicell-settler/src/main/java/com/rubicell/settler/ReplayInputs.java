package com.rubicell.settler;

import com.rubicell.settlement.CarriedInput;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settler.archive.RequiredFiles;
import com.rubicell.settler.archive.SealManifest;
import com.rubicell.settler.archive.StoredFile;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.VerificationException;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the old files that new periods and recent bundles depend on. Thread-safe. */
final class ReplayInputs implements RequiredFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayInputs.class);

  private final StatementStore store;

  ReplayInputs(StatementStore store) {
    this.store = store;
  }

  @Override
  public Set<String> listPaths(long firstSeal, long lastSeal) throws IOException {
    var paths = new HashSet<String>();
    if (lastSeal == 0) {
      return paths;
    }
    SealManifest lastManifest = store.getCatalog().getManifest(lastSeal);
    lastManifest.files().stream()
        .map(StoredFile::path)
        .filter(path -> !path.endsWith(".payloads"))
        .forEach(paths::add);
    paths.addAll(store.getSettlement().listRequiredFiles(lastSeal));
    addEarlyRanges(lastManifest, paths);
    for (long sealNumber = firstSeal; sealNumber <= lastSeal; sealNumber++) {
      try {
        for (SealManifest.PublishedStatement statement :
            store.getCatalog().getManifest(sealNumber).statements()) {
          paths.addAll(
              store.getSettlement().listJournalPaths(sealNumber, statement.summary().period()));
        }
      } catch (IOException | VerificationException e) {
        LOGGER.debug("cannot list the bundles of seal {}: {}", sealNumber, e.getMessage());
      }
    }
    return paths;
  }

  /** Adds the inputs of open periods that earlier seals hold, such as next week's baselines. */
  private void addEarlyRanges(SealManifest lastManifest, Set<String> paths) throws IOException {
    long lastSeal = lastManifest.sealNumber();
    long firstEarlySeal = lastSeal;
    for (CarriedInput input :
        CarriedInputs.decode(
                Files.readAllBytes(store.resolveFile(SealFiles.getCarriedStatePath(lastSeal))))
            .inputs()) {
      if (input.content() instanceof CarriedInput.EarlyRange(long sealNumber)) {
        firstEarlySeal = Math.min(firstEarlySeal, sealNumber);
        for (int journalId = 0; journalId < lastManifest.cutIndexes().size(); journalId++) {
          paths.add(SealFiles.getHeadersPath(sealNumber, journalId));
          paths.add(SealFiles.getPayloadsPath(sealNumber, journalId, input.lastPeriod()));
        }
      }
    }
    for (long sealNumber = firstEarlySeal - 1; sealNumber <= lastSeal; sealNumber++) {
      paths.add(SealFiles.getSealPath(sealNumber));
    }
  }
}
