package com.rubicell.transport;

/**
 * State that has usually left the processor's caches when it is next used, as that of one
 * connection among thousands has.
 *
 * <p>Java has no prefetch instruction. Calling {@link #prefetchState} for a whole batch in a short
 * loop has the same effect, because the processor overlaps the cache misses of several iterations.
 * See {@code journal/gateway-io.md}.
 */
public interface Prefetchable {
  /**
   * Reads a field of each object that the next operation uses, and changes nothing. The result has
   * no meaning, but the caller must store it so that the compiler keeps the loads.
   */
  default long prefetchState() {
    return 0;
  }
}
