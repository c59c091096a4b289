package com.rubicell.settler.archive;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.TrustFile;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Encodes and finds the files that hold {@link Manifest} values. */
public final class ManifestFiles {
  static final String DIRECTORY = "manifests/";
  private static final int FORMAT_VERSION = 2;
  private static final String CORRECTED_PERIODS = "corrected_periods";
  private static final int MAX_BYTES = 256 << 20;

  /** Seven years of half-hour periods. */
  private static final long MAX_SEARCH_STEP = 1 << 17;

  /** A manifest, and the bytes of its file. */
  record EncodedManifest(Manifest manifest, byte[] bytes) {}

  record Version(int formatVersion) {}

  /**
   * {@code sha256} covers the JSON of {@code manifest} and detects damage to its unsigned parts.
   */
  record Document(int formatVersion, String sha256, ObjectNode manifest) {}

  /** A manifest is from a later release. */
  static final class UnknownVersionException extends IOException {
    private static final long serialVersionUID = 1;

    UnknownVersionException(String message) {
      super(message);
    }
  }

  private ManifestFiles() {}

  static EncodedManifest encodeManifest(Manifest manifest) throws IOException {
    ObjectNode json = convertToJson(manifest);
    return new EncodedManifest(
        manifest,
        StatementJson.encodeValue(new Document(FORMAT_VERSION, computeChecksum(json), json)));
  }

  /** Reads a manifest that this process did not write, and verifies its signatures. */
  public static Optional<SealManifest> readSignedManifest(
      FileSource source, long sealNumber, TrustFile trustFile) throws IOException {
    return readSignedManifest(source, ManifestId.forSeal(sealNumber), trustFile)
        .map(encoded -> (SealManifest) encoded.manifest());
  }

  /** Checks a seal's manifest against its own checksum, but not its signatures. */
  public static boolean hasIntactManifest(FileSource source, long sealNumber) throws IOException {
    try {
      return readManifest(source, ManifestId.forSeal(sealNumber)).isPresent();
    } catch (DamagedFileException _) {
      return false;
    }
  }

  static Optional<EncodedManifest> readSignedManifest(
      FileSource source, ManifestId id, TrustFile trustFile) throws IOException {
    Optional<EncodedManifest> encoded = readManifest(source, id);
    if (encoded.isPresent()) {
      verifySignatures(source, encoded.get().manifest(), trustFile);
    }
    return encoded;
  }

  static void verifySignatures(FileSource source, Manifest manifest, TrustFile trustFile)
      throws IOException {
    try {
      manifest.verifySignatures(trustFile);
    } catch (AttestationException e) {
      throw new IOException(describeError(source, manifest.computeId(), e.getMessage()), e);
    }
  }

  /**
   * Reads a manifest without verifying its signatures.
   *
   * @throws DamagedFileException if it is malformed. One of an unknown version is not damaged.
   */
  static Optional<EncodedManifest> readManifest(FileSource source, ManifestId id)
      throws IOException {
    Optional<InputStream> content = source.openFile(id.formatPath());
    if (content.isEmpty()) {
      return Optional.empty();
    }
    byte[] bytes;
    try (InputStream input = content.get()) {
      bytes = input.readNBytes(MAX_BYTES);
    }
    int version;
    try {
      version = StatementJson.decodeValue(bytes, Version.class).formatVersion();
      if (version <= FORMAT_VERSION || hasKnownLayout(bytes, id)) {
        requireMatchingVersion(StatementJson.decodeValue(bytes, Document.class), id);
        return Optional.of(new EncodedManifest(decodeManifest(bytes, id), bytes));
      }
    } catch (IOException e) {
      throw new DamagedFileException(describeError(source, id, e.getMessage()));
    }
    throw new UnknownVersionException(
        describeError(
            source,
            id,
            "format_version must be from 1 to " + FORMAT_VERSION + ", but was " + version));
  }

  /** Returns the number of the last seal in any of {@code sources}, or 0. */
  public static long findLastSealNumber(List<ListableSource> sources) throws IOException {
    long sealNumber = 0;
    for (ListableSource source : sources) {
      sealNumber = Math.max(sealNumber, findLastSealNumber(source));
    }
    return sealNumber;
  }

  /** Returns the number of the last seal in {@code source}, or 0. */
  public static long findLastSealNumber(ListableSource source) throws IOException {
    return findLastSealNumber(source, source);
  }

  /**
   * A binary search in {@code probedSource} skips the seals that are stored in order, so the
   * listing is empty unless some are lost.
   */
  static long findLastSealNumber(ListableSource source, FileSource probedSource)
      throws IOException {
    long endOfRun = findEndOfRun(probedSource);
    String fileName = ManifestId.forSeal(endOfRun).formatPath().substring(DIRECTORY.length());
    return source.listNames(DIRECTORY, fileName).stream()
        .flatMap(name -> ManifestId.parseFileName(name).stream())
        .filter(ManifestId::isSeal)
        .mapToLong(ManifestId::sealNumber)
        .reduce(endOfRun, Math::max);
  }

  /** Returns 0 or a seal that has a manifest, whose successor has none. */
  private static long findEndOfRun(FileSource source) throws IOException {
    long sealNumber = 0;
    for (long step = MAX_SEARCH_STEP; step > 0; step /= 2) {
      while (hasManifest(source, sealNumber + step)) {
        sealNumber += step;
      }
    }
    return sealNumber;
  }

  private static boolean hasManifest(FileSource source, long sealNumber) throws IOException {
    return source.hasFile(ManifestId.forSeal(sealNumber).formatPath());
  }

  /**
   * Returns whether all but {@code format_version} is as this release or an earlier one writes it.
   * A later version must differ in more than that.
   */
  private static boolean hasKnownLayout(byte[] bytes, ManifestId id) {
    try {
      Document document = StatementJson.decodeValue(bytes, Document.class);
      if (!convertToJson(document).equals(StatementJson.decodeValue(bytes, ObjectNode.class))) {
        return false;
      }
      addAbsentFields(document.manifest(), id);
      return convertToJson(decodeManifest(bytes, id)).equals(document.manifest());
    } catch (IOException _) {
      return false;
    }
  }

  /** The checksum does not cover {@code format_version}, but the content determines it. */
  private static void requireMatchingVersion(Document document, ManifestId id) throws IOException {
    int expectedVersion =
        id.isSeal() && !document.manifest().has(CORRECTED_PERIODS) ? 1 : FORMAT_VERSION;
    if (document.formatVersion() != expectedVersion) {
      throw new IOException(
          "format_version must be "
              + expectedVersion
              + " for this content, but was "
              + document.formatVersion());
    }
  }

  /** Adds the fields that version 1 lacks. */
  private static void addAbsentFields(ObjectNode manifest, ManifestId id) {
    if (id.isSeal()) {
      manifest.withArrayProperty(CORRECTED_PERIODS);
    }
  }

  private static Manifest decodeManifest(byte[] bytes, ManifestId id) throws IOException {
    Document document = StatementJson.decodeValue(bytes, Document.class);
    if (!document.sha256().equals(computeChecksum(document.manifest()))) {
      throw new IOException("the content does not match its sha256");
    }
    addAbsentFields(document.manifest(), id);
    Class<? extends Manifest> type = id.isSeal() ? SealManifest.class : CorrectionManifest.class;
    Manifest manifest =
        StatementJson.decodeValue(StatementJson.encodeValue(document.manifest()), type);
    if (!manifest.computeId().equals(id)) {
      throw new IOException("the content is that of " + manifest.computeId().formatPath());
    }
    return manifest;
  }

  private static ObjectNode convertToJson(Object value) throws IOException {
    return StatementJson.decodeValue(StatementJson.encodeValue(value), ObjectNode.class);
  }

  private static String computeChecksum(ObjectNode manifest) throws IOException {
    return Digest.compute(StatementJson.encodeValue(manifest)).toHex();
  }

  private static String describeError(FileSource source, ManifestId id, @Nullable String reason) {
    return id.formatPath() + " in " + source + ": " + reason;
  }
}
