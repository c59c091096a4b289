package com.rubicell.client.battery;

import com.rubicell.model.battery.PayloadFormat;
import com.rubicell.security.Identity;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * How a {@link BatteryClient} connects.
 *
 * @param identity the battery or hub; with TLS, the identity in its certificate
 * @param gateways each address of a host name counts as a gateway
 * @param preferredGateway the index in {@code gateways} of the one to try first
 * @param usesFastFailover whether to leave a silent gateway early, for another site, and to retry
 *     refused connections at least every 4 s. Gateways with one host name count as one site.
 *     Without it, the client behaves as version 0.1.0, which only comparisons need; see
 *     journal/site-loss.md.
 */
public record BatteryClientOptions(
    Identity identity,
    List<InetSocketAddress> gateways,
    int preferredGateway,
    PayloadFormat format,
    GatewayConnector connector,
    boolean usesFastFailover) {
  public BatteryClientOptions(
      Identity identity,
      List<InetSocketAddress> gateways,
      int preferredGateway,
      PayloadFormat format,
      GatewayConnector connector) {
    this(identity, gateways, preferredGateway, format, connector, true);
  }

  public BatteryClientOptions {
    if (preferredGateway < 0 || preferredGateway >= gateways.size()) {
      throw new IllegalArgumentException(
          "preferredGateway must be an index of " + gateways + ", but was " + preferredGateway);
    }
  }
}
