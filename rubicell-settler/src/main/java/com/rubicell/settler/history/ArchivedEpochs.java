package com.rubicell.settler.history;

import com.rubicell.attestation.TrustFile;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.journal.EntryHeader;
import com.rubicell.settler.archive.ArchiveMarker;
import com.rubicell.settler.archive.EpochLayout;
import com.rubicell.settler.archive.ListableSource;
import com.rubicell.settler.archive.ManifestFiles;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The histories in a cluster's archives. An epoch after that of the configuration is either one
 * that this copy of the configuration has missed, or an abandoned restore.
 *
 * @param histories in ascending order of their epochs, from that of the configuration
 * @param earlierHistories those of earlier epochs with seals that the next restore lacked
 */
public record ArchivedEpochs(List<History> histories, List<History> earlierHistories) {
  /** The seals that the settlers of {@code epoch} continued, and have archived. */
  public record History(int epoch, EpochLayout layout, Optional<StoredSeal> lastSeal) {
    private long getLastPeriod() {
      return lastSeal.map(stored -> stored.seal().lastClosedPeriod()).orElse(-1L);
    }

    private Optional<EntryHeader> findLastHeader() {
      return lastSeal.map(StoredSeal::getHeader);
    }

    @Override
    public String toString() {
      return "epoch "
          + epoch
          + lastSeal
              .map(
                  stored ->
                      " up to seal "
                          + stored.seal().number()
                          + " of "
                          + Instant.ofEpochMilli(stored.getHeader().timeMillis()))
              .orElse(" without a seal");
    }
  }

  public static ArchivedEpochs readEpochs(
      ClusterConfiguration configuration, List<ListableSource> archives, TrustFile trustFile)
      throws IOException {
    int configuredEpoch = configuration.getSettings().epoch();
    var layoutByEpoch =
        new TreeMap<>(Map.of(configuredEpoch, EpochLayout.fromConfiguration(configuration)));
    for (ListableSource archive : archives) {
      ArchiveMarker.readMarker(archive).stream()
          .flatMap(marker -> marker.layouts().stream())
          .filter(layout -> layout.findLastEpoch() > configuredEpoch)
          .forEach(layout -> layoutByEpoch.put(layout.findLastEpoch(), layout));
    }
    var histories = new ArrayList<History>();
    for (Map.Entry<Integer, EpochLayout> layout : layoutByEpoch.entrySet()) {
      List<ListableSource> views = archives.stream().map(layout.getValue()::createView).toList();
      histories.add(
          new History(
              layout.getKey(),
              layout.getValue(),
              new ArchivedHistory(views, trustFile).findLastSignedSeal()));
    }
    return new ArchivedEpochs(
        histories, readEarlierHistories(histories.getFirst().layout(), archives, trustFile));
  }

  private static List<History> readEarlierHistories(
      EpochLayout configured, List<ListableSource> archives, TrustFile trustFile)
      throws IOException {
    var histories = new ArrayList<History>();
    for (int count = 0; count < configured.starts().size(); count++) {
      var layout = new EpochLayout(configured.starts().subList(0, count));
      List<ListableSource> views = archives.stream().map(layout::createView).toList();
      if (ManifestFiles.findLastSealNumber(views) >= configured.starts().get(count).firstSeal()) {
        histories.add(
            new History(
                Math.max(1, layout.findLastEpoch()),
                layout,
                new ArchivedHistory(views, trustFile).findLastSignedSeal()));
      }
    }
    return histories;
  }

  /** Returns the history of an earlier epoch that has sealed a later period than all others. */
  public Optional<History> findLongerEarlierHistory() {
    long lastPeriod = listLatestHistories().getFirst().getLastPeriod();
    return earlierHistories.stream()
        .filter(history -> history.getLastPeriod() > lastPeriod)
        .findFirst();
  }

  public int getLastEpoch() {
    return histories.getLast().epoch();
  }

  /**
   * Returns the histories that have sealed the latest period, one of which was in use last. Of
   * those with the same last seal, it returns only that of the latest epoch.
   */
  public List<History> listLatestHistories() {
    long lastPeriod = histories.stream().mapToLong(History::getLastPeriod).max().orElseThrow();
    var historyByLastHeader = new LinkedHashMap<Optional<EntryHeader>, History>();
    histories.stream()
        .filter(history -> history.getLastPeriod() == lastPeriod)
        .forEach(history -> historyByLastHeader.putLast(history.findLastHeader(), history));
    return List.copyOf(historyByLastHeader.values());
  }

  /** Returns the histories whose last seal {@code continued} lacks. */
  public List<History> listOtherHistories(ArchivedHistory continued) {
    return Stream.concat(earlierHistories.stream(), histories.stream())
        .filter(history -> history.lastSeal().filter(seal -> !continued.hasSeal(seal)).isPresent())
        .toList();
  }
}
