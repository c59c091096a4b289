package com.rubicell.verifier.command;

import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.bundle.SealFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the bundles in the directories that a user names. */
final class BundleDirectories {
  private static final Pattern BUNDLE_NAME = Pattern.compile("([0-9]{1,18})-r([0-9]{1,18})");

  /**
   * File systems and zip tools keep snapshots, trash and attributes of the bundles under these
   * names, or data that only root can read.
   */
  private static final Pattern METADATA_NAME =
      Pattern.compile(
          "\\.(snap|snapshots?|zfs|AppleDouble|Trash.*)|__MACOSX|lost\\+found", Pattern.DOTALL);

  private BundleDirectories() {}

  /** Returns the bundles in the order of the period and revision in their names. */
  static List<Path> listBundles(List<Path> directories) throws IOException {
    var bundles = new ArrayList<Path>();
    for (Path directory : directories) {
      addBundles(directory, 0, /* allowsInaccessible= */ false, bundles);
    }
    if (bundles.size() > 1) {
      bundles.sort(Comparator.comparing(BundleDirectories::parseName, Arrays::compare));
    }
    return bundles;
  }

  /**
   * An incomplete or empty bundle counts, so that it fails and is not skipped. So does a path that
   * could hide one, unless it is among a bundle's unused files, or is or is below a dot file.
   */
  private static void addBundles(
      Path directory, int depth, boolean allowsInaccessible, List<Path> bundles)
      throws IOException {
    int previousCount = bundles.size();
    boolean hasContent = hasBundleContent(directory);
    if (hasContent && !isCycle(directory, depth)) {
      bundles.add(directory);
    }
    String name = depth > 0 ? String.valueOf(directory.getFileName()) : "";
    boolean isMetadata = METADATA_NAME.matcher(name).matches();
    boolean mayBeInaccessible = allowsInaccessible || isMetadata || name.startsWith(".");
    boolean isDirectory = Files.isDirectory(directory);
    boolean isListable =
        isDirectory && Files.isReadable(directory) && Files.isExecutable(directory);
    if (isListable && !isMetadata && !isCycle(directory, depth)) {
      try (Stream<Path> paths = Files.list(directory)) {
        for (Path child : paths.sorted().toList()) {
          addBundles(child, depth + 1, hasContent || mayBeInaccessible, bundles);
        }
      }
    }
    boolean mayHideBundles =
        !mayBeInaccessible && (isDirectory ? !isListable : !Files.exists(directory));
    if (bundles.size() == previousCount
        && (mayHideBundles || depth == 0 || parseName(directory).length > 0)) {
      bundles.add(directory);
    }
  }

  private static boolean isCycle(Path directory, int depth) throws IOException {
    Path ancestor = directory.toAbsolutePath();
    for (int count = 0; count < depth; count++) {
      ancestor = Objects.requireNonNull(ancestor.getParent());
      if (Files.isSameFile(ancestor, directory)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasBundleContent(Path directory) {
    return Files.exists(directory.resolve(Statement.FILE_NAME))
        || Files.exists(directory.resolve(SealFiles.DIRECTORY));
  }

  /** Returns the period and the revision, or nothing for another name. */
  private static long[] parseName(Path directory) {
    Matcher matcher = BUNDLE_NAME.matcher(String.valueOf(directory.getFileName()));
    return matcher.matches()
        ? new long[] {Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2))}
        : new long[0];
  }
}
