package com.rubicell.benchmarks.fanout;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.InstructionResult;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.OperatorInstruction;
import com.rubicell.loadtest.bench.Administration;
import com.rubicell.loadtest.fleet.FleetCredentials;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.protocol.NodeRole;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** A whole cluster. A fan-out includes the operator's request, the split and the commit. */
final class RubicellServer implements FanOutServer {
  private final LocalCluster cluster;
  private final ApiClient apiClient;
  private final OperatorClient operator;
  private final int batteryCount;
  private final Optional<FleetCredentials> credentials;

  RubicellServer(Path directory, int gatewayCount, int batteryCount, boolean usesTls)
      throws IOException, InterruptedException {
    this.batteryCount = batteryCount;
    ObjectNode topology = LocalTopology.createDocument(1, gatewayCount, 1);
    topology.withObjectProperty("cluster").put("plaintext", !usesTls);
    cluster = LocalCluster.create(directory, topology);
    credentials =
        usesTls
            ? Optional.of(new FleetCredentials(cluster.getDirectory().getAuthorityDirectory()))
            : Optional.empty();
    cluster.start();
    cluster.waitUntilReady(Duration.ofMinutes(2));
    Administration.enrolFleet(
        cluster.getDirectory(),
        IntStream.range(0, batteryCount)
            .mapToObj(
                index ->
                    new FleetRow(
                        FanOutBattery.formatId(index),
                        "region",
                        FanOutBattery.RATED_WATTS,
                        FanOutBattery.RATED_WATTS,
                        2 * FanOutBattery.CHARGE_WATT_HOURS,
                        FanOutBattery.CHARGE_WATT_HOURS,
                        0,
                        Optional.empty()))
            .toList());
    apiClient = cluster.getDirectory().createApiClient(AccessRole.OPERATOR);
    operator = new OperatorClient(apiClient);
    operator.connect();
  }

  @Override
  public List<InetSocketAddress> getAddresses() {
    return cluster.getDirectory().getGatewayAddresses();
  }

  @Override
  public Optional<FleetCredentials> getCredentials() {
    return credentials;
  }

  @Override
  public List<ProcessHandle> getProcesses() {
    return cluster.getProcesses().entrySet().stream()
        .filter(entry -> entry.getKey().role() == NodeRole.GATEWAY)
        .map(Map.Entry::getValue)
        .toList();
  }

  @Override
  public void sendSetpoints(int round, int watts) {
    var _ =
        operator
            .submit(
                OperatorInstruction.createConstant(
                    "round-" + round,
                    Instant.ofEpochMilli(System.currentTimeMillis()),
                    List.of("*"),
                    BigDecimal.ZERO,
                    (long) watts * batteryCount,
                    60))
            .thenAccept(
                result -> {
                  if (result.status() != InstructionResult.Status.ACCEPTED) {
                    System.err.println(result);
                  }
                });
  }

  @Override
  public void close() throws IOException {
    apiClient.close();
    cluster.close();
  }
}
