package com.rubicell.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.settlement.Ruleset;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatedAdministratorTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void lateImportLeavesNoGbVersionWithoutPrices(int version) {
    RunContext context = new SimulationRun(1, /* printsTrace= */ false).getContext();
    var cluster = new SimulatedCluster(context);
    var administrator = new SimulatedAdministrator(context, cluster);
    administrator.publishRuleset(new Ruleset.GbBalancing(version, 0, 2));
    cluster.replicas.forEach(replica -> replica.getEnvironment().pause());
    context.simulation().runFor(Duration.ofSeconds(3L * context.settings().periodSeconds()));
    cluster.replicas.forEach(replica -> replica.getEnvironment().resume());
    context.simulation().runFor(Duration.ofSeconds(5));

    var operator = new SimulatedOperator(context, cluster);
    var isAccepted = new AtomicBoolean();
    operator.submitToFleet(0, _ -> isAccepted.set(true));
    context.simulation().runFor(Duration.ofSeconds(2));
    assertFalse(cluster.priceChecker.needsFirstImport());
    assertTrue(isAccepted.getAndSet(false));

    administrator.importPrices();
    context.simulation().runFor(Duration.ofSeconds(3L * context.settings().periodSeconds()));
    operator.submitToFleet(0, _ -> isAccepted.set(true));
    context.simulation().runFor(Duration.ofSeconds(2));
    assertTrue(isAccepted.get());
    assertEquals(List.of(), administrator.listUnansweredCommands());
  }
}
