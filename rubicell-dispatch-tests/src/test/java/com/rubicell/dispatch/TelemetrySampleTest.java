package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.TelemetrySample;
import com.rubicell.dispatch.request.TelemetrySample.RegionSample;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ten batteries of one region report once a second. */
class TelemetrySampleTest {
  private final DispatchFixture cluster = new DispatchFixture(3);
  private final List<TestInverter> inverters = new ArrayList<>();
  private long lastSecond;

  @BeforeEach
  void connectInverters() {
    List<FleetImportPart.Row> rows = DispatchFixture.createRows("north", 10);
    cluster.importRows(rows, false);
    for (FleetImportPart.Row row : rows) {
      inverters.add(new TestInverter());
      inverters.getLast().chargeWattHours = 7_001;
      cluster.connectInverter(row.batteryId(), inverters.getLast());
      cluster.runForMillis(100);
    }
    cluster.runForMillis(35_000);
    cluster.requireAccepted(cluster.createRequest("export", 20_000, "north"));
    cluster.runForMillis(5_000);
  }

  @Test
  void storedEnergyLeavesOutAnImpossibleCharge() {
    inverters.getFirst().chargeWattHours = 7_001_000;
    cluster.runForMillis(5_000);

    assertEquals(9 * 7_001, awaitSample().regions().getFirst().storedWattHours());
  }

  @Test
  void samplesEverySecondWithAllBatteriesThroughChangesOfLeader() {
    long firstSecond = awaitSample().getSecond();
    for (int i = 1; i <= 20; i++) {
      if (i % 5 == 0) {
        cluster.runForMillis(47L * i);
        cluster.restartReplica(cluster.awaitLeader());
      }
      TelemetrySample sample = awaitSample();
      RegionSample north = sample.regions().getFirst();
      assertEquals(firstSecond + i, sample.getSecond());
      assertEquals(List.of(10, 10), List.of(north.reportingCount(), north.batteryCount()));
      assertEquals(70_010, north.storedWattHours());
      assertEquals(20_000, north.instructedWatts());
      assertEquals(20_000.0, (double) north.meteredWatts(), 200);
      long ageMillis = north.ageMillis() + cluster.simulation.getTimeMillis() - sample.timeMillis();
      assertTrue(ageMillis >= 400 && ageMillis <= 2_000, "ageMillis=" + ageMillis);
    }
  }

  @ParameterizedTest
  @CsvSource({"1100, 10", "5000, 0"})
  void waitsAWhileForTheGatewaysFirstReportsToANewLeader(int outageMillis, int expectedCount) {
    awaitSample();
    cluster.runForMillis(900);
    cluster.simulation.getNetwork().isolateNodes(List.of(NodeId.of(NodeRole.GATEWAY, 0)));
    cluster.simulation.schedule(
        outageMillis * 1_000_000L, cluster.simulation.getNetwork()::unblockAllLinks);
    cluster.restartReplica(cluster.awaitLeader());
    assertEquals(expectedCount, awaitSample().regions().getFirst().reportingCount());
  }

  @Test
  void agesAndThenLosesCoverageWhenReadingsStop() {
    int ageMillis = awaitSample().regions().getFirst().ageMillis();
    inverters.forEach(inverter -> inverter.sendsReadings = false);
    cluster.runForMillis(3_000);
    RegionSample north = awaitSample().regions().getFirst();
    assertTrue(north.ageMillis() >= ageMillis + 1_000, north.toString());
    cluster.runForMillis(5_000);
    north = awaitSample().regions().getFirst();
    assertEquals(List.of(0, 10), List.of(north.reportingCount(), north.batteryCount()));
  }

  @Test
  void givesAnApiNodeTheSamplesThatItMissed() {
    List<TelemetrySample> samples = Stream.generate(this::awaitSample).limit(5).toList();

    lastSecond = samples.getFirst().getSecond();

    assertEquals(samples.subList(1, 5), Stream.generate(this::awaitSample).limit(4).toList());
  }

  @Test
  void namesAnInstructionThatWasAppendedBeforeTheSample() {
    awaitSample();
    var sample = new CompletableFuture<TelemetrySample>();
    cluster.client.sendQuery(
        new DispatchRequest.AwaitTelemetry(lastSecond),
        TelemetrySample.class,
        reply -> sample.complete(reply.orElseThrow()));
    cluster.runForMillis(900 - cluster.simulation.getTimeMillis() % 1000);
    Duration latency = Duration.ofMillis(200);
    cluster.getReplicas().forEach(replica -> replica.disk().setLatency(latency, latency));

    var _ =
        cluster.startSubmission(cluster.createRequest("next", 9_000, "north"), Optional.empty());

    assertEquals(9_000, cluster.awaitResult(sample).regions().getFirst().instructedWatts());
  }

  @Test
  void hasNoTotalOfReadingsFromBeforeAPauseOfAllNodes() {
    awaitSample();
    cluster.client.sendQuery(
        new DispatchRequest.AwaitTelemetry(lastSecond), TelemetrySample.class, _ -> {});
    cluster.runForMillis(100);
    inverters.forEach(inverter -> inverter.sendsReadings = false);
    cluster.getReplicas().forEach(replica -> replica.environment().pause());
    cluster.runForMillis(9_000);
    cluster.getReplicas().forEach(replica -> replica.environment().resume());
    cluster.runForMillis(50);

    assertEquals(0, awaitSample().regions().getFirst().reportingCount());
  }

  /** The second gateway has one battery, and is still paused when the first has reported again. */
  @Test
  void hasNoTotalThatMixesNewReadingsWithThoseFromBeforeAPause() {
    cluster.startSecondGateway().run();
    cluster.connectInverter("north-0", inverters.getFirst());
    cluster.runForMillis(10_000);
    assertEquals(10, awaitSample().regions().getFirst().reportingCount());
    cluster.runForMillis(400);
    cluster.gateway.environment().pause();
    cluster.getReplicas().forEach(replica -> replica.environment().pause());
    cluster.runForMillis(9_000);
    cluster.getReplicas().forEach(replica -> replica.environment().resume());
    cluster.runForMillis(1_000);

    List<Integer> counts = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      counts.add(awaitSample().regions().getFirst().reportingCount());
    }

    assertEquals(List.of(), counts.stream().filter(count -> count == 10).toList(), "" + counts);
    assertEquals(9, counts.getLast());
  }

  private TelemetrySample awaitSample() {
    TelemetrySample sample =
        cluster.runQuery(new DispatchRequest.AwaitTelemetry(lastSecond), TelemetrySample.class);
    lastSecond = sample.getSecond();
    return sample;
  }
}
