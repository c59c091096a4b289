package com.rubicell.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.ConsistencyProof;
import com.rubicell.attestation.LogCheckpoint;
import com.rubicell.attestation.SignedCheckpoint.NoteSignature;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.protocol.NodeId;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Optional;

/**
 * Submits checkpoints to one witness with the C2SP tlog-witness protocol. Any two quorums share a
 * settler, and the witness cosigns one history of that settler's log, so at most one side of a fork
 * gets cosignatures for a quorum.
 */
record WitnessClient(Cosigner witness) {
  /** Another audit may advance the witness between two requests. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  void submitCheckpoint(Checkpoint checkpoint, TrustFile trustFile, StatementClient client)
      throws IOException {
    Path sealFile = witness.getSealFile(checkpoint.sealNumber());
    if (Files.exists(sealFile)) {
      return;
    }
    var signers = new HashSet<NodeId>();
    var cosignedNotes = new ArrayList<String>();
    var errors = new ArrayList<String>();
    for (TrustedKey key : trustFile.keys()) {
      // With a choice of keys, a settler could give each side of a fork its own log.
      if (key.isTrustedForSeal(checkpoint.sealNumber()) && signers.add(key.signer())) {
        try {
          submitLog(new LogCheckpoint(checkpoint, key.key()), client).ifPresent(cosignedNotes::add);
        } catch (IOException | AttestationException e) {
          errors.add(key.signer() + ": " + e.getMessage());
        }
      }
    }
    if (cosignedNotes.size() >= trustFile.getThreshold(checkpoint.sealNumber())) {
      StateDirectory.replaceFile(sealFile, String.join("", cosignedNotes).getBytes(UTF_8));
    } else if (!errors.isEmpty()) {
      throw new IOException("--witness " + witness.url() + ": " + String.join("; ", errors));
    }
  }

  /** The file lasts until a person deletes it, because the witness's next answer may be another. */
  Optional<Alarm> findForkAlarm() {
    return Optional.of(getRefusalFile())
        .filter(Files::exists)
        .map(
            file ->
                new Alarm(
                    Alarm.Kind.FORK,
                    "witness %s has cosigned another history, and refused the request in %s"
                        .formatted(witness.key().name(), file)));
  }

  /** Returns the cosigned note, or empty if the witness is ahead or follows another history. */
  private Optional<String> submitLog(LogCheckpoint log, StatementClient client) throws IOException {
    long sealNumber = log.checkpoint().sealNumber();
    long treeSize = log.checkpoint().treeSize();
    String origin = LogCheckpoint.createLogKey(log.settlerKey()).name();
    String note =
        log.verifyNote(
            client
                .findLogCheckpoint(sealNumber, origin)
                .orElseThrow(() -> new IOException("it serves no log checkpoint")));
    long oldSize = 0;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && oldSize <= treeSize; attempt++) {
      String request = "old " + fetchProof(oldSize, treeSize, client) + "\n" + note;
      HttpResponse<String> response =
          witness.sendRequest(
              "/add-checkpoint",
              HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofString(request)));
      if (response.statusCode() == 200) {
        NoteSignature cosignature =
            witness
                .key()
                .findSignature(log.formatBody(), NoteSignature.parseLines(response.body()))
                .orElseThrow(() -> new IOException("the answer has no cosignature of that key"));
        return Optional.of(note + cosignature.format());
      } else if (response.statusCode() == 409
          && response.body().matches("[0-9]{1,18}\n")
          && Long.parseLong(response.body().strip()) != oldSize) {
        oldSize = Long.parseLong(response.body().strip());
      } else if (response.statusCode() == 422
          // Version 1.0.0 of the protocol answers so to another root at the same size.
          || (response.statusCode() == 409 && oldSize == treeSize)) {
        if (!Files.exists(getRefusalFile())) {
          StateDirectory.replaceFile(getRefusalFile(), request.getBytes(UTF_8));
        }
        break;
      } else {
        throw new IOException("HTTP status " + response.statusCode() + " for the log " + origin);
      }
    }
    return Optional.empty();
  }

  /** Returns {@code oldSize} and the proof's hashes, one on each line. */
  private static String fetchProof(long oldSize, long newSize, StatementClient client)
      throws IOException {
    return oldSize == 0 || oldSize == newSize
        ? oldSize + "\n"
        : ConsistencyProof.parse(new String(client.getConsistencyProof(oldSize, newSize), UTF_8))
            .format();
  }

  private Path getRefusalFile() {
    return witness.directory().resolve("refused.txt");
  }
}
