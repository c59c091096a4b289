package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.LimitTiers;
import com.rubicell.dispatch.fleet.RegionTable;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.RestrictionGuarantee;
import com.rubicell.model.dispatch.RestrictionParts;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.ZoneShares;
import com.rubicell.model.dispatch.ZoneSharesBatch;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.protocol.Since;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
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

  /** The restrictions and battery ids that expire before one entry, unless one has more. */
  private static final int MAX_EXPIRY_ID_COUNT = 1_000;

  private static final int GUARANTEE_RESTRICTION_COUNT = 1_000;

  private final Fleet fleet;
  private final NavigableMap<String, Node> nodeById = new TreeMap<>();
  private final NavigableSet<Node> nodesByEnd = new TreeSet<>(Node.END_ORDER);
  private final RestrictionIndex index;
  private final ShareLedger shares;

  /** In journal order. */
  private final ArrayDeque<Node> unguaranteedNodes = new ArrayDeque<>();

  /** Only a leader derives these, on demand. They are not replicated state. */
  private final RegionTable<RegionRestrictions> restrictionsByRegion = new RegionTable<>();

  /** The parts that a leader must still append. */
  private RestrictionParts pendingParts;

  private long byteCount;
  private int reserveCount;

  /** The present value of one restriction, which all indexes share. */
  static final class Node {
    static final Comparator<Node> END_ORDER =
        Comparator.comparingLong((Node node) -> node.stored.endMillis())
            .thenComparing(node -> node.stored.getId());

    /** The regions in which it names, or has named, a battery. */
    final IntArrayList regionIndexes = new IntArrayList(1);

    StoredRestriction stored;

    Node(StoredRestriction stored) {
      this.stored = stored;
    }
  }

  public record Snapshot(
      List<StoredRestriction> restrictions,
      List<ZoneShares> shares,
      RestrictionParts pendingParts,
      @Since(7) List<ZoneSharesBatch> stagedShares) {
    public static final Snapshot EMPTY =
        new Snapshot(List.of(), List.of(), new RestrictionParts(false, List.of()), List.of());
  }

  public RestrictionLedger(Fleet fleet, Snapshot snapshot) {
    this.fleet = fleet;
    index = new RestrictionIndex(fleet);
    shares = new ShareLedger(index::markZoneChanged);
    pendingParts = snapshot.pendingParts();
    snapshot.restrictions().stream()
        .sorted(Comparator.comparingLong(StoredRestriction::index))
        .forEach(this::addNode);
    snapshot.shares().forEach(shares::applyShares);
    snapshot.stagedShares().forEach(shares::applyBatch);
  }

  public Snapshot captureSnapshot() {
    return new Snapshot(
        streamRestrictions("").toList(),
        shares.listShares(),
        pendingParts,
        shares.listStagedParts());
  }

  public boolean isEmpty() {
    return nodeById.isEmpty();
  }

  /** Counts the restrictions that this object has added to a region. It is not replicated state. */
  public long getAdditionCount(int regionIndex) {
    return index.getAdditionCount(regionIndex);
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
      long entryIndex = node.stored.index();
      if (entryIndex != previousIndex
          && entryIndex <= lastIndex
          && count >= GUARANTEE_RESTRICTION_COUNT) {
        indexes.add(previousIndex);
        count = 0;
      }
      previousIndex = entryIndex;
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

  boolean isGuaranteedThrough(long entryIndex) {
    return unguaranteedNodes.isEmpty() || unguaranteedNodes.getFirst().stored.index() > entryIndex;
  }

  public ShareLedger getShares() {
    return shares;
  }

  RestrictionIndex getIndex() {
    return index;
  }

  /** Returns an object that is replaced whenever the region's restrictions may have changed. */
  public RegionRestrictions getRegion(int regionIndex) {
    RegionRestrictions region = restrictionsByRegion.get(regionIndex);
    if (region == null || region.getChangeCount() != index.getChangeCount(regionIndex)) {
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
    long timeMillis = header.timeMillis();
    // Shares that no limit uses may be out of date, and the first ones need not wait for a lease.
    addition.restrictions().stream()
        .map(Restriction::zoneId)
        .distinct()
        .filter(zoneId -> !hasZoneLimitAfter(zoneId, timeMillis))
        .forEach(shares::removeShares);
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
        index.endNode(node, header.timeMillis());
        nodesByEnd.add(node);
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

  /** Call it after batteries have changed zones. */
  public void handleZoneChange(int[] batteryIndexes) {
    index.handleZoneChange(batteryIndexes);
  }

  /** Call it after batteries have left their regions. */
  public void handleDepartures(int[] batteryIndexes) {
    index.handleDepartures(batteryIndexes);
  }

  /** Call it after the batteries were enrolled. */
  public void handleEnrolment(Enrolment enrolment) {
    enrolment.batteries().forEach(battery -> index.handleEnrolment(battery.batteryId()));
  }

  /** Call it before each entry. */
  public void advanceTime(long timeMillis) {
    int idCount = 0;
    while (idCount < MAX_EXPIRY_ID_COUNT
        && !nodesByEnd.isEmpty()
        && nodesByEnd.first().stored.endMillis() <= timeMillis - RETENTION_MILLIS) {
      Node node = nodesByEnd.first();
      idCount += 1 + node.stored.restriction().batteryIds().size();
      removeNode(node);
    }
  }

  private boolean hasZoneLimitAfter(String zoneId, long timeMillis) {
    for (Node node : index.getZoneNodes(zoneId).reversed()) {
      if (node.stored.endMillis() <= timeMillis || node.stored.restriction().hasPowerLimit()) {
        return node.stored.endMillis() > timeMillis;
      }
    }
    return false;
  }

  private void addNode(StoredRestriction stored) {
    var node = new Node(stored);
    Restriction restriction = stored.restriction();
    nodeById.put(stored.getId(), node);
    nodesByEnd.add(node);
    if (!stored.isGuaranteed()) {
      unguaranteedNodes.add(node);
    }
    index.addNode(node);
    byteCount += computeByteCount(stored.caller(), restriction);
    reserveCount += restriction.reserveWattHours().isPresent() ? 1 : 0;
  }

  private void removeNode(Node node) {
    Restriction restriction = node.stored.restriction();
    nodeById.remove(restriction.restrictionId());
    nodesByEnd.remove(node);
    if (!node.stored.isGuaranteed()) {
      unguaranteedNodes.remove(node);
    }
    index.removeNode(node);
    if (index.getZoneNodes(restriction.zoneId()).isEmpty()) {
      shares.removeShares(restriction.zoneId());
    }
    byteCount -= computeByteCount(node.stored.caller(), restriction);
    reserveCount -= restriction.reserveWattHours().isPresent() ? 1 : 0;
  }
}
