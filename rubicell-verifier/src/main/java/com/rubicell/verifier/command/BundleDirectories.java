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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the bundles in the directories that a user names. */
final class BundleDirectories {
  private static final Pattern BUNDLE_NAME = Pattern.compile("([0-9]{1,18})-r([0-9]{1,18})");

  /** A directory of zip files, each extracted into a directory of its own name. */
  private static final int MAX_DEPTH = 2;

  private BundleDirectories() {}

  /** Returns the bundles in the order of the period and revision in their names. */
  static List<Path> listBundles(List<Path> directories) throws IOException {
    var bundles = new ArrayList<Path>();
    for (Path directory : directories) {
      addBundles(directory, 0, bundles);
    }
    if (bundles.size() > 1) {
      bundles.sort(Comparator.comparing(BundleDirectories::parseName, Arrays::compare));
    }
    return bundles;
  }

  /** An incomplete or empty bundle counts, so that it fails and is not skipped. */
  private static void addBundles(Path directory, int depth, List<Path> bundles) throws IOException {
    List<Path> children = List.of();
    if (depth < MAX_DEPTH && !hasBundleContent(directory) && Files.isDirectory(directory)) {
      try (Stream<Path> paths = Files.list(directory)) {
        children =
            paths
                .filter(path -> parseName(path).length > 0 || hasBundleContent(path))
                .sorted()
                .toList();
      }
    }
    if (children.isEmpty()) {
      bundles.add(directory);
    }
    for (Path child : children) {
      addBundles(child, depth + 1, bundles);
    }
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
