package com.rubicell.settler.signing;

import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.protocol.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A settler's private keys. The trust file alone decides which of them signs for a seal. */
public record KeyRing(NodeId settler, TrustFile trustFile, List<SigningKey> signingKeys) {
  public Optional<SigningKey> findSigningKey(long sealNumber) {
    return listTrustedKeys(sealNumber)
        .filter(trusted -> trusted.signer().equals(settler))
        .flatMap(
            trusted ->
                signingKeys.stream().filter(key -> key.getVerificationKey().equals(trusted.key())))
        .findFirst();
  }

  Optional<TrustedKey> findSigner(long sealNumber, byte[] message, byte[] signature) {
    return listTrustedKeys(sealNumber)
        .filter(trusted -> trusted.key().verifySignature(message, signature))
        .findFirst();
  }

  private Stream<TrustedKey> listTrustedKeys(long sealNumber) {
    return trustFile.keys().stream().filter(trusted -> trusted.isTrustedForSeal(sealNumber));
  }
}
