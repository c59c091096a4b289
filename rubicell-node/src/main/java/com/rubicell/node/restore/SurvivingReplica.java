package com.rubicell.node.restore;

import com.rubicell.consensus.storage.EntryBoundary;
import com.rubicell.consensus.storage.StoredLog;
import com.rubicell.journal.JournalIds;
import com.rubicell.journal.disk.Disk;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.storage.FileDisk;
import com.rubicell.node.storage.Replicas;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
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
import java.util.Optional;
import java.util.function.Consumer;

/** The data directory of a stopped replica. */
record SurvivingReplica(Path dataDirectory, int epoch, Disk disk, StoredLog log) {
  /** Raft's order: the log with the greater last term, and then the longer, is more up to date. */
  private static final Comparator<EntryBoundary> LOG_ORDER =
      Comparator.comparingLong(EntryBoundary::term).thenComparingLong(EntryBoundary::index);

  /**
   * Returns a journal's replicas of the newest epoch that any has, the most up to date first.
   * {@code ignoredDisks} receives the reason for each other replica.
   */
  static List<SurvivingReplica> findReplicas(
      ClusterDirectory cluster, int journalId, Consumer<String> ignoredDisks) throws IOException {
    X509Certificate authority =
        Pem.readCertificate(cluster.getAuthorityDirectory().resolve(Credentials.AUTHORITY_FILE));
    ClusterSettings settings = cluster.configuration().getSettings();
    var replicas = new ArrayList<SurvivingReplica>();
    for (NodeId node : JournalIds.getReplicas(settings, journalId)) {
      Path directory = cluster.getDataDirectory(node);
      var disk = new FileDisk(directory.resolve(Replicas.JOURNAL_DIRECTORY), Runnable::run);
      try {
        Optional<StoredLog> log = StoredLog.openLog(disk);
        if (log.isEmpty()) {
          ignoredDisks.accept(directory + " holds no journal");
          continue;
        }
        String owner = log.get().getMetadata().owner();
        String ownerPrefix = node + " of cluster " + settings.clusterId() + " in epoch ";
        if (new ClusterMarker(directory, authority).isForeign()) {
          ignoredDisks.accept(
              directory + " belongs to a cluster with another certificate authority");
        } else if (owner.startsWith(ownerPrefix)) {
          int epoch = Integer.parseInt(owner.substring(ownerPrefix.length()));
          replicas.add(new SurvivingReplica(directory, epoch, disk, log.get()));
        } else {
          ignoredDisks.accept(directory + " belongs to " + owner);
        }
      } catch (UncheckedIOException e) {
        throw new UncheckedIOException(
            e.getMessage() + "; make " + directory + " readable or move it aside", e.getCause());
      }
    }
    int newestEpoch = replicas.stream().mapToInt(SurvivingReplica::epoch).max().orElse(0);
    replicas.stream()
        .filter(replica -> replica.epoch < newestEpoch)
        .forEach(
            replica ->
                ignoredDisks.accept(
                    replica.dataDirectory + " is of the earlier epoch " + replica.epoch));
    return replicas.stream()
        .filter(replica -> replica.epoch == newestEpoch)
        .sorted(
            Comparator.comparing(replica -> replica.log.getLastBoundary(), LOG_ORDER.reversed()))
        .toList();
  }

  EntrySource openCommittedEntries() {
    return new EntrySource(dataDirectory.toString(), true, log::readEntry)
        .limitToRange(1, log.getCommitBoundary().index());
  }

  EntrySource openUncertainEntries() {
    return new EntrySource(dataDirectory.toString(), false, log::readEntry)
        .limitToRange(log.getCommitBoundary().index() + 1, Long.MAX_VALUE);
  }
}
