package com.rubicell.settler.archive;

import com.rubicell.model.statement.RelativePaths;
import com.rubicell.transport.PageCache;
import com.rubicell.verifier.store.SyncingOutputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Immutable files in a directory, which several processes may write at once.
 *
 * @param bypassesCache whether each read comes from the disk, as a check for damage must
 */
public record DirectoryArchive(Path rootDirectory, boolean bypassesCache) implements Archive {
  private static final int COPY_BUFFER_BYTES = 256 << 10;

  public DirectoryArchive(Path rootDirectory) {
    this(rootDirectory, false);
  }

  @Override
  public Optional<InputStream> openFile(String path) throws IOException {
    try {
      Path file = resolvePath(path);
      if (bypassesCache) {
        PageCache.evictRange(file, 0, Files.size(file));
      }
      return Optional.of(Files.newInputStream(file));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public List<String> listNames(String directory, String afterName) throws IOException {
    try (Stream<Path> files = Files.list(rootDirectory.resolve(directory))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.compareTo(afterName) > 0)
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void uploadFile(String path, Path source) throws IOException {
    writeFile(path, Files.newInputStream(source), Optional.empty());
  }

  @Override
  public boolean createFile(String path, byte[] content) throws IOException {
    return storeFile(
        path, new ByteArrayInputStream(content), Optional.empty(), /* replacesFile= */ false);
  }

  /**
   * Replaces {@code path} atomically and durably with {@code content}, and closes that.
   *
   * @throws DamagedFileException without changing {@code path}, if the content is not {@code
   *     expected}
   */
  public void writeFile(String path, InputStream content, Optional<StoredFile> expected)
      throws IOException {
    storeFile(path, content, expected, /* replacesFile= */ true);
  }

  private boolean storeFile(
      String path, InputStream content, Optional<StoredFile> expected, boolean replacesFile)
      throws IOException {
    Path file = resolvePath(path);
    Path temporaryFile = file.resolveSibling("." + UUID.randomUUID() + ".tmp");
    try (content) {
      Files.createDirectories(file.getParent());
      try (FileChannel channel =
          FileChannel.open(
              temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        var output = new SyncingOutputStream(channel);
        if (expected.isEmpty()) {
          var buffered = new BufferedOutputStream(output, COPY_BUFFER_BYTES);
          content.transferTo(buffered);
          buffered.flush();
        } else {
          StoredFile actual = StoredFile.copyStream(path, content, output);
          if (!expected.get().equals(actual)) {
            throw new DamagedFileException("expected " + expected.get() + ", but read " + actual);
          }
        }
        channel.force(true);
      }
      if (replacesFile) {
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      } else {
        try {
          // Unlike a rename, a link fails atomically if its name exists.
          Files.createLink(file, temporaryFile);
        } catch (FileAlreadyExistsException _) {
          return false;
        }
      }
      syncDirectories(List.of(path));
      return true;
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Makes {@code paths} and the directory entries that lead to them durable. */
  void syncFiles(List<String> paths) throws IOException {
    for (String path : paths) {
      syncPath(resolvePath(path));
    }
    syncDirectories(paths);
  }

  private void syncDirectories(List<String> paths) throws IOException {
    var syncedDirectories = new HashSet<Path>();
    for (String path : paths) {
      Path current = resolvePath(path);
      while (!current.equals(rootDirectory)) {
        current = Objects.requireNonNull(current.getParent());
        if (syncedDirectories.add(current)) {
          syncPath(current);
        }
      }
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  Path resolvePath(String path) {
    return rootDirectory.resolve(RelativePaths.checkPath(path));
  }

  @Override
  public String toString() {
    return rootDirectory.toString();
  }
}
