package com.rubicell.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Writes files that only their owner can read, such as keys. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /**
   * Replaces {@code file} atomically. Its content is never readable by others and is synced before
   * the rename.
   */
  public static void write(Path file, String content) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Files.createDirectories(directory);
    Path temporaryFile =
        Files.createTempFile(
            directory,
            ".",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      Files.writeString(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /**
   * Returns the status change time. Unlike the modification time, it also advances when {@code
   * chown} makes the file readable.
   */
  public static FileTime readChangeTime(Path file) throws IOException {
    return (FileTime) Files.getAttribute(file, "unix:ctime");
  }
}
