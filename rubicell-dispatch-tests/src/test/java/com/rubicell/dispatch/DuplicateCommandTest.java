package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchMessages.DispatchCall;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.DispatchRequest.BatteryAction;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedEnvironment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DuplicateCommandTest {
  private static final List<String> BATTERY_IDS = List.of("north-0");

  private final DispatchFixture fixture = DispatchFixture.createWithFleet(3);
  private final SimulatedEnvironment environment =
      fixture.simulation.startNode(NodeId.of(NodeRole.API, 1));
  private final DispatchClient client =
      new DispatchClient(
          environment,
          DispatchFixture.SETTINGS,
          new LeaderTracker(environment, DispatchFixture.SETTINGS));

  @Test
  void ignoresDuplicateInSameTerm() {
    DispatchCall exclusion = excludeAndIncludeBattery();
    deliverDuplicate(exclusion);
    assertFalse(isExcluded());
  }

  @Test
  void ignoresDuplicateInLaterTerm() {
    DispatchCall exclusion = excludeAndIncludeBattery();
    fixture.awaitLeader().environment().crash();
    deliverDuplicate(exclusion);
    assertFalse(isExcluded());
  }

  @Test
  void ignoresDuplicateAfterResultIsEvicted() {
    DispatchCall exclusion = excludeAndIncludeBattery();
    for (int i = 0; i < CommandResultCache.MAX_RESULT_COUNT; i++) {
      commitAction(BatteryAction.INCLUDE);
    }
    deliverDuplicate(exclusion);
    assertFalse(isExcluded());
    commitAction(BatteryAction.EXCLUDE);
    assertTrue(isExcluded());
  }

  /** Returns the message that carried the exclusion. */
  private DispatchCall excludeAndIncludeBattery() {
    fixture.runForMillis(500);
    List<DispatchCall> calls = new ArrayList<>();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof DispatchCall call) {
                calls.add(call);
              }
              return true;
            });
    commitAction(BatteryAction.EXCLUDE);
    assertTrue(isExcluded());
    commitAction(BatteryAction.INCLUDE);
    return calls.getFirst();
  }

  private void commitAction(BatteryAction action) {
    var command = new DispatchRequest.ChangeBatteries("administrator:test", action, BATTERY_IDS);
    assertInstanceOf(
        DispatchReply.Committed.class,
        fixture.awaitResult(fixture.startCommand(client, command)).orElseThrow());
  }

  private void deliverDuplicate(DispatchCall call) {
    environment.send(fixture.awaitLeader().environment().getNodeId(), call);
    fixture.runForMillis(500);
  }

  private boolean isExcluded() {
    return fixture
        .runQuery(new DispatchRequest.FindBatteries(BATTERY_IDS), DispatchReply.Batteries.class)
        .batteries()
        .getFirst()
        .excluded();
  }
}
