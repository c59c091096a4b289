package com.rubicell.settler.archive;

import java.io.IOException;
import java.util.function.LongSupplier;

/** The free space on a settler's disk that only new periods may use. */
public record DiskReserve(Catalog catalog, LongSupplier usableBytes) {
  /**
   * The period being spooled, one that awaits the archive, and the inputs and the outputs of a
   * correction, none of which is larger than a seal.
   */
  private static final int RESERVED_SEAL_COUNT = 4;

  /** Covers manifests, directories and partly used blocks. */
  private static final long FILE_OVERHEAD_BYTES = 16 << 10;

  /** Throws unless a correction fits beside the reserve. */
  public void requireSpaceForCorrection() throws IOException {
    long reservedBytes = computeReservedBytes();
    if (usableBytes.getAsLong() < reservedBytes) {
      throw new IOException(
          "the disk has under "
              + reservedBytes
              + " bytes free, which are reserved for new periods");
    }
  }

  /** Returns whether files must be evicted early, so that corrections do not have to wait. */
  boolean isNearlyReached() throws IOException {
    return usableBytes.getAsLong() < 2 * computeReservedBytes();
  }

  private long computeReservedBytes() throws IOException {
    return RESERVED_SEAL_COUNT
        * catalog.findManifest(catalog.getLastCompleteSeal()).stream()
            .flatMap(seal -> seal.listAllFiles().stream())
            .mapToLong(file -> file.sizeBytes() + FILE_OVERHEAD_BYTES)
            .sum();
  }
}
