package com.rubicell.settler.archive;

import io.minio.GetObjectArgs;
import io.minio.ListObjectsArgs;
import io.minio.MinioClient;
import io.minio.PutObjectArgs;
import io.minio.Result;
import io.minio.UploadObjectArgs;
import io.minio.credentials.AwsConfigProvider;
import io.minio.errors.ErrorResponseException;
import io.minio.errors.MinioException;
import io.minio.messages.Item;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.ProviderException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * An archive in an S3-compatible bucket. It contacts only {@code endpoint}, and reads the
 * credentials file for each request, so credentials rotate without a restart.
 */
final class S3Archive implements Archive {
  private static final long CONNECT_TIMEOUT_MILLIS = 5_000;

  /** Longer than the timeout of a settler's call, which must expire first to mark the outage. */
  private static final long IDLE_TIMEOUT_MILLIS = 35_000;

  private static final long PART_BYTES = 32 << 20;

  private static final int MAX_CONFLICT_COUNT = 10;
  private static final long CONFLICT_DELAY_MILLIS = 200;

  private final MinioClient client;
  private final String bucket;
  private final String keyPrefix;

  S3Archive(String endpoint, String region, String bucket, String prefix, Path credentialsFile) {
    this.bucket = bucket;
    this.keyPrefix = prefix.isEmpty() || prefix.endsWith("/") ? prefix : prefix + "/";
    client =
        MinioClient.builder()
            .endpoint(endpoint)
            .region(region)
            .credentialsProvider(new AwsConfigProvider(credentialsFile.toString(), "default"))
            .build();
    client.setTimeout(CONNECT_TIMEOUT_MILLIS, IDLE_TIMEOUT_MILLIS, IDLE_TIMEOUT_MILLIS);
  }

  @Override
  public Optional<InputStream> openFile(String path) throws IOException {
    try {
      return Optional.of(
          client.getObject(
              GetObjectArgs.builder().bucket(bucket).object(keyPrefix + path).build()));
    } catch (MinioException | IllegalStateException | ProviderException e) {
      if (isAbsentKey(e)) {
        return Optional.empty();
      }
      throw new IOException("cannot read " + this + path + ": " + e.getMessage(), e);
    }
  }

  @Override
  public List<String> listNames(String directory, String afterName) throws IOException {
    String prefix = keyPrefix + directory;
    var names = new ArrayList<String>();
    try {
      for (Result<Item> result :
          client.listObjects(
              ListObjectsArgs.builder()
                  .bucket(bucket)
                  .prefix(prefix)
                  .startAfter(afterName.isEmpty() ? null : prefix + afterName)
                  .build())) {
        names.add(result.get().objectName().substring(prefix.length()).replace("/", ""));
      }
    } catch (MinioException | IllegalStateException | ProviderException e) {
      if (!isAbsentKey(e)) {
        throw new IOException("cannot list " + this + directory + ": " + e.getMessage(), e);
      }
    }
    return names;
  }

  private static boolean isAbsentKey(Exception error) {
    return error instanceof ErrorResponseException response
        && "NoSuchKey".equals(response.errorResponse().code());
  }

  @Override
  public void uploadFile(String path, Path source) throws IOException {
    try {
      client.uploadObject(
          UploadObjectArgs.builder()
              .bucket(bucket)
              .object(keyPrefix + path)
              .filename(source.toString(), PART_BYTES)
              .build());
    } catch (MinioException | IllegalStateException | ProviderException e) {
      throw new IOException("cannot write " + this + path + ": " + e.getMessage(), e);
    }
  }

  @Override
  public boolean createFile(String path, byte[] content) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        client.putObject(
            PutObjectArgs.builder()
                .bucket(bucket)
                .object(keyPrefix + path)
                .data(content, content.length)
                .extraHeaders(Map.of("If-None-Match", "*"))
                .build());
        return true;
      } catch (MinioException | IllegalStateException | ProviderException e) {
        String code =
            e instanceof ErrorResponseException response ? response.errorResponse().code() : "";
        if ("PreconditionFailed".equals(code)) {
          return false;
        }
        // A conflict is a concurrent upload, which may still fail.
        if (!"ConditionalRequestConflict".equals(code) || attempt == MAX_CONFLICT_COUNT) {
          throw new IOException("cannot write " + this + path + ": " + e.getMessage(), e);
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(CONFLICT_DELAY_MILLIS));
      }
    }
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + keyPrefix;
  }
}
