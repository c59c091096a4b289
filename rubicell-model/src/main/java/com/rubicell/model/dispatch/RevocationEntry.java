package com.rubicell.model.dispatch;

/** An entry that revokes certificates or a signing key. */
public interface RevocationEntry {
  /**
   * Returns a serial number, {@code role:name@second} for an {@link IdentityRevocation}, or {@code
   * publicKey#firstSeal} for a {@link SigningKeyRetirement}.
   */
  String getKey();
}
