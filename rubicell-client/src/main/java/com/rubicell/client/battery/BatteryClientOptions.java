package com.rubicell.client.battery;

import com.rubicell.model.battery.PayloadFormat;
import com.rubicell.transport.Identity;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * How a {@link BatteryClient} connects.
 *
 * @param identity the battery or hub; with TLS, the identity in its certificate
 * @param preferredGateway the index in {@code gateways} of the one to try first
 */
public record BatteryClientOptions(
    Identity identity,
    List<InetSocketAddress> gateways,
    int preferredGateway,
    PayloadFormat format,
    GatewayConnector connector) {
  public BatteryClientOptions {
    if (preferredGateway < 0 || preferredGateway >= gateways.size()) {
      throw new IllegalArgumentException(
          "preferredGateway must be an index of " + gateways + ", but was " + preferredGateway);
    }
  }
}
