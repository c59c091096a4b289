package com.rubicell.verifier.store;

import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.FormatException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What an earlier {@link RangeSpool} held of one journal. It may be the last copy of committed
 * entries, so it is kept for a restore until a replica has delivered them again.
 */
final class RetainedSpool {
  private final Path storeDirectory;
  private final int journalId;
  private final Path headersFile;
  private final long firstIndex;
  private long entryCount;
  private boolean hasCheckedSpace;
  private boolean lacksSpace;

  /** Leaves no file at the journal's {@link SpoolPaths} of the current spool. */
  RetainedSpool(Path storeDirectory, int journalId) throws IOException {
    this.storeDirectory = storeDirectory;
    this.journalId = journalId;
    headersFile =
        storeDirectory.resolve(SpoolPaths.getRetainedPath(SpoolPaths.getHeadersPath(journalId)));
    // If a retained copy exists, the later spool never reached its last entry.
    boolean hasRetainedCopy = readHeader(0).isPresent();
    for (Path file : listFiles(SpoolPaths.getPathPrefix(journalId))) {
      if (hasRetainedCopy) {
        Files.delete(file);
      } else {
        String path = SpoolPaths.DIRECTORY + "/" + file.getFileName();
        Files.move(
            file,
            storeDirectory.resolve(SpoolPaths.getRetainedPath(path)),
            StandardCopyOption.ATOMIC_MOVE);
      }
    }
    Optional<EntryHeader> firstHeader = readHeader(0);
    firstIndex = firstHeader.map(EntryHeader::index).orElse(0L);
    if (firstHeader.isPresent()) {
      entryCount = Files.size(headersFile) / EntryHeader.BYTES;
    } else {
      deleteFiles();
    }
  }

  /**
   * Deletes the files if {@code header} is that of their last entry or a later one, or if it
   * conflicts with them, which means that a restore has replaced their entries.
   */
  void recordDelivery(EntryHeader header) throws IOException {
    long position = header.index() - firstIndex;
    if (entryCount > 0
        && (position >= entryCount - 1
            || (position >= 0 && !readHeader(position).equals(Optional.of(header))))) {
      deleteFiles();
    }
  }

  /**
   * Returns the index of the last entry, if {@code budget} lacks a second copy and the replicas of
   * {@code epoch} are certain to have that entry. A restore may have lost one of an earlier epoch.
   */
  OptionalLong findAwaitedIndex(SpoolBudget budget, int epoch) throws IOException {
    return lacksSpace(budget)
            && epoch != SpoolEpoch.UNKNOWN
            && readEpoch() == epoch
            && isFirstHeaderIntact()
        ? OptionalLong.of(firstIndex + entryCount - 1)
        : OptionalLong.empty();
  }

  /**
   * Deletes the files if {@code budget} lacks a second copy, since a full disk stops the replay.
   */
  void ensureSpace(SpoolBudget budget) throws IOException {
    if (lacksSpace(budget)) {
      deleteFiles();
    }
  }

  private boolean lacksSpace(SpoolBudget budget) throws IOException {
    if (entryCount > 0 && !hasCheckedSpace) {
      hasCheckedSpace = true;
      long byteCount = 0;
      for (Path file : listRetainedFiles()) {
        byteCount += Files.size(file);
      }
      lacksSpace = !budget.reserveBytes(byteCount);
    }
    return entryCount > 0 && lacksSpace;
  }

  private int readEpoch() throws IOException {
    Path file =
        storeDirectory.resolve(SpoolPaths.getRetainedPath(SpoolPaths.getEpochPath(journalId)));
    return Files.exists(file)
        ? SpoolEpoch.decodeEpoch(Files.readAllBytes(file))
        : SpoolEpoch.UNKNOWN;
  }

  /** A damaged {@link #firstIndex} may be one that the journal never reaches. */
  private boolean isFirstHeaderIntact() throws IOException {
    return readHeader(1)
        .map(EntryHeader::previousHash)
        .equals(readHeader(0).map(EntryHeader::computeHash));
  }

  private void deleteFiles() throws IOException {
    for (Path file : listRetainedFiles().reversed()) {
      Files.delete(file);
    }
    entryCount = 0;
  }

  private Optional<EntryHeader> readHeader(long position) throws IOException {
    if (Files.notExists(headersFile)) {
      return Optional.empty();
    }
    try (InputStream input = Files.newInputStream(headersFile)) {
      input.skipNBytes(position * EntryHeader.BYTES);
      return Optional.of(EntryHeader.decode(input.readNBytes(EntryHeader.BYTES), 0));
    } catch (FormatException _) {
      return Optional.empty();
    }
  }

  private List<Path> listRetainedFiles() throws IOException {
    return listFiles(SpoolPaths.getRetainedPath(SpoolPaths.getPathPrefix(journalId)));
  }

  /** The headers come last, so that retained headers always have their payloads. */
  private List<Path> listFiles(String pathPrefix) throws IOException {
    var files = new ArrayList<Path>();
    try (DirectoryStream<Path> stream =
        Files.newDirectoryStream(
            storeDirectory.resolve(SpoolPaths.DIRECTORY),
            Path.of(pathPrefix).getFileName() + "*")) {
      stream.forEach(files::add);
    }
    files.sort(Comparator.comparing(file -> file.toString().endsWith(SpoolPaths.HEADERS_SUFFIX)));
    return files;
  }
}
