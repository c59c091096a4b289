package com.rubicell.gateway;

import static com.rubicell.model.battery.StatusExtension.FAILOVER_FEATURE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.gateway.ConnectionShedder.ConnectionOffer;
import com.rubicell.gateway.ConnectionShedder.ConnectionOfferRequest;
import com.rubicell.mqtt.ChannelStream;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.security.Revocations;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailoverAdviceTest {
  private final GatewayFixture fixture = new GatewayFixture();
  private final ConnectionShedder shedder =
      createShedder(fixture.getEnvironment(GatewayFixture.GATEWAY), fixture.gateway);
  private final JsonClient battery = JsonClient.connectSubscriber(fixture, "battery:b1");

  @Test
  void advisesAClientWithTheFeatureOnceItsPortHasClosed() {
    fixture.simulation.getNetwork().isolateNodes(List.of(GatewayFixture.GATEWAY));
    fixture.simulation.runFor(Duration.ofMillis(1500));
    assertFalse(isAdvisedAfterStatus(FAILOVER_FEATURE));
    assertTrue(shedder.acceptsConnections());

    fixture.simulation.runFor(Duration.ofSeconds(1));
    assertFalse(shedder.acceptsConnections());
    assertFalse(isAdvisedAfterStatus(0));
    assertTrue(isAdvisedAfterStatus(FAILOVER_FEATURE));
    assertFalse(isAdvisedAfterStatus(FAILOVER_FEATURE));
  }

  @Test
  void acceptsNoConnectionBeforeItsFirstGrant() {
    Environment environment = fixture.simulation.startNode(NodeId.parse("gateway-1"));
    ConnectionShedder starting =
        createShedder(
            environment, new Gateway(environment, fixture.settings, new Revocations(), List::of));
    assertFalse(starting.acceptsConnections());

    fixture.simulation.runFor(Duration.ofSeconds(1));
    assertTrue(starting.acceptsConnections());
  }

  @Test
  void asksOnlyEightOfManyPeersAndScalesTheirOffers() {
    List<NodeId> peers =
        IntStream.range(2, 42).mapToObj(index -> NodeId.of(NodeRole.GATEWAY, index)).toList();
    Set<NodeId> askedPeers = new HashSet<>();
    for (NodeId peer : peers) {
      Environment environment = fixture.simulation.startNode(peer);
      environment.registerHandler(
          ConnectionOfferRequest.class,
          Set.of(NodeRole.GATEWAY),
          (source, _) -> {
            askedPeers.add(peer);
            environment.send(source, new ConnectionOffer(1));
          });
    }
    Gateway second = fixture.startSecondGateway();
    IntStream.range(0, 30).forEach(_ -> second.countNewConnection());
    var secondShedder =
        new ConnectionShedder(
            fixture.getEnvironment(GatewayFixture.SECOND_GATEWAY),
            fixture.settings,
            second,
            () -> peers,
            100);

    fixture.pauseNodes(fixture.settings.getDispatchReplicas());
    fixture.simulation.runFor(Duration.ofSeconds(4));

    assertEquals(8, askedPeers.size());
    assertTrue(secondShedder.isShedding());
  }

  @ParameterizedTest
  @CsvSource({"false, 2, 1000, 1450", "false, 3, 1500, 1500", "true, 3, 0, 0"})
  void keepsItsClientsLongerWhileItCanStillDispatch(
      boolean losesGrants, int peerCount, int minCount, int maxCount) {
    NodeId peer = NodeId.of(NodeRole.GATEWAY, 2);
    Environment peerEnvironment = fixture.simulation.startNode(peer);
    peerEnvironment.registerHandler(
        ConnectionOfferRequest.class,
        Set.of(NodeRole.GATEWAY),
        (source, _) -> peerEnvironment.send(source, new ConnectionOffer(10_000)));
    Gateway second = fixture.startSecondGateway();
    new ConnectionShedder(
        fixture.getEnvironment(GatewayFixture.SECOND_GATEWAY),
        fixture.settings,
        second,
        () ->
            IntStream.range(2, 2 + peerCount)
                .mapToObj(index -> NodeId.of(NodeRole.GATEWAY, index))
                .toList(),
        10_000);
    second.uploader.trackShard(0);
    fixture.simulation.runFor(Duration.ofSeconds(1));
    for (int count = 0; count < 1500; count++) {
      second.countNewConnection();
      var stream = new ChannelStream(new EmbeddedChannel());
      stream.startReceiving(second.acceptStream(stream, Optional.empty()));
    }

    (losesGrants ? fixture.settings.getDispatchReplicas() : fixture.settings.getMeteringReplicas(0))
        .forEach(
            replica ->
                fixture.simulation.getNetwork().blockLink(replica, GatewayFixture.SECOND_GATEWAY));
    fixture.simulation.runFor(Duration.ofSeconds(6));

    long openCount =
        IntStream.range(0, 1500)
            .mapToObj(second::findConnection)
            .filter(connection -> connection != null && !connection.isClosed())
            .count();
    assertTrue(openCount >= minCount && openCount <= maxCount, "openCount=" + openCount);
  }

  private ConnectionShedder createShedder(Environment environment, Gateway gateway) {
    return new ConnectionShedder(environment, fixture.settings, gateway, List::of, 100);
  }

  private boolean isAdvisedAfterStatus(int features) {
    battery.sendReport(
        """
        {'type':'extended_status','boot_id':7,'uptime_ms':%d,'soc_wh':6000,
         'max_charge_w':5000,'max_discharge_w':5000,'features':%d}
        """
            .formatted(fixture.simulation.getElapsedNanos() / 1_000_000, features));
    fixture.simulation.runFor(Duration.ofMillis(50));
    boolean isAdvised = battery.findEvent("failover").isPresent();
    if (isAdvised) {
      battery.awaitEvent("failover");
    }
    return isAdvised;
  }
}
