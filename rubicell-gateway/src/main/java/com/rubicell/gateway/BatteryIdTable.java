package com.rubicell.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Numbers battery ids from 0, in the order of their first use. Finding one allocates nothing. The
 * ids are contiguous, so a hub that reports in one order reads them sequentially.
 */
final class BatteryIdTable {
  /** Random, so that a client cannot choose colliding ids. It affects no result. */
  private final long multiplier = ThreadLocalRandom.current().nextLong() | 1;

  private byte[] text = {};

  /** Where each id starts in {@code text}, and then where the last one ends. */
  private final IntArrayList offsets = IntArrayList.of(0);

  /** Open addressing, at most half full. A bucket holds an id's number plus 1, or 0. */
  private int[] buckets = new int[2];

  /** The successor of the last result, which is tried before the hash. */
  private int expectedNumber;

  int getIdCount() {
    return offsets.size() - 1;
  }

  String getId(int number) {
    int start = offsets.getInt(number);
    return new String(text, start, offsets.getInt(number + 1) - start, US_ASCII);
  }

  /** Returns the number of an id, and adds the id if it is new. */
  int internId(byte[] bytes, int start, int end) {
    int number =
        expectedNumber < getIdCount() && hasId(expectedNumber, bytes, start, end)
            ? expectedNumber
            : findOrAddId(bytes, start, end);
    expectedNumber = number + 1;
    return number;
  }

  private boolean hasId(int number, byte[] bytes, int start, int end) {
    return Arrays.equals(
        text, offsets.getInt(number), offsets.getInt(number + 1), bytes, start, end);
  }

  private int findOrAddId(byte[] bytes, int start, int end) {
    int bucket = findBucket(bytes, start, end);
    if (buckets[bucket] != 0) {
      return buckets[bucket] - 1;
    }
    int offset = offsets.getInt(getIdCount());
    if (offset + end - start > text.length) {
      text = Arrays.copyOf(text, 2 * offset + end - start);
    }
    System.arraycopy(bytes, start, text, offset, end - start);
    offsets.add(offset + end - start);
    buckets[bucket] = getIdCount();
    if (2 * getIdCount() > buckets.length) {
      buckets = new int[2 * buckets.length];
      for (int number = 0; number < getIdCount(); number++) {
        buckets[findBucket(text, offsets.getInt(number), offsets.getInt(number + 1))] = number + 1;
      }
    }
    return getIdCount() - 1;
  }

  private int findBucket(byte[] bytes, int start, int end) {
    long hash = 0;
    for (int position = start; position < end; position++) {
      hash = (hash + bytes[position]) * multiplier;
    }
    int mask = buckets.length - 1;
    int bucket = (int) HashCommon.mix(hash) & mask;
    while (buckets[bucket] != 0 && !hasId(buckets[bucket] - 1, bytes, start, end)) {
      bucket = (bucket + 1) & mask;
    }
    return bucket;
  }
}
