package com.rubicell.security;

import static com.rubicell.security.Credentials.AUTHORITY_FILE;
import static com.rubicell.security.Credentials.KEY_FILE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * The steps that replace an authority, in order. The files in its directory show which step was the
 * last, and each step takes effect with one atomic change of them.
 */
public enum RotationStep {
  /** {@code ca.pem} gains the successor, which signs nothing yet. */
  ADD,
  /** The successor signs clients' certificates. Nodes keep theirs, which every client trusts. */
  MOVE_CLIENTS,
  /** The successor signs all certificates, and the old key is deleted. */
  MOVE_NODES,
  /** {@code ca.pem} has one certificate. This is also the state before any rotation. */
  RETIRE;

  /** The old key, while it signs only nodes' certificates. */
  static final String NODE_KEY_FILE = "node-key.pem";

  private static final String NEXT_KEY_FILE = "next-key.pem";

  public static RotationStep readLastStep(Path authorityDirectory) throws IOException {
    if (Pem.readCertificates(authorityDirectory.resolve(AUTHORITY_FILE)).size() == 1) {
      return RETIRE;
    }
    if (Files.exists(authorityDirectory.resolve(NEXT_KEY_FILE))) {
      return ADD;
    }
    return Files.exists(authorityDirectory.resolve(NODE_KEY_FILE)) ? MOVE_CLIENTS : MOVE_NODES;
  }

  public RotationStep getNextStep() {
    return values()[(ordinal() + 1) % values().length];
  }

  /** Does nothing unless this is the next step of the authority in {@code directory}. */
  public void applyStep(Path directory) throws IOException {
    if (readLastStep(directory).getNextStep() != this) {
      return;
    }
    Path authorityFile = directory.resolve(AUTHORITY_FILE);
    X509Certificate newest = Pem.readCertificates(authorityFile).getLast();
    switch (this) {
      case ADD -> {
        CertificateAuthority.Signer successor = CertificateAuthority.createSuccessor(newest);
        PrivateFiles.write(directory.resolve(NEXT_KEY_FILE), Pem.formatPrivateKey(successor.key()));
        PrivateFiles.write(
            authorityFile, Pem.formatCertificates(List.of(newest, successor.certificate())));
      }
      case MOVE_CLIENTS -> {
        PrivateFiles.write(
            directory.resolve(NODE_KEY_FILE), Files.readString(directory.resolve(KEY_FILE)));
        Files.move(
            directory.resolve(NEXT_KEY_FILE),
            directory.resolve(KEY_FILE),
            StandardCopyOption.ATOMIC_MOVE);
      }
      case MOVE_NODES -> Files.delete(directory.resolve(NODE_KEY_FILE));
      case RETIRE -> PrivateFiles.write(authorityFile, Pem.formatCertificate(newest));
    }
  }
}
