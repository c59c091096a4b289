package com.rubicell.settler.archive;

import com.rubicell.attestation.TrustFile;
import com.rubicell.configuration.ConfigurationException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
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
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  public ArchiveConfiguration {
    if (Stream.of(endpoint, region, bucket, prefix, credentialsFile).anyMatch(Objects::nonNull)) {
      if (directory != null) {
        throw new IllegalArgumentException(
            "directory cannot be combined with the keys of an S3 bucket");
      }
      requireKey("credentials_file", credentialsFile, ".+");
      requireKey("endpoint", endpoint, "https?://[^/ ]+/?");
      requireKey("region", region, "[A-Za-z0-9-]+");
      requireKey("bucket", bucket, "[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");
    }
  }

  /**
   * Creates the client without contacting the archive. Paths are relative to {@code baseDirectory}.
   */
  public Archive createArchive(Path baseDirectory) {
    if (credentialsFile == null) {
      return new DirectoryArchive(resolveDirectory(baseDirectory));
    }
    Path credentials = baseDirectory.resolve(credentialsFile);
    if (!Files.isReadable(credentials)) {
      throw new ConfigurationException(
          "archive.credentials_file " + credentials + " is not readable");
    }
    return new S3Archive(
        Objects.requireNonNull(endpoint),
        Objects.requireNonNull(region),
        Objects.requireNonNull(bucket),
        Objects.requireNonNullElse(prefix, ""),
        credentials);
  }

  /** Creates the client of a settler, for which a hung or unmarked archive is an outage. */
  public Archive createSettlerArchive(
      Path baseDirectory,
      ArchiveMarker.Owner owner,
      EpochLayout layout,
      Supplier<TrustFile> trustFile) {
    Archive storage =
        bucket == null
            ? new DirectoryArchive(resolveDirectory(baseDirectory), /* bypassesCache= */ true)
            : createArchive(baseDirectory);
    return new TimeoutArchive(new ClusterArchive(storage, owner, layout, trustFile), CALL_TIMEOUT);
  }

  /** Returns the directory that holds the archive unless a bucket does. */
  public Path resolveDirectory(Path baseDirectory) {
    return baseDirectory.resolve(Objects.requireNonNullElse(directory, "archive")).normalize();
  }

  private static void requireKey(String key, @Nullable String value, String pattern) {
    if (value == null) {
      throw new IllegalArgumentException(key + " is required for an S3 archive");
    }
    if (!value.matches(pattern)) {
      throw new IllegalArgumentException(
          key + " must match " + pattern + ", but was \"" + value + "\"");
    }
  }
}
