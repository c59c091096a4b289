package com.rubicell.settler.archive;

import com.rubicell.attestation.TrustFile;
import com.rubicell.settler.archive.SealManifest.PublishedStatement;
import java.util.List;

/** A correction has its own manifest, so that its seal can be completed and archived without it. */
public record CorrectionManifest(PublishedStatement statement) implements Manifest {
  @Override
  public ManifestId computeId() {
    return new ManifestId(statement.summary().seal(), statement.summary().period());
  }

  @Override
  public List<PublishedStatement> statements() {
    return List.of(statement);
  }

  @Override
  public List<StoredFile> listAllFiles() {
    return statement.files();
  }

  @Override
  public void verifySignatures(TrustFile trustFile) {
    statement.verifySignatures(trustFile, statement.summary().seal());
  }
}
