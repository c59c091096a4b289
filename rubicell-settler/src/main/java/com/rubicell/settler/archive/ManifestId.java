package com.rubicell.settler.archive;

import com.rubicell.journal.EntryHeader;
import com.rubicell.verifier.bundle.SealFiles;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names the manifest of a seal, or of the correction of {@code period} that the seal yielded. */
public record ManifestId(long sealNumber, long period) implements Comparable<ManifestId> {
  private static final Pattern FILE_NAME =
      Pattern.compile("([0-9]{10})(?:-period-([0-9]{1,18}))?\\.json");
  private static final Pattern STORE_PATH =
      Pattern.compile(SealFiles.DIRECTORY + "/([0-9]{1,18})/(?:period-([0-9]{1,18})/)?[^/]+");
  private static final Comparator<ManifestId> ORDER =
      Comparator.comparingLong(ManifestId::sealNumber).thenComparingLong(ManifestId::period);

  public static ManifestId forSeal(long sealNumber) {
    return new ManifestId(sealNumber, EntryHeader.NO_PERIOD);
  }

  /** Returns the seal of a file under {@code seals/}, with the period if it is a revision's. */
  public static Optional<ManifestId> parseStorePath(String path) {
    return parseMatch(STORE_PATH.matcher(path));
  }

  static Optional<ManifestId> parseFileName(String fileName) {
    return parseMatch(FILE_NAME.matcher(fileName));
  }

  private static Optional<ManifestId> parseMatch(Matcher matcher) {
    return matcher.matches()
        ? Optional.of(
            new ManifestId(
                Long.parseLong(matcher.group(1)),
                matcher.group(2) == null
                    ? EntryHeader.NO_PERIOD
                    : Long.parseLong(matcher.group(2))))
        : Optional.empty();
  }

  public boolean isSeal() {
    return period == EntryHeader.NO_PERIOD;
  }

  String formatPath() {
    return String.format(
        Locale.ROOT,
        "%s%010d%s.json",
        ManifestFiles.DIRECTORY,
        sealNumber,
        isSeal() ? "" : "-period-" + period);
  }

  @Override
  public int compareTo(ManifestId other) {
    return ORDER.compare(this, other);
  }
}
