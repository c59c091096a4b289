package com.rubicell.dispatch.fleet;

import com.rubicell.protocol.RecordCodec;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The enrolled batteries, by index and by id. They are kept encoded in immutable pages, so that the
 * garbage collector has few objects to trace and a snapshot only copies bytes.
 */
final class BatteryTable {
  private static final int PAGE_SIZE = 128;

  /** Rehashing one map of 2,000,000 ids would stall the node thread. */
  private static final int ID_PARTITION_COUNT = 251;

  private static final RecordCodec<Battery> CODEC = RecordCodec.of(Battery.class);

  /** Battery {@code i} of a page is encoded in {@code bytes[starts[i], starts[i + 1])}. */
  record Page(int[] starts, byte[] bytes) {}

  record Snapshot(List<Page> pages, List<Battery> tail) {
    static final Snapshot EMPTY = new Snapshot(List.of(), List.of());
  }

  private final List<Page> pages;

  /** The batteries after the last full page. */
  private final List<Battery> tail;

  /** An id whose hash is taken has the next free value as its key. */
  private final List<Long2IntOpenHashMap> indexByIdHash =
      Stream.generate(Long2IntOpenHashMap::new).limit(ID_PARTITION_COUNT).toList();

  /** Restores a table, and passes each battery to {@code listener} in index order. */
  BatteryTable(Snapshot snapshot, Consumer<Battery> listener) {
    pages = new ArrayList<>(snapshot.pages());
    tail = new ArrayList<>(snapshot.tail());
    for (int index = 0; index < getBatteryCount(); index++) {
      Battery battery = getBattery(index);
      addId(battery.batteryId(), index);
      listener.accept(battery);
    }
  }

  Snapshot captureSnapshot() {
    return new Snapshot(List.copyOf(pages), List.copyOf(tail));
  }

  int getBatteryCount() {
    return pages.size() * PAGE_SIZE + tail.size();
  }

  /** Returns the size of the full pages. */
  long computeSnapshotBytes() {
    return pages.stream()
        .mapToLong(page -> page.bytes().length + (long) Integer.BYTES * page.starts().length)
        .sum();
  }

  Battery getBattery(int index) {
    int row = index % PAGE_SIZE;
    if (index / PAGE_SIZE == pages.size()) {
      return tail.get(row);
    }
    Page page = pages.get(index / PAGE_SIZE);
    int start = page.starts()[row];
    return CODEC.decode(ByteBuffer.wrap(page.bytes(), start, page.starts()[row + 1] - start));
  }

  /** Returns the battery's index, or -1. */
  int findIndex(String batteryId) {
    long key = hashId(batteryId);
    Long2IntOpenHashMap partition = getPartition(key);
    int index = partition.getOrDefault(key, -1);
    while (index >= 0 && !getBattery(index).batteryId().equals(batteryId)) {
      index = partition.getOrDefault(++key, -1);
    }
    return index;
  }

  void addBattery(Battery battery) {
    addId(battery.batteryId(), getBatteryCount());
    tail.add(battery);
    if (tail.size() == PAGE_SIZE) {
      int[] starts = new int[PAGE_SIZE + 1];
      for (int row = 0; row < PAGE_SIZE; row++) {
        starts[row + 1] = starts[row] + CODEC.computeSize(tail.get(row));
      }
      byte[] bytes = new byte[starts[PAGE_SIZE]];
      ByteBuffer output = ByteBuffer.wrap(bytes);
      tail.forEach(next -> CODEC.encode(next, output));
      pages.add(new Page(starts, bytes));
      tail.clear();
    }
  }

  /** Replaces a battery by one with the same id. */
  void setBattery(int index, Battery battery) {
    int row = index % PAGE_SIZE;
    if (index / PAGE_SIZE == pages.size()) {
      tail.set(row, battery);
      return;
    }
    Page page = pages.get(index / PAGE_SIZE);
    int[] starts = page.starts().clone();
    int end = starts[row + 1];
    int growth = CODEC.computeSize(battery) - (end - starts[row]);
    byte[] bytes = Arrays.copyOf(page.bytes(), page.bytes().length + growth);
    ByteBuffer output = ByteBuffer.wrap(bytes).position(starts[row]);
    CODEC.encode(battery, output);
    output.put(page.bytes(), end, page.bytes().length - end);
    for (int i = row + 1; i < starts.length; i++) {
      starts[i] += growth;
    }
    pages.set(index / PAGE_SIZE, new Page(starts, bytes));
  }

  private void addId(String batteryId, int index) {
    long key = hashId(batteryId);
    Long2IntOpenHashMap partition = getPartition(key);
    while (partition.containsKey(key)) {
      key++;
    }
    partition.put(key, index);
  }

  private Long2IntOpenHashMap getPartition(long idHash) {
    return indexByIdHash.get(Math.floorMod(idHash, ID_PARTITION_COUNT));
  }

  /** Returns the 64-bit FNV-1a hash. */
  private static long hashId(String batteryId) {
    long hash = 0xcbf29ce484222325L;
    for (int i = 0; i < batteryId.length(); i++) {
      hash = (hash ^ batteryId.charAt(i)) * 0x100000001b3L;
    }
    return hash;
  }
}
