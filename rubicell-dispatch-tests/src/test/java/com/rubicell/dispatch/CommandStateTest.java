package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lease that has ended is no command, and a refused setpoint is one that is not delivered. */
class CommandStateTest {
  private static final int LEVEL_WATTS = 15_000;

  private final DispatchFixture fixture = new DispatchFixture(1);
  private final List<TestInverter> inverters = new ArrayList<>();

  @BeforeEach
  void connectFleet() {
    fixture.importRegion("north", 6, DispatchFixture.RATING);
    for (int index = 0; index < 6; index++) {
      inverters.add(new TestInverter());
      fixture.connectInverter("north-" + index, inverters.getLast());
    }
    fixture.runForMillis(15_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {14, 18, 25, 40, 75})
  void regionReturnsToItsLevelAfterAnOutage(int outageSeconds) {
    instructLevel();
    fixture.runForMillis(12_000);
    List<DispatchFixture.Replica> followers = new ArrayList<>(fixture.getReplicas());
    followers.remove(fixture.awaitLeader());
    followers.forEach(replica -> replica.environment().pause());
    fixture.runForMillis(1000L * outageSeconds);
    followers.forEach(replica -> replica.environment().resume());

    assertLevelReturnsWithoutOvershoot();
  }

  @ParameterizedTest
  @ValueSource(ints = {18, 25, 75})
  void regionReturnsToItsLevelAfterItsGatewayWasCutOff(int outageSeconds) {
    instructLevel();
    fixture.runForMillis(12_000);
    fixture.simulation.getNetwork().isolateNodes(List.of(NodeId.of(NodeRole.GATEWAY, 0)));
    fixture.runForMillis(1000L * outageSeconds);
    fixture.simulation.getNetwork().unblockAllLinks();

    assertLevelReturnsWithoutOvershoot();
  }

  @ParameterizedTest
  @CsvSource({
    "EXPIRED, 0, true",
    "STALE, 0, true",
    "EXPIRED, 900, true",
    "EXPIRED, 0, false",
  })
  void batteryThatRefusesEverySetpointIsReplaced(
      ConfirmationResult refusal, int homeWatts, boolean sendsReadings) {
    TestInverter refusing = inverters.getFirst();
    refusing.homeWatts = homeWatts;
    refusing.sendsReadings = sendsReadings;
    fixture.refusalByState.put(refusing.state, refusal);
    fixture.runForMillis(15_000);
    fixture.requireAccepted(fixture.createRequest("level", 24_000, "north"));
    fixture.runForMillis(55_000);

    assertEquals(1, fixture.listRegions().getFirst().notDeliveringCount());
    assertEquals(24_000, sumOutputWatts(), 240.0);
  }

  @Test
  void batteryThatRefusesForHalfAMinuteIsNotLockedOut() {
    fixture.refusalByState.put(inverters.getFirst().state, ConfirmationResult.EXPIRED);
    instructLevel();
    fixture.runForMillis(30_000);
    fixture.refusalByState.clear();
    fixture.runForMillis(40_000);

    assertEquals(0, fixture.listRegions().getFirst().notDeliveringCount());
    assertEquals(LEVEL_WATTS, sumOutputWatts(), LEVEL_WATTS / 100.0);
  }

  private void instructLevel() {
    fixture.requireAccepted(fixture.createRequest("level", LEVEL_WATTS, "north"));
  }

  private void assertLevelReturnsWithoutOvershoot() {
    for (int second = 0; second < 30; second++) {
      fixture.runForMillis(1000);
      int outputWatts = sumOutputWatts();
      assertTrue(
          outputWatts <= LEVEL_WATTS * 1.01 && (second < 5 || outputWatts >= LEVEL_WATTS * 0.99),
          "second=" + second + ", outputWatts=" + outputWatts);
    }
    assertEquals(0, fixture.listRegions().getFirst().notDeliveringCount());
  }

  private int sumOutputWatts() {
    return inverters.stream().mapToInt(inverter -> inverter.outputWatts).sum();
  }
}
