package com.rubicell.loadtest.fleet;

import com.rubicell.client.battery.BatteryClientOptions;
import com.rubicell.client.battery.GatewayConnector;
import com.rubicell.loadtest.field.Firmware;
import com.rubicell.loadtest.history.BatteryRecorder;
import com.rubicell.model.battery.PayloadFormat;
import com.rubicell.model.battery.ProtocolLimits;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.mqtt.ByteStream;
import com.rubicell.mqtt.HandshakeThreads;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Identity;
import com.rubicell.transport.NettyTransport;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs simulated batteries against real gateways, through the battery client library. */
public final class FleetSimulator implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FleetSimulator.class);

  /** The connections that an event loop opens or closes between two polls of its sockets. */
  private static final int BATCH_CONNECTION_COUNT = 16;

  /** After a rotation of the authority, the connections move over this time, or at this rate. */
  private static final long MIN_RENEWAL_MILLIS = 5_000;

  private static final int MAX_RENEWALS_PER_SECOND = 1_000;

  private final FleetOptions options;
  private final List<InetSocketAddress> siteAddresses;

  private final EventLoopGroup batteryGroup;
  private final EventLoopGroup handshakeGroup;
  private final List<FleetThread> threads = new ArrayList<>();
  private final List<SimulatedConnection> connections = new ArrayList<>();
  private final List<SimulatedConnection> connectionsByBattery = new ArrayList<>();
  private final AtomicLong failureCount = new AtomicLong();
  private volatile @Nullable FleetCredentials credentials;

  private FleetSimulator(FleetOptions options, Supplier<BatteryRecorder> recorders)
      throws IOException {
    this.options = options;
    siteAddresses =
        options.gateways().stream().map(FleetOptions.GatewayAddress::getSiteAddress).toList();
    // This comes first, because it installs the security provider that signs the certificates.
    handshakeGroup = HandshakeThreads.createGroup(options.threadCount());
    credentials =
        options.authorityDirectory().isPresent()
            ? new FleetCredentials(options.authorityDirectory().get())
            : null;
    batteryGroup = NettyTransport.createEventLoopGroup("battery", options.threadCount());
    var random = new SplittableRandom(options.seed() + options.firstRow());
    for (int count = 0; count < options.threadCount(); count++) {
      threads.add(
          new FleetThread(
              batteryGroup.next(),
              handshakeGroup.next(),
              recorders.get(),
              random.split(),
              options));
    }
    List<FleetRow> rows = options.batteries();
    while (connectionsByBattery.size() < rows.size()) {
      int start = connectionsByBattery.size();
      int end = start + 1;
      Optional<String> hubId = rows.get(start).hubId();
      while (hubId.isPresent()
          && end < Math.min(rows.size(), start + ProtocolLimits.MAX_SLOT_COUNT)
          && rows.get(end).hubId().equals(hubId)) {
        end++;
      }
      connections.add(createConnection(rows.subList(start, end), options.firstRow() + start));
      connectionsByBattery.addAll(Collections.nCopies(end - start, connections.getLast()));
    }
  }

  /** Starts to connect the batteries. {@code recorders} is called once for each thread. */
  public static FleetSimulator start(FleetOptions options, Supplier<BatteryRecorder> recorders)
      throws IOException {
    var simulator = new FleetSimulator(options, recorders);
    simulator.applyInBatches(simulator.connections, SimulatedConnection::connectUnlessInOutage);
    options.authorityDirectory().ifPresent(simulator::scheduleRenewals);
    return simulator;
  }

  public FleetStatus getStatus() {
    List<FleetStatus> statuses =
        threads.stream()
            .map(
                thread -> thread.eventLoop.submit(thread::getStatus).syncUninterruptibly().getNow())
            .toList();
    return new FleetStatus(
        statuses.stream().mapToInt(FleetStatus::connectedBatteryCount).sum(),
        statuses.stream().mapToLong(FleetStatus::unacknowledgedReadingCount).sum());
  }

  /**
   * Disconnects the batteries in {@code rows}, and the whole hub of any that has one. After {@code
   * durationMillis} they reconnect together and replay a backlog, as {@link Outage} describes.
   */
  public void startOutage(
      int[] rows,
      long durationMillis,
      int backlogSeconds,
      int duplicatePercent,
      boolean isShuffled) {
    var outage = new Outage(backlogSeconds, duplicatePercent, isShuffled);
    List<SimulatedConnection> affected =
        Arrays.stream(rows)
            .mapToObj(row -> connectionsByBattery.get(row - options.firstRow()))
            .distinct()
            .toList();
    applyInBatches(affected, connection -> connection.startOutage(outage));
    var _ =
        handshakeGroup.schedule(
            () -> applyInBatches(affected, SimulatedConnection::endOutage),
            durationMillis,
            TimeUnit.MILLISECONDS);
  }

  /** Stops creating readings. Those already created are sent until they are acknowledged. */
  public void stopMetering() {
    threads.forEach(
        thread -> thread.eventLoop.submit(() -> thread.isMetering = false).syncUninterruptibly());
  }

  /** Closes every connection. No recorder is called after this returns. */
  @Override
  public void close() {
    for (FleetThread thread : threads) {
      List<SimulatedConnection> owned = selectConnections(connections, thread);
      thread.eventLoop.execute(() -> owned.forEach(connection -> connection.getClient().close()));
      thread.eventLoop.submit(thread.connectQueue::discardAttempts).syncUninterruptibly();
    }
    handshakeGroup.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    batteryGroup.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void scheduleRenewals(Path authorityDirectory) {
    var _ =
        handshakeGroup.scheduleWithFixedDelay(
            () -> renewIfRotated(authorityDirectory), 1, 1, TimeUnit.SECONDS);
  }

  /** Reconnects each device with a new certificate once {@code authority move-clients} has run. */
  private void renewIfRotated(Path authorityDirectory) {
    try {
      if (Objects.requireNonNull(credentials).hasKeyOf(authorityDirectory)) {
        return;
      }
      credentials = new FleetCredentials(authorityDirectory);
    } catch (IOException e) {
      logFailure("cannot renew the certificates: " + e);
      return;
    }
    long durationMillis =
        Math.max(MIN_RENEWAL_MILLIS, 1000L * connections.size() / MAX_RENEWALS_PER_SECOND);
    for (int index = 0; index < connections.size(); index++) {
      SimulatedConnection connection = connections.get(index);
      var _ =
          connection.thread.eventLoop.schedule(
              connection::reconnect,
              durationMillis * index / connections.size(),
              TimeUnit.MILLISECONDS);
    }
  }

  private SimulatedConnection createConnection(List<FleetRow> rows, int firstRow) {
    int gatewayCount = options.gateways().size();
    FleetThread thread = threads.get(connections.size() % threads.size());
    FleetRow first = rows.getFirst();
    Identity identity =
        first
            .hubId()
            .map(hubId -> new Identity(AccessRole.HUB, hubId))
            .orElseGet(() -> new Identity(AccessRole.BATTERY, first.batteryId()));
    GatewayConnector direct =
        GatewayConnector.createConnector(
            thread.handshakeLoop,
            (gateway, channel) -> {
              FleetCredentials current = credentials;
              if (current == null) {
                return Optional.empty();
              }
              thread.handshakeGate.waitUntilOpen();
              thread.handshakeGate.addChannel(channel);
              SslHandler handler = current.createHandler(identity, gateway);
              // A handshake that spans a renewal would outlast its device's reconnection.
              handler
                  .handshakeFuture()
                  .addListener(
                      _ -> {
                        if (!current.equals(credentials)) {
                          var _ = channel.close();
                        }
                      });
              return Optional.of(handler);
            });
    int roundTripMillis = options.conditions().hasLinkDelay() ? first.linkRoundTripMillis() : 0;
    GatewayConnector delayed =
        (gateway, eventLoop, receiverFactory) ->
            direct.openStream(
                options.gateways().get(siteAddresses.indexOf(gateway)).address(),
                eventLoop,
                addLinkDelay(receiverFactory, thread, roundTripMillis));
    var clientOptions =
        new BatteryClientOptions(
            identity,
            siteAddresses,
            connections.size() % gatewayCount,
            PayloadFormat.BINARY,
            thread.connectQueue.paceFirstConnection(delayed),
            options.conditions().firmware() == Firmware.CURRENT);
    return new SimulatedConnection(thread, clientOptions, rows, firstRow, this::logFailure);
  }

  private static Function<ByteStream, ByteStream.Receiver> addLinkDelay(
      Function<ByteStream, ByteStream.Receiver> receiverFactory,
      FleetThread thread,
      int roundTripMillis) {
    if (roundTripMillis == 0) {
      return receiverFactory;
    }
    return stream -> {
      var delayed =
          new DelayedStream(
              stream,
              thread.eventLoop,
              thread.conditions.linkModel(),
              roundTripMillis,
              thread.random);
      delayed.startReceiving(receiverFactory.apply(delayed));
      return delayed;
    };
  }

  /** Logs the 1st, 4th, 16th and so on, because one cause usually affects thousands of clients. */
  private void logFailure(String description) {
    long count = failureCount.incrementAndGet();
    if (Long.bitCount(count) == 1 && Long.numberOfTrailingZeros(count) % 2 == 0) {
      LOGGER.warn("connection failure {}: {}", count, description);
    }
  }

  /** Real batteries do not share a thread, so work on some must not hold up the others. */
  private void applyInBatches(
      List<SimulatedConnection> targets, Consumer<SimulatedConnection> action) {
    for (FleetThread thread : threads) {
      scheduleBatch(thread, selectConnections(targets, thread).iterator(), action);
    }
  }

  private static void scheduleBatch(
      FleetThread thread,
      Iterator<SimulatedConnection> remaining,
      Consumer<SimulatedConnection> action) {
    Runnable batch =
        () -> {
          for (int count = 0; count < BATCH_CONNECTION_COUNT && remaining.hasNext(); count++) {
            action.accept(remaining.next());
          }
          scheduleBatch(thread, remaining, action);
        };
    if (remaining.hasNext()) {
      var _ = thread.eventLoop.schedule(batch, 100, TimeUnit.MICROSECONDS);
    }
  }

  private static List<SimulatedConnection> selectConnections(
      List<SimulatedConnection> candidates, FleetThread thread) {
    return candidates.stream().filter(connection -> connection.thread.equals(thread)).toList();
  }
}
