package com.rubicell.client.statement;

import com.rubicell.attestation.Attestation;
import com.rubicell.model.statement.BundleListing;
import com.rubicell.model.statement.BundleListing.FileReference;
import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Downloads bundles. A file has its final name only once its digest matches the listing; until then
 * it has the suffix {@code .part}, and a later download continues from its end.
 */
final class BundleDownloader {
  static final int REQUEST_BYTES = 4 << 20;
  private static final int PARALLEL_FILE_COUNT = 4;

  /** A verifier reads the files of these names in every seal's directory. */
  private static final Set<String> MERGED_FILE_NAMES = Set.of("registry.entries", "chain.entries");

  /** Reads part of a published file. */
  @FunctionalInterface
  interface RangeReader {
    byte[] readRange(String source, long offset, int length) throws IOException;
  }

  private final RangeReader rangeReader;
  private final Map<String, Path> downloadedFileByDigest = new ConcurrentHashMap<>();
  private final AtomicInteger requestBytes = new AtomicInteger(REQUEST_BYTES);

  BundleDownloader(RangeReader rangeReader) {
    this.rangeReader = rangeReader;
  }

  void downloadBundle(BundleListing listing, Path outputDirectory, LongConsumer progressListener)
      throws IOException {
    Path statementFile = outputDirectory.resolve("statement.json");
    if (Files.exists(outputDirectory.resolve(Attestation.FILE_NAME))
        && Files.exists(statementFile)
        && !hasDigest(statementFile, listing.statement().sha256())) {
      throw new IllegalArgumentException(
          outputDirectory + " already holds the bundle of another statement");
    }
    Files.createDirectories(outputDirectory);
    try (ExecutorService executor = Executors.newFixedThreadPool(PARALLEL_FILE_COUNT)) {
      var downloads = new ExecutorCompletionService<FileReference>(executor);
      // The largest file would otherwise finish alone.
      for (FileReference file :
          listing.files().stream()
              .sorted(Comparator.comparingLong(FileReference::sizeBytes).reversed())
              .toList()) {
        var _ =
            downloads.submit(
                () -> {
                  writeFile(file, outputDirectory.resolve(file.path()), progressListener);
                  return file;
                });
      }
      try {
        for (int count = 0; count < listing.files().size(); count++) {
          downloads.take().get();
        }
      } finally {
        executor.shutdownNow();
      }
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNull(e.getCause()).getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while writing " + outputDirectory);
    }
    deleteStaleFiles(listing, outputDirectory);
    for (BundleListing.Document document : listing.documents()) {
      Files.writeString(outputDirectory.resolve(document.path()), document.text());
    }
  }

  /**
   * Settlers merge these files, so an interrupted download of an earlier revision may have left
   * some that {@code listing} lacks.
   */
  private static void deleteStaleFiles(BundleListing listing, Path outputDirectory)
      throws IOException {
    Path sealsDirectory = outputDirectory.resolve("seals");
    if (!Files.isDirectory(sealsDirectory)) {
      return;
    }
    Set<Path> listedFiles =
        listing.files().stream()
            .map(file -> outputDirectory.resolve(file.path()))
            .collect(Collectors.toSet());
    try (Stream<Path> files = Files.walk(sealsDirectory, 2)) {
      for (Path file : files.toList()) {
        if (MERGED_FILE_NAMES.contains(file.getFileName().toString())
            && !listedFiles.contains(file)) {
          Files.delete(file);
        }
      }
    }
  }

  private void writeFile(FileReference file, Path destination, LongConsumer progressListener)
      throws IOException {
    Files.createDirectories(destination.getParent());
    if (hasDigest(destination, file.sha256()) || linkDownloadedFile(file, destination)) {
      progressListener.accept(file.sizeBytes());
    } else {
      Path partialFile = destination.resolveSibling(destination.getFileName() + ".part");
      boolean isResumed = Files.exists(partialFile);
      // A crash may have damaged the resumed part, so a mismatch gets one download from offset 0.
      if (!downloadRemainder(file, partialFile, progressListener)
          && !(isResumed && downloadRemainder(file, partialFile, _ -> {}))) {
        throw new IOException(
            "the download of "
                + file.path()
                + " does not have the listed SHA-256 "
                + file.sha256());
      }
      Files.move(partialFile, destination, StandardCopyOption.ATOMIC_MOVE);
    }
    downloadedFileByDigest.put(file.sha256(), destination);
  }

  private boolean linkDownloadedFile(FileReference file, Path destination) throws IOException {
    Path downloadedFile = downloadedFileByDigest.get(file.sha256());
    Files.deleteIfExists(destination);
    if (downloadedFile == null || !Files.exists(downloadedFile)) {
      return false;
    }
    try {
      Files.createLink(destination, downloadedFile);
    } catch (FileSystemException | UnsupportedOperationException _) {
      Files.copy(downloadedFile, destination);
    }
    return true;
  }

  /** Completes {@code partialFile}. Deletes it and returns false if its digest is then wrong. */
  private boolean downloadRemainder(
      FileReference file, Path partialFile, LongConsumer progressListener) throws IOException {
    MessageDigest hasher;
    try (OutputStream output =
        Files.newOutputStream(partialFile, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      hasher = hashFile(partialFile);
      long offset = Files.size(partialFile);
      progressListener.accept(offset);
      try (var ranges = new RangeFetcher(rangeReader, file, offset, requestBytes)) {
        while (ranges.hasNextRange()) {
          byte[] bytes = ranges.takeRange();
          output.write(bytes);
          hasher.update(bytes);
          progressListener.accept(bytes.length);
        }
      }
    }
    boolean isValid = Digest.fromBytes(hasher.digest()).toHex().equals(file.sha256());
    if (!isValid) {
      Files.delete(partialFile);
    }
    return isValid;
  }

  private static boolean hasDigest(Path file, String sha256) throws IOException {
    return Files.exists(file) && Digest.fromBytes(hashFile(file).digest()).toHex().equals(sha256);
  }

  private static MessageDigest hashFile(Path file) throws IOException {
    MessageDigest hasher = Digest.createHasher();
    Files.copy(file, new DigestOutputStream(OutputStream.nullOutputStream(), hasher));
    return hasher;
  }
}
