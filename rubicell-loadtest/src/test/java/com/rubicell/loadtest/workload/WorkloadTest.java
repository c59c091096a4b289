package com.rubicell.loadtest.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.loadtest.workload.WorkloadEvent.Fault;
import com.rubicell.loadtest.workload.WorkloadEvent.FaultParameters;
import com.rubicell.loadtest.workload.WorkloadEvent.Outage;
import com.rubicell.model.csv.CsvException;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.protocol.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class WorkloadTest {
  private static final GeneratorOptions FULL_SCALE =
      NamedWorkload.STRESS.createOptions(180_000, 2_000, 60, 1);

  @Test
  void eveningInstructsEveryRegionAtOnceWithinItsRestrictions() {
    GeneratorOptions options = NamedWorkload.EVENING.createOptions(20_000, 2_000, 300, 1);
    Workload evening = NamedWorkload.EVENING.generateWorkload(options);
    Workload unrestricted = NamedWorkload.TRACKING.generateWorkload(options);

    assertEquals(330, evening.listRegionIds().size());
    assertEquals(
        330,
        evening.instructions().stream()
            .filter(row -> row.offsetMillis() < 1_000)
            .map(ScheduledInstruction::regionIds)
            .distinct()
            .count());
    assertEquals(
        33,
        evening.restrictions().stream()
            .filter(row -> !row.restriction().zoneId().isEmpty())
            .count());
    // Each region has one zone, which a restriction limits to 20% to 60% of its rating.
    long limitedCount =
        IntStream.range(0, 330)
            .filter(
                i ->
                    Math.abs(evening.instructions().get(i).powerWatts())
                        < 0.61 * Math.abs(unrestricted.instructions().get(i).powerWatts()))
            .count();
    assertEquals(33, limitedCount);
  }

  @Test
  void generatesTheSpecifiedStressLoad() {
    Workload workload = NamedWorkload.STRESS.generateWorkload(FULL_SCALE);
    Map<String, Long> regionSizes =
        workload.fleet().stream().collect(groupingBy(FleetRow::regionId, counting()));
    long setpointCount =
        workload.instructions().stream()
            .flatMap(
                row ->
                    (row.regionIds().isEmpty() ? regionSizes.keySet() : row.regionIds()).stream())
            .mapToLong(regionSizes::get)
            .sum();

    assertEquals(40, regionSizes.size());
    assertEquals(2_000, workload.instructions().size());
    assertEquals(250_000, setpointCount / 60.0, 15_000);
    assertTrue(
        workload.instructions().get(39).offsetMillis()
                - workload.instructions().getFirst().offsetMillis()
            < 100);
    assertTrue(workload.fleet().stream().anyMatch(row -> row.linkRoundTripMillis() > 1_000));
  }

  @Test
  void generatesTheSpecifiedEmergency() {
    Workload workload =
        NamedWorkload.EMERGENCY.generateWorkload(
            NamedWorkload.EMERGENCY.createOptions(50_000, 2_000, 60, 1));
    int[] roundTripsMillis =
        workload.fleet().stream().mapToInt(FleetRow::linkRoundTripMillis).sorted().toArray();
    Map<String, Long> wattsByRegion =
        workload.fleet().stream()
            .filter(row -> row.linkRoundTripMillis() <= 150)
            .collect(
                groupingBy(
                    FleetRow::regionId, Collectors.summingLong(FleetRow::maxDischargeWatts)));

    assertEquals(50, roundTripsMillis[25_000], 1);
    assertEquals(150, roundTripsMillis[46_500], 3);
    assertEquals(200, roundTripsMillis[48_500], 6);
    assertEquals(2_000, workload.instructions().size(), 60);
    assertEquals(120.7, workload.instructions().getFirst().offsetMillis() / 1e3, 0.7);
    for (ScheduledInstruction row : workload.instructions()) {
      long deliverableWatts =
          (row.regionIds().isEmpty() ? wattsByRegion.keySet() : row.regionIds())
              .stream().mapToLong(wattsByRegion::get).sum();
      assertEquals(0.875, (double) row.powerWatts() / deliverableWatts, 0.0751);
    }
  }

  @Test
  void holdsEachTrackingLevelForAtLeastAMinute() {
    Workload workload =
        NamedWorkload.TRACKING.generateWorkload(
            NamedWorkload.TRACKING.createOptions(2_000, 2_000, 12_000, 1));
    List<ScheduledInstruction> levels =
        workload.instructions().subList(0, workload.instructions().size() - 1);
    Map<List<String>, ScheduledInstruction> previousByRegion = new HashMap<>();
    double reversalCount = 0;
    for (ScheduledInstruction row : levels) {
      ScheduledInstruction previous = previousByRegion.put(row.regionIds(), row);
      if (previous != null) {
        long rampMillis =
            previous.profile().isEmpty() ? 0 : previous.profile().get(1).offsetMillis();
        long holdMillis =
            row.offsetMillis()
                + row.startDelayMillis()
                - previous.offsetMillis()
                - previous.startDelayMillis()
                - rampMillis;
        assertEquals(180, holdMillis / 1e3, 120);
        reversalCount +=
            Long.signum(row.powerWatts()) == Long.signum(previous.powerWatts()) ? 0 : 1;
      }
    }
    double levelCount = levels.size();

    assertEquals(12_002_000, workload.computeEndMillis());
    assertEquals(0.25, reversalCount / levelCount, 0.03);
    assertEquals(
        0.25, levels.stream().filter(row -> !row.profile().isEmpty()).count() / levelCount, 0.03);
    assertEquals(
        0.25, levels.stream().filter(row -> row.startDelayMillis() > 0).count() / levelCount, 0.03);
  }

  @Test
  void generatesTheRequestedRegions() {
    GeneratorOptions options = NamedWorkload.STRESS.createOptions(20_000, 2_000, 5, 1);

    assertEquals(
        330,
        NamedWorkload.STRESS.generateWorkload(options.withRegionCount(330)).listRegionIds().size());
    assertThrows(IllegalArgumentException.class, () -> options.withRegionCount(0));
  }

  @Test
  void keepsTheRateWithPoissonArrivalsToAFewRegions() {
    List<ScheduledInstruction> rows =
        NamedWorkload.STRESS
            .generateWorkload(
                new GeneratorOptions(2_000, 40, 2_000, 600, 1, 0.8, BurstPattern.POISSON, 2, 0, 0))
            .instructions();
    double rowCount = rows.size();
    long longGapCount =
        IntStream.range(1, rows.size())
            .filter(
                index -> rows.get(index).offsetMillis() - rows.get(index - 1).offsetMillis() > 30)
            .count();

    assertEquals(20_000, rowCount, 500);
    assertEquals(Math.exp(-1), longGapCount / rowCount, 0.02);
    assertEquals(
        0.62,
        rows.stream().filter(row -> row.regionIds().contains("region-0")).count() / rowCount,
        0.03);
  }

  @Test
  void selectsWholeConnectionsForAnOutage() {
    Workload workload = NamedWorkload.RECONNECT_STORM.generateWorkload(FULL_SCALE);
    Outage outage = workload.listEvents(Outage.class).getFirst();
    assertEquals(50_000, workload.selectOutageRows(outage).length);

    Workload withHubs = workload.assignHubs(100);
    int[] rows = withHubs.selectOutageRows(outage);
    assertEquals(1_800, withHubs.listConnectionRows().length);
    assertEquals(50_000, rows.length);
    assertEquals(500, Arrays.stream(rows).map(row -> row / 100).distinct().count());
  }

  @Test
  void parsesADelayAndAPartialPartition() {
    assertEquals(
        List.of(
            FaultParameters.forDelay(70, 30),
            FaultParameters.forPartition(List.of(NodeRole.API, NodeRole.GATEWAY))),
        EventsCsv.parseEvents(
                List.of(
                    "0,delay,all,10,delay_ms=70",
                    "0,partition,dispatch_leader,10,from=API | gateway"),
                List.of())
            .stream()
            .map(event -> ((Fault) event).parameters())
            .toList());
  }

  @ParameterizedTest
  @EnumSource
  void readsBackWhatItWrites(NamedWorkload name, @TempDir Path directory) throws IOException {
    Workload expected = name.generateWorkload(name.createOptions(300, 200, 700, 7));
    WorkloadDirectory.writeWorkload(expected, directory);
    assertEquals(expected, WorkloadDirectory.readWorkload(directory));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      value = {
        "0,freeze,api,10, => kind must be one of pause",
        "0,corrupt_disk,api,10, => target must be one of dispatch_leader",
        "0,outage,south,10, => target must name regions of the fleet",
        "0,outage,*,10,backlog=5 => backlog_s",
        "0,outage,*,10,duplicate_percent=101 => duplicate_percent must be from 0 to 100",
        "0,partition,api,10,from=api|leader => from must be roles joined with |",
        "0,delay,api,10,delay_ms=0 => delay_ms must be from 1 to 60000",
        "0,delay,api,10,delay_ms=long => delay_ms must be an integer",
        "0,pause,api,10,delay_ms=5 => parameters must be empty for pause",
        "-1,pause,api,10, => offset_ms must be from 0"
      })
  void rejectsAnInvalidEvent(String row, String expectedMessage) {
    String message =
        assertThrows(
                CsvException.class, () -> EventsCsv.parseEvents(List.of(row), List.of("north")))
            .getMessage();
    assertTrue(message.contains(expectedMessage), message);
  }

  @Test
  void writesAndReadsBookingsAndCancellations(@TempDir Path outputDirectory) throws IOException {
    Workload stress =
        NamedWorkload.STRESS.generateWorkload(NamedWorkload.STRESS.createOptions(4_000, 60, 5, 1));
    Workload workload =
        DayAheadSchedule.addBookings(
            new Workload(
                stress.fleet(),
                List.of(ScheduledInstruction.createCancellation(0, "cancellation", "booking-7")),
                List.of()),
            48);
    assertEquals(1_921, workload.instructions().size());
    WorkloadDirectory.writeWorkload(workload, outputDirectory);
    assertEquals(
        workload.instructions(), WorkloadDirectory.readWorkload(outputDirectory).instructions());
  }
}
