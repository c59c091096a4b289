package com.rubicell.simulation;

import com.rubicell.client.battery.BatteryClient;
import com.rubicell.client.battery.BatteryClientOptions;
import com.rubicell.client.battery.ReadingOutbox;
import com.rubicell.loadtest.field.LinkModel;
import com.rubicell.model.battery.PayloadFormat;
import com.rubicell.mqtt.ByteStream;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Identity;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * One battery with its own connection, or a hub: a production {@link BatteryClient} and its link.
 */
final class SimulatedDevice implements SimulatedSocket.Link {
  // The approximate size of one battery's status and reading.
  private static final int BINARY_REPORT_BYTES = 70;
  private static final int JSON_REPORT_BYTES = 260;

  final List<SimulatedBattery> batteries = new ArrayList<>();
  final BatteryClient client;

  private final RunContext context;
  private final List<GatewayNode> gateways;
  private final List<SimulatedSocket> sockets = new ArrayList<>();
  private final long normalRoundTripNanos;
  private final LinkModel linkModel;
  private final int reportBytes;
  private long normalNanosPerByte;
  private long nanosPerByte;
  private long roundTripNanos;
  private long outageEndNanos;
  private boolean hasAttachedTooEarly;

  /** Added to the client's choice, as by a load balancer, so that it can reach any gateway. */
  private int gatewayIndexOffset;

  /**
   * Starts a client, which keeps trying to connect until it is enrolled. {@code hubId} may be
   * empty.
   */
  SimulatedDevice(
      RunContext context, SimulatedCluster cluster, String hubId, List<String> batteryIds) {
    this.context = context;
    this.gateways = cluster.gateways;
    this.linkModel = cluster.linkModel;
    normalRoundTripNanos = context.drawDurationNanos(context.settings().deliveryWindowMillis() / 4);
    roundTripNanos = normalRoundTripNanos;
    for (String batteryId : batteryIds) {
      batteries.add(
          new SimulatedBattery(context, cluster, this, batteries.size(), batteryId, hubId));
    }
    var options =
        new BatteryClientOptions(
            hubId.isEmpty()
                ? new Identity(AccessRole.BATTERY, batteryIds.getFirst())
                : new Identity(AccessRole.HUB, hubId),
            gateways.stream()
                .map(
                    gateway ->
                        InetSocketAddress.createUnresolved("gateway", gateway.nodeId.index()))
                .toList(),
            context.getRandom().nextInt(gateways.size()),
            context.drawBoolean(0.9) ? PayloadFormat.BINARY : PayloadFormat.JSON,
            this::openStream);
    reportBytes =
        batteries.size()
            * (options.format() == PayloadFormat.JSON ? JSON_REPORT_BYTES : BINARY_REPORT_BYTES);
    long maxReportNanos =
        TimeUnit.MILLISECONDS.toNanos(context.settings().deliveryWindowMillis()) / 4;
    normalNanosPerByte =
        context.drawBoolean(0.3) ? context.getRandom().nextLong(maxReportNanos) / reportBytes : 0;
    nanosPerByte = normalNanosPerByte;
    client =
        new BatteryClient(
            cluster.clientEventLoop,
            options,
            batteries,
            ReadingOutbox.useMemoryOnly(),
            failure -> {
              context.traceEvent(() -> failure);
              hasAttachedTooEarly |=
                  failure.contains("is not enrolled to hub")
                      && cluster.fleet.findRatedWatts(batteryIds.getFirst(), 0).isEmpty();
            },
            context.getRandom());
    client.connect();
  }

  /** Restores a short link. Most clients also skip their backoff, which shortens the run. */
  void clearFaults() {
    nanosPerByte = normalNanosPerByte;
    roundTripNanos = normalRoundTripNanos;
    if (outageEndNanos > context.getNowNanos() || context.drawBoolean(0.98)) {
      outageEndNanos = 0;
      client.connect();
    }
  }

  void setRoundTrip(long nanos) {
    roundTripNanos = nanos;
    if (context.drawBoolean(0.5)) {
      disconnectFor(0);
    }
  }

  /** Limits the bandwidth of both directions, so that one second's report takes {@code nanos}. */
  void setReportDuration(long nanos) {
    nanosPerByte = nanos / reportBytes;
  }

  void removeBandwidthLimit() {
    normalNanosPerByte = 0;
    nanosPerByte = 0;
  }

  void stallLink(long durationNanos) {
    for (SimulatedSocket socket : sockets) {
      (context.drawBoolean(0.7) ? socket.getPeer() : socket).stallOutput(durationNanos);
    }
  }

  /** Connects to a random gateway after {@code durationNanos}. The previous one may not notice. */
  void disconnectFor(long durationNanos) {
    if (context.drawBoolean(0.5)) {
      sockets.forEach(SimulatedSocket::dropOutput);
    }
    client.disconnect();
    gatewayIndexOffset = context.getRandom().nextInt(gateways.size());
    outageEndNanos = Math.max(outageEndNanos, context.getNowNanos() + durationNanos);
    context.simulation().schedule(durationNanos, this::connectUnlessInOutage);
  }

  /** A hub repeats a refused attach only after 30 s, which is longer than many runs. */
  void connectAfterImport() {
    if (hasAttachedTooEarly) {
      hasAttachedTooEarly = false;
      disconnectFor(0);
    } else {
      connectUnlessInOutage();
    }
  }

  void connectUnlessInOutage() {
    if (context.getNowNanos() >= outageEndNanos) {
      client.connect();
    }
  }

  private Future<?> openStream(
      InetSocketAddress address,
      EventLoop eventLoop,
      Function<ByteStream, ByteStream.Receiver> receiverFactory) {
    GatewayNode gateway = gateways.get((address.getPort() + gatewayIndexOffset) % gateways.size());
    if (!gateway.acceptsConnections()) {
      return eventLoop.newFailedFuture(new IOException(gateway.nodeId + " refused the connection"));
    }
    context.traceEvent(
        () -> "battery " + batteries.getFirst().batteryId + " connects to " + gateway.nodeId);
    var socket = new SimulatedSocket(context, eventLoop, this);
    gateway.acceptConnection(socket, this);
    socket.startReceiving(receiverFactory.apply(socket));
    sockets.removeIf(SimulatedSocket::isClosed);
    sockets.add(socket);
    return eventLoop.newSucceededFuture(socket);
  }

  @Override
  public long getNanosPerByte() {
    return nanosPerByte;
  }

  @Override
  public long drawDelayNanos() {
    return linkModel.drawDelayNanos(roundTripNanos / 1e6, context.getRandom());
  }
}
