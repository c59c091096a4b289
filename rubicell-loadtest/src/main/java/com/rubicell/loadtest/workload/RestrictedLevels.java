package com.rubicell.loadtest.workload;

import com.rubicell.client.operator.OperatorInstruction.Point;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.model.dispatch.Restriction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** Keeps a workload feasible under restrictions that last throughout it. */
final class RestrictedLevels {
  private RestrictedLevels() {}

  /** Scales each instruction for one region by the share of its power that is not restricted. */
  static Workload scaleInstructions(Workload workload) {
    Map<String, Double> exportShares =
        computeShares(workload, FleetRow::maxDischargeWatts, Restriction::maxExportWatts);
    Map<String, Double> importShares =
        computeShares(workload, FleetRow::maxChargeWatts, Restriction::maxImportWatts);
    List<ScheduledInstruction> instructions =
        workload.instructions().stream()
            .map(
                row ->
                    row.regionIds().size() != 1
                        ? row
                        : scaleInstruction(
                            row,
                            exportShares.getOrDefault(row.regionIds().getFirst(), 1.0),
                            importShares.getOrDefault(row.regionIds().getFirst(), 1.0)))
            .toList();
    return new Workload(workload.fleet(), instructions, workload.events(), workload.restrictions());
  }

  private static ScheduledInstruction scaleInstruction(
      ScheduledInstruction row, double exportShare, double importShare) {
    Function<Long, Long> scaler = watts -> (long) (watts * (watts > 0 ? exportShare : importShare));
    return new ScheduledInstruction(
        row.offsetMillis(),
        row.instructionId(),
        row.regionIds(),
        scaler.apply(row.powerWatts()),
        row.durationSeconds(),
        row.pricePerMegawattHour(),
        row.profile().stream()
            .map(point -> new Point(point.offsetMillis(), scaler.apply(point.powerWatts())))
            .toList(),
        row.startDelayMillis());
  }

  private static Map<String, Double> computeShares(
      Workload workload,
      ToIntFunction<FleetRow> ratingGetter,
      Function<Restriction, Optional<Integer>> limitGetter) {
    Map<String, Long> ratedByZone =
        workload.fleet().stream()
            .collect(
                Collectors.groupingBy(
                    row -> row.zoneId().orElse(""),
                    Collectors.summingLong(ratingGetter::applyAsInt)));
    Map<String, Double> shareByZone = new HashMap<>();
    Set<String> optedOutIds = new HashSet<>();
    for (ScheduledRestriction scheduled : workload.restrictions()) {
      Restriction restriction = scheduled.restriction();
      optedOutIds.addAll(restriction.batteryIds());
      if (!restriction.zoneId().isEmpty()) {
        shareByZone.put(
            restriction.zoneId(),
            (double) limitGetter.apply(restriction).orElseThrow()
                / ratedByZone.getOrDefault(restriction.zoneId(), 1L));
      }
    }
    return workload.fleet().stream()
        .collect(
            Collectors.groupingBy(
                FleetRow::regionId,
                Collectors.teeing(
                    Collectors.summingDouble(
                        row ->
                            optedOutIds.contains(row.batteryId())
                                ? 0
                                : ratingGetter.applyAsInt(row)
                                    * shareByZone.getOrDefault(row.zoneId().orElse(""), 1.0)),
                    Collectors.summingDouble(ratingGetter::applyAsInt),
                    (allowedWatts, ratedWatts) -> allowedWatts / ratedWatts)));
  }
}
