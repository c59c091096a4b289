package com.rubicell.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Makes the next read of a file come from its disk, so that a check finds damage there. Some file
 * systems refuse {@code O_DIRECT}, but all accept this advice.
 */
public final class PageCache {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  /** The kernel keeps a folio that a range covers only in part. This is the largest. */
  private static final long FOLIO_BYTES = 2 << 20;

  private static final MethodHandle OPEN =
      linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle ADVISE =
      linkFunction(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private PageCache() {}

  /** Evicts the synced pages of a range. A failure is left for the read to report. */
  public static void evictRange(Path file, long offset, long length) {
    long startOffset = offset / FOLIO_BYTES * FOLIO_BYTES;
    long endOffset = Math.ceilDiv(offset + length, FOLIO_BYTES) * FOLIO_BYTES;
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invoke(arena.allocateFrom(file.toString()), O_RDONLY);
      if (descriptor >= 0) {
        ADVISE.invoke(descriptor, startOffset, endOffset - startOffset, POSIX_FADV_DONTNEED);
        CLOSE.invoke(descriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call posix_fadvise for " + file, e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
