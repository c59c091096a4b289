package com.rubicell.verifier.replay;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.verifier.bundle.FileResolver;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.store.SyncingOutputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Writes the files that a settler derives from sealed ranges. */
record StoreWriter(Path storeDirectory, FileResolver resolver) {
  /**
   * The first registry file, with the genesis entry, is never merged. Each other is at least this
   * many times as large as all later ones together.
   */
  private static final int REGISTRY_SIZE_RATIO = 16;

  /** What that ratio allows for a registry of 2 GB. Only files that were never merged exceed it. */
  private static final int MAX_REGISTRY_FILE_COUNT = 7;

  /** Returns {@code path}. */
  String writeFile(String path, byte[] bytes) throws IOException {
    return writeParts(path, List.of(), List.of(bytes));
  }

  /** Writes the content of {@code earlierPaths} and then {@code entries}. Returns {@code path}. */
  String writeEntries(String path, List<String> earlierPaths, List<Entry> entries)
      throws IOException {
    return writeParts(
        path,
        earlierPaths,
        entries.stream()
            .flatMap(entry -> Stream.of(entry.header().encode(), entry.payload()))
            .toList());
  }

  /**
   * Writes a seal's registry file, if it needs one, merged with the earlier files that are not much
   * larger.
   *
   * @return the successor of {@code registrySeals}, the seals whose files hold the registry
   */
  List<Long> writeRegistry(long sealNumber, List<Long> registrySeals, List<Entry> newEntries)
      throws IOException {
    if (newEntries.isEmpty() && registrySeals.size() <= MAX_REGISTRY_FILE_COUNT) {
      return registrySeals;
    }
    List<String> paths = registrySeals.stream().map(SealFiles::getRegistryPath).toList();
    long laterBytes =
        newEntries.stream()
            .mapToLong(entry -> (long) EntryHeader.BYTES + entry.payload().length)
            .sum();
    int keptCount = paths.size();
    for (int index = paths.size() - 1; index > 0; index--) {
      long sizeBytes = Files.size(resolver.resolveFile(paths.get(index)));
      if (sizeBytes < REGISTRY_SIZE_RATIO * laterBytes) {
        keptCount = index;
      }
      laterBytes += sizeBytes;
    }
    var nextSeals = new ArrayList<>(registrySeals.subList(0, keptCount));
    if (!newEntries.isEmpty() || keptCount < paths.size()) {
      writeEntries(
          SealFiles.getRegistryPath(sealNumber),
          paths.subList(keptCount, paths.size()),
          newEntries);
      nextSeals.add(sealNumber);
    }
    return nextSeals;
  }

  /** Renames the file into place, because a repeated step may replace one that is being read. */
  private String writeParts(String path, List<String> earlierPaths, List<byte[]> parts)
      throws IOException {
    Path file = storeDirectory.resolve(path);
    Path temporaryFile = storeDirectory.resolve(path + ".tmp");
    Files.createDirectories(file.getParent());
    try (var output =
        new BufferedOutputStream(
            new SyncingOutputStream(
                FileChannel.open(
                    temporaryFile,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.WRITE)))) {
      for (String earlierPath : earlierPaths) {
        Files.copy(resolver.resolveFile(earlierPath), output);
      }
      for (byte[] part : parts) {
        output.write(part);
      }
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    return path;
  }
}
