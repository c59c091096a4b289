package com.rubicell.loadtest.workload;

import com.rubicell.model.csv.FleetRow;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Restriction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Gives a workload's fleet network zones and households, and restricts some of them. */
public final class ZoneGenerator {
  private static final double ZONE_SIZE_EXPONENT = 0.5;
  private static final int LIMITED_ZONE_INTERVAL = 10;
  private static final double OPT_OUT_PROBABILITY = 0.02;

  /** A limited zone may use this share of its batteries' ratings. */
  private static final Range LIMIT_SHARE = new Range(0.2, 0.6);

  /** More than a lease, so that a long enough warm-up has them guaranteed from offset 0. */
  private static final int LEAD_MILLIS = 20_000;

  private ZoneGenerator() {}

  /**
   * Divides {@code zoneCount} zones among the regions pro rata to their batteries, at least one
   * each. A region's zones are of skewed size, and each battery is its own household.
   */
  public static Workload assignZones(Workload workload, int zoneCount, long seed) {
    Fields.requireRange("the number of zones", zoneCount, 0, 100_000);
    if (zoneCount == 0) {
      return workload;
    }
    Map<String, Long> sizeByRegion =
        workload.fleet().stream()
            .collect(
                Collectors.groupingBy(FleetRow::regionId, TreeMap::new, Collectors.counting()));
    long extraCount = Math.max(0, zoneCount - sizeByRegion.size());
    Map<String, ZipfDistribution> distributionByRegion = new TreeMap<>();
    long rowCount = 0;
    for (Map.Entry<String, Long> region : sizeByRegion.entrySet()) {
      long firstZone = rowCount * extraCount / workload.fleet().size();
      rowCount += region.getValue();
      distributionByRegion.put(
          region.getKey(),
          new ZipfDistribution(
              (int) (1 + rowCount * extraCount / workload.fleet().size() - firstZone),
              ZONE_SIZE_EXPONENT));
    }
    var random = new SplittableRandom(seed);
    List<FleetRow> rows = new ArrayList<>();
    for (FleetRow row : workload.fleet()) {
      int zone = Objects.requireNonNull(distributionByRegion.get(row.regionId())).drawIndex(random);
      rows.add(
          row.withZoneAndHousehold(
              Optional.of((row.regionId() + "-zone-" + zone).intern()),
              Optional.of("home-" + rows.size())));
    }
    return workload.withFleet(rows);
  }

  /** Limits a tenth of the zones and opts 2% of the batteries out, for the whole workload. */
  public static Workload addRestrictions(Workload workload, long seed) {
    var random = new SplittableRandom(seed).split();
    long endMillis = 1000 * Math.ceilDiv(LEAD_MILLIS + workload.computeEndMillis(), 1000);
    Map<String, long[]> ratedWattsByZone = new LinkedHashMap<>();
    List<Restriction> restrictions = new ArrayList<>();
    for (FleetRow row : workload.fleet()) {
      row.zoneId()
          .filter(zoneId -> !zoneId.isEmpty())
          .ifPresent(
              zoneId -> {
                long[] ratedWatts = ratedWattsByZone.computeIfAbsent(zoneId, _ -> new long[2]);
                ratedWatts[0] += row.maxDischargeWatts();
                ratedWatts[1] += row.maxChargeWatts();
              });
      if (random.nextDouble() < OPT_OUT_PROBABILITY) {
        restrictions.add(
            createRestriction(
                "opt-out-" + row.batteryId(), "", List.of(row.batteryId()), endMillis, 0, 0));
      }
    }
    List<String> zoneIds = new ArrayList<>(ratedWattsByZone.keySet());
    Collections.shuffle(zoneIds, random);
    for (String zoneId : zoneIds.subList(0, Math.ceilDiv(zoneIds.size(), LIMITED_ZONE_INTERVAL))) {
      long[] ratedWatts = Objects.requireNonNull(ratedWattsByZone.get(zoneId));
      double share = random.nextDouble(LIMIT_SHARE.minimum(), LIMIT_SHARE.maximum());
      restrictions.add(
          createRestriction(
              "limit-" + zoneId,
              zoneId,
              List.of(),
              endMillis,
              (int) Math.min(1e9, share * ratedWatts[0]),
              (int) Math.min(1e9, share * ratedWatts[1])));
    }
    return workload.withRestrictions(
        restrictions.stream()
            .map(restriction -> new ScheduledRestriction(-LEAD_MILLIS, restriction))
            .toList());
  }

  private static Restriction createRestriction(
      String restrictionId,
      String zoneId,
      List<String> batteryIds,
      long endMillis,
      int exportWatts,
      int importWatts) {
    return new Restriction(
        restrictionId,
        zoneId,
        batteryIds,
        Optional.of(0L),
        endMillis,
        Optional.of(exportWatts),
        Optional.of(importWatts),
        Optional.empty());
  }
}
