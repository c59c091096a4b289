package com.rubicell.consensus.storage;

import com.rubicell.journal.disk.Disk;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Names files by a prefix and a zero-padded entry index, so that names sort by index. */
final class IndexedFileName {
  private static final int DIGIT_COUNT = 18;

  private final String prefix;
  private final Predicate<String> namePredicate;

  IndexedFileName(String prefix) {
    this.prefix = prefix;
    namePredicate = Pattern.compile(prefix + "[0-9]{" + DIGIT_COUNT + "}").asMatchPredicate();
  }

  String formatName(long index) {
    String digits = Long.toString(index);
    return prefix + "0".repeat(DIGIT_COUNT - digits.length()) + digits;
  }

  NavigableSet<Long> listIndexes(Disk disk) {
    return disk.listFiles().stream()
        .filter(namePredicate)
        .map(name -> Long.parseLong(name.substring(prefix.length())))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
