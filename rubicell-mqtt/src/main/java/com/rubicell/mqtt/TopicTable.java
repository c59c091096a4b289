package com.rubicell.mqtt;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** A fixed list of at most 32 topics, which are matched and written without creating strings. */
public final class TopicTable {
  private final List<String> names;
  private final byte[][] encodedNames;

  public TopicTable(List<String> names) {
    this.names = List.copyOf(names);
    this.encodedNames =
        names.stream().map(name -> name.getBytes(StandardCharsets.UTF_8)).toArray(byte[][]::new);
  }

  /** Returns a mask with bit {@code i} set if the MQTT topic filter matches topic {@code i}. */
  public int matchFilter(String filter) {
    String[] filterLevels = filter.split("/", -1);
    int mask = 0;
    for (int index = 0; index < names.size(); index++) {
      if (matchLevels(filterLevels, names.get(index).split("/", -1))) {
        mask |= 1 << index;
      }
    }
    return mask;
  }

  byte[] getEncodedName(int index) {
    return encodedNames[index];
  }

  /** Returns -1 for an unknown topic. */
  int findIndex(byte[] bytes, int offset, int length) {
    for (int index = 0; index < encodedNames.length; index++) {
      byte[] name = encodedNames[index];
      if (Arrays.equals(name, 0, name.length, bytes, offset, offset + length)) {
        return index;
      }
    }
    return -1;
  }

  private static boolean matchLevels(String[] filterLevels, String[] topicLevels) {
    for (int level = 0; level < filterLevels.length; level++) {
      if (filterLevels[level].equals("#")) {
        return level == filterLevels.length - 1;
      }
      if (level == topicLevels.length
          || !(filterLevels[level].equals("+") || filterLevels[level].equals(topicLevels[level]))) {
        return false;
      }
    }
    return filterLevels.length == topicLevels.length;
  }
}
