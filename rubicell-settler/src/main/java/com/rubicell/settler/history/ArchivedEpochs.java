package com.rubicell.settler.history;

import com.rubicell.attestation.TrustFile;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.journal.EntryHeader;
import com.rubicell.settler.archive.ArchiveMarker;
import com.rubicell.settler.archive.EpochLayout;
import com.rubicell.settler.archive.ListableSource;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The histories in a cluster's archives. An epoch after that of the configuration is either one
 * that this copy of the configuration has missed, or an abandoned restore.
 *
 * @param histories in ascending order of their epochs, from that of the configuration
 */
public record ArchivedEpochs(List<History> histories) {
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
    return new ArchivedEpochs(histories);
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
    return histories.stream()
        .filter(history -> history.lastSeal().filter(seal -> !continued.hasSeal(seal)).isPresent())
        .toList();
  }
}
