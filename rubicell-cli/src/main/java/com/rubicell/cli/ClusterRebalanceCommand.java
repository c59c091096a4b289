package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Journals a rebalance of the metering shards. */
@Command(
    name = "rebalance",
    description = "Divide the batteries equally among the metering shards, from the next period.")
final class ClusterRebalanceCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--wait", description = "Return once that period has begun.")
  private boolean waits;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Duration remaining;
    try (ApiClient client = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
      long periodSeconds = client.getJson("/v1/rulesets").required("period_s").asLong();
      long period =
          client
              .postJson("/v1/rebalance", JsonNodeFactory.instance.objectNode())
              .required("effective_period")
              .asLong();
      Instant start = Instant.ofEpochSecond(period * periodSeconds);
      JsonNode fleet = client.getJson("/v1/regions");
      IO.println(
          "The batteries are divided equally among "
              + fleet.required("shard_count")
              + " shards from "
              + start);
      remaining = Duration.between(Instant.parse(fleet.required("time").asText()), start);
    }
    if (waits) {
      Thread.sleep(remaining);
    }
    return 0;
  }
}
