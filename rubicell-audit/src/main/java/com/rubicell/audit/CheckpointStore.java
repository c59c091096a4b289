package com.rubicell.audit;

import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.ForkProof;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.protocol.Digest;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The checkpoint of each seal that an audit has verified, and those of other parties that differ
 * from it or are ahead of it. Two signed checkpoints of one seal that differ prove a fork.
 */
final class CheckpointStore {
  private static final Pattern SEAL_FILE_NAME = Pattern.compile("([0-9]{1,18})\\.txt");

  private final Path ownDirectory;
  private final Path peerDirectory;
  private final Path root;

  CheckpointStore(Path root) throws IOException {
    this.root = root;
    ownDirectory = Files.createDirectories(root.resolve("checkpoints"));
    peerDirectory = Files.createDirectories(root.resolve("peer-checkpoints"));
  }

  void addOwnCheckpoint(SignedCheckpoint signed) throws IOException {
    writeCheckpoint(getOwnFile(signed.checkpoint()), signed);
  }

  boolean isVerified(Checkpoint checkpoint) {
    Path file = getOwnFile(checkpoint);
    return Files.exists(file) && readCheckpoint(file).checkpoint().equals(checkpoint);
  }

  /** Returns the first verified seal after {@code sealNumber}, if it was stored before a time. */
  Optional<Long> findNextSeal(long sealNumber, Instant storedBefore) throws IOException {
    Map.Entry<Long, Path> next = listSealFiles(ownDirectory).higherEntry(sealNumber);
    return next != null
            && Files.getLastModifiedTime(next.getValue()).toInstant().isBefore(storedBefore)
        ? Optional.of(next.getKey())
        : Optional.empty();
  }

  /** Returns the files of {@code directory} whose name is a seal number, by that number. */
  static NavigableMap<Long, Path> listSealFiles(Path directory) throws IOException {
    var fileBySeal = new TreeMap<Long, Path>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        Matcher matcher = SEAL_FILE_NAME.matcher(file.getFileName().toString());
        if (matcher.matches()) {
          fileBySeal.put(Long.valueOf(matcher.group(1)), file);
        }
      }
    }
    return fileBySeal;
  }

  /** Keeps a checkpoint, because its party's file may always be ahead of this audit. */
  void addPeerCheckpoint(SignedCheckpoint signed) throws IOException {
    Checkpoint checkpoint = signed.checkpoint();
    String digest = Digest.compute(checkpoint.encodeSignedMessage()).toHex();
    writeCheckpoint(
        peerDirectory.resolve(checkpoint.sealNumber() + "-" + digest.substring(0, 16) + ".txt"),
        signed);
  }

  /**
   * Returns an alarm for the earliest checkpoint of a peer that differs. It deletes the others that
   * it has compared, or that precede this audit's first seal.
   */
  Optional<Alarm> compareCheckpoints() throws IOException {
    NavigableMap<Long, Path> ownFiles = listSealFiles(ownDirectory);
    Map<Path, Checkpoint> checkpointByFile = new TreeMap<>();
    try (Stream<Path> files = Files.list(peerDirectory)) {
      files
          .filter(file -> file.toString().endsWith(".txt"))
          .forEach(file -> checkpointByFile.put(file, readCheckpoint(file).checkpoint()));
    }
    Optional<Alarm> alarm = Optional.empty();
    for (Map.Entry<Path, Checkpoint> peer :
        checkpointByFile.entrySet().stream()
            .sorted(Comparator.comparingLong(entry -> entry.getValue().sealNumber()))
            .toList()) {
      Path ownFile = getOwnFile(peer.getValue());
      if (alarm.isEmpty() && Files.exists(ownFile) && !isVerified(peer.getValue())) {
        long sealNumber = peer.getValue().sealNumber();
        Path proofFile = root.resolve("fork-" + sealNumber + ".txt");
        var proof = new ForkProof(readCheckpoint(ownFile), readCheckpoint(peer.getKey()));
        StateDirectory.replaceFile(proofFile, proof.format().getBytes(StandardCharsets.UTF_8));
        alarm =
            Optional.of(
                new Alarm(
                    Alarm.Kind.FORK,
                    "another party was shown a different seal %s, as %s proves"
                        .formatted(sealNumber, proofFile)));
      } else if (Files.exists(ownFile)
          || (!ownFiles.isEmpty() && peer.getValue().sealNumber() < ownFiles.firstKey())) {
        Files.delete(peer.getKey());
      }
    }
    return alarm;
  }

  private Path getOwnFile(Checkpoint checkpoint) {
    return ownDirectory.resolve(checkpoint.sealNumber() + ".txt");
  }

  static SignedCheckpoint readCheckpoint(Path file) {
    return TrustInputs.parseFile(file, SignedCheckpoint::parse);
  }

  static void writeCheckpoint(Path file, SignedCheckpoint signed) throws IOException {
    if (!Files.exists(file)) {
      StateDirectory.replaceFile(file, signed.format().getBytes(StandardCharsets.UTF_8));
    }
  }
}
