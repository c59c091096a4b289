package com.rubicell.node.restore;

import com.rubicell.consensus.storage.EntryBoundary;
import com.rubicell.consensus.storage.StoredLog;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.journal.disk.Disk;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.storage.FileDisk;
import com.rubicell.node.storage.Replicas;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.security.Credentials;
import com.rubicell.security.Pem;
import com.rubicell.settler.history.EntrySource;
import com.rubicell.transport.ClusterMarker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The data directory of a stopped replica.
 *
 * @param isOfFormerHost whether the node may have run elsewhere since, so that this is an old copy
 */
record SurvivingReplica(
    NodeId node, Path dataDirectory, int epoch, Disk disk, StoredLog log, boolean isOfFormerHost) {
  /** Raft's order: the log with the greater last term, and then the longer, is more up to date. */
  private static final Comparator<EntryBoundary> LOG_ORDER =
      Comparator.comparingLong(EntryBoundary::term).thenComparingLong(EntryBoundary::index);

  /**
   * Returns a journal's replicas of the newest epoch that any has, the most up to date first.
   * {@code ignoredDisks} receives the reason for each other replica. {@code cluster} has the
   * configuration from before the restore.
   */
  static List<SurvivingReplica> findReplicas(
      ClusterDirectory cluster, int journalId, Consumer<String> ignoredDisks) throws IOException {
    ClusterSettings settings = cluster.configuration().getSettings();
    var replicas = new ArrayList<SurvivingReplica>();
    for (Map.Entry<NodeId, Path> data : cluster.listDataDirectories().entrySet()) {
      NodeId node = data.getKey();
      if (!isReplica(node) || JournalIds.forReplica(node) != journalId) {
        continue;
      }
      SurvivingReplica replica =
          openReplica(cluster, node, data.getValue(), ignoredDisks).orElse(null);
      if (replica != null && !replica.isOutputOfInterruptedRestore(cluster)) {
        replicas.add(replica);
      }
      for (Path directory : cluster.listFormerDataDirectories(node)) {
        openReplica(cluster, node, directory, ignoredDisks)
            .map(
                former ->
                    new SurvivingReplica(
                        node,
                        directory,
                        former.epoch,
                        former.disk,
                        former.log,
                        /* isOfFormerHost= */ true))
            .ifPresent(replicas::add);
      }
      if (!cluster.getTopology().contains(node)) {
        continue;
      }
      for (Path directory : StagingArea.listRenamedDirectories(cluster, node)) {
        // A restore that finished has raised the configured epoch above that of its sources.
        boolean isPending =
            StagingArea.listPendingNames(cluster).contains(String.valueOf(directory.getFileName()));
        openReplica(cluster, node, directory, _ -> {})
            .filter(renamed -> isPending || renamed.epoch >= settings.epoch())
            .ifPresent(replicas::add);
      }
    }
    List<SurvivingReplica> newest = selectNewestEpoch(replicas);
    for (SurvivingReplica replica : replicas) {
      if (replica.epoch < newest.getFirst().epoch) {
        if (newest.stream().noneMatch(SurvivingReplica::hasRun)) {
          replica.requireRestoredIn(newest.getFirst());
        }
        ignoredDisks.accept(replica.describeEarlierEpoch());
      }
    }
    return newest;
  }

  static boolean isReplica(NodeId node) {
    return node.role() == NodeRole.DISPATCH || node.role() == NodeRole.METERING;
  }

  private static List<SurvivingReplica> selectNewestEpoch(List<SurvivingReplica> replicas) {
    int newestEpoch = replicas.stream().mapToInt(SurvivingReplica::epoch).max().orElse(0);
    return replicas.stream()
        .filter(replica -> replica.epoch == newestEpoch)
        .sorted(
            Comparator.comparing(replica -> replica.log.getLastBoundary(), LOG_ORDER.reversed()))
        .toList();
  }

  static Optional<SurvivingReplica> openReplica(
      ClusterDirectory cluster, NodeId node, Path directory, Consumer<String> ignoredDisks)
      throws IOException {
    X509Certificate authority =
        Pem.readCertificate(cluster.getAuthorityDirectory().resolve(Credentials.AUTHORITY_FILE));
    var disk = new FileDisk(directory.resolve(Replicas.JOURNAL_DIRECTORY), Runnable::run);
    try {
      Optional<StoredLog> log = StoredLog.openLog(disk);
      if (log.isEmpty()) {
        ignoredDisks.accept(directory + " holds no journal");
        return Optional.empty();
      }
      String owner = log.get().getMetadata().owner();
      String ownerPrefix =
          node + " of cluster " + cluster.configuration().getSettings().clusterId() + " in epoch ";
      if (new ClusterMarker(directory, authority).isForeign()) {
        ignoredDisks.accept(directory + " belongs to a cluster with another certificate authority");
      } else if (owner.startsWith(ownerPrefix)) {
        int epoch = Integer.parseInt(owner.substring(ownerPrefix.length()));
        var replica =
            new SurvivingReplica(
                node, directory, epoch, disk, log.get(), /* isOfFormerHost= */ false);
        if (replica.hasRun() || log.get().getLastBoundary().index() > 0) {
          return Optional.of(replica);
        }
        ignoredDisks.accept(directory + " is empty, and no node has run on it");
      } else {
        ignoredDisks.accept(directory + " belongs to " + owner);
      }
      return Optional.empty();
    } catch (UncheckedIOException e) {
      throw new UncheckedIOException(
          e.getMessage() + "; make " + directory + " readable or move it aside", e.getCause());
    }
  }

  /**
   * Returns false for a directory as {@code cluster init} or a restore wrote it, since a replica
   * stores a leader's term before its entries. The node may have run on a copy of such a directory.
   */
  boolean hasRun() {
    return log.getMetadata().sequence() > 0;
  }

  boolean isOutputOfInterruptedRestore(ClusterDirectory cluster) throws IOException {
    return !hasRun()
        && epoch > cluster.configuration().getSettings().epoch()
        && !StagingArea.listPendingNames(cluster).isEmpty();
  }

  /** Only the operator knows whether nodes have run on copies of {@code restored}. */
  private void requireRestoredIn(SurvivingReplica restored) throws IOException {
    EntryBoundary last = log.getLastBoundary();
    if (last.index() >= restored.log.getMetadata().anchor().firstIndex()
        && restored
            .log
            .readEntry(last.index())
            .filter(entry -> entry.header().computeHash().equals(last.hash()))
            .isEmpty()) {
      throw restored.createOmissionError(dataDirectory.toString(), last.index());
    }
  }

  /**
   * Throws if the restore that wrote this log ended before {@code spooled}. It keeps each entry's
   * time, but not always its hash or index, and ends with an entry of its own.
   */
  void requireRestoredEntry(String store, EntryHeader spooled) throws IOException {
    long lastIndex = log.getLastBoundary().index();
    if (log.readEntry(lastIndex - 1)
        .map(entry -> entry.header().timeMillis() < spooled.timeMillis())
        .orElse(spooled.index() >= lastIndex)) {
      throw createOmissionError(store, spooled.index());
    }
  }

  private IOException createOmissionError(String directory, long index) {
    return new IOException(
        directory
            + " holds entry "
            + index
            + " of an earlier epoch, which the restore to epoch "
            + epoch
            + " lacks. If no node has run since that restore, put the other replicas' data.before-restore-* directories in place of their data, and remove the data of those without one. Otherwise move this directory aside");
  }

  String describeEarlierEpoch() {
    return dataDirectory + " is of the earlier epoch " + epoch;
  }

  EntrySource openCommittedEntries() {
    return new EntrySource(dataDirectory.toString(), true, log::readEntry)
        .limitToRange(1, log.getCommitBoundary().index());
  }

  EntrySource openUncertainEntries() {
    return new EntrySource(
            dataDirectory.toString(), false, log::readEntry, log.getLastIntactIndex())
        .limitToRange(log.getCommitBoundary().index() + 1, Long.MAX_VALUE);
  }
}
