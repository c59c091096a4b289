package com.rubicell.security;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;

/** Selects the security provider of a process that signs or verifies by the thousand. */
public final class NativeCrypto {
  private NativeCrypto() {}

  /** Makes AWS-LC the process's first security provider, where its library loads. */
  public static void installProvider() {
    if (AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError() == null) {
      AmazonCorrettoCryptoProvider.install();
    }
  }
}
