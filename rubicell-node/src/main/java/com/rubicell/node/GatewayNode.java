package com.rubicell.node;

import com.rubicell.gateway.BatteryClocks;
import com.rubicell.gateway.ConnectionShedder;
import com.rubicell.gateway.Gateway;
import com.rubicell.gateway.GatewayCounter;
import com.rubicell.gateway.GatewayOptions;
import com.rubicell.gateway.MqttListener;
import com.rubicell.gateway.delivery.DeliveryStatistics;
import com.rubicell.metering.ReadingRefusal;
import com.rubicell.metering.UploadStatistics;
import com.rubicell.mqtt.ByteStream;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.transport.NodeContext;
import com.rubicell.transport.NodeStatus;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Assembles a gateway process. */
final class GatewayNode {
  private static final int DRAIN_STEP_COUNT = 300;
  private static final int DRAIN_STEP_MILLIS = 20;
  private static final long LISTENER_INTERVAL_NANOS = 20_000_000;

  private final Gateway gateway;
  private final ConnectionShedder shedder;
  private final MeterRegistry registry;
  private final long startNanos = System.nanoTime();

  /** Every value is both a status detail and a metric. */
  private final Map<String, LongSupplier> values = new LinkedHashMap<>();

  // Copied from the node thread once a second, because metrics are read on another thread.
  private volatile DeliveryStatistics deliveryStatistics;
  private volatile UploadStatistics uploadStatistics;
  private volatile long skewedReadingCount;
  private volatile boolean hasGrant;

  private GatewayNode(Gateway gateway, ConnectionShedder shedder, MeterRegistry registry) {
    this.gateway = gateway;
    this.shedder = shedder;
    this.registry = registry;
    copyStatistics();
  }

  static void start(NodeContext context) throws IOException {
    Supplier<List<NodeId>> gatewaySource =
        () -> context.getConfiguration().getTopology().getNodes(NodeRole.GATEWAY);
    var gateway =
        new Gateway(
            context.getEnvironment(),
            context.getSettings(),
            context.getRevocations(),
            gatewaySource);
    GatewayOptions options = context.getSection("gateway", GatewayOptions.class);
    var listener =
        new MqttListener(
            gateway,
            context.getEventLoop(),
            context.getTlsProvider().map(tls -> tls::getDeviceContexts),
            options);
    listener.bindAddress(context.getServiceAddress());

    var shedder =
        new ConnectionShedder(
            context.getEnvironment(),
            context.getSettings(),
            gateway,
            gatewaySource,
            options.maxConnections());
    context
        .getEnvironment()
        .scheduleRepeating(
            LISTENER_INTERVAL_NANOS, () -> listener.setListening(shedder.acceptsConnections()));
    var node = new GatewayNode(gateway, shedder, context.getMeterRegistry());
    node.registerValues(listener);
    node.registerGauge("max_connections", options::maxConnections);
    context.getEnvironment().scheduleRepeating(TimeUnit.SECONDS.toNanos(1), node::copyStatistics);
    context.setStatusSource(() -> node.getStatus(listener));
    LinkHealthReporter.registerSource(context, gateway.getLeaderTracker()::listLinkHealth);
    context.addShutdownTask(
        () -> {
          listener.close();
          node.drainClients(context.getEventLoop());
        });
  }

  /** Disconnects gradually, so that most of the batteries can be dispatched at any time. */
  private void drainClients(EventLoop nodeLoop) {
    for (int step = 0; step < DRAIN_STEP_COUNT; step++) {
      int partCount = DRAIN_STEP_COUNT - step;
      var hasClients = nodeLoop.submit(() -> gateway.disconnectPart(partCount));
      if (!hasClients.awaitUninterruptibly(2, TimeUnit.SECONDS) || !hasClients.getNow()) {
        return;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(DRAIN_STEP_MILLIS));
    }
  }

  private void copyStatistics() {
    deliveryStatistics = gateway.getDelivery().getStatistics();
    uploadStatistics = gateway.getUploader().getStatistics();
    skewedReadingCount = gateway.getBatteryClocks().getSkewedReadingCount();
    hasGrant = gateway.getDelivery().hasGrant();
  }

  private void registerValues(MqttListener listener) {
    registerGauge("connections", listener::getConnectionCount);
    registerGauge("has_grant", () -> hasGrant ? 1 : 0);
    registerGauge("connections_suspended", gateway::getSuspendedCount);
    registerGauge("is_saturated", () -> gateway.isSaturated() ? 1 : 0);
    registerGauge("readings_pending", () -> uploadStatistics.pendingCount());
    registerGauge("stalled_shards", () -> uploadStatistics.stalledShardCount());
    registerCounter("readings_committed", () -> uploadStatistics.committedCount());
    registerCounter("readings_duplicate", () -> uploadStatistics.duplicateCount());
    registerCounter("readings_skewed", () -> skewedReadingCount);
    registerCounter("readings_refused", () -> uploadStatistics.refusedCount());
    registerCounter("setpoints_sent", () -> deliveryStatistics.sentCount());
    registerCounter("setpoints_applied", () -> deliveryStatistics.appliedCount());
    registerCounter("setpoints_expired", () -> deliveryStatistics.expiredCount());
    for (ReadingRefusal reason : ReadingRefusal.values()) {
      registerCounter(
          "readings_refused_" + reason.getLabel(),
          () -> gateway.getCounters().getRefusalCount(reason));
    }
    for (GatewayCounter counter : GatewayCounter.values()) {
      registerCounter(counter.getLabel(), () -> gateway.getCounters().getCount(counter));
    }
  }

  private void registerGauge(String key, LongSupplier value) {
    values.put(key, value);
    Gauge.builder(formatMetricName(key), value::getAsLong).register(registry);
  }

  private void registerCounter(String key, LongSupplier value) {
    values.put(key, value);
    FunctionCounter.builder(formatMetricName(key), value, LongSupplier::getAsLong)
        .register(registry);
  }

  private NodeStatus getStatus(MqttListener listener) {
    copyStatistics();
    Map<String, Object> details = new LinkedHashMap<>();
    details.put("uptime_s", TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
    details.put("applied_index", gateway.getDelivery().getAppliedIndex());
    values.forEach((key, value) -> details.put(key, value.getAsLong()));
    listener
        .findLastHandshakeFailure()
        .ifPresent(failure -> details.put("last_handshake_failure", failure));
    details.put("most_duplicates", describeCounts(uploadStatistics.mostDuplicates()));
    details.put(
        "most_skewed",
        gateway.getBatteryClocks().listSkewedBatteries().stream()
            .map(GatewayNode::describeSkew)
            .toList());
    details.put("input_lag_ms", ByteStream.getQueueLagMillis());
    details.put("shedding", shedder.isShedding());
    return new NodeStatus(hasGrant && listener.isListening(), details);
  }

  private static List<?> describeCounts(List<UploadStatistics.BatteryCount> counts) {
    return counts.stream()
        .map(
            count ->
                Map.of(
                    "battery_index", count.batteryIndex(), "reading_count", count.readingCount()))
        .toList();
  }

  private static Map<String, ?> describeSkew(BatteryClocks.Skew skew) {
    return Map.of(
        "battery_id", skew.batteryId(),
        "battery_index", skew.batteryIndex(),
        "skew_s", skew.skewSeconds(),
        "reading_count", skew.readingCount());
  }

  private static String formatMetricName(String key) {
    return "rubicell.gateway." + key.replace('_', '.');
  }
}
