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
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    Optional<History> earlier = epochs.findLongerEarlierHistory();
    if (earlier.isPresent()) {
      throw new IOException(
          "the archive has "
              + earlier.get()
              + ", but an earlier restore lacked those seals, and continued as "
              + candidates.getLast()
              + ". To keep them, follow 'Abandoning a restore' in docs/restore.md, and restore again. To continue without them, pass --from-epoch "
              + candidates.getLast().epoch());
    }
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
    for (Map.Entry<NodeId, Path> data : cluster.listDataDirectories().entrySet()) {
      NodeId node = data.getKey();
      var directories = new ArrayList<>(cluster.listFormerDataDirectories(node));
      directories.add(data.getValue());
      for (Path directory : directories) {
        if (node.role() == NodeRole.SETTLER) {
          epochs.add(
              ArchivedHistory.findLastSpoolEpoch(
                  List.of(new DirectoryArchive(directory)), JournalIds.DISPATCH));
        } else if (SurvivingReplica.isReplica(node)) {
          SurvivingReplica.openReplica(cluster, node, directory, _ -> {})
              .filter(SurvivingReplica::hasRun)
              .ifPresent(replica -> epochs.add(replica.epoch()));
        }
      }
    }
    epochs.remove(SpoolEpoch.UNKNOWN);
    return epochs;
  }
}
