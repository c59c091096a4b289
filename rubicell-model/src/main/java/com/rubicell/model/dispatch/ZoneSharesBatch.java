package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The {@link ZoneShares} of several zones or, if {@code partCount} is above 1, of some batteries of
 * one zone. The parts of a zone take effect together, with the last.
 *
 * @param proposalId distinguishes a zone's parts from those of an incomplete earlier sequence
 */
@Since(7)
public record ZoneSharesBatch(List<ZoneShares> zones, long proposalId, int partIndex, int partCount)
    implements DispatchEntry {
  /** Bounds an entry to 500 KB, at 20 bytes for each battery. */
  static final int MAX_BATTERY_COUNT = 25_000;

  /** A zone's id and lengths take as many bytes as this many batteries. */
  private static final int ZONE_OVERHEAD_COUNT = 5;

  public ZoneSharesBatch {
    Fields.requireRange("partIndex", partIndex, 0, partCount - 1L);
    Fields.requireRange("zones.size", zones.size(), 1, partCount == 1 ? Integer.MAX_VALUE : 1);
  }

  /** Returns entries of bounded size which, in order, journal all of {@code zones}. */
  public static List<ZoneSharesBatch> divideShares(List<ZoneShares> zones, long proposalId) {
    List<ZoneSharesBatch> entries = new ArrayList<>();
    List<List<ZoneShares>> groups = new ArrayList<>();
    int freeCount = 0;
    for (ZoneShares zone : zones) {
      int batteryCount = zone.batteryIndexes().length;
      int partCount = Math.ceilDiv(batteryCount, MAX_BATTERY_COUNT);
      if (partCount > 1) {
        for (int index = 0; index < partCount; index++) {
          entries.add(
              new ZoneSharesBatch(List.of(extractPart(zone, index)), proposalId, index, partCount));
        }
        continue;
      }
      if (batteryCount + ZONE_OVERHEAD_COUNT > freeCount) {
        groups.add(new ArrayList<>());
        freeCount = MAX_BATTERY_COUNT;
      }
      groups.getLast().add(zone);
      freeCount -= batteryCount + ZONE_OVERHEAD_COUNT;
    }
    groups.forEach(group -> entries.add(new ZoneSharesBatch(group, proposalId, 0, 1)));
    return entries;
  }

  /** Returns the shares that {@code parts}, all those of one zone in order, give together. */
  public static ZoneShares joinParts(List<ZoneSharesBatch> parts) {
    List<ZoneShares> pieces = parts.stream().map(part -> part.zones.getFirst()).toList();
    int batteryCount = pieces.stream().mapToInt(piece -> piece.batteryIndexes().length).sum();
    int[] batteryIndexes = new int[batteryCount];
    long[] exportShares = new long[batteryCount];
    long[] importShares = new long[batteryCount];
    int position = 0;
    for (ZoneShares piece : pieces) {
      int length = piece.batteryIndexes().length;
      System.arraycopy(piece.batteryIndexes(), 0, batteryIndexes, position, length);
      System.arraycopy(piece.exportShares(), 0, exportShares, position, length);
      System.arraycopy(piece.importShares(), 0, importShares, position, length);
      position += length;
    }
    ZoneShares first = pieces.getFirst();
    return new ZoneShares(
        first.zoneId(), first.regionIndex(), batteryIndexes, exportShares, importShares);
  }

  /** Returns whether this is the part that follows {@code previous}. */
  public boolean isSuccessorOf(ZoneSharesBatch previous) {
    return proposalId == previous.proposalId
        && partIndex == previous.partIndex + 1
        && zones.getFirst().zoneId().equals(previous.zones.getFirst().zoneId());
  }

  private static ZoneShares extractPart(ZoneShares zone, int partIndex) {
    int start = partIndex * MAX_BATTERY_COUNT;
    int end = Math.min(start + MAX_BATTERY_COUNT, zone.batteryIndexes().length);
    return new ZoneShares(
        zone.zoneId(),
        zone.regionIndex(),
        Arrays.copyOfRange(zone.batteryIndexes(), start, end),
        Arrays.copyOfRange(zone.exportShares(), start, end),
        Arrays.copyOfRange(zone.importShares(), start, end));
  }
}
