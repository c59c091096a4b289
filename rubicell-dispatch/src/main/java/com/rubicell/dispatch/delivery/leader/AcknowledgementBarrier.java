package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.BarrierReport;
import com.rubicell.dispatch.delivery.message.BarrierWait;
import com.rubicell.dispatch.delivery.message.DeliveryTiming;
import com.rubicell.protocol.Cancellable;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a committed instruction may be acknowledged: when no older setpoint can still start
 * in its regions.
 *
 * <p>A gateway sends an older setpoint only under a grant that it requested before the instruction
 * committed. So it is enough that every gateway that may hold such a grant has reported, or that
 * all such grants have expired. Only the leader knows when each gateway's last grant expires. Any
 * other replica assumes a request just before it learned of the commit.
 */
public final class AcknowledgementBarrier {
  private static final long COMMIT_TIME_RESOLUTION_NANOS = 1_000_000;

  /** Entries up to {@code index} were known to be committed at {@code knownNanos}. */
  private record CommitTime(long index, long knownNanos) {}

  private static final class Gateway {
    private final int gatewayIndex;
    private boolean isRegistered;
    private long expiryNanos;
    private @Nullable BarrierReport report;

    /** While this replica leads, every grant of the gateway has expired by this time. */
    private long lastGrantExpiryNanos;

    /** The waiters that this gateway had not cleared. No other's report can release them. */
    private List<Waiter> blockedWaiters = new ArrayList<>();

    private Gateway(GatewayKey key, long lastGrantExpiryNanos) {
      this.lastGrantExpiryNanos = lastGrantExpiryNanos;
      gatewayIndex = key.gatewayIndex();
    }
  }

  private static final class Waiter {
    private final long entryIndex;
    private final BitSet regions;

    /** The latest setpoints of {@link #regions} that the entry may supersede. */
    private final long olderIndex;

    private final long startNanos;
    private final Consumer<BarrierWait> onPassed;
    private @Nullable Cancellable timeout;

    /** A check starts here in {@link #gateways}, at the one that blocked the previous check. */
    private int gatewayIndex;

    /** The gateway that blocked the last failed check, and its report then. */
    private @Nullable Gateway holder;

    private @Nullable BarrierReport holderReport;

    private Waiter(
        long entryIndex,
        BitSet regions,
        long olderIndex,
        long startNanos,
        Consumer<BarrierWait> onPassed) {
      this.olderIndex = olderIndex;
      this.entryIndex = entryIndex;
      this.regions = regions;
      this.startNanos = startNanos;
      this.onPassed = onPassed;
    }
  }

  private final Environment environment;
  private final FeedState state;
  private final long grantExpiryNanos;
  private final Map<GatewayKey, Gateway> gatewayByKey = new LinkedHashMap<>();
  private final List<Gateway> gateways = new ArrayList<>();
  private final ArrayDeque<CommitTime> commitTimes = new ArrayDeque<>();
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private List<GatewayKey> registeredKeys = List.of();

  /** Every grant that predates the commit of this entry has expired. */
  private long expiredIndex;

  /** A snapshot omits deregistered gateways, whose grants may be valid until this time. */
  private long unknownGatewayExpiryNanos;

  /** The term in which this replica leads, or 0. A later term's leader makes grants of its own. */
  private long leaderTerm;

  /** The latest {@link Gateway#lastGrantExpiryNanos}. */
  private long lastGrantExpiryNanos;

  private @Nullable Cancellable grantExpiryTimer;
  private long grantExpiryTimerNanos;

  public AcknowledgementBarrier(
      Environment environment, ClusterSettings settings, FeedState state) {
    this.environment = environment;
    this.state = state;
    this.grantExpiryNanos = DeliveryTiming.getGrantExpiryNanos(settings);
    this.unknownGatewayExpiryNanos = environment.getMonotonicNanos();
  }

  /** Records that this replica now knows the entries up to {@code index} to be committed. */
  public void recordCommit(long index) {
    long nowNanos = environment.getMonotonicNanos();
    while (!commitTimes.isEmpty()
        && nowNanos - commitTimes.getFirst().knownNanos() >= grantExpiryNanos) {
      expiredIndex = commitTimes.removeFirst().index();
    }
    // Rounding up lets consecutive entries share an element, which bounds the queue during replay.
    boolean canShare = !commitTimes.isEmpty() && commitTimes.getLast().knownNanos() - nowNanos >= 0;
    long knownNanos =
        canShare ? commitTimes.removeLast().knownNanos() : nowNanos + COMMIT_TIME_RESOLUTION_NANOS;
    commitTimes.addLast(new CommitTime(index, knownNanos));
  }

  public void registerGateway(GatewayKey key) {
    gatewayByKey.computeIfAbsent(key, _ -> new Gateway(key, lastGrantExpiryNanos)).isRegistered =
        true;
    updateGatewayLists();
  }

  /**
   * Must follow the first applied entry of this replica's term. No earlier leader could confirm a
   * request that was sent after {@code earlierConfirmationNanos}.
   */
  void startLeading(long earlierConfirmationNanos) {
    leaderTerm = state.getAppliedTerm();
    lastGrantExpiryNanos = earlierConfirmationNanos + grantExpiryNanos;
    gateways.forEach(gateway -> gateway.lastGrantExpiryNanos = lastGrantExpiryNanos);
  }

  void stopLeading() {
    leaderTerm = 0;
  }

  /**
   * Records a grant, in the task that sends it, for a request that arrived at {@code arrivalNanos}.
   */
  void recordGrant(GatewayKey key, long arrivalNanos) {
    long expiryNanos = arrivalNanos + grantExpiryNanos;
    Gateway gateway = Objects.requireNonNull(gatewayByKey.get(key));
    gateway.lastGrantExpiryNanos = selectLater(gateway.lastGrantExpiryNanos, expiryNanos);
    lastGrantExpiryNanos = selectLater(lastGrantExpiryNanos, expiryNanos);
  }

  private static long selectLater(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos > 0 ? firstNanos : secondNanos;
  }

  private boolean isLeader() {
    return leaderTerm != 0 && leaderTerm == state.getAppliedTerm();
  }

  /** Stops waiting for a gateway once its last grant has expired. */
  public void deregisterGateway(GatewayKey key) {
    Gateway gateway = gatewayByKey.get(key);
    if (gateway != null) {
      gateway.isRegistered = false;
      updateGatewayLists();
      gateway.expiryNanos = environment.getMonotonicNanos() + grantExpiryNanos;
      environment.schedule(grantExpiryNanos, this::removeExpiredGateways);
    }
  }

  List<GatewayKey> getRegisteredGateways() {
    return registeredKeys;
  }

  private void updateGatewayLists() {
    gateways.clear();
    List<GatewayKey> keys = new ArrayList<>();
    gatewayByKey.forEach(
        (key, gateway) -> {
          gateways.add(gateway);
          if (gateway.isRegistered) {
            keys.add(key);
          }
        });
    keys.sort(null);
    registeredKeys = List.copyOf(keys);
  }

  public void restoreSnapshot(DeliverySnapshot snapshot) {
    gatewayByKey.clear();
    updateGatewayLists();
    snapshot.gateways().forEach(this::registerGateway);
    unknownGatewayExpiryNanos = environment.getMonotonicNanos() + grantExpiryNanos;
    recordCommit(snapshot.appliedIndex());
    checkAllWaiters();
  }

  void handleReport(NodeId source, BarrierReport report) {
    Gateway gateway = gatewayByKey.get(new GatewayKey(source.index(), report.incarnation()));
    if (gateway != null
        && (gateway.report == null || report.sequence() > gateway.report.sequence())) {
      gateway.report = report;
      List<Waiter> blockedWaiters = gateway.blockedWaiters;
      if (!blockedWaiters.isEmpty()) {
        gateway.blockedWaiters = new ArrayList<>();
        releaseClearedWaiters(blockedWaiters);
      }
    }
  }

  /**
   * Calls {@code onPassed} with the microseconds since this replica learned that {@code entryIndex}
   * is committed. They include up to one grant lifetime before this call, which an instruction that
   * is resent after a failover has spent at the previous leader's barrier.
   */
  public void awaitEntry(long entryIndex, int[] regionIndexes, Consumer<BarrierWait> onPassed) {
    long nowNanos = environment.getMonotonicNanos();
    BitSet regions = new BitSet();
    long olderIndex = 0;
    for (int regionIndex : regionIndexes) {
      regions.set(regionIndex);
      olderIndex = Math.max(olderIndex, state.getSetpointIndexBefore(regionIndex, entryIndex));
    }
    long remainingNanos = computeRemainingNanos(entryIndex, nowNanos);
    long elapsedNanos = Math.clamp(grantExpiryNanos - remainingNanos, 0, grantExpiryNanos);
    Waiter waiter = new Waiter(entryIndex, regions, olderIndex, nowNanos - elapsedNanos, onPassed);
    if (isLeader()) {
      // Later grants carry the entry, so a gateway sends nothing older under them.
      remainingNanos = Math.min(remainingNanos, lastGrantExpiryNanos - nowNanos);
    }
    if (remainingNanos <= 0 || isCleared(waiter)) {
      onPassed.accept(
          new BarrierWait(TimeUnit.NANOSECONDS.toMicros(elapsedNanos), Optional.empty()));
      return;
    }
    waiters.add(waiter);
    waiter.timeout = environment.schedule(remainingNanos, () -> releaseWaiter(waiter));
  }

  private long computeRemainingNanos(long entryIndex, long nowNanos) {
    if (entryIndex <= expiredIndex) {
      return 0;
    }
    for (CommitTime commitTime : commitTimes) {
      if (commitTime.index() >= entryIndex) {
        return commitTime.knownNanos() + grantExpiryNanos - nowNanos;
      }
    }
    throw new IllegalStateException("entryIndex " + entryIndex + " is not committed");
  }

  /** If the waiter is not cleared, arranges its next check. */
  private boolean isCleared(Waiter waiter) {
    long nowNanos = environment.getMonotonicNanos();
    boolean isLeader = isLeader();
    for (int i = 0; i < gateways.size(); i++, waiter.gatewayIndex++) {
      waiter.gatewayIndex = waiter.gatewayIndex < gateways.size() ? waiter.gatewayIndex : 0;
      Gateway gateway = gateways.get(waiter.gatewayIndex);
      if ((isLeader && nowNanos - gateway.lastGrantExpiryNanos >= 0)
          || (gateway.report != null
              && (gateway.report.clearsEntry(waiter.entryIndex, waiter.regions, state)
                  || (isLeader
                      && gateway.report.areRegionsQuiet(
                          waiter.olderIndex, waiter.regions, state))))) {
        continue;
      }
      gateway.blockedWaiters.add(waiter);
      waiter.holder = gateway;
      waiter.holderReport = gateway.report;
      if (isLeader) {
        scheduleCheck(gateway.lastGrantExpiryNanos, nowNanos);
      }
      return false;
    }
    if (nowNanos - unknownGatewayExpiryNanos < 0) {
      scheduleCheck(unknownGatewayExpiryNanos, nowNanos);
      return false;
    }
    return true;
  }

  /** Checks every waiter again at {@code dueNanos}, unless an earlier check is scheduled. */
  private void scheduleCheck(long dueNanos, long nowNanos) {
    if (grantExpiryTimer != null) {
      if (dueNanos - grantExpiryTimerNanos >= 0) {
        return;
      }
      grantExpiryTimer.cancel();
    }
    grantExpiryTimerNanos = dueNanos;
    grantExpiryTimer =
        environment.schedule(
            dueNanos - nowNanos,
            () -> {
              grantExpiryTimer = null;
              checkAllWaiters();
            });
  }

  private void removeExpiredGateways() {
    long nowNanos = environment.getMonotonicNanos();
    if (gatewayByKey
        .values()
        .removeIf(gateway -> !gateway.isRegistered && nowNanos - gateway.expiryNanos >= 0)) {
      updateGatewayLists();
      checkAllWaiters();
    }
  }

  private void checkAllWaiters() {
    gateways.forEach(gateway -> gateway.blockedWaiters.clear());
    releaseClearedWaiters(new ArrayList<>(waiters));
  }

  /** Releases them in the order of their entries. */
  private void releaseClearedWaiters(List<Waiter> candidates) {
    candidates.removeIf(waiter -> !waiters.contains(waiter) || !isCleared(waiter));
    candidates.sort(Comparator.comparingLong(waiter -> waiter.entryIndex));
    candidates.forEach(this::releaseWaiter);
  }

  private void releaseWaiter(Waiter waiter) {
    if (waiter.timeout != null && waiters.remove(waiter)) {
      waiter.timeout.cancel();
      long waitNanos = environment.getMonotonicNanos() - waiter.startNanos;
      waiter.onPassed.accept(
          new BarrierWait(TimeUnit.NANOSECONDS.toMicros(waitNanos), describeHolder(waiter)));
    }
  }

  private Optional<BarrierWait.Holder> describeHolder(Waiter waiter) {
    Optional<BarrierWait.OlderSetpoint> setpoint =
        Optional.ofNullable(waiter.holderReport)
            .flatMap(report -> report.findOlderSetpoint(waiter.entryIndex, waiter.regions, state));
    return Optional.ofNullable(waiter.holder)
        .map(gateway -> new BarrierWait.Holder(gateway.gatewayIndex, setpoint));
  }
}
