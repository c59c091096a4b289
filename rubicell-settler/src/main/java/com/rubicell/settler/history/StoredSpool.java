package com.rubicell.settler.history;

import com.rubicell.settler.archive.FileSource;
import com.rubicell.verifier.store.SpoolEpoch;
import com.rubicell.verifier.store.SpoolPaths;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One journal's current or retained spool in a settler's directory. A read error is an {@link
 * UncheckedIOException}.
 */
record StoredSpool(FileSource store, int journalId, UnaryOperator<String> pathMapper, int epoch) {
  /** Returns the spools of the latest epoch first, and in each epoch the retained ones last. */
  static List<StoredSpool> listSpools(List<? extends FileSource> stores, int journalId) {
    return Stream.<UnaryOperator<String>>of(UnaryOperator.identity(), SpoolPaths::getRetainedPath)
        .flatMap(
            pathMapper ->
                stores.stream().flatMap(store -> findSpool(store, journalId, pathMapper).stream()))
        .sorted(Comparator.comparingInt(StoredSpool::epoch).reversed())
        .toList();
  }

  private static Optional<StoredSpool> findSpool(
      FileSource store, int journalId, UnaryOperator<String> pathMapper) {
    try {
      if (!store.hasFile(pathMapper.apply(SpoolPaths.getHeadersPath(journalId)))) {
        return Optional.empty();
      }
      int epoch =
          store
              .readFile(pathMapper.apply(SpoolPaths.getEpochPath(journalId)))
              .map(SpoolEpoch::decodeEpoch)
              .orElse(SpoolEpoch.UNKNOWN);
      return Optional.of(new StoredSpool(store, journalId, pathMapper, epoch));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  StoredRange openRange() {
    return StoredRange.openRange(
        store,
        pathMapper.apply(SpoolPaths.getHeadersPath(journalId)),
        period -> pathMapper.apply(SpoolPaths.getPayloadsPath(journalId, period)));
  }
}
