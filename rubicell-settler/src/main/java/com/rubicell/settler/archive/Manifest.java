package com.rubicell.settler.archive;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.TrustFile;
import com.rubicell.settler.archive.SealManifest.PublishedStatement;
import java.util.List;
import java.util.Optional;

/**
 * A unit of publication and archiving. It is stored after the files that it lists, so its presence
 * in a directory or bucket means that they were complete there.
 */
public sealed interface Manifest permits SealManifest, CorrectionManifest {
  ManifestId computeId();

  List<PublishedStatement> statements();

  /** Settlers that agree list the same files. */
  List<StoredFile> listAllFiles();

  /** Throws an {@link AttestationException} unless a quorum signed each signed part. */
  void verifySignatures(TrustFile trustFile);

  default Optional<StoredFile> findFile(String path) {
    return listAllFiles().stream().filter(file -> file.path().equals(path)).findFirst();
  }

  default Optional<PublishedStatement> findStatement(long period) {
    return statements().stream()
        .filter(statement -> statement.summary().period() == period)
        .findFirst();
  }
}
