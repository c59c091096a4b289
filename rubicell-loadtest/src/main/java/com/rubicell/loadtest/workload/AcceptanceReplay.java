package com.rubicell.loadtest.workload;

import com.rubicell.client.operator.OperatorInstruction.Point;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.settlement.market.AcceptanceCsv;
import com.rubicell.settlement.market.AcceptanceCsv.Acceptance;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Turns a slice of GB bid-offer acceptances into a workload. Each unit becomes a region whose
 * batteries are rated for twice its highest level.
 *
 * @param from the issue time that becomes offset 0
 * @param speed the number of recorded seconds in each replayed second
 */
public record AcceptanceReplay(Instant from, int speed, int durationSeconds, int batteriesPerUnit) {
  private static final BigDecimal PRICE = new BigDecimal("50.00000");
  private static final int MIN_RATING_WATTS = 5_000;
  private static final int CAPACITY_HOURS = 2;
  private static final int ROUND_TRIP_MILLIS = 60;

  public AcceptanceReplay {
    Fields.requireRange("speed", speed, 1, 1_000);
    Fields.requireRange("batteries per unit", batteriesPerUnit, 1, 100_000);
  }

  public Workload createWorkload(List<Acceptance> acceptances) {
    List<ScheduledInstruction> instructions = new ArrayList<>();
    Map<String, Long> peakWattsByRegion = new TreeMap<>();
    for (Acceptance acceptance : acceptances) {
      long offsetMillis = toOffsetMillis(acceptance.issuedSecond());
      if (offsetMillis >= 0 && offsetMillis < durationSeconds * 1_000L) {
        addInstructions(acceptance, instructions);
        acceptance
            .profile()
            .forEach(
                point ->
                    peakWattsByRegion.merge(
                        acceptance.regionId(), Math.abs(point.watts()), Math::max));
      }
    }
    if (instructions.isEmpty()) {
      throw new IllegalArgumentException(
          "no acceptance was issued between "
              + from
              + " and "
              + from.plusSeconds((long) speed * durationSeconds));
    }
    List<FleetRow> fleet = new ArrayList<>();
    peakWattsByRegion.forEach(
        (regionId, peakWatts) -> {
          int watts = Math.toIntExact(Math.max(MIN_RATING_WATTS, 2 * peakWatts / batteriesPerUnit));
          for (int index = 0; index < batteriesPerUnit; index++) {
            fleet.add(
                new FleetRow(
                    regionId + "-" + index,
                    regionId,
                    watts,
                    watts,
                    Math.multiplyExact(watts, CAPACITY_HOURS),
                    watts,
                    ROUND_TRIP_MILLIS,
                    Optional.empty()));
          }
        });
    return new Workload(fleet, instructions, List.of());
  }

  /**
   * A profile with too many points becomes several instructions, each starting where the last ends.
   */
  private void addInstructions(Acceptance acceptance, List<ScheduledInstruction> instructions) {
    List<AcceptanceCsv.Point> points = acceptance.profile();
    long issuedMillis = toOffsetMillis(acceptance.issuedSecond());
    for (int first = 0;
        first < points.size() - 1;
        first += InstructionRequest.MAX_POINT_COUNT - 1) {
      long startMillis = toOffsetMillis(points.get(first).second());
      List<Point> profile =
          points.stream()
              .skip(first)
              .limit(InstructionRequest.MAX_POINT_COUNT)
              .map(
                  point ->
                      new Point(
                          (int) (toOffsetMillis(point.second()) - startMillis), point.watts()))
              .toList();
      if (profile.getLast().offsetMillis() > 0) {
        instructions.add(
            new ScheduledInstruction(
                issuedMillis,
                acceptance.instructionId() + "-" + first,
                List.of(acceptance.regionId()),
                profile.getFirst().powerWatts(),
                Math.ceilDiv(profile.getLast().offsetMillis(), 1_000),
                PRICE,
                profile,
                (int) Math.max(0, startMillis - issuedMillis)));
      }
    }
  }

  private long toOffsetMillis(long second) {
    return (second - from.getEpochSecond()) * 1_000 / speed;
  }
}
