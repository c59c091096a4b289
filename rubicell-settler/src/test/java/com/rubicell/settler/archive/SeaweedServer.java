package com.rubicell.settler.archive;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rubicell.testkit.ExternalPrograms;
import io.minio.BucketExistsArgs;
import io.minio.MakeBucketArgs;
import io.minio.MinioClient;
import io.minio.errors.MinioException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A SeaweedFS process on loopback with one authenticated S3 bucket. */
final class SeaweedServer implements AutoCloseable {
  private static final String BUCKET = "statements";
  private static final String REGION = "us-east-1";

  private final Path directory;
  private final List<String> command;
  private final String endpoint;
  private Process process;

  SeaweedServer(Path directory) throws IOException {
    assumeTrue(ExternalPrograms.isInstalled("weed"), "weed is not on PATH");
    this.directory = directory;
    Files.createDirectories(directory.resolve("data"));
    Files.writeString(
        directory.resolve("s3.json"),
        """
        {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "test-access", "secretKey": "test-secret"}]}]}
        """);
    writeCredentials("test-secret");
    command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-dir=data",
                "-ip=127.0.0.1",
                "-master.peers=none",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=128",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-volume.preStopSeconds=0",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.config=s3.json",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock"));
    var sockets = new ArrayList<ServerSocket>();
    for (String service : List.of("s3", "master", "volume", "filer")) {
      for (String option : List.of("port", "port.grpc")) {
        sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        command.add("-" + service + "." + option + "=" + sockets.getLast().getLocalPort());
      }
    }
    endpoint = "http://127.0.0.1:" + sockets.getFirst().getLocalPort();
    for (ServerSocket socket : sockets) {
      socket.close();
    }
  }

  Archive createArchive() {
    return new ArchiveConfiguration(null, endpoint, REGION, BUCKET, "cluster", "credentials")
        .createArchive(directory);
  }

  void writeCredentials(String secretKey) throws IOException {
    Files.writeString(
        directory.resolve("credentials"),
        "[default]\naws_access_key_id = test-access\naws_secret_access_key = " + secretKey + "\n");
  }

  /** Starts the process and waits until it accepts an upload. */
  void startServer() throws Exception {
    Path logFile = directory.resolve("weed.log");
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(90);
    try (MinioClient client =
        MinioClient.builder()
            .endpoint(endpoint)
            .region(REGION)
            .credentials("test-access", "test-secret")
            .build()) {
      while (true) {
        try {
          if (!client.bucketExists(BucketExistsArgs.builder().bucket(BUCKET).build())) {
            client.makeBucket(MakeBucketArgs.builder().bucket(BUCKET).build());
          }
          createArchive().uploadFile("readiness", directory.resolve("s3.json"));
          return;
        } catch (MinioException | IOException | IllegalStateException e) {
          if (!process.isAlive() || System.nanoTime() - deadlineNanos > 0) {
            throw new IOException("SeaweedFS did not start: " + Files.readString(logFile), e);
          }
          Thread.sleep(200);
        }
      }
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
