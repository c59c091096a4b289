package com.rubicell.loadtest.workload;

import com.rubicell.loadtest.workload.WorkloadEvent.Outage;
import com.rubicell.model.csv.FleetRow;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A fleet, the instructions sent to it in order of offset, the events that disturb it, and its
 * restrictions in order of offset.
 */
public record Workload(
    List<FleetRow> fleet,
    List<ScheduledInstruction> instructions,
    List<WorkloadEvent> events,
    List<ScheduledRestriction> restrictions) {
  private static final int TRAILING_MILLIS = 2_000;

  /** Creates a workload without restrictions. */
  public Workload(
      List<FleetRow> fleet, List<ScheduledInstruction> instructions, List<WorkloadEvent> events) {
    this(fleet, instructions, events, List.of());
  }

  public Workload withFleet(List<FleetRow> rows) {
    return new Workload(rows, instructions, events, restrictions);
  }

  public Workload withRestrictions(List<ScheduledRestriction> rows) {
    return new Workload(fleet, instructions, events, rows);
  }

  /** Returns the fleet's regions in order of first occurrence. */
  public List<String> listRegionIds() {
    return fleet.stream().map(FleetRow::regionId).distinct().toList();
  }

  /** Returns the offset at which batteries stop measuring: shortly after the last activity. */
  public long computeEndMillis() {
    long lastMillis = instructions.isEmpty() ? 0 : instructions.getLast().offsetMillis();
    for (WorkloadEvent event : events) {
      lastMillis = Math.max(lastMillis, event.offsetMillis() + event.durationMillis());
    }
    return lastMillis + TRAILING_MILLIS;
  }

  /** Returns the events of class {@code type}. */
  public <E extends WorkloadEvent> List<E> listEvents(Class<E> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns a copy with {@code additionalEvents}. */
  public Workload addEvents(List<WorkloadEvent> additionalEvents) {
    return new Workload(
        fleet,
        instructions,
        Stream.concat(events.stream(), additionalEvents.stream()).toList(),
        restrictions);
  }

  /** Returns a copy in which each run of {@code batteriesPerHub} rows shares one hub. */
  public Workload assignHubs(int batteriesPerHub) {
    List<FleetRow> rows =
        IntStream.range(0, fleet.size())
            .mapToObj(
                index -> {
                  FleetRow row = fleet.get(index);
                  return new FleetRow(
                      row.batteryId(),
                      row.regionId(),
                      row.maxChargeWatts(),
                      row.maxDischargeWatts(),
                      row.capacityWattHours(),
                      row.initialChargeWattHours(),
                      row.linkRoundTripMillis(),
                      Optional.of("hub-" + index / batteriesPerHub),
                      row.reserveWattHours(),
                      row.zoneId(),
                      row.householdId());
                })
            .toList();
    return withFleet(rows);
  }

  /** Returns the first fleet row of each connection. Consecutive rows of one hub share one. */
  public int[] listConnectionRows() {
    return IntStream.range(0, fleet.size())
        .filter(
            row ->
                row == 0
                    || fleet.get(row).hubId().isEmpty()
                    || !fleet.get(row).hubId().equals(fleet.get(row - 1).hubId()))
        .toArray();
  }

  /**
   * Returns the fleet rows that {@code outage} affects. Whole connections are selected, evenly
   * spaced, so that every simulator process computes the same set.
   */
  public int[] selectOutageRows(Outage outage) {
    Set<String> regionIds = Set.copyOf(outage.regionIds());
    int[] candidates =
        IntStream.range(0, fleet.size())
            .filter(row -> regionIds.isEmpty() || regionIds.contains(fleet.get(row).regionId()))
            .toArray();
    IntStream.Builder rows = IntStream.builder();
    long selectedCount = 0;
    boolean isSelected = false;
    for (int index = 0;
        index < candidates.length && selectedCount < outage.batteryCount();
        index++) {
      Optional<String> hubId = fleet.get(candidates[index]).hubId();
      if (index == 0
          || hubId.isEmpty()
          || !hubId.equals(fleet.get(candidates[index - 1]).hubId())) {
        isSelected = selectedCount * candidates.length <= (long) index * outage.batteryCount();
      }
      if (isSelected) {
        rows.add(candidates[index]);
        selectedCount++;
      }
    }
    return rows.build().toArray();
  }
}
