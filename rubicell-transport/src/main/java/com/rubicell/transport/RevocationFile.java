package com.rubicell.transport;

import com.rubicell.security.AuthorityNames;
import com.rubicell.security.PrivateFiles;
import com.rubicell.security.Revocations;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the revocations that a node has learned across its restarts, after which there may be no
 * dispatch leader to ask.
 *
 * <p>The file is outside the data directory, so an old or empty data disk does not undo a
 * revocation. The dispatch journal has the original, so a damaged file does not stop the node.
 */
final class RevocationFile {
  private static final String FILE_NAME = "revocations.txt";
  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationFile.class);

  private final Path file;
  private final String headerLine;
  private final Revocations revocations;
  private final AtomicBoolean isModified = new AtomicBoolean();

  /**
   * Adds the stored keys to {@code revocations}, and stores later ones on {@code writeExecutor}.
   */
  RevocationFile(
      Path nodeDirectory,
      X509Certificate authorityCertificate,
      Revocations revocations,
      Executor writeExecutor) {
    this.revocations = revocations;
    file = nodeDirectory.resolve(FILE_NAME);
    headerLine = "authority " + AuthorityNames.getClusterFingerprint(authorityCertificate);
    if (Files.exists(file)) {
      readFile();
    }
    revocations.addListener(
        () -> {
          if (!isModified.getAndSet(true)) {
            writeExecutor.execute(this::writeIfModified);
          }
        });
  }

  /** Writes the file if it lacks a revocation. After a failure, the next call tries again. */
  synchronized void writeIfModified() {
    if (!isModified.getAndSet(false)) {
      return;
    }
    try {
      PrivateFiles.write(
          file,
          Stream.concat(Stream.of(headerLine), revocations.listKeys().stream())
              .collect(Collectors.joining("\n", "", "\n")));
      try (FileChannel directory = FileChannel.open(file.getParent())) {
        directory.force(true);
      }
    } catch (IOException e) {
      isModified.set(true);
      LOGGER.error("cannot store the revocations in {}: {}", file, e.toString());
    }
  }

  private void readFile() {
    try {
      // This charset decodes any byte, so damage costs only its own line.
      List<String> lines = Files.readAllLines(file, StandardCharsets.ISO_8859_1);
      if (lines.indexOf(headerLine) == 0) {
        lines.stream().skip(1).forEach(this::addStoredKey);
      } else {
        LOGGER.warn("ignoring {}, which does not begin with '{}'", file, headerLine);
      }
    } catch (IOException e) {
      LOGGER.error("cannot read the revocations in {}: {}", file, e.toString());
    }
  }

  private void addStoredKey(String key) {
    try {
      revocations.revoke(key);
    } catch (NumberFormatException e) {
      LOGGER.error("ignoring the line '{}' of {}, which is not a revocation", key, file);
    }
  }
}
