package com.rubicell.gateway;

import com.rubicell.dispatch.delivery.leader.OutageDetector;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a gateway's clients to other gateways when it cannot serve them and those can.
 *
 * <p>A gateway cannot tell its own fault from one of the whole cluster, in which disconnecting
 * would only add a reconnect storm. So it asks a few peers, and only a healthy one answers. One
 * that reaches no peer advises its clients to try another gateway, and they stay if that refuses
 * them.
 */
public final class ConnectionShedder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionShedder.class);
  private static final int TICK_MILLIS = 20;
  private static final int PROBE_INTERVAL_MILLIS = 200;
  private static final int OFFER_LIFETIME_MILLIS = 5 * PROBE_INTERVAL_MILLIS;

  /**
   * Each peer needs a link. With a third of all gateways lost, one sample in 6,500 has no other.
   */
  private static final int MAX_SAMPLE_SIZE = 8;

  /** Longer than it takes a leader that is slow or cut off to hand over. */
  private static final int FAILURE_MILLIS = 2000;

  /**
   * With a second of backoff, every battery moves within the 6 s in which it counts as capacity.
   */
  private static final int SHEDDING_MILLIS = 3000;

  /**
   * While only readings wait, a connected battery is still dispatched. So advised clients get time
   * to connect elsewhere first, and the others to stay if the fault ends.
   */
  private static final int SLOW_SHEDDING_MILLIS = 15_000;

  /** Gateways that regain service after a common outage do so within this time of each other. */
  private static final int MIN_HEALTHY_MILLIS = 5000;

  /**
   * Asks another gateway for a {@link ConnectionOffer}, if it reaches {@code shardCount} shards.
   */
  @MessageId(260)
  public record ConnectionOfferRequest(int shardCount) implements Message {}

  /** States that the sender is healthy and accepts {@code connectionCount} more connections. */
  @MessageId(261)
  public record ConnectionOffer(int connectionCount) implements Message {}

  private record ReceivedOffer(int connectionCount, long receiveMillis) {}

  private final Environment environment;
  private final Gateway gateway;
  private final Supplier<List<NodeId>> gatewaySource;
  private final int windowMillis;
  private final long originNanos;
  private final OutageDetector outages;
  private final OutageDetector grantOutages;
  private final Map<NodeId, ReceivedOffer> offerByPeer = new TreeMap<>();
  private double peersPerSample;
  private int sampleSize;
  private long tickMillis;
  private long grantMillis;
  private long probeMillis;
  private long sheddingEndMillis;

  /**
   * After shedding, any lapse delays the return to service, so that clients do not move to and fro.
   */
  private long probationEndMillis;

  private boolean isShedding;

  /** {@code gatewaySource} lists the cluster's gateways. */
  public ConnectionShedder(
      Environment environment,
      ClusterSettings settings,
      Gateway gateway,
      Supplier<List<NodeId>> gatewaySource,
      int maxConnectionCount) {
    this.environment = environment;
    this.gateway = gateway;
    this.gatewaySource = gatewaySource;
    windowMillis = settings.deliveryWindowMillis();
    originNanos = environment.getMonotonicNanos();
    outages = new OutageDetector(settings, FAILURE_MILLIS);
    grantOutages = new OutageDetector(settings, FAILURE_MILLIS);
    environment.registerHandler(
        ConnectionOfferRequest.class,
        Set.of(NodeRole.GATEWAY),
        (peer, request) -> {
          // A gateway without batteries would otherwise look healthy during a shard's outage.
          IntStream.range(0, request.shardCount()).forEach(gateway.uploader::trackShard);
          if (outages.getMillisSinceTimeout() >= MIN_HEALTHY_MILLIS
              && !gateway.isSaturated()
              && gateway.uploader.getStatistics().stalledShardCount() == 0
              && canServe(windowMillis / 4)) {
            environment.send(
                peer, new ConnectionOffer(maxConnectionCount - gateway.connectionCount.get()));
          }
        });
    environment.registerHandler(
        ConnectionOffer.class,
        Set.of(NodeRole.GATEWAY),
        (peer, offer) ->
            offerByPeer.put(peer, new ReceivedOffer(offer.connectionCount(), getNowMillis())));
    environment.scheduleRepeating(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS), this::handleTick);
  }

  public boolean isShedding() {
    return isShedding;
  }

  /**
   * Returns false while the gateway starts, sheds its clients, is saturated, or has had no grant
   * for seconds. A refused TCP connection costs neither end a handshake.
   */
  public boolean acceptsConnections() {
    return gateway.hasStarted()
        && !isShedding
        && !gateway.isSaturated()
        && !lacksGrant(FAILURE_MILLIS);
  }

  private boolean lacksGrant(int durationMillis) {
    return outages.hasFailed() && tickMillis - grantMillis >= durationMillis;
  }

  private boolean canServe(int maxGrantAgeMillis) {
    return gateway.delivery.getGrantAgeMillis() <= maxGrantAgeMillis
        && gateway.getLeaderTracker().reachesEveryLeader();
  }

  private void handleTick() {
    long nowMillis = getNowMillis();
    outages.advanceTime(nowMillis - tickMillis);
    grantOutages.advanceTime(nowMillis - tickMillis);
    tickMillis = nowMillis;
    if (gateway.delivery.getGrantAgeMillis() <= windowMillis / 2) {
      grantOutages.recordService();
    }
    if (canServe(windowMillis / 2)) {
      outages.recordService();
    } else if (nowMillis < probationEndMillis) {
      probationEndMillis = nowMillis + MIN_HEALTHY_MILLIS;
    }
    boolean hasFailed = outages.hasFailed() || nowMillis < probationEndMillis;
    if (gateway.delivery.hasGrant()) {
      grantMillis = nowMillis;
    }
    if (hasFailed && nowMillis - probeMillis >= PROBE_INTERVAL_MILLIS) {
      probeMillis = nowMillis;
      samplePeers()
          .forEach(
              peer ->
                  environment.send(
                      peer, new ConnectionOfferRequest(gateway.uploader.getShardCount())));
    }
    boolean wasShedding = isShedding;
    isShedding = hasFailed && countOfferedConnections() > gateway.connectionCount.get();
    if (isShedding && !wasShedding && gateway.connectionCount.get() > 0) {
      sheddingEndMillis = nowMillis + SLOW_SHEDDING_MILLIS;
      probationEndMillis = nowMillis + MIN_HEALTHY_MILLIS;
      LOGGER.warn(
          "Moving {} connections to other gateways, because this one {}",
          gateway.connectionCount.get(),
          gateway.getLeaderTracker().reachesEveryLeader()
              ? "stalls or gets its grants late"
              : "cannot reach the leader of a journal");
    }
    // In an outage of the whole cluster, every port has closed before the first client tries one.
    gateway.advisesFailover = isShedding || lacksGrant(FAILURE_MILLIS + PROBE_INTERVAL_MILLIS);
    if (isShedding) {
      if (grantOutages.hasOutage()) {
        sheddingEndMillis = Math.min(sheddingEndMillis, nowMillis + SHEDDING_MILLIS);
      }
      gateway.disconnectPart((int) Math.max(1, (sheddingEndMillis - nowMillis) / TICK_MILLIS));
    }
  }

  /** Returns the same peers each time, and other ones on each gateway. */
  private List<NodeId> samplePeers() {
    int ownIndex = environment.getNodeId().index();
    List<NodeId> peers =
        gatewaySource.get().stream().filter(peer -> peer.index() != ownIndex).toList();
    sampleSize = Math.min(peers.size(), MAX_SAMPLE_SIZE);
    peersPerSample = Math.max(1, (double) peers.size() / MAX_SAMPLE_SIZE);
    return peers.stream()
        .sorted(
            Comparator.comparingInt(
                peer -> HashCommon.murmurHash3((ownIndex << 16) + peer.index())))
        .limit(MAX_SAMPLE_SIZE)
        .toList();
  }

  /** Estimates the room of all healthy peers from that of the sample. */
  private double countOfferedConnections() {
    offerByPeer
        .values()
        .removeIf(offer -> tickMillis - offer.receiveMillis() > OFFER_LIFETIME_MILLIS);
    // A shard that few gateways reach is itself at fault, and moving would only stop dispatch.
    if (!grantOutages.hasOutage() && !isShedding && 2 * offerByPeer.size() < sampleSize) {
      return 0;
    }
    return peersPerSample
        * offerByPeer.values().stream().mapToLong(ReceivedOffer::connectionCount).sum();
  }

  private long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(environment.getMonotonicNanos() - originNanos);
  }
}
