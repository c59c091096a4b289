package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;

/**
 * Stops a settler's key from signing {@code firstSeal} and later seals, also where the trust file
 * is outdated. For an api node's key, it only lets a restore detect that it was replaced.
 *
 * @param publicKey the Ed25519 key, in lower-case hexadecimal
 */
@Since(3)
public record SigningKeyRetirement(String caller, String publicKey, long firstSeal)
    implements DispatchEntry, RevocationEntry {
  public SigningKeyRetirement {
    if (!publicKey.matches("[0-9a-f]{64}")) {
      throw new IllegalArgumentException(
          "signing_key must have 64 lower-case hexadecimal digits, but was '"
              + Fields.abbreviateText(publicKey)
              + "'");
    }
  }

  @Override
  public String getKey() {
    return publicKey + "#" + firstSeal;
  }
}
