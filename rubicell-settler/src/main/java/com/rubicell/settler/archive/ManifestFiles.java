package com.rubicell.settler.archive;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.TrustFile;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Optional;

/** Names, encodes and finds the files that hold {@link SealManifest} values. */
public final class ManifestFiles {
  static final String DIRECTORY = "manifests/";
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_BYTES = 256 << 20;

  /** How far beyond a missing manifest to look for evidence that it was lost, not unwritten. */
  private static final int GAP_SEARCH_COUNT = 64;

  /** Seven years of half-hour periods. */
  private static final long MAX_SEARCH_STEP = 1 << 17;

  record Version(int formatVersion) {}

  /**
   * {@code sha256} covers the JSON of {@code manifest} and detects damage to its unsigned parts.
   */
  record Document(int formatVersion, String sha256, SealManifest manifest) {}

  private ManifestFiles() {}

  static String formatPath(long sealNumber) {
    return String.format(Locale.ROOT, "%s%010d.json", DIRECTORY, sealNumber);
  }

  static byte[] encodeManifest(SealManifest manifest) throws IOException {
    return StatementJson.encodeValue(
        new Document(FORMAT_VERSION, computeChecksum(manifest), manifest));
  }

  /** Reads a manifest that this process did not write, and verifies its signatures. */
  public static Optional<SealManifest> readSignedManifest(
      FileSource source, long sealNumber, TrustFile trustFile) throws IOException {
    Optional<SealManifest> manifest = readManifest(source, sealNumber);
    try {
      manifest.ifPresent(present -> present.verifySignatures(trustFile));
    } catch (AttestationException e) {
      throw createError(source, sealNumber, e);
    }
    return manifest;
  }

  static Optional<SealManifest> readManifest(FileSource source, long sealNumber)
      throws IOException {
    Optional<InputStream> content = source.openFile(formatPath(sealNumber));
    if (content.isEmpty()) {
      return Optional.empty();
    }
    try (InputStream input = content.get()) {
      return Optional.of(decodeManifest(input.readNBytes(MAX_BYTES), sealNumber));
    } catch (IOException e) {
      throw createError(source, sealNumber, e);
    }
  }

  /**
   * Returns the number of the last seal in {@code source}, or 0. Manifests are stored in order, so
   * a binary search needs no permission to list a bucket.
   */
  public static long findLastSealNumber(FileSource source) throws IOException {
    long lastSealNumber = 0;
    long next = 1;
    while (next <= lastSealNumber + GAP_SEARCH_COUNT) {
      if (hasManifest(source, next)) {
        lastSealNumber = findEndOfRun(source, next);
        next = lastSealNumber;
      }
      next++;
    }
    return lastSealNumber;
  }

  /**
   * Returns a seal from {@code firstSealNumber} that has a manifest while its successor has none.
   */
  private static long findEndOfRun(FileSource source, long firstSealNumber) throws IOException {
    long sealNumber = firstSealNumber;
    for (long step = MAX_SEARCH_STEP; step > 0; step /= 2) {
      while (hasManifest(source, sealNumber + step)) {
        sealNumber += step;
      }
    }
    return sealNumber;
  }

  public static boolean hasManifest(FileSource source, long sealNumber) throws IOException {
    Optional<InputStream> content = source.openFile(formatPath(sealNumber));
    if (content.isPresent()) {
      content.get().close();
    }
    return content.isPresent();
  }

  private static SealManifest decodeManifest(byte[] json, long sealNumber) throws IOException {
    int version = StatementJson.decodeValue(json, Version.class).formatVersion();
    if (version != FORMAT_VERSION) {
      throw new IOException("format_version must be " + FORMAT_VERSION + ", but was " + version);
    }
    Document document = StatementJson.decodeValue(json, Document.class);
    if (!document.sha256().equals(computeChecksum(document.manifest()))) {
      throw new IOException("the content does not match its sha256");
    }
    if (document.manifest().sealNumber() != sealNumber) {
      throw new IOException("seal_number is " + document.manifest().sealNumber());
    }
    return document.manifest();
  }

  private static String computeChecksum(SealManifest manifest) throws IOException {
    return Digest.compute(StatementJson.encodeValue(manifest)).toHex();
  }

  private static IOException createError(FileSource source, long sealNumber, Exception cause) {
    return new IOException(
        formatPath(sealNumber) + " in " + source + ": " + cause.getMessage(), cause);
  }
}
