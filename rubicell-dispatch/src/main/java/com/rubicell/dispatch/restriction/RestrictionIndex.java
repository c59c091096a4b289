package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.fleet.Battery;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.RegionTable;
import com.rubicell.dispatch.restriction.RestrictionLedger.Node;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds the restrictions of a zone, a battery or a region. Every replica updates it in place, at
 * the cost of the ids that an entry names. It is not replicated state.
 */
final class RestrictionIndex {
  private final Fleet fleet;

  /** Each set is in order of end. */
  private final Map<String, NavigableSet<Node>> nodesByZoneId = new HashMap<>();

  private final Int2ObjectOpenHashMap<List<Node>> nodesByBatteryIndex =
      new Int2ObjectOpenHashMap<>();

  /** The restrictions that name a battery whose enrolment a restore has lost. */
  private final Map<String, List<Node>> nodesByUnknownBatteryId = new TreeMap<>();

  private final RegionTable<RegionEntry> entryByRegion = new RegionTable<>();

  private static final class RegionEntry {
    /** Includes the offsets that batteries have since vacated. */
    private final Map<Node, IntArrayList> offsetsByNode = new LinkedHashMap<>();

    private long changeCount;
    private long additionCount;
  }

  RestrictionIndex(Fleet fleet) {
    this.fleet = fleet;
  }

  /** Returns the zone's restrictions in order of end. */
  NavigableSet<Node> getZoneNodes(String zoneId) {
    return nodesByZoneId.getOrDefault(zoneId, Collections.emptyNavigableSet());
  }

  List<Node> getBatteryNodes(int batteryIndex) {
    return nodesByBatteryIndex.getOrDefault(batteryIndex, List.of());
  }

  /** Returns the region offsets that each restriction of batteries names, or has named. */
  Map<Node, IntArrayList> getOffsetsByNode(int regionIndex) {
    return getEntry(regionIndex).offsetsByNode;
  }

  /** Returns the restrictions of the region's batteries and zones. */
  Stream<Node> streamRegionNodes(int regionIndex) {
    var vacatedOffsets = fleet.getRegion(regionIndex).getVacatedOffsets();
    return Stream.concat(
        getOffsetsByNode(regionIndex).entrySet().stream()
            .filter(
                entry ->
                    vacatedOffsets.isEmpty()
                        || !entry.getValue().intStream().allMatch(vacatedOffsets::get))
            .map(Map.Entry::getKey),
        fleet.getZoneGroups(regionIndex).stream()
            .map(group -> getZoneNodes(fleet.getZones().getZoneIdByNumber(group.zoneNumber())))
            .flatMap(Collection::stream));
  }

  /** Counts the changes of the region's restrictions, of their shares and of their batteries. */
  long getChangeCount(int regionIndex) {
    return getEntry(regionIndex).changeCount;
  }

  long getAdditionCount(int regionIndex) {
    return getEntry(regionIndex).additionCount;
  }

  void addNode(Node node) {
    String zoneId = node.stored.restriction().zoneId();
    if (!zoneId.isEmpty()) {
      nodesByZoneId.computeIfAbsent(zoneId, _ -> new TreeSet<>(Node.END_ORDER)).add(node);
    }
    node.stored.restriction().batteryIds().forEach(batteryId -> addBatteryNode(batteryId, node));
    for (int regionIndex : listRegionIndexes(node)) {
      getEntry(regionIndex).changeCount++;
      getEntry(regionIndex).additionCount++;
    }
  }

  /** Gives the restriction of {@code node} an earlier end. */
  void endNode(Node node, long endMillis) {
    NavigableSet<Node> zoneNodes = nodesByZoneId.get(node.stored.restriction().zoneId());
    if (zoneNodes != null) {
      zoneNodes.remove(node);
    }
    node.stored = node.stored.withEnd(endMillis);
    if (zoneNodes != null) {
      zoneNodes.add(node);
    }
    markChanged(listRegionIndexes(node));
  }

  void removeNode(Node node) {
    String zoneId = node.stored.restriction().zoneId();
    NavigableSet<Node> zoneNodes = nodesByZoneId.get(zoneId);
    if (zoneNodes != null && zoneNodes.remove(node) && zoneNodes.isEmpty()) {
      nodesByZoneId.remove(zoneId);
    }
    for (String batteryId : node.stored.restriction().batteryIds()) {
      int batteryIndex = fleet.findBatteryIndex(batteryId);
      List<Node> nodes = getOrCreateBatteryNodes(batteryId, batteryIndex);
      nodes.remove(node);
      if (nodes.isEmpty()) {
        nodesByBatteryIndex.remove(batteryIndex);
        nodesByUnknownBatteryId.remove(batteryId);
      }
    }
    node.regionIndexes.forEach(regionIndex -> getOffsetsByNode(regionIndex).remove(node));
    markChanged(listRegionIndexes(node));
  }

  void markZoneChanged(String zoneId) {
    markChanged(fleet.listZoneRegionIndexes(zoneId));
  }

  void handleZoneChange(int[] batteryIndexes) {
    markChanged(
        Arrays.stream(batteryIndexes).map(i -> fleet.getBattery(i).regionIndex()).toArray());
  }

  /** The former regions of the batteries are unknown, so every region counts as changed. */
  void handleDepartures(int[] batteryIndexes) {
    for (int batteryIndex : batteryIndexes) {
      getBatteryNodes(batteryIndex).forEach(node -> addOffset(batteryIndex, node));
    }
    entryByRegion.listValues().forEach(entry -> entry.changeCount++);
  }

  void handleEnrolment(String batteryId) {
    List<Node> nodes = nodesByUnknownBatteryId.remove(batteryId);
    if (nodes != null) {
      nodes.forEach(node -> addBatteryNode(batteryId, node));
      getEntry(fleet.getBattery(fleet.findBatteryIndex(batteryId)).regionIndex()).changeCount++;
    }
  }

  private void addBatteryNode(String batteryId, Node node) {
    int batteryIndex = fleet.findBatteryIndex(batteryId);
    getOrCreateBatteryNodes(batteryId, batteryIndex).add(node);
    if (batteryIndex >= 0) {
      addOffset(batteryIndex, node);
    }
  }

  private void addOffset(int batteryIndex, Node node) {
    Battery battery = fleet.getBattery(batteryIndex);
    IntArrayList offsets =
        getOffsetsByNode(battery.regionIndex()).computeIfAbsent(node, _ -> new IntArrayList(1));
    if (offsets.isEmpty()) {
      node.regionIndexes.add(battery.regionIndex());
    }
    offsets.add(battery.regionOffset());
  }

  private List<Node> getOrCreateBatteryNodes(String batteryId, int batteryIndex) {
    return batteryIndex < 0
        ? nodesByUnknownBatteryId.computeIfAbsent(batteryId, _ -> new ArrayList<>(1))
        : nodesByBatteryIndex.computeIfAbsent(batteryIndex, _ -> new ArrayList<>(1));
  }

  private int[] listRegionIndexes(Node node) {
    String zoneId = node.stored.restriction().zoneId();
    return zoneId.isEmpty() ? node.regionIndexes.toIntArray() : fleet.listZoneRegionIndexes(zoneId);
  }

  private void markChanged(int[] regionIndexes) {
    for (int regionIndex : regionIndexes) {
      getEntry(regionIndex).changeCount++;
    }
  }

  private RegionEntry getEntry(int regionIndex) {
    return entryByRegion.computeIfAbsent(regionIndex, _ -> new RegionEntry());
  }
}
