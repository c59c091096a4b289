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
  void triesEachSiteBeforeASecondGatewayOfOne() {
    List<InetSocketAddress> gateways =
        IntStream.range(0, 15)
            .mapToObj(port -> InetSocketAddress.createUnresolved("site-" + port % 3, port))
            .toList();
    Set<InetSocketAddress> alternatives = new HashSet<>();
    for (int seed = 0; seed < 200; seed++) {
      var selector = new GatewaySelector(gateways, 0, new SplittableRandom(seed));
      List<InetSocketAddress> candidates = selector.listAlternatives();
      assertEquals(
          List.of("site-1", "site-2"),
          candidates.stream().map(InetSocketAddress::getHostString).sorted().toList());
      alternatives.add(candidates.getFirst());
      Set<String> sites = new HashSet<>();
      for (int attempt = 0; attempt < 3; attempt++) {
        sites.add(selector.getCurrent().getHostString());
        selector.selectOther(true);
      }
      assertEquals(3, sites.size());
    }
    assertEquals(
        Set.copyOf(gateways.stream().filter(each -> each.getPort() % 3 != 0).toList()),
        alternatives);
  }

  @Test
  void triesThePreferredGatewayFirstAndThenEachOtherOnce() {
    List<InetSocketAddress> gateways =
        IntStream.rangeClosed(1, 20)
            .mapToObj(port -> InetSocketAddress.createUnresolved("localhost", port))
            .toList();
    var selector = new GatewaySelector(gateways, 1, new SplittableRandom(1));
    selector.selectGateway(gateways.getFirst());
    selector.selectOther(true);
    assertEquals(gateways.get(1), selector.getCurrent());
    Set<InetSocketAddress> triedGateways = new HashSet<>();
    for (int i = 2; i < gateways.size(); i++) {
      selector.selectOther(true);
      triedGateways.add(selector.getCurrent());
    }
    assertEquals(Set.copyOf(gateways.subList(2, gateways.size())), triedGateways);
  }
}
