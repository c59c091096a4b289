package com.rubicell.settler;

import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The statements for which this settler has seen a quorum of signatures, so that a peer may have
 * published them. Each is the name of an empty file, since a listing must name it after a restart
 * too. Thread-safe.
 */
final class SignedStatements {
  private static final Logger LOGGER = LoggerFactory.getLogger(SignedStatements.class);
  private static final Pattern FILE_NAME =
      Pattern.compile("([0-9]{1,18})-([0-9]{1,9})-([0-9]{1,18})-([0-9a-f]{64})");

  private final Path directory;
  private final Set<StatementDigest> digests = ConcurrentHashMap.newKeySet();

  SignedStatements(Path storeDirectory) throws IOException {
    directory = Files.createDirectories(storeDirectory.resolve("signed"));
    try (Stream<Path> files = Files.list(directory)) {
      files
          .map(file -> FILE_NAME.matcher(String.valueOf(file.getFileName())))
          .filter(Matcher::matches)
          .forEach(
              name ->
                  digests.add(
                      new StatementDigest(
                          Long.parseLong(name.group(1)),
                          Integer.parseInt(name.group(2)),
                          Long.parseLong(name.group(3)),
                          Digest.parseHex(name.group(4)))));
    }
  }

  /** Blocks for one fsync, which must precede the confirmation that lets a peer publish. */
  void addStatement(StatementDigest digest) {
    if (digests.add(digest)) {
      try (FileChannel channel = FileChannel.open(directory)) {
        Files.write(getFile(digest), new byte[0]);
        channel.force(true);
      } catch (IOException e) {
        LOGGER.warn("cannot create {}: {}", getFile(digest), e.toString());
      }
    }
  }

  /** Deletes the statements that pass {@code isFinished}, and returns the others. */
  List<StatementDigest> retainUnfinished(Predicate<StatementDigest> isFinished) {
    for (StatementDigest digest : List.copyOf(digests)) {
      if (isFinished.test(digest) && digests.remove(digest)) {
        // A file that remains is deleted after the next start.
        var _ = getFile(digest).toFile().delete();
      }
    }
    return List.copyOf(digests);
  }

  private Path getFile(StatementDigest digest) {
    return directory.resolve(
        digest.period()
            + "-"
            + digest.revision()
            + "-"
            + digest.sealNumber()
            + "-"
            + digest.digest().toHex());
  }
}
