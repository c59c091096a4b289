package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.LimitTiers;
import com.rubicell.dispatch.fleet.ZoneMembers;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.ZoneShares;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The restrictions that name one region's batteries, until one of them or the region changes. A
 * <em>row</em> is one restricted battery.
 */
public final class RegionRestrictions {
  /**
   * A battery's profile may end this much later than journal time says, because of its link and its
   * clock.
   */
  static final long TIMING_MARGIN_MILLIS = 1_000;

  /** Enough for the present, a split's duration, and the region's bookings. */
  private static final int MAX_CACHED_COUNT = 10;

  /** Each tier adds rows to a projection. */
  private static final int MAX_TIER_COUNT = 6;

  /** Deriving one restriction or zone takes as long as deriving this many rows. */
  private static final int ROWS_PER_TARGET = 8;

  private final int regionIndex;
  private final long changeCount;

  /** In ascending order. */
  private final int[] offsetByRow;

  /** The row of each restricted offset, and -1 for any other. */
  private final int[] rowByOffset;

  private final List<BatteryTarget> batteryTargets = new ArrayList<>();
  private final List<ZoneTarget> zoneTargets = new ArrayList<>();

  /** The distinct spans of the restrictions, which are usually far fewer, in no specified order. */
  private final long[] startMillisBySpan;

  private final long[] endMillisBySpan;

  private final Map<BitSet, BatteryLimits> limitsBySpans = new LinkedHashMap<>();

  /** The last end of a power limit whose zone has no shares. */
  private long unsharedEndMillis;

  private int restrictionCount;
  private long computedRowCount;

  /**
   * The batteries of a restricted zone in this region. It is immutable.
   *
   * @param limitEndMillis the last end of a power limit, or 0
   * @param shares null until the leader has journaled them, which it does before any guarantee
   */
  record Zone(
      String zoneId,
      List<StoredRestriction> restrictions,
      long limitEndMillis,
      int[] offsets,
      int[] batteryIndexes,
      @Nullable ZoneShares shares) {

    /** Returns the share of each battery, if the zone is in the region {@code regionIndex}. */
    long[] listShares(int regionIndex, Direction direction) {
      long[] result = new long[offsets.length];
      if (shares != null && shares.regionIndex() == regionIndex) {
        long[] values =
            direction == Direction.EXPORT ? shares.exportShares() : shares.importShares();
        for (int i = 0, position = 0; i < result.length && position < values.length; ) {
          int order = Integer.compare(batteryIndexes[i], shares.batteryIndexes()[position]);
          result[i] = order == 0 ? values[position] : 0;
          i += order <= 0 ? 1 : 0;
          position += order >= 0 ? 1 : 0;
        }
      }
      return result;
    }
  }

  private record BatteryTarget(Bounds bounds, int spanIndex, IntArrayList offsets) {}

  /** {@code spanIndexes} has a value for each of the zone's restrictions. */
  private record ZoneTarget(Zone zone, int[] spanIndexes) {}

  /** The tightest values of some restrictions. */
  private record Bounds(int exportWatts, int importWatts, int reserveWattHours, boolean isOptOut) {
    static final Bounds NONE =
        new Bounds(BatteryLimits.UNLIMITED, BatteryLimits.UNLIMITED, 0, false);

    Bounds addRestriction(StoredRestriction stored) {
      return new Bounds(
          Math.min(exportWatts, stored.getLimitWatts(Direction.EXPORT)),
          Math.min(importWatts, stored.getLimitWatts(Direction.IMPORT)),
          Math.max(reserveWattHours, stored.restriction().reserveWattHours().orElse(0)),
          isOptOut || stored.restriction().isOptOut());
    }

    int getWatts(Direction direction) {
      return direction == Direction.EXPORT ? exportWatts : importWatts;
    }
  }

  RegionRestrictions(RestrictionLedger ledger, Fleet fleet, int regionIndex) {
    this.regionIndex = regionIndex;
    RestrictionIndex index = ledger.getIndex();
    changeCount = index.getChangeCount(regionIndex);
    var spanIndexes = new Object2IntLinkedOpenHashMap<Span>();
    var restrictedOffsets = new BitSet();
    BitSet vacatedOffsets = fleet.getRegion(regionIndex).getVacatedOffsets();
    for (var entry : index.getOffsetsByNode(regionIndex).entrySet()) {
      IntArrayList offsets = entry.getValue();
      boolean hasBattery = false;
      for (int i = 0; i < offsets.size(); i++) {
        if (!vacatedOffsets.get(offsets.getInt(i))) {
          restrictedOffsets.set(offsets.getInt(i));
          hasBattery = true;
        }
      }
      if (hasBattery) {
        StoredRestriction stored = entry.getKey().stored;
        batteryTargets.add(
            new BatteryTarget(
                Bounds.NONE.addRestriction(stored), addSpan(spanIndexes, stored), offsets));
      }
    }
    for (ZoneMembers.Group group : fleet.getZoneGroups(regionIndex)) {
      String zoneId = fleet.getZones().getZoneIdByNumber(group.zoneNumber());
      if (!index.getZoneNodes(zoneId).isEmpty()) {
        addZone(ledger, zoneId, group, spanIndexes);
        for (int offset : group.offsets()) {
          restrictedOffsets.set(offset);
        }
      }
    }
    offsetByRow = restrictedOffsets.stream().toArray();
    rowByOffset = new int[restrictedOffsets.length()];
    Arrays.fill(rowByOffset, -1);
    for (int row = 0; row < offsetByRow.length; row++) {
      rowByOffset[offsetByRow[row]] = row;
    }
    startMillisBySpan = spanIndexes.keySet().stream().mapToLong(Span::startMillis).toArray();
    endMillisBySpan = spanIndexes.keySet().stream().mapToLong(Span::endMillis).toArray();
    countComputedRows();
  }

  private void addZone(
      RestrictionLedger ledger,
      String zoneId,
      ZoneMembers.Group group,
      Object2IntMap<Span> spanIndexes) {
    List<StoredRestriction> restrictions = new ArrayList<>(1);
    var indexes = new IntArrayList(1);
    long limitEndMillis = 0;
    for (RestrictionLedger.Node node : ledger.getIndex().getZoneNodes(zoneId)) {
      restrictions.add(node.stored);
      indexes.add(addSpan(spanIndexes, node.stored));
      if (node.stored.restriction().hasPowerLimit()) {
        limitEndMillis = Math.max(limitEndMillis, node.stored.endMillis());
      }
    }
    ZoneShares shares = ledger.getShares().findShares(zoneId).orElse(null);
    if (shares == null) {
      unsharedEndMillis = Math.max(unsharedEndMillis, limitEndMillis);
    }
    zoneTargets.add(
        new ZoneTarget(
            new Zone(
                zoneId,
                restrictions,
                limitEndMillis,
                group.offsets(),
                group.batteryIndexes(),
                shares),
            indexes.toIntArray()));
  }

  /** A restriction that was ended before its start gets a span that overlaps no other. */
  private int addSpan(Object2IntMap<Span> spanIndexes, StoredRestriction stored) {
    restrictionCount++;
    Span span =
        stored.startMillis() < stored.endMillis()
            ? new Span(stored.startMillis(), stored.endMillis())
            : new Span(0, 0);
    return spanIndexes.computeIfAbsent(span, _ -> spanIndexes.size());
  }

  private void countComputedRows() {
    computedRowCount +=
        offsetByRow.length + (long) ROWS_PER_TARGET * (restrictionCount + zoneTargets.size());
  }

  /** Returns the work of this object since the last call, in rows. */
  long takeComputedRowCount() {
    long count = computedRowCount;
    computedRowCount = 0;
    return count;
  }

  /** Returns the {@link RestrictionIndex#getChangeCount} for which it was derived. */
  long getChangeCount() {
    return changeCount;
  }

  /** Returns whether every zone with a power limit after {@code timeMillis} has shares. */
  boolean hasAllShares(long timeMillis) {
    return unsharedEndMillis <= timeMillis;
  }

  /** Returns the zones that have a power limit after {@code timeMillis}. */
  List<Zone> listLimitedZones(long timeMillis) {
    return zoneTargets.stream()
        .map(ZoneTarget::zone)
        .filter(zone -> zone.limitEndMillis() > timeMillis)
        .toList();
  }

  /** Returns the number of distinct spans, with which each window is compared. */
  public int getSpanCount() {
    return startMillisBySpan.length;
  }

  /** Returns the first start of a restriction after {@code timeMillis}, or an infinite time. */
  long findNextStartMillis(long timeMillis) {
    long nextMillis = Span.INFINITE_MILLIS;
    for (long startMillis : startMillisBySpan) {
      if (startMillis > timeMillis) {
        nextMillis = Math.min(nextMillis, startMillis);
      }
    }
    return nextMillis;
  }

  BatteryLimits getSetpointLimits(Span span) {
    return getLimits(new Span(span.startMillis(), span.endMillis() + TIMING_MARGIN_MILLIS));
  }

  BatteryLimits getLimits(Span window) {
    return getLimits(findOverlaps(window, window.startMillis()));
  }

  /**
   * Returns tiers for the parts of {@code windows} from {@code timeMillis} on. The first windows
   * get their own limits, and any beyond {@link #MAX_TIER_COUNT} the tightest of all.
   */
  LimitTiers getTiers(List<Span> windows, long timeMillis) {
    var allOverlaps = new BitSet();
    List<BitSet> overlapsByTier = new ArrayList<>(List.of(new BitSet()));
    for (Span window : windows) {
      BitSet overlaps = findOverlaps(window, timeMillis);
      allOverlaps.or(overlaps);
      if (overlapsByTier.size() < MAX_TIER_COUNT - 1 && !overlapsByTier.contains(overlaps)) {
        overlapsByTier.add(overlaps);
      }
    }
    overlapsByTier.remove(allOverlaps);
    overlapsByTier.add(allOverlaps);
    return new LimitTiers(
        overlapsByTier.stream().map(this::getLimits).toList(),
        window ->
            Math.floorMod(
                overlapsByTier.indexOf(findOverlaps(window, timeMillis)), overlapsByTier.size()));
  }

  /** Returns the indexes of the spans that overlap {@code window} after {@code timeMillis}. */
  private BitSet findOverlaps(Span window, long timeMillis) {
    var overlaps = new BitSet();
    long startMillis = Math.max(timeMillis, window.startMillis());
    for (int i = 0; i < startMillisBySpan.length; i++) {
      if (Math.max(startMillis, startMillisBySpan[i])
          < Math.min(window.endMillis(), endMillisBySpan[i])) {
        overlaps.set(i);
      }
    }
    return overlaps;
  }

  /** Returns the same object for the same {@code overlaps}, for as long as it is in use. */
  private BatteryLimits getLimits(BitSet overlaps) {
    if (overlaps.isEmpty()) {
      return BatteryLimits.NONE;
    }
    BatteryLimits limits = limitsBySpans.remove(overlaps);
    if (limits == null) {
      limits = computeLimits(overlaps, /* usesShares= */ true);
    }
    limitsBySpans.put(overlaps, limits);
    if (limitsBySpans.size() > MAX_CACHED_COUNT) {
      limitsBySpans.remove(limitsBySpans.keySet().iterator().next());
    }
    return limits;
  }

  /** Returns the limits during {@code span}, as if no zone had a power limit. */
  BatteryLimits computeBatteryLimits(Span span) {
    return computeLimits(findOverlaps(span, span.startMillis()), /* usesShares= */ false);
  }

  private BatteryLimits computeLimits(BitSet overlaps, boolean usesShares) {
    countComputedRows();
    int rowCount = offsetByRow.length;
    var limits =
        new BatteryLimits(
            offsetByRow, new int[rowCount], new int[rowCount], new int[rowCount], new BitSet());
    Arrays.fill(limits.exportWatts(), BatteryLimits.UNLIMITED);
    Arrays.fill(limits.importWatts(), BatteryLimits.UNLIMITED);
    for (BatteryTarget target : batteryTargets) {
      if (overlaps.get(target.spanIndex())) {
        for (int i = 0; i < target.offsets().size(); i++) {
          applyBounds(limits, target.offsets().getInt(i), target.bounds());
        }
      }
    }
    for (ZoneTarget target : zoneTargets) {
      Bounds bounds = Bounds.NONE;
      for (int i = 0; i < target.spanIndexes().length; i++) {
        if (overlaps.get(target.spanIndexes()[i])) {
          bounds = bounds.addRestriction(target.zone().restrictions().get(i));
        }
      }
      applyZone(limits, target.zone(), bounds, usesShares);
    }
    return limits;
  }

  private void applyZone(BatteryLimits limits, Zone zone, Bounds bounds, boolean usesShares) {
    for (Direction direction : Direction.values()) {
      int limitWatts = bounds.getWatts(direction);
      if (limitWatts != BatteryLimits.UNLIMITED && usesShares && zone.shares() != null) {
        int[] watts = limits.getWatts(direction);
        long[] shares = zone.listShares(regionIndex, direction);
        for (int i = 0; i < shares.length; i++) {
          int row = rowByOffset[zone.offsets()[i]];
          watts[row] = Math.min(watts[row], ZoneShares.computeWatts(shares[i], limitWatts));
        }
      }
    }
    if (bounds.reserveWattHours() > 0 || bounds.isOptOut()) {
      var batteryBounds =
          new Bounds(
              BatteryLimits.UNLIMITED,
              BatteryLimits.UNLIMITED,
              bounds.reserveWattHours(),
              bounds.isOptOut());
      for (int offset : zone.offsets()) {
        applyBounds(limits, offset, batteryBounds);
      }
    }
  }

  /** {@code offset} may be vacated. */
  private void applyBounds(BatteryLimits limits, int offset, Bounds bounds) {
    int row = offset < rowByOffset.length ? rowByOffset[offset] : -1;
    if (row >= 0) {
      limits.exportWatts()[row] = Math.min(limits.exportWatts()[row], bounds.exportWatts());
      limits.importWatts()[row] = Math.min(limits.importWatts()[row], bounds.importWatts());
      limits.reserveWattHours()[row] =
          Math.max(limits.reserveWattHours()[row], bounds.reserveWattHours());
      if (bounds.isOptOut()) {
        limits.releasedOffsets().set(offset);
      }
    }
  }
}
