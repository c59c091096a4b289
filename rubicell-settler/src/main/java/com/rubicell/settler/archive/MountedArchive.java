package com.rubicell.settler.archive;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A directory that may be a mount point. One without a manifest directory is taken for an outage:
 * what was written there would be on the host's own disk, and hidden by the next mount.
 */
public record MountedArchive(DirectoryArchive directory) implements Archive {
  @Override
  public Optional<InputStream> openFile(String path) throws IOException {
    requireMount();
    return directory.openFile(path);
  }

  @Override
  public void uploadFile(String path, Path source) throws IOException {
    requireMount();
    directory.uploadFile(path, source);
  }

  @Override
  public boolean createFile(String path, byte[] content) throws IOException {
    requireMount();
    return directory.createFile(path, content);
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  private void requireMount() throws IOException {
    Path manifestDirectory = directory.rootDirectory().resolve(ManifestFiles.DIRECTORY);
    if (Files.notExists(manifestDirectory)) {
      throw new IOException(
          manifestDirectory
              + " does not exist. Mount the archive, or create that directory to fill a new one");
    }
  }
}
