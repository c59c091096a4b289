package com.rubicell.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.settlement.Ruleset;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulatedAdministratorTest {
  @ParameterizedTest
  @CsvSource({"1, 2", "2, 0"})
  void repeatsALatePriceImportOnlyForTheFirstGbVersion(int version, long expectedCount) {
    RunContext context = new SimulationRun(1, /* printsTrace= */ false).getContext();
    var cluster = new SimulatedCluster(context);
    var administrator = new SimulatedAdministrator(context, cluster);
    administrator.publishRuleset(new Ruleset.GbBalancing(version, 0, 2));
    cluster.replicas.forEach(replica -> replica.getEnvironment().pause());
    context.simulation().runFor(Duration.ofSeconds(3L * context.settings().periodSeconds()));
    cluster.replicas.forEach(replica -> replica.getEnvironment().resume());
    context.simulation().runFor(Duration.ofSeconds(5));

    assertEquals(
        expectedCount, context.statistics().getCounts().getOrDefault("price imports repeated", 0L));
    assertEquals(List.of(), administrator.listUnansweredCommands());
  }
}
