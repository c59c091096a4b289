package com.rubicell.settlement.statement;

import com.rubicell.settlement.ExactSum;
import com.rubicell.settlement.statement.Statement.RegionTotals;
import java.util.ArrayList;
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
    private static Row sumRows(String settlementDate, String regionId, List<Row> rows) {
      return new Row(
          settlementDate,
          regionId,
          rows.size(),
          ExactSum.sumSaturated(rows, Row::netPence),
          ExactSum.sumSaturated(rows, Row::previousPence),
          ExactSum.sumSaturated(rows, Row::adjustmentPence));
    }
  }

  /**
   * The regions of a period's latest revision, and of its latest as of the earlier seal if it had
   * one.
   */
  public record Period(
      String settlementDate, List<RegionTotals> latest, Optional<List<RegionTotals>> previous) {}

  public static Invoice sumPeriods(List<Period> periods) {
    var periodRowsByKey =
        new TreeMap<Row, List<Row>>(
            Comparator.comparing(Row::settlementDate).thenComparing(Row::regionId));
    for (Period period : periods) {
      Map<String, Long> previousByRegion =
          period.previous().orElse(List.of()).stream()
              .collect(Collectors.toMap(RegionTotals::regionId, RegionTotals::netPence));
      for (RegionTotals region : period.latest()) {
        long previousPence = previousByRegion.getOrDefault(region.regionId(), 0L);
        long adjustmentPence =
            period.previous().isPresent()
                ? ExactSum.subtractSaturated(region.netPence(), previousPence)
                : 0;
        var row =
            new Row(
                period.settlementDate(),
                region.regionId(),
                1,
                region.netPence(),
                previousPence,
                adjustmentPence);
        periodRowsByKey.computeIfAbsent(row, _ -> new ArrayList<>()).add(row);
      }
    }
    var rows = new ArrayList<Row>();
    periodRowsByKey.forEach(
        (key, periodRows) ->
            rows.add(Row.sumRows(key.settlementDate(), key.regionId(), periodRows)));
    Row total = Row.sumRows("", "", rows);
    return new Invoice(
        List.copyOf(rows), total.netPence(), total.previousPence(), total.adjustmentPence());
  }
}
