package com.rubicell.verifier.replay;

import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Registry;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The last registry that was decoded, which consecutive bundles usually share. Thread-safe. */
public final class RegistryCache {
  private Digest cachedDigest = Digest.ZERO;
  private @Nullable Registry cachedRegistry;

  /** Returns a copy of the registry with that digest, which {@code decoder} supplies if needed. */
  synchronized Registry copyRegistry(Digest digest, Supplier<Registry> decoder) {
    if (cachedRegistry == null || !digest.equals(cachedDigest)) {
      cachedRegistry = decoder.get();
      cachedDigest = digest;
    }
    return cachedRegistry.copy();
  }
}
