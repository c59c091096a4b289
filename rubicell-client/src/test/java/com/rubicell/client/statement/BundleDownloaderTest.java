package com.rubicell.client.statement;

import static com.rubicell.client.statement.BundleDownloader.REQUEST_BYTES;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.statement.BundleListing;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BundleDownloaderTest {
  private static final String PATH = "ranges/1.entries";

  @TempDir private Path directory;
  private final byte[] content = createContent();
  private final BundleListing listing =
      new BundleListing(
          new StatementSummary(1, 0, 1, "", "", "", 1, "0", 0, 0, List.of()),
          List.of(new BundleListing.Document("attestation.json", "{}")),
          List.of(
              new BundleListing.FileReference(
                  PATH, PATH, content.length, Digest.compute(content).toHex())));
  private final List<Long> requestedOffsets = new ArrayList<>();
  private long failingOffset = -1;

  @Test
  void resumesAtTheOffsetOfAFailedRequest() throws IOException {
    failingOffset = REQUEST_BYTES;
    assertThrows(IOException.class, this::downloadBundle);
    assertFalse(Files.exists(directory.resolve(PATH)));
    assertFalse(Files.exists(directory.resolve("attestation.json")));

    failingOffset = -1;
    downloadBundle();
    downloadBundle();

    assertEquals(List.of(0L, (long) REQUEST_BYTES), requestedOffsets);
    assertArrayEquals(content, Files.readAllBytes(directory.resolve(PATH)));
  }

  @Test
  void requestsShorterRangesOnASlowLink() throws IOException {
    new BundleDownloader(
            (_, offset, length) -> {
              if (length > 100_000) {
                throw new HttpTimeoutException("the body took too long");
              }
              return readRange(offset, length);
            })
        .downloadBundle(listing, directory, _ -> {});
    assertArrayEquals(content, Files.readAllBytes(directory.resolve(PATH)));
  }

  @Test
  void requestsLaterRangesWhileOneIsPending() throws IOException {
    byte[] largeContent = new byte[4 * REQUEST_BYTES];
    new Random(2).nextBytes(largeContent);
    var lastRequest = new CompletableFuture<Long>();
    new BundleDownloader(
            (_, offset, length) -> {
              if (offset == 3L * REQUEST_BYTES) {
                lastRequest.complete(offset);
              } else if (offset > 0) {
                lastRequest.orTimeout(30, TimeUnit.SECONDS).join();
              }
              return Arrays.copyOfRange(largeContent, (int) offset, (int) offset + length);
            })
        .downloadBundle(
            new BundleListing(
                listing.statement(),
                List.of(),
                List.of(
                    new BundleListing.FileReference(
                        PATH, PATH, largeContent.length, Digest.compute(largeContent).toHex()))),
            directory,
            _ -> {});
    assertArrayEquals(largeContent, Files.readAllBytes(directory.resolve(PATH)));
  }

  @Test
  void failsIfTheShortestRangeTimesOut() {
    var downloader =
        new BundleDownloader(
            (_, _, _) -> {
              throw new HttpTimeoutException("the body took too long");
            });
    assertThrows(IOException.class, () -> downloader.downloadBundle(listing, directory, _ -> {}));
  }

  @Test
  void replacesDamagedCompleteAndPartialFiles() throws IOException {
    Files.createDirectories(directory.resolve("ranges"));
    Files.write(directory.resolve(PATH), new byte[content.length]);
    Files.write(directory.resolve(PATH + ".part"), new byte[100]);
    downloadBundle();
    assertArrayEquals(content, Files.readAllBytes(directory.resolve(PATH)));
  }

  @Test
  void removesOnlyTheFilesOfAnEarlierAttemptThatAVerifierWouldRead() throws IOException {
    Path sealDirectory = Files.createDirectories(directory.resolve("seals/1"));
    for (String name : List.of("registry.entries", "chain.entries", "notes.txt")) {
      Files.createFile(sealDirectory.resolve(name));
    }

    downloadBundle();

    assertArrayEquals(new String[] {"notes.txt"}, sealDirectory.toFile().list());
  }

  @Test
  void namesAFileThatTheServerAltered() {
    content[7] ^= 1;
    var error = assertThrows(IOException.class, this::downloadBundle);
    assertTrue(error.getMessage().startsWith("the download of " + PATH), error.getMessage());
    assertFalse(Files.exists(directory.resolve(PATH)));
  }

  @Test
  void downloadsASharedFileOnce() throws IOException {
    var downloader = new BundleDownloader((_, offset, length) -> readRange(offset, length));
    downloader.downloadBundle(listing, directory.resolve("first"), _ -> {});
    downloader.downloadBundle(listing, directory.resolve("second"), _ -> {});
    assertEquals(2, requestedOffsets.size());
    assertArrayEquals(content, Files.readAllBytes(directory.resolve("second").resolve(PATH)));
  }

  @Test
  void refusesToOverwriteAnotherBundle() throws IOException {
    Files.writeString(directory.resolve("statement.json"), "{}");
    Files.writeString(directory.resolve("attestation.json"), "{}");
    assertThrows(IllegalArgumentException.class, this::downloadBundle);
  }

  private void downloadBundle() throws IOException {
    new BundleDownloader((_, offset, length) -> readRange(offset, length))
        .downloadBundle(listing, directory, _ -> {});
  }

  private byte[] readRange(long offset, int length) throws IOException {
    if (offset == failingOffset) {
      throw new IOException("connection reset");
    }
    requestedOffsets.add(offset);
    return Arrays.copyOfRange(content, (int) offset, (int) offset + length);
  }

  private static byte[] createContent() {
    byte[] bytes = new byte[REQUEST_BYTES + 1000];
    new Random(1).nextBytes(bytes);
    return bytes;
  }
}
