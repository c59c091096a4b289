package com.rubicell.node.restore;

import com.rubicell.journal.JournalIds;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.settler.archive.DirectoryArchive;
import com.rubicell.settler.history.ArchivedEpochs;
import com.rubicell.settler.history.ArchivedEpochs.History;
import com.rubicell.settler.history.ArchivedHistory;
import com.rubicell.verifier.store.SpoolEpoch;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;

/** Selects the history in the archive that a restore continues. */
final class HistorySelector {
  private HistorySelector() {}

  /**
   * Without {@code continuedEpoch}, selects the history that has sealed the latest period. A tie
   * goes to the one that all surviving disks are of, and is an error otherwise.
   */
  static History selectHistory(
      ClusterDirectory cluster, ArchivedEpochs epochs, OptionalInt continuedEpoch)
      throws IOException {
    if (continuedEpoch.isPresent()) {
      return epochs.histories().stream()
          .filter(history -> history.epoch() == continuedEpoch.getAsInt())
          .findFirst()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "--from-epoch must name one of "
                          + epochs.histories()
                          + ", but was "
                          + continuedEpoch.getAsInt()));
    }
    List<History> candidates = epochs.listLatestHistories();
    if (candidates.size() == 1) {
      return candidates.getFirst();
    }
    Set<Integer> diskEpochs = readDiskEpochs(cluster);
    return candidates.stream()
        .filter(history -> diskEpochs.equals(Set.of(history.epoch())))
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "the archive has different seals of its latest period: "
                        + candidates
                        + ". Pass --from-epoch with the epoch that was in service last"));
  }

  private static Set<Integer> readDiskEpochs(ClusterDirectory cluster) throws IOException {
    var epochs = new TreeSet<Integer>();
    for (NodeId node : cluster.getTopology().getNodes()) {
      if (node.role() == NodeRole.SETTLER) {
        epochs.add(
            ArchivedHistory.findLastSpoolEpoch(
                List.of(new DirectoryArchive(cluster.getDataDirectory(node))),
                JournalIds.DISPATCH));
      } else if (SurvivingReplica.isReplica(node)) {
        SurvivingReplica.openReplica(cluster, node, cluster.getDataDirectory(node), _ -> {})
            .filter(SurvivingReplica::hasRun)
            .ifPresent(replica -> epochs.add(replica.epoch()));
      }
    }
    epochs.remove(SpoolEpoch.UNKNOWN);
    return epochs;
  }
}
