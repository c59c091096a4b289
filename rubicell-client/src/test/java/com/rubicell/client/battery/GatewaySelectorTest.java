package com.rubicell.client.battery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GatewaySelectorTest {
  @Test
  void triesThePreferredGatewayFirstAndThenEachOtherOnce() {
    List<InetSocketAddress> gateways =
        IntStream.rangeClosed(1, 20)
            .mapToObj(port -> InetSocketAddress.createUnresolved("localhost", port))
            .toList();
    var selector = new GatewaySelector(gateways, 1, new SplittableRandom(1));
    selector.selectGateway(gateways.getFirst());
    selector.selectOther();
    assertEquals(gateways.get(1), selector.getCurrent());
    Set<InetSocketAddress> triedGateways = new HashSet<>();
    for (int i = 2; i < gateways.size(); i++) {
      selector.selectOther();
      triedGateways.add(selector.getCurrent());
    }
    assertEquals(Set.copyOf(gateways.subList(2, gateways.size())), triedGateways);
  }
}
