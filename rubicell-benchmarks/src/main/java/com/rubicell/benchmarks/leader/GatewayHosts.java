package com.rubicell.benchmarks.leader;

import com.rubicell.model.csv.FleetRow;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.transport.NodeContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Gatherers;

/**
 * The gateways of {@link LeaderBenchmark}. Every third one is in the site that can be lost. It then
 * stops without closing its links, and its batteries attach to the others.
 */
final class GatewayHosts {
  private static final int SITE_COUNT = 3;
  private static final int CONNECTION_TICK_MILLIS = 20;
  private static final int DETECTION_MILLIS = 3500;

  /** As in {@code ConnectionShedder}, a gateway refuses connections from this grant age on. */
  private static final int PORT_CLOSURE_MILLIS = 2000;

  /** The time in which new batteries get their link classes. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(4);

  private final class Host {
    private final Environment environment;
    private final BenchmarkGateway gateway;
    private final ArrayDeque<FleetRow> returningBatteries = new ArrayDeque<>();
    private final AtomicInteger maxGrantAgeMillis = new AtomicInteger();
    private int connectionsPerTick;

    Host(Environment environment, BenchmarkGateway gateway) {
      this.environment = environment;
      this.gateway = gateway;
    }

    void acceptConnections() {
      int grantAgeMillis = gateway.getGrantAgeMillis();
      maxGrantAgeMillis.accumulateAndGet(grantAgeMillis, Math::max);
      for (int i = 0;
          i < connectionsPerTick
              && grantAgeMillis < PORT_CLOSURE_MILLIS
              && !returningBatteries.isEmpty();
          i++) {
        gateway.attachBattery(returningBatteries.removeFirst(), reattachedCount::incrementAndGet);
      }
    }
  }

  private final List<List<FleetRow>> batteriesByGateway;
  private final List<Host> lostHosts = new ArrayList<>();
  private final List<Host> survivingHosts = new ArrayList<>();
  private final AtomicInteger reattachedCount = new AtomicInteger();
  private final CompletableFuture<Boolean> siteReturn = new CompletableFuture<>();

  GatewayHosts(List<FleetRow> fleet, int batteriesPerConnection, int gatewayCount) {
    List<List<FleetRow>> connections =
        new ArrayList<>(
            fleet.stream().gather(Gatherers.windowFixed(batteriesPerConnection)).toList());
    Collections.shuffle(connections, new Random(1));
    batteriesByGateway =
        divideList(connections.stream().flatMap(List::stream).toList(), gatewayCount);
  }

  /** Returns once every battery is attached. */
  void startGateways(LocalCluster cluster, Function<NodeContext, BenchmarkGateway> gatewayFactory)
      throws IOException, InterruptedException, ExecutionException {
    var attachments = new CountDownLatch(batteriesByGateway.stream().mapToInt(List::size).sum());
    long startNanos = System.nanoTime();
    for (int index = 0; index < batteriesByGateway.size(); index++) {
      List<FleetRow> batteries = batteriesByGateway.get(index);
      List<Host> hosts = index % SITE_COUNT == 0 ? lostHosts : survivingHosts;
      LeaderBenchmark.startNode(
          cluster,
          NodeId.of(NodeRole.GATEWAY, index),
          context -> {
            var host = new Host(context.getEnvironment(), gatewayFactory.apply(context));
            hosts.add(host);
            batteries.forEach(row -> host.gateway.attachBattery(row, attachments::countDown));
            host.environment.scheduleRepeating(
                TimeUnit.MILLISECONDS.toNanos(CONNECTION_TICK_MILLIS), host::acceptConnections);
          });
    }
    if (!attachments.await(LeaderBenchmark.START_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
      throw new IOException(attachments.getCount() + " batteries were not attached in time");
    }
    System.out.printf(Locale.ROOT, "# attach_s=%.1f%n", (System.nanoTime() - startNanos) / 1e9);
    Thread.sleep(SETTLING_TIME);
  }

  void pauseSite(int reconnectSeconds) {
    for (Host host : lostHosts) {
      host.environment.execute(
          () -> {
            siteReturn.join();
            // The gateway reads the leader's queued updates before it finds its connections closed.
            host.environment.schedule(
                TimeUnit.MILLISECONDS.toNanos(200), host.gateway::detachAllBatteries);
          });
    }
    CompletableFuture.delayedExecutor(DETECTION_MILLIS, TimeUnit.MILLISECONDS)
        .execute(() -> reconnectBatteries(reconnectSeconds));
  }

  void resumeSite() {
    siteReturn.complete(true);
  }

  /** Describes the time since the last call. The grant age is the median of the maxima. */
  String sampleState() {
    int[] grantAgesMillis =
        survivingHosts.stream()
            .mapToInt(host -> host.maxGrantAgeMillis.getAndSet(0))
            .sorted()
            .toArray();
    return "grant_age_ms="
        + grantAgesMillis[grantAgesMillis.length / 2]
        + " reattached="
        + reattachedCount.get();
  }

  private void reconnectBatteries(int reconnectSeconds) {
    List<FleetRow> lostBatteries = new ArrayList<>();
    for (int index = 0; index < batteriesByGateway.size(); index += SITE_COUNT) {
      lostBatteries.addAll(batteriesByGateway.get(index));
    }
    List<List<FleetRow>> parts = divideList(lostBatteries, survivingHosts.size());
    for (int index = 0; index < parts.size(); index++) {
      Host host = survivingHosts.get(index);
      List<FleetRow> batteries = parts.get(index);
      host.environment.execute(
          () -> {
            host.returningBatteries.addAll(batteries);
            host.connectionsPerTick =
                Math.ceilDiv(batteries.size() * CONNECTION_TICK_MILLIS, reconnectSeconds * 1000);
          });
    }
  }

  private static List<List<FleetRow>> divideList(List<FleetRow> rows, int partCount) {
    List<List<FleetRow>> parts = new ArrayList<>();
    for (long index = 0; index < partCount; index++) {
      parts.add(
          rows.subList(
              (int) (rows.size() * index / partCount),
              (int) (rows.size() * (index + 1) / partCount)));
    }
    return parts;
  }
}
