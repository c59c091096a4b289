package com.rubicell.settler.snapshot;

import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustFile;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.settler.archive.FileSource;
import com.rubicell.settler.archive.StoredFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Locale;
import java.util.Optional;

/**
 * Names the archived snapshot of a journal after its entry {@code index}. No hash chain covers a
 * state, so the settler that downloaded it signs its digest.
 *
 * @param sealNumber the last archived seal at that time. The snapshot may be before or after it.
 * @param signature the Ed25519 signature in base64
 */
record SnapshotDescriptor(
    long sealNumber, int journalId, long index, StoredFile file, String signature) {
  static final String DIRECTORY = "snapshots/";

  static String formatPath(long sealNumber, int journalId) {
    return String.format(Locale.ROOT, "%s%010d-journal-%d.json", DIRECTORY, sealNumber, journalId);
  }

  /** Returns empty unless {@code archive} has an intact descriptor that a settler signed. */
  static Optional<SnapshotDescriptor> readDescriptor(
      FileSource archive, long sealNumber, int journalId, TrustFile trustFile) throws IOException {
    Optional<byte[]> json = archive.readFile(formatPath(sealNumber, journalId));
    try {
      return json.isEmpty()
          ? Optional.empty()
          : Optional.of(StatementJson.decodeValue(json.get(), SnapshotDescriptor.class))
              .filter(
                  descriptor ->
                      descriptor.journalId == journalId && descriptor.isSigned(trustFile));
    } catch (IOException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  SnapshotDescriptor addSignature(String clusterId, SigningKey key) {
    return new SnapshotDescriptor(
        sealNumber,
        journalId,
        index,
        file,
        Base64.getEncoder().encodeToString(key.signMessage(encodeMessage(clusterId))));
  }

  private boolean isSigned(TrustFile trustFile) {
    return trustFile.keys().stream()
        .filter(key -> key.isTrustedForSeal(sealNumber))
        .anyMatch(
            key ->
                key.key()
                    .verifySignature(
                        encodeMessage(trustFile.clusterId()),
                        Base64.getDecoder().decode(signature)));
  }

  private byte[] encodeMessage(String clusterId) {
    return ("rubicell-snapshot/1\n"
            + clusterId
            + "\n"
            + sealNumber
            + "\n"
            + journalId
            + "\n"
            + index
            + "\n"
            + file.sha256()
            + "\n")
        .getBytes(StandardCharsets.UTF_8);
  }
}
