package com.rubicell.settler.signing;

import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.protocol.NodeId;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** A settler's private keys. The trust file decides which of them signs for a seal. */
public record KeyRing(NodeId settler, TrustFile trustFile, List<SigningKey> signingKeys) {
  public Optional<SigningKey> findSigningKey(long sealNumber) {
    return listTrustedKeys(sealNumber)
        .filter(trusted -> trusted.signer().equals(settler))
        .flatMap(
            trusted ->
                signingKeys.stream().filter(key -> key.getVerificationKey().equals(trusted.key())))
        .findFirst();
  }

  /**
   * Returns this ring without trust in any key from the seal that {@code retirementSealOfKey} gives
   * for its hexadecimal form.
   */
  public KeyRing applyRetirements(ToLongFunction<String> retirementSealOfKey) {
    var keys = new ArrayList<TrustedKey>();
    for (TrustedKey key : trustFile.keys()) {
      long retirementSeal =
          retirementSealOfKey.applyAsLong(HexFormat.of().formatHex(key.key().toBytes()));
      if (key.firstSeal() < retirementSeal) {
        keys.add(
            new TrustedKey(
                key.signer(),
                key.key(),
                key.firstSeal(),
                Math.min(key.lastSeal(), retirementSeal - 1)));
      }
    }
    return new KeyRing(settler, trustFile.withKeys(keys), signingKeys);
  }

  /**
   * Returns false if {@code node} was added after that seal. One that the trust file lacks counts,
   * because the file may be outdated.
   */
  public boolean isSignerOfSeal(NodeId node, long sealNumber) {
    return trustFile.keys().stream()
            .filter(trusted -> trusted.signer().equals(node))
            .mapToLong(TrustedKey::firstSeal)
            .min()
            .orElse(0)
        <= sealNumber;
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
