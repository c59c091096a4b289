package com.rubicell.settler.archive;

import com.rubicell.transport.ConfigurationException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code [archive]} table: either {@code directory} or the keys of an S3 bucket. */
public record ArchiveConfiguration(
    @Nullable String directory,
    @Nullable String endpoint,
    @Nullable String region,
    @Nullable String bucket,
    @Nullable String prefix,
    @Nullable String credentialsFile) {
  public static final String TABLE_NAME = "archive";

  /**
   * Creates the client without contacting the archive. Paths are relative to {@code baseDirectory}.
   */
  public Archive createArchive(Path baseDirectory) {
    if (Stream.of(endpoint, region, bucket, prefix, credentialsFile).allMatch(Objects::isNull)) {
      return new DirectoryArchive(
          baseDirectory.resolve(Objects.requireNonNullElse(directory, "archive")));
    }
    if (directory != null) {
      throw new ConfigurationException(
          "archive.directory cannot be combined with the keys of an S3 bucket");
    }
    Path credentials = baseDirectory.resolve(requireKey("credentials_file", credentialsFile, ".+"));
    if (!Files.isReadable(credentials)) {
      throw new ConfigurationException(
          "archive.credentials_file " + credentials + " is not readable");
    }
    return new S3Archive(
        requireKey("endpoint", endpoint, "https?://[^/ ]+/?"),
        requireKey("region", region, "[A-Za-z0-9-]+"),
        requireKey("bucket", bucket, "[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]"),
        Objects.requireNonNullElse(prefix, ""),
        credentials);
  }

  private static String requireKey(String key, @Nullable String value, String pattern) {
    if (value == null) {
      throw new ConfigurationException("archive." + key + " is required for an S3 archive");
    }
    if (!value.matches(pattern)) {
      throw new ConfigurationException(
          "archive." + key + " must match " + pattern + ", but was \"" + value + "\"");
    }
    return value;
  }
}
