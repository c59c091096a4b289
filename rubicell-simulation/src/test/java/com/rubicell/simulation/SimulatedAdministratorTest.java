package com.rubicell.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatedAdministratorTest {
  @Test
  void repeatsAPriceImportWhosePeriodBeganDuringAnOutage() {
    RunContext context = new SimulationRun(1, /* printsTrace= */ false).getContext();
    var cluster = new SimulatedCluster(context);
    var administrator = new SimulatedAdministrator(context, cluster);
    cluster.replicas.forEach(replica -> replica.getEnvironment().pause());
    context.simulation().runFor(Duration.ofSeconds(3L * context.settings().periodSeconds()));
    cluster.replicas.forEach(replica -> replica.getEnvironment().resume());
    context.simulation().runFor(Duration.ofSeconds(5));

    assertEquals(1L, context.statistics().getCounts().get("price imports repeated"));
    assertEquals(List.of(), administrator.listUnansweredCommands());
  }
}
