package com.rubicell.gateway;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.RevocationFollower;
import com.rubicell.gateway.delivery.GatewayDelivery;
import com.rubicell.metering.ReadingUploader;
import com.rubicell.metering.quarantine.QuarantineClient;
import com.rubicell.mqtt.ByteStream;
import com.rubicell.mqtt.RecoveryGate;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.Revocations;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The MQTT server of a gateway, joined to setpoint delivery and the upload of readings.
 *
 * <p>Everything runs on the node thread, socket I/O included: a setpoint goes from the dispatch
 * feed to its socket without a queue, a lock or a thread switch. Capacity grows by adding
 * processes.
 */
public final class Gateway {
  static final int NO_CONNECTION_ID = -1;

  private static final int TICK_MILLIS = 20;
  private static final int HELD_RETRY_MILLIS = 200;

  /** Each connection's timeouts are checked once in this many ticks. */
  private static final int TICKS_PER_SWEEP = 250;

  /** Confirmations arrive for about this long after the last setpoint. */
  private static final int CREDIT_HOLD_MILLIS = 100;

  private static final int CREDIT_LAG_MILLIS = 10;
  private static final int HANDSHAKE_LAG_MILLIS = 50;
  private static final int MIN_BURST_ENTRIES_PER_TICK = 5;

  final GatewayCounters counters = new GatewayCounters();

  final AtomicInteger connectionCount = new AtomicInteger();

  final Revocations revocations;

  final DeviceRegistry devices;
  final WriteScheduler writes;
  final CreditScheduler credits;
  final ReportProcessor reports;
  final ReadingSubmitter submitter;
  final BatteryClocks clocks;
  final GatewayDelivery delivery;
  final ReadingUploader uploader;
  final QuarantineReleaser releaser;
  final QuarantineClient quarantine;

  /** Set by {@link ConnectionShedder}. */
  boolean advisesFailover;

  private final Environment environment;
  private final RevocationFollower revocationFollower;
  private final LeaderTracker leaderTracker;
  private final OverloadController overload = new OverloadController();
  private final RecoveryGate creditGate = new RecoveryGate(CREDIT_HOLD_MILLIS, CREDIT_LAG_MILLIS);

  /** Stays open during fan-outs, which may never end: a battery that waits is not dispatched. */
  private final RecoveryGate handshakeGate = new RecoveryGate(TICK_MILLIS, HANDSHAKE_LAG_MILLIS);

  private final long originNanos;
  private final Int2ObjectOpenHashMap<DeviceConnection> connectionsById =
      new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<DeviceConnection> sweepQueue = new ArrayDeque<>();
  private int nextConnectionId;
  private long tickMillis;
  private long tickJournalTimeMillis;
  private long tickAppliedIndex;
  private boolean hasNewRevocation;

  /** {@code gatewaySource} lists the cluster's gateways. */
  public Gateway(
      Environment environment,
      ClusterSettings settings,
      Revocations revocations,
      Supplier<List<NodeId>> gatewaySource) {
    this.environment = environment;
    this.revocations = revocations;
    originNanos = environment.getMonotonicNanos();
    devices = new DeviceRegistry();
    writes = new WriteScheduler(environment, devices);
    credits = new CreditScheduler();
    reports = new ReportProcessor(this);
    submitter = new ReadingSubmitter(this);
    leaderTracker = new LeaderTracker(environment, settings);
    revocationFollower = new RevocationFollower(environment, leaderTracker, revocations::revoke);
    delivery = new GatewayDelivery(environment, settings, leaderTracker, writes, gatewaySource);
    uploader = new ReadingUploader(environment, settings, leaderTracker, delivery, submitter);
    releaser = new QuarantineReleaser(this);
    quarantine = new QuarantineClient(environment, settings, leaderTracker, releaser);
    clocks = new BatteryClocks();
    environment.scheduleRepeating(
        TimeUnit.MILLISECONDS.toNanos(HELD_RETRY_MILLIS), submitter::retryHeldMessages);
    environment.scheduleRepeating(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS), this::handleTick);
    revocations.addListener(() -> environment.execute(() -> hasNewRevocation = true));
  }

  /** Counts a connection from before its handshake, and returns the number of connections. */
  public int countNewConnection() {
    return connectionCount.incrementAndGet();
  }

  /**
   * Returns the receiver that serves a new stream of the node thread.
   *
   * @param certificate the peer's validated certificate; empty for plaintext
   */
  public ByteStream.Receiver acceptStream(
      ByteStream stream, Optional<X509Certificate> certificate) {
    while (nextConnectionId == NO_CONNECTION_ID || connectionsById.containsKey(nextConnectionId)) {
      nextConnectionId++;
    }
    var connection = new DeviceConnection(this, stream, nextConnectionId++, certificate);
    connectionsById.put(connection.id, connection);
    sweepQueue.addLast(connection);
    overload.addConnection(connection);
    return connection;
  }

  /**
   * Tells one of {@code partCount} equal parts of the clients to move to another gateway.
   *
   * @return whether any client remains
   */
  public boolean disconnectPart(int partCount) {
    delivery.recordHandover();
    for (int count = Math.ceilDiv(sweepQueue.size(), partCount); count > 0; count--) {
      sweepQueue
          .removeFirst()
          .terminate(
              Disconnect.SERVER_SHUTTING_DOWN, "the gateway is stopping its service; use another");
    }
    return !sweepQueue.isEmpty();
  }

  /** Returns whether the node thread has no spare time. Thread-safe. */
  public boolean isSaturated() {
    return overload.isSaturated();
  }

  /** Returns the number of connections that are not read, for lack of time. Thread-safe. */
  public int getSuspendedCount() {
    return overload.getSuspendedCount();
  }

  public LeaderTracker getLeaderTracker() {
    return leaderTracker;
  }

  public GatewayDelivery getDelivery() {
    return delivery;
  }

  public ReadingUploader getUploader() {
    return uploader;
  }

  public BatteryClocks getBatteryClocks() {
    return clocks;
  }

  public GatewayCounters getCounters() {
    return counters;
  }

  /** Returns the monotonic time of the last tick, which is precise enough for timeouts. */
  long getTickMillis() {
    return tickMillis;
  }

  /** Returns the journal time of the last tick. */
  long getTickJournalTimeMillis() {
    return tickJournalTimeMillis;
  }

  /**
   * Returns whether this process has had a grant and knows the revocations, as a CONNECT requires.
   */
  boolean hasStarted() {
    return delivery.isReady() && revocationFollower.hasLoaded();
  }

  /** Returns whether a handshake may start now, and then counts it. Thread-safe. */
  boolean admitHandshake() {
    return handshakeGate.isOpen() && overload.admitConnection();
  }

  long getWallClockMillis() {
    return environment.getWallClockMillis();
  }

  void scheduleTask(long delayMillis, Runnable task) {
    environment.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), task);
  }

  void stopNode(Throwable cause) {
    environment.stopNode(cause);
  }

  @Nullable DeviceConnection findConnection(int connectionId) {
    return connectionsById.get(connectionId);
  }

  void removeConnection(DeviceConnection connection) {
    connectionsById.remove(connection.id);
    overload.removeConnection(connection);
    connectionCount.decrementAndGet();
    credits.cancelCredit(connection);
  }

  private RecoveryGate.Activity classifyActivity() {
    long entryCount = delivery.getAppliedIndex() - tickAppliedIndex;
    tickAppliedIndex += entryCount;
    if (entryCount >= MIN_BURST_ENTRIES_PER_TICK) {
      return RecoveryGate.Activity.BURST;
    }
    return writes.isBusy() ? RecoveryGate.Activity.FAN_OUT : RecoveryGate.Activity.IDLE;
  }

  private void handleTick() {
    tickMillis = TimeUnit.NANOSECONDS.toMillis(environment.getMonotonicNanos() - originNanos);
    tickJournalTimeMillis = delivery.getJournalTimeMillis();
    if (hasNewRevocation) {
      hasNewRevocation = false;
      sweepQueue.forEach(DeviceConnection::checkCertificate);
    }
    for (int count = Math.ceilDiv(sweepQueue.size(), TICKS_PER_SWEEP); count > 0; count--) {
      DeviceConnection connection = sweepQueue.removeFirst();
      if (revocations.hasOutgoingAuthority()) {
        connection.checkCertificate(); // Records who still uses an old certificate.
      }
      if (!connection.isClosed()) {
        connection.checkTimers(tickMillis);
        sweepQueue.addLast(connection);
      }
    }
    RecoveryGate.Activity activity = classifyActivity();
    creditGate.updateState(activity, tickMillis);
    handshakeGate.updateState(
        activity == RecoveryGate.Activity.BURST ? activity : RecoveryGate.Activity.IDLE,
        tickMillis);
    overload.handleTick(
        ByteStream.getQueueLagMillis(), ByteStream.getVisitCount(), reports.workCount, tickMillis);
    if (creditGate.isOpen() && !isSaturated()) {
      credits.grantCredit(uploader, tickMillis);
    }
    writes.flushDeferred(tickMillis, delivery.getGrantAgeMillis());
  }
}
