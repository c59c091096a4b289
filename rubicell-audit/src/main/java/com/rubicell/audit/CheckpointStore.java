package com.rubicell.audit;

import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.protocol.Digest;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The checkpoint of each seal that an audit has verified, and those of other parties that differ
 * from it or are ahead of it. Two signed checkpoints of one seal that differ prove a fork.
 */
final class CheckpointStore {
  private final Path ownDirectory;
  private final Path peerDirectory;

  CheckpointStore(Path root) throws IOException {
    ownDirectory = Files.createDirectories(root.resolve("checkpoints"));
    peerDirectory = Files.createDirectories(root.resolve("peer-checkpoints"));
  }

  void addOwnCheckpoint(SignedCheckpoint signed) throws IOException {
    writeCheckpoint(getOwnFile(signed.checkpoint()), signed);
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
   * Returns an alarm for the earliest checkpoint of a peer that differs. It deletes the others,
   * unless they are ahead of {@code lastSeal}, the seal of the last period's revision.
   */
  Optional<Alarm> compareCheckpoints(long lastSeal) throws IOException {
    Map<Path, Checkpoint> checkpointByFile = new TreeMap<>();
    try (Stream<Path> files = Files.list(peerDirectory)) {
      files
          .filter(file -> file.toString().endsWith(".txt"))
          .forEach(file -> checkpointByFile.put(file, readCheckpoint(file)));
    }
    Optional<Alarm> alarm = Optional.empty();
    for (Map.Entry<Path, Checkpoint> peer :
        checkpointByFile.entrySet().stream()
            .sorted(Comparator.comparingLong(entry -> entry.getValue().sealNumber()))
            .toList()) {
      Path ownFile = getOwnFile(peer.getValue());
      if (alarm.isEmpty()
          && Files.exists(ownFile)
          && !peer.getValue().equals(readCheckpoint(ownFile))) {
        alarm =
            Optional.of(
                new Alarm(
                    Alarm.Kind.FORK,
                    "another party was shown a different seal %s, as %s and %s prove"
                        .formatted(peer.getValue().sealNumber(), ownFile, peer.getKey())));
      } else if (peer.getValue().sealNumber() <= lastSeal) {
        Files.delete(peer.getKey());
      }
    }
    return alarm;
  }

  private Path getOwnFile(Checkpoint checkpoint) {
    return ownDirectory.resolve(checkpoint.sealNumber() + ".txt");
  }

  private static Checkpoint readCheckpoint(Path file) {
    return TrustInputs.parseFile(file, SignedCheckpoint::parse).checkpoint();
  }

  private static void writeCheckpoint(Path file, SignedCheckpoint signed) throws IOException {
    if (!Files.exists(file)) {
      StateDirectory.replaceFile(file, signed.format().getBytes(StandardCharsets.UTF_8));
    }
  }
}
