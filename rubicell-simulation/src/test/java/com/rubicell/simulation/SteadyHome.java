package com.rubicell.simulation;

import com.rubicell.client.battery.BatteryClient;
import com.rubicell.client.battery.BatteryClientOptions;
import com.rubicell.client.battery.BatteryDevice;
import com.rubicell.client.battery.ReadingOutbox;
import com.rubicell.client.battery.ReadingQueue;
import com.rubicell.model.battery.BatteryState;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.LeaseRenewal;
import com.rubicell.model.battery.PayloadFormat;
import com.rubicell.model.battery.SetpointView;
import com.rubicell.mqtt.ByteStream;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Identity;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** A battery with its own connection, in a home of constant use. It confirms every setpoint. */
final class SteadyHome implements BatteryDevice, SimulatedSocket.Link {
  private static final long DELAY_NANOS = 2_000_000;

  private final RunContext context;
  private final List<GatewayNode> gateways;
  private final String batteryId;
  private final Behaviour behaviour;
  private final BatteryState state;
  private final BatteryClient client;
  private final List<SimulatedSocket> sockets = new ArrayList<>();
  private final List<Reading> unsentReadings = new ArrayList<>();
  private final Map<Long, Long> changeJoulesBySecond = new HashMap<>();
  private long meteredUntilMillis;
  private long secondMillijoules;
  private long instructionIndex;
  private long totalJoules;
  private int gatewayIndex;
  private boolean isLinkUp = true;

  /** Unless {@code followsSetpoints}, the output is always {@code ownUseWatts}. */
  record Behaviour(int ownUseWatts, boolean followsSetpoints, int stepJoules) {}

  /** Call it at the start of a second. */
  SteadyHome(
      RunContext context,
      List<GatewayNode> gateways,
      SimulatedEventLoop eventLoop,
      String batteryId,
      Behaviour behaviour) {
    this.context = context;
    this.gateways = gateways;
    this.batteryId = batteryId;
    this.behaviour = behaviour;
    state = new BatteryState(context.getRandom().nextLong());
    meteredUntilMillis = getUptimeMillis();
    context.simulation().schedule(TimeUnit.SECONDS.toNanos(1), this::finishSecond);
    client =
        new BatteryClient(
            eventLoop,
            new BatteryClientOptions(
                new Identity(AccessRole.BATTERY, batteryId),
                List.of(InetSocketAddress.createUnresolved("gateway", 0)),
                0,
                PayloadFormat.BINARY,
                this::openStream),
            List.of(this),
            ReadingOutbox.useMemoryOnly(),
            _ -> {},
            context.getRandom());
  }

  /** Returns the true energy of a Unix second, less the home's own use. */
  long getChangeJoules(long second) {
    return changeJoulesBySecond.getOrDefault(second, 0L);
  }

  boolean isLinkUp() {
    return isLinkUp;
  }

  /** Connects to a random gateway. */
  void connect() {
    isLinkUp = true;
    gatewayIndex = context.getRandom().nextInt(gateways.size());
    client.connect();
  }

  /** Half of the time, the gateway gets no FIN. */
  void disconnect() {
    isLinkUp = false;
    if (context.drawBoolean(0.5)) {
      sockets.forEach(SimulatedSocket::dropOutput);
    }
    client.disconnect();
  }

  @Override
  public String getBatteryId() {
    return batteryId;
  }

  @Override
  public long getBootId() {
    return state.getBootId();
  }

  @Override
  public long getUptimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(context.getNowNanos());
  }

  @Override
  public int getStateOfChargeWattHours() {
    return SimulatedBattery.CAPACITY_WATT_HOURS / 2;
  }

  @Override
  public ConfirmationResult applySetpoint(SetpointView setpoint) {
    advanceMeter();
    return state.applySetpoint(setpoint, getUptimeMillis());
  }

  @Override
  public boolean renewLease(LeaseRenewal renewal) {
    return state.renewLease(renewal, getUptimeMillis());
  }

  @Override
  public void collectReadings() {
    long endSecond = context.simulation().getTimeMillis() / 1000;
    var backlog = new ReadingQueue();
    for (Reading reading : unsentReadings) {
      if (endSecond - reading.second() > 2) {
        backlog.addReading(0, reading.second(), reading.energyJoules(), reading.instructionIndex());
      } else {
        client.addReading(0, reading.second(), reading.energyJoules(), reading.instructionIndex());
      }
    }
    unsentReadings.clear();
    if (backlog.getReadingCount() > 0) {
      client.addBacklog(0, backlog);
    }
  }

  @Override
  public void handleAttached() {}

  @Override
  public void handleDetached() {}

  @Override
  public void handleReadingAcknowledged(long second, int energyJoules) {}

  @Override
  public void handleReadingRefused(long second, int energyJoules, String reason) {}

  @Override
  public long drawDelayNanos() {
    return DELAY_NANOS;
  }

  @Override
  public long getNanosPerByte() {
    return 0;
  }

  private void advanceMeter() {
    long nowMillis = getUptimeMillis();
    long releaseMillis = meteredUntilMillis;
    if (state.isActive(meteredUntilMillis)) {
      instructionIndex = state.getInstructionIndex(meteredUntilMillis);
      if (behaviour.followsSetpoints()) {
        secondMillijoules += state.computeEnergyMillijoules(meteredUntilMillis, nowMillis);
        releaseMillis = Math.min(nowMillis, state.getStopUptimeMillis());
      }
    }
    secondMillijoules += behaviour.ownUseWatts() * (nowMillis - releaseMillis);
    meteredUntilMillis = nowMillis;
  }

  private void finishSecond() {
    context.simulation().schedule(TimeUnit.SECONDS.toNanos(1), this::finishSecond);
    advanceMeter();
    long second = context.simulation().getTimeMillis() / 1000 - 1;
    long joules = secondMillijoules / 1000;
    int stepJoules = behaviour.stepJoules();
    long stepCount =
        Math.floorDiv(totalJoules + joules, stepJoules) - Math.floorDiv(totalJoules, stepJoules);
    unsentReadings.add(
        new Reading(batteryId, second, (int) (stepCount * stepJoules), instructionIndex));
    changeJoulesBySecond.put(second, joules - behaviour.ownUseWatts());
    totalJoules += joules;
    secondMillijoules = 0;
    instructionIndex = 0;
  }

  private Future<?> openStream(
      InetSocketAddress address,
      EventLoop eventLoop,
      Function<ByteStream, ByteStream.Receiver> receiverFactory) {
    GatewayNode gateway = gateways.get(gatewayIndex);
    if (!gateway.acceptsConnections()) {
      return eventLoop.newFailedFuture(new IOException(address + " refused the connection"));
    }
    var socket = new SimulatedSocket(context, eventLoop, this);
    gateway.acceptConnection(socket, this);
    socket.startReceiving(receiverFactory.apply(socket));
    sockets.add(socket);
    return eventLoop.newSucceededFuture(socket);
  }
}
