package com.rubicell.loadtest.workload;

import com.rubicell.model.csv.FleetRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The fleet of a named workload: five products in regions of skewed size. */
record GeneratedFleet(List<FleetRow> rows, List<String> regionIds) {
  /** A workload that asks for most of a region's power counts only links up to this round trip. */
  static final int MAX_SHORT_ROUND_TRIP_MILLIS = 150;

  private static final int MIN_MEAN_REGION_SIZE = 50;
  private static final double REGION_SIZE_EXPONENT = 0.7;
  private static final double SLOW_LINK_PROBABILITY = 0.015;

  private record Product(int chargeWatts, int dischargeWatts, int capacityWattHours) {}

  private static final List<Product> PRODUCTS =
      List.of(
          new Product(2_600, 2_600, 5_200),
          new Product(3_000, 3_680, 8_200),
          new Product(3_680, 3_680, 9_500),
          new Product(5_000, 5_000, 13_500),
          new Product(5_000, 7_000, 16_000));

  static GeneratedFleet generateFleet(
      int batteryCount,
      int maxRegionCount,
      ToIntFunction<RandomGenerator> roundTripDistribution,
      RandomGenerator random) {
    int regionCount = Math.clamp(batteryCount / MIN_MEAN_REGION_SIZE, 1, maxRegionCount);
    var regionDistribution = new ZipfDistribution(regionCount, REGION_SIZE_EXPONENT);
    List<String> regionIds =
        IntStream.range(0, regionCount).mapToObj(region -> "region-" + region).toList();
    int uniformRowCount = regionCount * MIN_MEAN_REGION_SIZE / 2;
    List<FleetRow> rows = new ArrayList<>(batteryCount);
    for (int row = 0; row < batteryCount; row++) {
      // The first rows give every region a minimum size.
      int region =
          row < uniformRowCount
              ? row * 2 / MIN_MEAN_REGION_SIZE
              : regionDistribution.drawIndex(random);
      Product product = PRODUCTS.get(random.nextInt(PRODUCTS.size()));
      rows.add(
          new FleetRow(
              "battery-" + row,
              regionIds.get(region),
              product.chargeWatts(),
              product.dischargeWatts(),
              product.capacityWattHours(),
              (int) (product.capacityWattHours() * random.nextDouble(0.25, 0.75)),
              roundTripDistribution.applyAsInt(random),
              Optional.empty()));
    }
    return new GeneratedFleet(rows, regionIds);
  }

  /** Draws 20 to 150 ms, and up to 1.5 s for 1.5% of the links. */
  static int drawClampedRoundTripMillis(RandomGenerator random) {
    return random.nextDouble() < SLOW_LINK_PROBABILITY
        ? (int) (150 * Math.pow(10, random.nextDouble()))
        : (int) Math.clamp(60 * Math.exp(0.5 * random.nextGaussian()), 20, 150);
  }

  /** Draws a median of 50 ms, with 7% over 150 ms and 3% over 200 ms. */
  static int drawLogNormalRoundTripMillis(RandomGenerator random) {
    return Math.clamp(Math.round(50 * Math.exp(0.742 * random.nextGaussian())), 1, 1_500);
  }

  /**
   * Returns the sum of {@code wattsGetter} over each region, in the order of {@link #regionIds}.
   */
  long[] sumRegionWatts(ToLongFunction<FleetRow> wattsGetter, int maxRoundTripMillis) {
    Map<String, Long> wattsByRegion =
        rows.stream()
            .filter(row -> row.linkRoundTripMillis() <= maxRoundTripMillis)
            .collect(
                Collectors.groupingBy(FleetRow::regionId, Collectors.summingLong(wattsGetter)));
    return regionIds.stream()
        .mapToLong(regionId -> wattsByRegion.getOrDefault(regionId, 0L))
        .toArray();
  }
}
