package com.rubicell.settler.archive;

import com.rubicell.attestation.TrustFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;

/** The parts that keep one settler's disk and the archive in agreement. */
public record Storage(
    Catalog catalog,
    FileCache cache,
    ManifestFetcher fetcher,
    ArchiveWriter writer,
    Archiver archiver,
    Evictor evictor,
    Prefetcher prefetcher,
    ArchiveScrubber scrubber,
    DiskReserve reserve) {

  /** Where a settler's files are, and whose signatures it trusts. */
  public record Sources(
      Path storeDirectory, Archive archive, FileSource peers, Supplier<TrustFile> trustFile) {}

  public static Storage createStorage(
      Sources sources,
      DiskReserve reserve,
      FileCache cache,
      RequiredFiles requiredFiles,
      int retainedSealCount)
      throws IOException {
    Catalog catalog = reserve.catalog();
    var fetcher =
        new ManifestFetcher(catalog, sources.archive(), sources.peers(), sources.trustFile());
    var writer =
        new ArchiveWriter(
            sources.storeDirectory(), catalog, cache, sources.archive(), sources.trustFile());
    var archiver = new Archiver(sources.storeDirectory(), catalog, writer);
    return new Storage(
        catalog,
        cache,
        fetcher,
        writer,
        archiver,
        new Evictor(catalog, cache, archiver, writer, requiredFiles, reserve, retainedSealCount),
        new Prefetcher(
            catalog,
            cache,
            archiver,
            fetcher,
            sources.archive(),
            sources.peers(),
            requiredFiles,
            retainedSealCount),
        new ArchiveScrubber(catalog, cache, archiver, writer, retainedSealCount),
        reserve);
  }

  /** Archives everything that is complete, and evicts old files. */
  public void archiveAndEvict() throws IOException {
    boolean hasAdvanced;
    do {
      try {
        hasAdvanced = archiver.archiveNextSeal();
        evictor.addCorrections(archiver.archiveCorrections());
      } finally {
        // A full archive can still be read, so old files need not fill this disk too.
        evictor.evictFiles();
      }
    } while (hasAdvanced);
    writer.checkConditionalWrites(ManifestId.forSeal(archiver.getLastArchivedSeal()));
  }
}
