package com.rubicell.protocol;

import java.util.List;
import java.util.function.Supplier;

/** Encodes an immutable value on demand, on any thread. */
@FunctionalInterface
public interface DeferredEncoding extends Supplier<byte[]> {
  /**
   * Returns arrays whose concatenation equals {@link #get}. They must not be modified. Allocating
   * and filling one array of 100 MB can delay a safepoint, and so every thread, by 100 ms.
   */
  default List<byte[]> getParts() {
    return List.of(get());
  }
}
