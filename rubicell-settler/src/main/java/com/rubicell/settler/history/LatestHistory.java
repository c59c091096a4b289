package com.rubicell.settler.history;

import com.rubicell.attestation.TrustFile;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.settler.archive.ArchiveMarker;
import com.rubicell.settler.archive.EpochLayout;
import com.rubicell.settler.archive.FileSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The history in a cluster's archives that a restore continues.
 *
 * @param lastUsedEpoch the highest epoch that the archives' markers name, or 0
 */
public record LatestHistory(EpochLayout layout, int lastUsedEpoch) {
  /**
   * An epoch after that of {@code configuration} is either one that this copy of the configuration
   * has missed, or an abandoned restore. The history that was in use last has the latest period.
   */
  public static LatestHistory findHistory(
      ClusterConfiguration configuration, List<FileSource> archives, TrustFile trustFile)
      throws IOException {
    var layouts = new ArrayList<>(List.of(EpochLayout.fromConfiguration(configuration)));
    for (FileSource archive : archives) {
      ArchiveMarker.readMarker(archive).stream()
          .flatMap(marker -> marker.layouts().stream())
          .filter(layout -> layout.findLastEpoch() > configuration.getSettings().epoch())
          .forEach(layouts::add);
    }
    layouts.sort(Comparator.comparingInt(EpochLayout::findLastEpoch));
    EpochLayout latestLayout = layouts.getFirst();
    long latestPeriod = -1;
    for (EpochLayout layout : layouts) {
      long period =
          new ArchivedHistory(archives.stream().map(layout::createView).toList(), trustFile)
              .findLastSignedSeal()
              .map(stored -> stored.seal().lastClosedPeriod())
              .orElse(-1L);
      if (period >= latestPeriod) {
        latestLayout = layout;
        latestPeriod = period;
      }
    }
    return new LatestHistory(latestLayout, layouts.getLast().findLastEpoch());
  }
}
