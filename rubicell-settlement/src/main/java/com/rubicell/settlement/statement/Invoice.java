package com.rubicell.settlement.statement;

import com.rubicell.settlement.statement.Statement.RegionTotals;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The sums of the latest revisions of some periods, by settlement date and region. */
public record Invoice(List<Row> rows, long netPence, long previousPence, long adjustmentPence) {
  /**
   * One region on one date.
   *
   * @param previousPence the sum as of an earlier seal
   * @param adjustmentPence what corrections since that seal add to the periods that it had closed
   */
  public record Row(
      String settlementDate,
      String regionId,
      int periodCount,
      long netPence,
      long previousPence,
      long adjustmentPence) {
    private Row add(Row other) {
      return new Row(
          settlementDate,
          regionId,
          periodCount + other.periodCount,
          Math.addExact(netPence, other.netPence),
          Math.addExact(previousPence, other.previousPence),
          Math.addExact(adjustmentPence, other.adjustmentPence));
    }
  }

  /**
   * The regions of a period's latest revision, and of its latest as of the earlier seal if it had
   * one.
   */
  public record Period(
      String settlementDate, List<RegionTotals> latest, Optional<List<RegionTotals>> previous) {}

  public static Invoice sumPeriods(List<Period> periods) {
    var rowByKey =
        new TreeMap<Row, Row>(
            Comparator.comparing(Row::settlementDate).thenComparing(Row::regionId));
    for (Period period : periods) {
      Map<String, Long> previousByRegion =
          period.previous().orElse(List.of()).stream()
              .collect(Collectors.toMap(RegionTotals::regionId, RegionTotals::netPence));
      for (RegionTotals region : period.latest()) {
        long previousPence = previousByRegion.getOrDefault(region.regionId(), 0L);
        long adjustmentPence =
            period.previous().isPresent()
                ? Math.subtractExact(region.netPence(), previousPence)
                : 0;
        var row =
            new Row(
                period.settlementDate(),
                region.regionId(),
                1,
                region.netPence(),
                previousPence,
                adjustmentPence);
        rowByKey.merge(row, row, Row::add);
      }
    }
    Row total = rowByKey.values().stream().reduce(new Row("", "", 0, 0, 0, 0), Row::add);
    return new Invoice(
        List.copyOf(rowByKey.values()),
        total.netPence(),
        total.previousPence(),
        total.adjustmentPence());
  }
}
