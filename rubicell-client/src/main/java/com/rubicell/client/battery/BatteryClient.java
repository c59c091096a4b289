package com.rubicell.client.battery;

import com.rubicell.model.battery.PayloadFormat;
import com.rubicell.model.battery.ProtocolLimits;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.security.AccessRole;
import com.rubicell.transport.TimerWheel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one battery, or the batteries of one hub, connected to a cluster. It reports every second,
 * confirms setpoints, holds readings in an outbox until they are committed, and changes gateway
 * after a failure. Call every method on its event loop.
 *
 * <p>It later returns to its preferred gateway. The two connections overlap, so its batteries stay
 * available throughout.
 */
public final class BatteryClient {
  /** The unacknowledged readings held for each battery: 31 days. */
  public static final int MAX_BACKLOG_READING_COUNT = 31 * 86_400;

  /** Covers a minute's drift, and keeps the lengthened second within the gateway's rating check. */
  private static final int MAX_BACKWARD_STEP_MILLIS = 75;

  /** Longer than a lengthened second, so that none holds two steps. */
  private static final long MIN_BACKWARD_STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1100);

  private static final int MIN_RESPONSE_TIMEOUT_SECONDS = 6;
  private static final int MIN_BACKOFF_MILLIS = 1000;
  private static final int MAX_BACKOFF_MILLIS = 30_000;

  private static final int MOVE_TIMEOUT_SECONDS = 10;

  /** A refused connection costs a gateway nothing, so its backoff stops doubling at 4 s. */
  private static final int MAX_REFUSAL_FAILURE_COUNT = 2;

  /** Bounds the handshakes that stalling gateways can cause. */
  private static final int MIN_FAILOVER_INTERVAL_SECONDS = 30;

  /** As the backoff after a refused connection. */
  private static final int REFUSED_FAILOVER_INTERVAL_SECONDS = 1 << MAX_REFUSAL_FAILURE_COUNT;

  /** Covers the previous gateway's last PUBACK, and the new one's report of the batteries. */
  private static final int MOVE_OVERLAP_SECONDS = 5;

  /** A report is due at a random phase of each second. */
  private static final int MIN_PHASE_MILLIS = 300;

  private static final int MAX_PHASE_MILLIS = 980;

  /**
   * A link that is too slow for setpoints has no confirmation to wait for, so its phase moves
   * forward by its excess round trip, down to this value.
   */
  private static final int SLOW_LINK_MIN_PHASE_MILLIS = 20;

  private final EventLoop eventLoop;
  private final BatteryClientOptions options;
  private final List<BatteryDevice> devices;
  private final Consumer<String> failureListener;
  private final BatteryIds ids;
  private final ReadingStore store;
  private final @Nullable OutboxRecorder recorder;
  private final GatewaySelector selector;
  private final boolean isHub;
  private final RandomGenerator random;
  private final int phaseMillis;

  private @Nullable GatewayConnection connection;

  /**
   * During a move: the new connection until a battery has attached to it, then the previous one.
   */
  private @Nullable GatewayConnection standby;

  /** As the application gave them. The selector has their addresses. */
  private List<InetSocketAddress> gateways;

  private @Nullable Future<?> resolution;
  private int standbyTimeoutSeconds;
  private boolean isEnabled;
  private boolean isConnecting;
  private boolean isFailingOver;
  private int failoverDelaySeconds;
  private boolean isClosed;

  /** The failed attempts since the last connection that worked, which set the backoff. */
  private int failureCount;

  /** The sessions since the last stable one, which set the response timeout. */
  private int unstableCount;

  private boolean hasJournalTime;
  private long journalOffsetMillis;
  private long nextBackwardStepNanos = Long.MIN_VALUE;
  private long reportedSecond;

  /**
   * Creates a client that is not yet connected.
   *
   * @param devices the batteries, whose positions in the list are their slots
   * @param outbox keeps the unacknowledged readings. Those of an earlier client are sent for their
   *     own batteries, in whatever order {@code devices} now has them, and also if it lacks them.
   * @param failureListener receives a description of each failed connection, rejected message,
   *     invalid status, exception of a device and failure of the outbox
   */
  public BatteryClient(
      EventLoop eventLoop,
      BatteryClientOptions options,
      List<? extends BatteryDevice> devices,
      ReadingOutbox outbox,
      Consumer<String> failureListener) {
    this(eventLoop, options, devices, outbox, failureListener, new SplittableRandom());
  }

  /** Creates a client that draws its report phase, backoffs and gateways from {@code random}. */
  public BatteryClient(
      EventLoop eventLoop,
      BatteryClientOptions options,
      List<? extends BatteryDevice> devices,
      ReadingOutbox outbox,
      Consumer<String> failureListener,
      RandomGenerator random) {
    isHub = options.identity().role() == AccessRole.HUB;
    int maxCount = isHub ? ProtocolLimits.MAX_SLOT_COUNT : 1;
    if (devices.isEmpty() || devices.size() > maxCount) {
      throw new IllegalArgumentException(
          options.identity()
              + " must have 1 to "
              + maxCount
              + " devices, but had "
              + devices.size());
    }
    this.eventLoop = eventLoop;
    this.options = options;
    this.devices =
        IntStream.range(0, devices.size())
            .<BatteryDevice>mapToObj(
                slot ->
                    new GuardedDevice(devices.get(slot), cause -> reportDeviceFailure(slot, cause)))
            .toList();
    this.failureListener = failureListener;
    this.selector = new GatewaySelector(options.gateways(), options.preferredGateway(), random);
    this.gateways = options.gateways();
    this.random = random;
    this.phaseMillis = random.nextInt(MIN_PHASE_MILLIS, MAX_PHASE_MILLIS);
    this.ids =
        new BatteryIds(
            devices.size(),
            slot -> isHub ? this.devices.get(slot).getBatteryId() : options.identity().name());
    boolean hasLongReadings = isHub && options.format() == PayloadFormat.JSON;
    this.store =
        new ReadingStore(
            this.devices, ProtocolLimits.MESSAGE_READING_COUNT / (hasLongReadings ? 2 : 1));
    this.recorder =
        switch (outbox) {
          case ReadingOutbox.MemoryOnly _ -> null;
          case DirectoryOutbox directory ->
              new OutboxRecorder(
                  directory,
                  store,
                  ids,
                  isHub,
                  failure -> failureListener.accept(options.identity() + ": " + failure));
        };
  }

  /** Connects to the preferred gateway, and stays connected to some gateway from then on. */
  public void connect() {
    isEnabled = !isClosed;
    failureCount = 0;
    if (resolution == null) {
      resolution = resolveGateways(selector::setInitialAddresses);
      resolution.addListener(_ -> openConnection());
      return;
    }
    if (connection == null && !isConnecting) {
      selector.selectGateway(selector.getPreferred());
    }
    openConnection();
  }

  /**
   * Replaces the gateways, and resolves their names again. An equal share of all clients then moves
   * to each added gateway, within 150 s.
   */
  public void setGateways(List<InetSocketAddress> gateways) {
    if (gateways.isEmpty()) {
      throw new IllegalArgumentException("gateways must not be empty");
    }
    this.gateways = List.copyOf(gateways);
    resolution = resolveGateways(selector::setGateways);
  }

  private Future<?> resolveGateways(Consumer<List<InetSocketAddress>> consumer) {
    List<InetSocketAddress> names = gateways;
    Future<List<InetSocketAddress>> result = options.connector().resolveGateways(names, eventLoop);
    return result.addListener(
        _ -> {
          if (result.isSuccess() && names.equals(gateways)) {
            consumer.accept(result.getNow());
          }
        });
  }

  /** Goes offline until {@link #connect}. Readings are still collected. */
  public void disconnect() {
    isEnabled = false;
    if (standby != null) {
      standby.closeConnection();
    }
    if (connection != null) {
      connection.closeConnection();
    }
  }

  /** Disconnects and stops collecting readings. The outbox stays open. */
  public void close() {
    isClosed = true;
    disconnect();
    if (recorder != null) {
      recorder.rewriteOutbox();
    }
  }

  /**
   * Converts a value of {@link System#nanoTime()} to journal time. It is valid once a device has
   * been attached, and may step forward, or slightly back, when the gateway sends the time again.
   */
  public long toJournalTimeMillis(long timeNanos) {
    return journalOffsetMillis + Math.floorDiv(timeNanos, 1_000_000);
  }

  /**
   * Queues a reading for the next report, and starts to write it to the outbox.
   *
   * @return false if the slot's backlog is full or the outbox is closed, so that the caller must
   *     keep the reading
   * @throws IllegalArgumentException if {@code slot} has no device, or the protocol cannot carry
   *     {@code second} or {@code instructionIndex}
   */
  public boolean addReading(int slot, long second, int energyJoules, long instructionIndex) {
    Fields.requireRange("slot", slot, 0, devices.size() - 1);
    boolean hasRoom = store.countBacklog(slot) < MAX_BACKLOG_READING_COUNT;
    if (hasRoom && recorder != null) {
      var reading = new ReadingQueue();
      reading.addReading(slot, second, energyJoules, instructionIndex);
      hasRoom = recorder.recordReadings(slot, reading);
    }
    if (hasRoom) {
      store.addLiveReading(slot, second, energyJoules, instructionIndex);
    }
    return hasRoom;
  }

  /**
   * Takes the stored readings of one slot out of {@code readings}. They are sent under credit.
   *
   * @return false, having taken none, if they do not fit the slot's backlog or the outbox is closed
   * @throws IllegalArgumentException if {@code slot} has no device, or a reading has another slot
   */
  public boolean addBacklog(int slot, ReadingQueue readings) {
    Fields.requireRange("slot", slot, 0, devices.size() - 1);
    for (int row = 0; row < readings.getReadingCount(); row++) {
      if (readings.getSlot(row) != slot) {
        throw new IllegalArgumentException(
            "row %d of readings must have slot %d, but had %d"
                .formatted(row, slot, readings.getSlot(row)));
      }
    }
    boolean hasRoom =
        readings.getReadingCount() <= MAX_BACKLOG_READING_COUNT - store.countBacklog(slot)
            && (recorder == null || recorder.recordReadings(slot, readings));
    if (hasRoom) {
      store.addBacklog(slot, readings);
      if (connection != null) {
        connection.announceBacklog();
      }
    }
    return hasRoom;
  }

  /** Delay only ever makes a time record too early, so a large step back is never applied. */
  void setJournalTime(long unixMillis) {
    long stepMillis = unixMillis - getJournalTimeMillis();
    if (hasJournalTime && stepMillis < 0) {
      if (getTimerNanos() < nextBackwardStepNanos) {
        return;
      }
      nextBackwardStepNanos = getTimerNanos() + MIN_BACKWARD_STEP_INTERVAL_NANOS;
      stepMillis = Math.max(stepMillis, -MAX_BACKWARD_STEP_MILLIS);
    }
    journalOffsetMillis += stepMillis;
    if (!hasJournalTime) {
      hasJournalTime = true;
      scheduleTick();
    }
  }

  /** Grows after failures, so that an overloaded cluster is not kept so by repeated handshakes. */
  int computeResponseTimeoutSeconds() {
    return MIN_RESPONSE_TIMEOUT_SECONDS
        << Math.min(options.usesFastFailover() ? unstableCount : failureCount, 2);
  }

  /**
   * Lets this second's report share the write of a confirmation. A hub keeps to its phase: it would
   * save little, and all hubs would report at the start of each second.
   */
  void sendReportEarly() {
    if (!isHub) {
      sendReportIfDue();
    }
  }

  long getTimerNanos() {
    return eventLoop.ticker().nanoTime();
  }

  /** A ticker counts from its creation, and {@link System#nanoTime()} does not. */
  private long getJournalTimeMillis() {
    return toJournalTimeMillis(eventLoop.ticker().initialNanoTime() + getTimerNanos());
  }

  /** Returns how long after the end of each second the report is due. */
  long computePhaseMillis() {
    return Math.max(
        SLOW_LINK_MIN_PHASE_MILLIS,
        phaseMillis - (connection == null ? 0 : connection.getExcessRoundTripMillis()));
  }

  void reportFailure(String description) {
    failureListener.accept(
        options.identity() + " at " + selector.getCurrent() + ": " + description);
  }

  void reportDeviceFailure(int slot, RuntimeException cause) {
    reportFailure("the device of slot " + slot + " failed: " + cause);
  }

  /** Returns whether {@code source} is the connection that sends readings. */
  boolean isPrimary(GatewayConnection source) {
    return source.equals(connection);
  }

  void handleSlotAttached(GatewayConnection source, int slot, boolean isFirstSlot) {
    if (isFirstSlot && source.equals(standby)) {
      standby = connection;
      standbyTimeoutSeconds = MOVE_OVERLAP_SECONDS;
      connection = source;
      selector.selectGateway(source.address);
    } else if (isFirstSlot && isPrimary(source) && standby != null) {
      standby.closeConnection();
    }
    if (!isAttachedElsewhere(source, slot)) {
      devices.get(slot).handleAttached();
    }
  }

  void handleSlotDetached(GatewayConnection source, int slot) {
    if (!isAttachedElsewhere(source, slot)) {
      devices.get(slot).handleDetached();
    }
  }

  void handleConnectionClosed(GatewayConnection source, String reason) {
    if (source.equals(standby)) {
      standby = null;
    } else if (source.equals(connection)) {
      connection = null;
      if (standby != null) {
        standby.closeConnection();
      }
      if (!isFailingOver) {
        boolean hasWorked =
            source.isStable() || (options.usesFastFailover() && source.hasAcknowledgement());
        unstableCount = source.isStable() ? 0 : unstableCount + 1;
        scheduleReconnection(reason, hasWorked ? 0 : failureCount + 1);
      }
    }
  }

  private boolean isAttachedElsewhere(GatewayConnection source, int slot) {
    GatewayConnection other = isPrimary(source) ? standby : connection;
    return other != null && other.isAttached(slot);
  }

  private void scheduleReconnection(String reason, int nextFailureCount) {
    isConnecting = false;
    if (!isEnabled || eventLoop.isShuttingDown()) {
      return;
    }
    reportFailure(reason);
    failureCount = nextFailureCount;
    selector.selectOther(options.usesFastFailover());
    if (resolution != null && resolution.isDone()) {
      resolution = resolveGateways(selector::setGateways);
    }
    long backoffMillis =
        Math.min(
            MAX_BACKOFF_MILLIS, (long) MIN_BACKOFF_MILLIS << Math.min(failureCount, Short.SIZE));
    var _ =
        eventLoop.schedule(
            this::openConnection, random.nextLong(backoffMillis), TimeUnit.MILLISECONDS);
  }

  private void openConnection() {
    if (!isEnabled || isConnecting || isFailingOver || connection != null) {
      return;
    }
    isConnecting = true;
    ConnectionAttempt attempt = startAttempt(List.of(selector.getCurrent()).iterator());
    if (options.usesFastFailover()) {
      // The other sites have refused, but may accept long before the lost one answers.
      attempt.addHandshakesIfStalled(
          this::streamAlternatives,
          selector.isAtLostSite() ? MIN_BACKOFF_MILLIS : getHandshakeStallMillis());
    }
    Future<GatewayConnection> result = attempt.getResult();
    result.addListener(_ -> finishConnection(result));
  }

  private void finishConnection(Future<GatewayConnection> result) {
    if (!result.isSuccess()) {
      boolean isRefused =
          options.usesFastFailover()
              && (result.cause() instanceof ConnectException
                  || result.cause() instanceof NoRouteToHostException);
      scheduleReconnection(
          result.cause().toString(),
          isRefused ? Math.min(failureCount + 1, MAX_REFUSAL_FAILURE_COUNT) : failureCount + 1);
      return;
    }
    GatewayConnection opened = result.getNow();
    if (opened.isClosed()) {
      scheduleReconnection("the gateway closed the connection", failureCount + 1);
      return;
    }
    connection = opened;
    if (!opened.address.equals(selector.getCurrent())) {
      reportFailure("the handshake stalled");
      selector.selectGateway(opened.address);
    }
    if (isEnabled) {
      startSession(opened);
    } else {
      opened.closeConnection();
    }
  }

  private void startSession(GatewayConnection opened) {
    opened.startSession();
    var _ =
        eventLoop.schedule(
            opened::closeUnlessEstablished, GatewayConnector.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    // Two addresses may lead to one gateway, where a second session evicts the first. So it is not
    // repeated.
    if (options.usesFastFailover() && unstableCount == 0) {
      var _ =
          eventLoop.schedule(
              () -> openStandbyIfStalled(opened), getStallMillis(), TimeUnit.MILLISECONDS);
    }
  }

  /**
   * Returns how long a handshake, or a session's start, runs before a second one joins it: 6.5 to
   * 9.9 s, which is within a lease and differs between clients.
   */
  private long getStallMillis() {
    return 5000 + 5L * phaseMillis;
  }

  /** A second handshake costs as much for a hub as for one battery, and the wait costs more. */
  private long getHandshakeStallMillis() {
    return Math.max(MIN_BACKOFF_MILLIS, getStallMillis() / devices.size());
  }

  /** A handshake can complete without the gateway, as with a proxy that terminates TLS. */
  private void openStandbyIfStalled(GatewayConnection source) {
    BooleanSupplier isStalled = () -> isEnabled && isPrimary(source) && !source.isEstablished();
    if (isStalled.getAsBoolean()) {
      selector.listAlternatives().stream()
          .findFirst()
          .ifPresent(
              address ->
                  openSecondConnection(
                      address,
                      opened ->
                          opened.ifPresent(
                              isStalled.getAsBoolean()
                                  ? this::startStandby
                                  : GatewayConnection::closeConnection)));
    }
  }

  /**
   * Connects to another gateway while keeping {@code source}, so that a wrong suspicion costs one
   * handshake and disconnects no battery.
   */
  void startFailover(GatewayConnection source, String reason) {
    if (isPrimary(source) && !isFailingOver && failoverDelaySeconds == 0) {
      isFailingOver = true;
      failoverDelaySeconds = MIN_FAILOVER_INTERVAL_SECONDS;
      Iterator<InetSocketAddress> alternatives = streamAlternatives().iterator();
      if (alternatives.hasNext()) {
        ConnectionAttempt attempt = startAttempt(alternatives);
        attempt.addHandshakesIfStalled(this::streamAlternatives, getHandshakeStallMillis());
        Future<?> result = attempt.getResult();
        result.addListener(
            _ -> {
              if (!result.isSuccess() && isEnabled) {
                reportFailure(reason + ", and the failover failed: " + result.cause());
              }
            });
        handleResult(attempt, opened -> finishFailover(opened, reason));
      } else {
        finishFailover(Optional.empty(), reason);
      }
    }
  }

  /** The stream ends early once the client is disconnected. */
  private Stream<InetSocketAddress> streamAlternatives() {
    return selector.listAlternatives().stream().filter(_ -> isEnabled);
  }

  private void finishFailover(Optional<GatewayConnection> opened, String reason) {
    isFailingOver = false;
    if (opened.isEmpty()) {
      failoverDelaySeconds = Math.min(failoverDelaySeconds, REFUSED_FAILOVER_INTERVAL_SECONDS);
    }
    GatewayConnection previous = connection;
    if (isEnabled && opened.isPresent() && (previous == null || previous.needsFailover())) {
      reportFailure(reason);
      connection = opened.get();
      selector.recordFailover();
      selector.selectGateway(opened.get().address);
      if (standby != null) {
        standby.closeConnection();
      }
      standby = previous;
      if (previous != null) {
        previous.closeConnection();
      }
      startSession(opened.get());
    } else {
      opened.ifPresent(GatewayConnection::closeConnection);
      if (previous == null) {
        scheduleReconnection(reason, failureCount + 1);
      }
    }
  }

  private ConnectionAttempt startAttempt(Iterator<InetSocketAddress> addresses) {
    var attempt =
        new ConnectionAttempt(
            eventLoop,
            options.connector(),
            (stream, address) ->
                new GatewayConnection(stream, address, this, options, devices, ids, store));
    attempt.addHandshake(addresses);
    return attempt;
  }

  private void openSecondConnection(
      InetSocketAddress address, Consumer<Optional<GatewayConnection>> callback) {
    handleResult(startAttempt(List.of(address).iterator()), callback);
  }

  private static void handleResult(
      ConnectionAttempt attempt, Consumer<Optional<GatewayConnection>> callback) {
    Future<GatewayConnection> result = attempt.getResult();
    result.addListener(
        _ ->
            callback.accept(Optional.ofNullable(result.getNow()).filter(each -> !each.isClosed())));
  }

  private void startStandby(GatewayConnection opened) {
    if (connection == null || standby != null) {
      opened.closeConnection();
    } else {
      standby = opened;
      standbyTimeoutSeconds = MOVE_TIMEOUT_SECONDS;
      opened.startSession();
    }
  }

  /**
   * A tick that ran early, by the timer's rounding or a step of the time, must not run again in the
   * same second: timeouts count ticks.
   */
  static long computeTickDelayMillis(long timeMillis, long phaseMillis) {
    long delayMillis = 1000 - Math.floorMod(timeMillis - phaseMillis, 1000L);
    return delayMillis > MAX_BACKWARD_STEP_MILLIS + 1 ? delayMillis : delayMillis + 1000;
  }

  private void scheduleTick() {
    scheduleTask(
        computeTickDelayMillis(getJournalTimeMillis(), computePhaseMillis()), this::handleTick);
  }

  void scheduleTask(long delayMillis, Runnable task) {
    TimerWheel.getWheel(eventLoop).scheduleTask(TimeUnit.MILLISECONDS.toNanos(delayMillis), task);
  }

  private void handleTick() {
    if (isClosed) {
      return;
    }
    if (recorder != null) {
      recorder.maintainOutbox();
    }
    failoverDelaySeconds = Math.max(0, failoverDelaySeconds - 1);
    if (connection != null) {
      if (connection.isStable()) {
        unstableCount = 0;
      }
      if (options.usesFastFailover()) {
        connection.checkSilence();
      }
      connection.advanceTimers();
      if (selector.advanceReturnTimer()) {
        // A failed move changes nothing, and the selector schedules the next one.
        openSecondConnection(
            selector.getPreferred(), opened -> opened.ifPresent(this::startStandby));
      }
    }
    if (standby != null && --standbyTimeoutSeconds == 0) {
      standby.closeConnection();
    }
    if (sendReportIfDue() && connection != null) {
      connection.delayAcknowledgements();
    }
    scheduleTick();
  }

  /** Returns whether a report was due. */
  private boolean sendReportIfDue() {
    long second = getJournalTimeMillis() / 1000;
    if (second <= reportedSecond) {
      return false;
    }
    reportedSecond = second;
    for (int slot = 0; slot < devices.size(); slot++) {
      devices.get(slot).collectReadings();
    }
    if (connection != null && connection.isEstablished()) {
      connection.sendReport();
    } else {
      store.moveLiveReadingsToBacklog();
    }
    return true;
  }
}
