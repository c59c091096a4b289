package com.rubicell.api.console;

import com.rubicell.api.DispatchAccess;
import com.rubicell.api.route.StatementRoutes;
import com.rubicell.model.statement.BundleListing;
import com.rubicell.model.statement.BundleListing.FileReference;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.io.FileUtils;

/** The copy of the last bundle that the console explained. Not thread-safe. */
final class ConsoleBundleCache {
  private static final long MAX_BUNDLE_BYTES = 2L << 30;

  private final StatementRoutes statements;
  private final Path parentDirectory;
  private Optional<BundleListing> storedListing = Optional.empty();

  ConsoleBundleCache(StatementRoutes statements, Path parentDirectory) {
    this.statements = statements;
    this.parentDirectory = parentDirectory;
  }

  /** Replaces the copy, keeping the files that both bundles have. Returns its directory's name. */
  String storeBundle(BundleListing listing) throws IOException {
    String name = listing.statement().sha256();
    if (storedListing.filter(stored -> stored.statement().sha256().equals(name)).isPresent()) {
      return name;
    }
    checkSize(listing);
    Optional<BundleListing> previous = storedListing;
    storedListing = Optional.empty();
    FileUtils.deleteDirectory(parentDirectory.resolve(name).toFile());
    for (BundleListing.Document document : listing.documents()) {
      Files.writeString(prepareFile(listing, document.path()), document.text());
    }
    if (previous.isPresent()) {
      moveSharedFiles(previous.get(), listing);
    }
    deleteOtherBundles(name);
    for (FileReference file : listing.files()) {
      Path destination = prepareFile(listing, file.path());
      if (!Files.exists(destination)) {
        Files.copy(statements.openFile(file), destination);
      }
    }
    storedListing = Optional.of(listing);
    return name;
  }

  private static void checkSize(BundleListing listing) {
    long sizeBytes = listing.files().stream().mapToLong(FileReference::sizeBytes).sum();
    if (sizeBytes > MAX_BUNDLE_BYTES) {
      throw DispatchAccess.createRejection(
          "the bundle has "
              + sizeBytes
              + " bytes, above the console's limit of "
              + MAX_BUNDLE_BYTES
              + "; download it and run rubicell explain");
    }
  }

  private void moveSharedFiles(BundleListing source, BundleListing destination) throws IOException {
    Set<FileReference> sourceFiles = Set.copyOf(source.files());
    for (FileReference file : destination.files()) {
      if (sourceFiles.contains(file)) {
        Files.move(prepareFile(source, file.path()), prepareFile(destination, file.path()));
      }
    }
  }

  private void deleteOtherBundles(String name) throws IOException {
    try (DirectoryStream<Path> directories = Files.newDirectoryStream(parentDirectory)) {
      for (Path directory : directories) {
        if (!directory.endsWith(name)) {
          FileUtils.deleteDirectory(directory.toFile());
        }
      }
    }
  }

  private Path prepareFile(BundleListing listing, String relativePath) throws IOException {
    Path file = parentDirectory.resolve(listing.statement().sha256()).resolve(relativePath);
    Files.createDirectories(file.getParent());
    return file;
  }
}
