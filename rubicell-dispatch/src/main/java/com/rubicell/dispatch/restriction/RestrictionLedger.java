package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.LimitTiers;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.RestrictionGuarantee;
import com.rubicell.model.dispatch.RestrictionParts;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.ZoneShares;
import com.rubicell.protocol.RecordCodec;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The committed restrictions and zone shares, and what they allow each region's batteries. */
public final class RestrictionLedger {
  /** An ended restriction is kept this long, so that a repeated request has the same answer. */
  private static final long RETENTION_MILLIS = 24 * 3_600_000L;

  private static final int MAX_EXPIRY_COUNT_PER_ENTRY = 500;
  private static final int GUARANTEE_RESTRICTION_COUNT = 1_000;

  private final Fleet fleet;
  private final NavigableMap<String, Node> nodeById = new TreeMap<>();
  private final NavigableSet<Node> nodesByEnd =
      new TreeSet<>(
          Comparator.comparingLong((Node node) -> node.stored.endMillis())
              .thenComparing(node -> node.stored.getId()));
  private final Map<String, List<Node>> nodesByZoneId = new TreeMap<>();
  private final Int2ObjectOpenHashMap<List<Node>> nodesByBatteryIndex =
      new Int2ObjectOpenHashMap<>();

  /**
   * Includes the keys of {@link #nodesByBatteryIndex}. It saves a cache miss for each other one.
   */
  private final BitSet namedBatteries = new BitSet();

  /** The restrictions that name a battery whose enrolment a restore has lost. */
  private final Map<String, List<Node>> nodesByUnknownBatteryId = new TreeMap<>();

  /** In journal order. */
  private final ArrayDeque<Node> unguaranteedNodes = new ArrayDeque<>();

  private final Map<String, ZoneShares> sharesByZoneId = new TreeMap<>();

  /** Derived on demand. It is not replicated state. */
  private final Map<Integer, RegionRestrictions> restrictionsByRegion = new TreeMap<>();

  /** The parts that a leader must still append. */
  private RestrictionParts pendingParts;

  private long byteCount;
  private long additionCount;
  private int reserveCount;
  private int nextRegionIndex;

  /** The present value of one restriction, which all indexes share. */
  static final class Node {
    StoredRestriction stored;

    Node(StoredRestriction stored) {
      this.stored = stored;
    }
  }

  public record Snapshot(
      List<StoredRestriction> restrictions,
      List<ZoneShares> shares,
      RestrictionParts pendingParts) {
    public static final Snapshot EMPTY =
        new Snapshot(List.of(), List.of(), new RestrictionParts(false, List.of()));
  }

  public RestrictionLedger(Fleet fleet, Snapshot snapshot) {
    this.fleet = fleet;
    pendingParts = snapshot.pendingParts();
    snapshot.restrictions().stream()
        .sorted(Comparator.comparingLong(StoredRestriction::index))
        .forEach(this::addNode);
    snapshot.shares().forEach(this::applyShares);
  }

  public Snapshot captureSnapshot() {
    return new Snapshot(
        streamRestrictions("").toList(), List.copyOf(sharesByZoneId.values()), pendingParts);
  }

  public boolean isEmpty() {
    return nodeById.isEmpty();
  }

  /** Counts the additions that this object has applied. It is not replicated state. */
  public long getAdditionCount() {
    return additionCount;
  }

  /** Returns whether a retained restriction has a reserve. */
  boolean hasReserve() {
    return reserveCount > 0;
  }

  /** Returns the encoded size of the retained restrictions. */
  long getByteCount() {
    return byteCount;
  }

  static int computeByteCount(String caller, Restriction restriction) {
    return RecordCodec.of(StoredRestriction.class)
        .computeSize(new StoredRestriction(restriction, caller, 0, 0, 0, 0, 0));
  }

  public Optional<StoredRestriction> findRestriction(String restrictionId) {
    return Optional.ofNullable(nodeById.get(restrictionId)).map(node -> node.stored);
  }

  /** Returns the retained restrictions whose ids follow {@code afterId}, in order. */
  public Stream<StoredRestriction> streamRestrictions(String afterId) {
    return nodeById.tailMap(afterId, false).values().stream().map(node -> node.stored);
  }

  /** Returns nothing while parts are pending, so that the regions are verified once. */
  Optional<Long> findLastUnguaranteedIndex() {
    return Optional.ofNullable(unguaranteedNodes.peekLast())
        .filter(_ -> !hasPendingParts())
        .map(node -> node.stored.index());
  }

  /**
   * Returns the additions before {@code lastIndex} that need a guarantee of their own, so that none
   * covers many more than {@link #GUARANTEE_RESTRICTION_COUNT} restrictions.
   */
  List<Long> listIntermediateIndexes(long lastIndex) {
    List<Long> indexes = new ArrayList<>();
    long previousIndex = 0;
    int count = 0;
    for (Node node : unguaranteedNodes) {
      long index = node.stored.index();
      if (index != previousIndex && index <= lastIndex && count >= GUARANTEE_RESTRICTION_COUNT) {
        indexes.add(previousIndex);
        count = 0;
      }
      previousIndex = index;
      count++;
    }
    return indexes;
  }

  public boolean hasPendingParts() {
    return !pendingParts.payloads().isEmpty();
  }

  public RestrictionParts getPendingParts() {
    return pendingParts;
  }

  public DispatchEntry decodeNextPart() {
    return pendingParts.decodePart(0);
  }

  public void applyParts(RestrictionParts parts) {
    pendingParts = parts;
  }

  /** Call it with the payload of each addition and end. */
  public void removePendingPart(byte[] payload) {
    pendingParts =
        new RestrictionParts(
            pendingParts.isEnd(),
            pendingParts.payloads().stream()
                .filter(part -> !Arrays.equals(part, payload))
                .toList());
  }

  boolean isGuaranteedThrough(long index) {
    return unguaranteedNodes.isEmpty() || unguaranteedNodes.getFirst().stored.index() > index;
  }

  Optional<ZoneShares> findShares(String zoneId) {
    return Optional.ofNullable(sharesByZoneId.get(zoneId));
  }

  List<Node> getZoneNodes(String zoneId) {
    return nodesByZoneId.getOrDefault(zoneId, List.of());
  }

  List<Node> getBatteryNodes(int batteryIndex) {
    return namedBatteries.get(batteryIndex)
        ? nodesByBatteryIndex.getOrDefault(batteryIndex, List.of())
        : List.of();
  }

  /** Returns an object that is replaced whenever the region's restrictions may have changed. */
  public RegionRestrictions getRegion(int regionIndex) {
    RegionRestrictions region = restrictionsByRegion.get(regionIndex);
    if (region == null
        || region.getOffsetCount() != fleet.getRegion(regionIndex).getOffsetCount()) {
      region = new RegionRestrictions(this, fleet, regionIndex);
      restrictionsByRegion.put(regionIndex, region);
    }
    return region;
  }

  /** Returns the limits of setpoints that may be followed during {@code span}. */
  public BatteryLimits getSetpointLimits(int regionIndex, Span span) {
    return isEmpty() ? BatteryLimits.NONE : getRegion(regionIndex).getSetpointLimits(span);
  }

  /** Returns the tightest limits during {@code span}. */
  public BatteryLimits getLimits(int regionIndex, Span span) {
    return isEmpty() ? BatteryLimits.NONE : getRegion(regionIndex).getLimits(span);
  }

  /** See {@link RegionRestrictions#getTiers}. */
  public LimitTiers getTiers(int regionIndex, Stream<Span> spans, long timeMillis) {
    return isEmpty()
        ? LimitTiers.NONE
        : getRegion(regionIndex).getTiers(spans.toList(), timeMillis);
  }

  public void applyAddition(EntryHeader header, RestrictionAddition addition) {
    additionCount++;
    long timeMillis = header.timeMillis();
    // Shares that no limit uses may be out of date, and the first ones need not wait for a lease.
    addition.restrictions().stream()
        .map(Restriction::zoneId)
        .distinct()
        .filter(zoneId -> !hasZoneLimitAfter(zoneId, timeMillis))
        .forEach(sharesByZoneId::remove);
    for (Restriction restriction : addition.restrictions()) {
      Optional.ofNullable(nodeById.get(restriction.restrictionId())).ifPresent(this::removeNode);
      addNode(
          new StoredRestriction(
              restriction,
              addition.caller(),
              header.index(),
              restriction.startMillis().orElse(timeMillis),
              restriction.endMillis(),
              0,
              0));
    }
  }

  /** Returns the restrictions that the entry has ended. */
  public List<StoredRestriction> applyEnd(EntryHeader header, RestrictionEnd end) {
    List<StoredRestriction> ended = new ArrayList<>();
    for (String restrictionId : end.restrictionIds()) {
      Node node = nodeById.get(restrictionId);
      if (node != null && node.stored.endMillis() > header.timeMillis()) {
        nodesByEnd.remove(node);
        node.stored = node.stored.withEnd(header.timeMillis());
        nodesByEnd.add(node);
        invalidateRegions(node.stored.restriction());
        ended.add(node.stored);
      }
    }
    return ended;
  }

  /** Returns the restrictions that the entry has guaranteed. */
  public List<StoredRestriction> applyGuarantee(
      EntryHeader header, RestrictionGuarantee guarantee) {
    List<StoredRestriction> guaranteed = new ArrayList<>();
    while (!unguaranteedNodes.isEmpty()
        && unguaranteedNodes.getFirst().stored.index() <= guarantee.lastIndex()) {
      Node node = unguaranteedNodes.removeFirst();
      node.stored = node.stored.withGuarantee(header.index(), guarantee.guaranteedMillis());
      guaranteed.add(node.stored);
    }
    guaranteed.sort(Comparator.comparing(StoredRestriction::getId));
    return guaranteed;
  }

  public void applyShares(ZoneShares shares) {
    sharesByZoneId.put(shares.zoneId(), shares);
    invalidateZone(shares.zoneId());
  }

  /** Call it after batteries have changed zones. */
  public void handleZoneChange(int[] batteryIndexes) {
    Arrays.stream(batteryIndexes).forEach(this::invalidateRegion);
  }

  /** Call it after batteries have left their regions. */
  public void handleDepartures() {
    restrictionsByRegion.clear();
  }

  /** Call it after batteries were enrolled. */
  public void handleEnrolment() {
    Map<String, List<Node>> unknownNodes = new TreeMap<>(nodesByUnknownBatteryId);
    nodesByUnknownBatteryId.clear();
    unknownNodes.forEach((batteryId, nodes) -> getOrCreateBatteryNodes(batteryId).addAll(nodes));
  }

  /**
   * Call it before each entry. It also derives one region, so that a new leader's first
   * instructions need not derive them all.
   */
  public void advanceTime(long timeMillis) {
    if (!isEmpty() && fleet.getRegionCount() > 0) {
      nextRegionIndex = (nextRegionIndex + 1) % fleet.getRegionCount();
      getSetpointLimits(nextRegionIndex, new Span(timeMillis, timeMillis));
    }
    for (int count = 0;
        count < MAX_EXPIRY_COUNT_PER_ENTRY
            && !nodesByEnd.isEmpty()
            && nodesByEnd.first().stored.endMillis() <= timeMillis - RETENTION_MILLIS;
        count++) {
      removeNode(nodesByEnd.first());
    }
  }

  private boolean hasZoneLimitAfter(String zoneId, long timeMillis) {
    return getZoneNodes(zoneId).stream()
        .map(node -> node.stored)
        .anyMatch(
            stored -> stored.endMillis() > timeMillis && stored.restriction().hasPowerLimit());
  }

  private void addNode(StoredRestriction stored) {
    var node = new Node(stored);
    Restriction restriction = stored.restriction();
    nodeById.put(stored.getId(), node);
    nodesByEnd.add(node);
    if (!stored.isGuaranteed()) {
      unguaranteedNodes.add(node);
    }
    if (!restriction.zoneId().isEmpty()) {
      nodesByZoneId.computeIfAbsent(restriction.zoneId(), _ -> new ArrayList<>()).add(node);
    }
    restriction.batteryIds().forEach(batteryId -> getOrCreateBatteryNodes(batteryId).add(node));
    byteCount += computeByteCount(stored.caller(), restriction);
    reserveCount += restriction.reserveWattHours().isPresent() ? 1 : 0;
    invalidateRegions(restriction);
  }

  private void removeNode(Node node) {
    Restriction restriction = node.stored.restriction();
    nodeById.remove(restriction.restrictionId());
    nodesByEnd.remove(node);
    if (!node.stored.isGuaranteed()) {
      unguaranteedNodes.remove(node);
    }
    List<Node> zoneNodes = nodesByZoneId.get(restriction.zoneId());
    if (zoneNodes != null && zoneNodes.remove(node) && zoneNodes.isEmpty()) {
      nodesByZoneId.remove(restriction.zoneId());
      sharesByZoneId.remove(restriction.zoneId());
    }
    for (String batteryId : restriction.batteryIds()) {
      List<Node> nodes = getOrCreateBatteryNodes(batteryId);
      nodes.remove(node);
      if (nodes.isEmpty()) {
        nodesByBatteryIndex.remove(fleet.findBatteryIndex(batteryId));
        nodesByUnknownBatteryId.remove(batteryId);
      }
    }
    byteCount -= computeByteCount(node.stored.caller(), restriction);
    reserveCount -= restriction.reserveWattHours().isPresent() ? 1 : 0;
    invalidateRegions(restriction);
  }

  private List<Node> getOrCreateBatteryNodes(String batteryId) {
    int index = fleet.findBatteryIndex(batteryId);
    if (index < 0) {
      return nodesByUnknownBatteryId.computeIfAbsent(batteryId, _ -> new ArrayList<>(1));
    }
    namedBatteries.set(index);
    return nodesByBatteryIndex.computeIfAbsent(index, _ -> new ArrayList<>(1));
  }

  private void invalidateRegions(Restriction restriction) {
    if (!restriction.zoneId().isEmpty()) {
      invalidateZone(restriction.zoneId());
    }
    for (int i = 0; i < restriction.batteryIds().size() && !restrictionsByRegion.isEmpty(); i++) {
      invalidateRegion(fleet.findBatteryIndex(restriction.batteryIds().get(i)));
    }
  }

  private void invalidateZone(String zoneId) {
    int number = fleet.getZones().findNumber(zoneId);
    restrictionsByRegion.values().removeIf(region -> region.hasZone(number));
  }

  private void invalidateRegion(int batteryIndex) {
    if (batteryIndex >= 0 && !restrictionsByRegion.isEmpty()) {
      restrictionsByRegion.remove(fleet.getBattery(batteryIndex).regionIndex());
    }
  }
}
