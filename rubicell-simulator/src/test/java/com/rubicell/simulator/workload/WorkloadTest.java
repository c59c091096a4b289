package com.rubicell.simulator.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.csv.CsvException;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.protocol.NodeRole;
import com.rubicell.simulator.workload.WorkloadEvent.Fault;
import com.rubicell.simulator.workload.WorkloadEvent.FaultParameters;
import com.rubicell.simulator.workload.WorkloadEvent.Outage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class WorkloadTest {
  private static final GeneratorOptions FULL_SCALE = new GeneratorOptions(180_000, 2_000, 60, 1);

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
    Workload expected = name.generateWorkload(new GeneratorOptions(300, 200, 700, 7));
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
}
