package com.rubicell.dispatch.delivery.leader;

import com.rubicell.dispatch.delivery.message.BarrierReport;
import com.rubicell.dispatch.delivery.message.DeliveryTiming;
import com.rubicell.protocol.Cancellable;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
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
    private boolean isRegistered;
    private long expiryNanos;
    private @Nullable BarrierReport report;

    /** While this replica leads, every grant of the gateway has expired by this time. */
    private long lastGrantExpiryNanos;
  }

  private static final class Waiter {
    private final long entryIndex;
    private final BitSet regions;
    private final long startNanos;
    private final LongConsumer onPassed;
    private @Nullable Cancellable timeout;

    /** The first gateway that had not cleared the entry. No other's report can release it. */
    private @Nullable Gateway blockingGateway;

    private Waiter(long entryIndex, BitSet regions, long startNanos, LongConsumer onPassed) {
      this.entryIndex = entryIndex;
      this.regions = regions;
      this.startNanos = startNanos;
      this.onPassed = onPassed;
    }
  }

  private final Environment environment;
  private final FeedState state;
  private final long grantExpiryNanos;
  private final NavigableMap<GatewayKey, Gateway> gateways = new TreeMap<>();
  private final ArrayDeque<CommitTime> commitTimes = new ArrayDeque<>();
  private final List<Waiter> waiters = new ArrayList<>();

  /** Every grant that predates the commit of this entry has expired. */
  private long expiredIndex;

  /** A snapshot omits deregistered gateways, whose grants may be valid until this time. */
  private long unknownGatewayExpiryNanos;

  /** The term in which this replica leads, or 0. A later term's leader makes grants of its own. */
  private long leaderTerm;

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
    gateways.computeIfAbsent(key, _ -> new Gateway()).isRegistered = true;
    recordGrantRequest(key);
  }

  /**
   * Must follow the first applied entry of this replica's term. No earlier leader could confirm a
   * request that was sent after the election.
   */
  void startLeading() {
    leaderTerm = state.getAppliedTerm();
    gateways.keySet().forEach(this::recordGrantRequest);
  }

  void stopLeading() {
    leaderTerm = 0;
  }

  /** Must precede the grant. */
  void recordGrantRequest(GatewayKey key) {
    Gateway gateway = gateways.get(key);
    if (gateway != null) {
      gateway.lastGrantExpiryNanos = environment.getMonotonicNanos() + grantExpiryNanos;
    }
  }

  /** Stops waiting for a gateway once its last grant has expired. */
  public void deregisterGateway(GatewayKey key) {
    Gateway gateway = gateways.get(key);
    if (gateway != null) {
      gateway.isRegistered = false;
      gateway.expiryNanos = environment.getMonotonicNanos() + grantExpiryNanos;
      environment.schedule(grantExpiryNanos, this::removeExpiredGateways);
    }
  }

  boolean isRegistered(GatewayKey key) {
    Gateway gateway = gateways.get(key);
    return gateway != null && gateway.isRegistered;
  }

  List<GatewayKey> getRegisteredGateways() {
    return gateways.keySet().stream().filter(this::isRegistered).toList();
  }

  public void restoreSnapshot(DeliverySnapshot snapshot) {
    gateways.clear();
    waiters.forEach(waiter -> waiter.blockingGateway = null);
    snapshot.gateways().forEach(this::registerGateway);
    unknownGatewayExpiryNanos = environment.getMonotonicNanos() + grantExpiryNanos;
    recordCommit(snapshot.appliedIndex());
  }

  void handleReport(NodeId source, BarrierReport report) {
    Gateway gateway = gateways.get(new GatewayKey(source.index(), report.incarnation()));
    if (gateway != null
        && (gateway.report == null || report.sequence() > gateway.report.sequence())) {
      gateway.report = report;
      releaseClearedWaiters(
          waiter -> waiter.blockingGateway == null || waiter.blockingGateway == gateway);
    }
  }

  /**
   * Calls {@code onPassed} with the microseconds since this replica learned that {@code entryIndex}
   * is committed. They include up to one grant lifetime before this call, which an instruction that
   * is resent after a failover has spent at the previous leader's barrier.
   */
  public void awaitEntry(long entryIndex, int[] regionIndexes, LongConsumer onPassed) {
    long nowNanos = environment.getMonotonicNanos();
    BitSet regions = new BitSet();
    Arrays.stream(regionIndexes).forEach(regions::set);
    long remainingNanos = computeRemainingNanos(entryIndex, nowNanos);
    long elapsedNanos = Math.clamp(grantExpiryNanos - remainingNanos, 0, grantExpiryNanos);
    Waiter waiter = new Waiter(entryIndex, regions, nowNanos - elapsedNanos, onPassed);
    if (remainingNanos <= 0 || isCleared(waiter)) {
      onPassed.accept(TimeUnit.NANOSECONDS.toMicros(elapsedNanos));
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

  private boolean isCleared(Waiter waiter) {
    long nowNanos = environment.getMonotonicNanos();
    boolean isLeader = leaderTerm != 0 && leaderTerm == state.getAppliedTerm();
    for (Gateway gateway : gateways.values()) {
      if ((isLeader && nowNanos - gateway.lastGrantExpiryNanos >= 0)
          || (gateway.report != null
              && gateway.report.clearsEntry(waiter.entryIndex, waiter.regions, state))) {
        continue;
      }
      waiter.blockingGateway = gateway;
      if (isLeader) {
        scheduleCheck(gateway.lastGrantExpiryNanos, nowNanos);
      }
      return false;
    }
    waiter.blockingGateway = null;
    return nowNanos - unknownGatewayExpiryNanos >= 0;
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
              releaseClearedWaiters(_ -> true);
            });
  }

  private void removeExpiredGateways() {
    long nowNanos = environment.getMonotonicNanos();
    gateways
        .values()
        .removeIf(gateway -> !gateway.isRegistered && nowNanos - gateway.expiryNanos >= 0);
    releaseClearedWaiters(_ -> true);
  }

  private void releaseClearedWaiters(Predicate<Waiter> isAffected) {
    if (!waiters.isEmpty()) {
      waiters.stream()
          .filter(isAffected.and(this::isCleared))
          .toList()
          .forEach(this::releaseWaiter);
    }
  }

  private void releaseWaiter(Waiter waiter) {
    if (waiter.timeout != null && waiters.remove(waiter)) {
      waiter.timeout.cancel();
      waiter.onPassed.accept(
          TimeUnit.NANOSECONDS.toMicros(environment.getMonotonicNanos() - waiter.startNanos));
    }
  }
}
