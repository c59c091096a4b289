package com.rubicell.dispatch.restriction;

import com.rubicell.dispatch.fleet.BatteryLimits;
import com.rubicell.dispatch.fleet.Direction;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.LimitTiers;
import com.rubicell.dispatch.fleet.Region;
import com.rubicell.dispatch.fleet.ZoneTable;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.ZoneShares;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  private final int regionIndex;
  private final int offsetCount;
  private final IntArrayList offsetByRow = new IntArrayList();
  private final Map<String, Zone> zoneById = new TreeMap<>();
  private final BitSet zoneNumbers = new BitSet();
  private final List<Target> targets = new ArrayList<>();

  /** The distinct spans of {@link #targets}, which are usually far fewer. */
  private final List<Span> spans;

  private final Map<BitSet, BatteryLimits> limitsBySpans = new LinkedHashMap<>();

  /**
   * The batteries of a restricted zone in this region.
   *
   * @param shares null until the leader has journaled them, which it does before any guarantee
   */
  record Zone(
      String zoneId,
      List<StoredRestriction> restrictions,
      int[] rows,
      int[] offsets,
      int[] batteryIndexes,
      @Nullable ZoneShares shares) {}

  /** One restriction, with {@code zone} if it names one. */
  private record Target(RestrictionLedger.Node node, int[] rows, @Nullable Zone zone) {
    Span getSpan() {
      return new Span(
          Math.min(node.stored.startMillis(), node.stored.endMillis()), node.stored.endMillis());
    }
  }

  RegionRestrictions(RestrictionLedger ledger, Fleet fleet, int regionIndex) {
    this.regionIndex = regionIndex;
    Region region = fleet.getRegion(regionIndex);
    offsetCount = region.getOffsetCount();
    Map<String, IntArrayList> rowsByZoneId = new LinkedHashMap<>();
    Map<RestrictionLedger.Node, IntArrayList> rowsByNode = new LinkedHashMap<>();
    ZoneTable zones = fleet.getZones();
    var restrictedZoneNumbers = new BitSet();
    for (int offset = 0; offset < offsetCount; offset++) {
      if (region.getVacatedOffsets().get(offset)) {
        continue;
      }
      int batteryIndex = fleet.getBatteryIndex(regionIndex, offset);
      int zoneNumber = zones.getNumber(batteryIndex);
      if (!zoneNumbers.get(zoneNumber)) {
        zoneNumbers.set(zoneNumber);
        restrictedZoneNumbers.set(
            zoneNumber, !ledger.getZoneNodes(zones.getZoneId(batteryIndex)).isEmpty());
      }
      int row = offsetByRow.size();
      if (restrictedZoneNumbers.get(zoneNumber)) {
        rowsByZoneId
            .computeIfAbsent(zones.getZoneId(batteryIndex), _ -> new IntArrayList())
            .add(row);
      }
      List<RestrictionLedger.Node> nodes = ledger.getBatteryNodes(batteryIndex);
      if (restrictedZoneNumbers.get(zoneNumber) || !nodes.isEmpty()) {
        nodes.forEach(node -> rowsByNode.computeIfAbsent(node, _ -> new IntArrayList(1)).add(row));
        offsetByRow.add(offset);
      }
    }
    rowsByNode.forEach((node, rows) -> targets.add(new Target(node, rows.toIntArray(), null)));
    rowsByZoneId.forEach((zoneId, rows) -> addZone(ledger, fleet, zoneId, rows));
    spans =
        targets.stream()
            .map(Target::getSpan)
            .filter(span -> !span.isEmpty())
            .distinct()
            .sorted(Comparator.comparingLong(Span::startMillis))
            .toList();
  }

  private void addZone(RestrictionLedger ledger, Fleet fleet, String zoneId, IntArrayList rows) {
    rows.sort(
        (a, b) ->
            Integer.compare(
                fleet.getBatteryIndex(regionIndex, offsetByRow.getInt(a)),
                fleet.getBatteryIndex(regionIndex, offsetByRow.getInt(b))));
    int[] offsets = rows.intStream().map(offsetByRow::getInt).toArray();
    var zone =
        new Zone(
            zoneId,
            ledger.getZoneNodes(zoneId).stream().map(node -> node.stored).toList(),
            rows.toIntArray(),
            offsets,
            Arrays.stream(offsets)
                .map(offset -> fleet.getBatteryIndex(regionIndex, offset))
                .toArray(),
            ledger.findShares(zoneId).orElse(null));
    zoneById.put(zoneId, zone);
    ledger.getZoneNodes(zoneId).forEach(node -> targets.add(new Target(node, zone.rows(), zone)));
  }

  int getOffsetCount() {
    return offsetCount;
  }

  /** Returns whether any of the region's batteries is in the zone, restricted or not. */
  boolean hasZone(int zoneNumber) {
    return zoneNumbers.get(zoneNumber);
  }

  /** Returns the zones that have a power limit after {@code timeMillis}. */
  List<Zone> listLimitedZones(long timeMillis) {
    return zoneById.values().stream()
        .filter(
            zone ->
                zone.restrictions().stream()
                    .anyMatch(
                        stored ->
                            stored.endMillis() > timeMillis
                                && stored.restriction().hasPowerLimit()))
        .toList();
  }

  public Stream<StoredRestriction> streamRestrictions() {
    return targets.stream().map(target -> target.node().stored);
  }

  /** Returns the first start of a restriction after {@code timeMillis}. */
  OptionalLong findNextStart(long timeMillis) {
    return spans.stream()
        .mapToLong(Span::startMillis)
        .filter(start -> start > timeMillis)
        .findFirst();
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

  /**
   * Returns the indexes of the {@link #spans} that overlap {@code window} after {@code timeMillis}.
   */
  private BitSet findOverlaps(Span window, long timeMillis) {
    var overlaps = new BitSet();
    long startMillis = Math.max(timeMillis, window.startMillis());
    for (int i = 0;
        i < spans.size() && Math.max(startMillis, spans.get(i).startMillis()) < window.endMillis();
        i++) {
      if (startMillis < spans.get(i).endMillis()) {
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
      Set<Span> selected =
          overlaps.stream()
              .mapToObj(spans::get)
              .collect(Collectors.toCollection(LinkedHashSet::new));
      limits = computeLimits(selected::contains, /* usesShares= */ true);
    }
    limitsBySpans.put(overlaps, limits);
    if (limitsBySpans.size() > MAX_CACHED_COUNT) {
      limitsBySpans.remove(limitsBySpans.keySet().iterator().next());
    }
    return limits;
  }

  /** Returns the limits during {@code span}, as if no zone had a power limit. */
  BatteryLimits computeBatteryLimits(Span span) {
    return computeLimits(
        other -> other.startMillis() < span.endMillis() && span.startMillis() < other.endMillis(),
        /* usesShares= */ false);
  }

  /** Returns the share of each of the zone's batteries. */
  long[] listShares(Zone zone, Direction direction) {
    long[] result = new long[zone.rows().length];
    ZoneShares shares = zone.shares();
    if (shares != null && shares.regionIndex() == regionIndex) {
      long[] values = direction == Direction.EXPORT ? shares.exportShares() : shares.importShares();
      for (int i = 0, position = 0; i < result.length && position < values.length; ) {
        int order = Integer.compare(zone.batteryIndexes()[i], shares.batteryIndexes()[position]);
        result[i] = order == 0 ? values[position] : 0;
        i += order <= 0 ? 1 : 0;
        position += order >= 0 ? 1 : 0;
      }
    }
    return result;
  }

  private BatteryLimits computeLimits(Predicate<Span> filter, boolean usesShares) {
    int rowCount = offsetByRow.size();
    var limits =
        new BatteryLimits(
            offsetByRow.toIntArray(),
            new int[rowCount],
            new int[rowCount],
            new int[rowCount],
            new BitSet());
    Arrays.fill(limits.exportWatts(), BatteryLimits.UNLIMITED);
    Arrays.fill(limits.importWatts(), BatteryLimits.UNLIMITED);
    for (Target target : targets) {
      if (!target.getSpan().isEmpty() && filter.test(target.getSpan())) {
        applyTarget(limits, target, usesShares);
      }
    }
    return limits;
  }

  private void applyTarget(BatteryLimits limits, Target target, boolean usesShares) {
    Restriction restriction = target.node().stored.restriction();
    Zone zone = target.zone();
    for (Direction direction : Direction.values()) {
      int limitWatts = target.node().stored.getLimitWatts(direction);
      if (limitWatts == BatteryLimits.UNLIMITED
          || (zone != null && (!usesShares || zone.shares() == null))) {
        continue;
      }
      int[] watts = limits.getWatts(direction);
      long[] shares = zone == null ? new long[0] : listShares(zone, direction);
      for (int i = 0; i < target.rows().length; i++) {
        int row = target.rows()[i];
        watts[row] =
            Math.min(
                watts[row],
                zone == null ? limitWatts : ZoneShares.computeWatts(shares[i], limitWatts));
      }
    }
    for (int row : target.rows()) {
      limits.reserveWattHours()[row] =
          Math.max(limits.reserveWattHours()[row], restriction.reserveWattHours().orElse(0));
      if (restriction.isOptOut()) {
        limits.releasedOffsets().set(offsetByRow.getInt(row));
      }
    }
  }
}
