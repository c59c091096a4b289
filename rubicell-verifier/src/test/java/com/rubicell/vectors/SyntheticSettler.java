package com.rubicell.vectors;

import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.StatementClaim;
import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.MeasurementRevision;
import com.rubicell.settlement.period.BatteryTotalsCsv;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.replay.LatestRevisions;
import com.rubicell.verifier.replay.MeasurementReviser;
import com.rubicell.verifier.replay.PreparedSeal;
import com.rubicell.verifier.replay.SettledStatement;
import com.rubicell.verifier.replay.StoreSettlement;
import com.rubicell.verifier.store.RangeSpool;
import com.rubicell.verifier.trust.DispatchTree;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A settler's production store and replay, driven synchronously and signing with example keys. */
public final class SyntheticSettler {
  private final Path storeDirectory;
  private final RangeSpool spool;
  private final StoreSettlement settlement;
  private final List<MerkleFrontier> treeBySeal = new ArrayList<>(List.of(MerkleFrontier.EMPTY));
  private int periodSeconds;
  private long lastRevisedSeal;

  public SyntheticSettler(Path storeDirectory, int threadCount) throws IOException {
    this.storeDirectory = storeDirectory;
    spool = new RangeSpool(storeDirectory, 0, List.of());
    settlement = new StoreSettlement(storeDirectory, storeDirectory::resolve, threadCount);
  }

  public void appendEntry(Entry entry) {
    try {
      spool.appendEntry(entry);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** See {@link StoreSettlement#replayUnsealedEntries}. */
  public void replayUnsealedEntries() throws IOException {
    settlement.replayUnsealedEntries(spool);
  }

  /**
   * Returns the revisions of the seals appended since the last call, each seal's revision 0 first.
   */
  public List<SettledStatement> settleNewSeals() throws IOException {
    var statements = new ArrayList<SettledStatement>();
    while (spool.completeNextSeal().isPresent()) {
      long sealNumber = treeBySeal.size();
      PreparedSeal prepared = settlement.prepareSeal(sealNumber);
      treeBySeal.add(DispatchTree.extend(treeBySeal.getLast(), prepared.dispatchHeaders()).end());
      for (List<Long> periods : List.of(prepared.closedPeriods(), prepared.revisedPeriods())) {
        for (long period : periods) {
          statements.add(settlement.settlePeriod(sealNumber, period));
          periodSeconds = statements.getLast().statement().periodSeconds();
        }
      }
    }
    return statements;
  }

  /** Returns the entries that a settler journals after the seals since the last call. */
  public List<MeasurementRevision> reviseMeasurements() {
    var reviser = new MeasurementReviser(settlement, periodSeconds);
    LatestRevisions revisions = reviser.readRevisions(treeBySeal.size() - 1);
    List<MeasurementRevision> entries =
        reviser.listAffectedPeriods(lastRevisedSeal, revisions).stream()
            .flatMap(period -> reviser.reviseMeasurements(period, revisions).stream())
            .toList();
    lastRevisedSeal = revisions.sealNumber();
    return entries;
  }

  /** As {@link #writeBundle}, but with links to the store's files, for revision 0. */
  public Path linkBundle(SettledStatement statement, Path parentDirectory) throws IOException {
    StatementClaim claim = statement.claim();
    Path directory = parentDirectory.resolve(claim.period() + "-r0");
    for (String path : settlement.listJournalPaths(claim.sealNumber(), claim.period())) {
      Files.createDirectories(directory.resolve(path).getParent());
      Files.createLink(directory.resolve(path), storeDirectory.resolve(path));
    }
    for (String name : List.of(Statement.FILE_NAME, BatteryTotalsCsv.FILE_NAME)) {
      Files.createLink(
          directory.resolve(name),
          storeDirectory.resolve(
              SealFiles.getRevisionPath(claim.sealNumber(), claim.period(), name)));
    }
    return signBundle(directory, claim);
  }

  /** Writes the signed bundle {@code <period>-r<revision>} and returns its path. */
  public Path writeBundle(SettledStatement statement, Path parentDirectory) throws IOException {
    StatementClaim claim = statement.claim();
    Path directory = parentDirectory.resolve(claim.period() + "-r" + claim.revision());
    settlement.writeBundleFiles(claim.sealNumber(), claim.period(), directory);
    return signBundle(directory, claim);
  }

  private Path signBundle(Path directory, StatementClaim claim) throws IOException {
    int sealNumber = Math.toIntExact(claim.sealNumber());
    BundleSigner.signBundle(
        directory, claim, treeBySeal.get(sealNumber - 1), treeBySeal.get(sealNumber));
    return directory;
  }
}
