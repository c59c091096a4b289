package com.rubicell.gateway;

import com.rubicell.gateway.HubSlotTables.HubClient;
import com.rubicell.protocol.Environment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The packet ids of the withheld messages of each hub connection that has just exceeded a limit.
 * Paho resends its whole queue in order, so those would exceed the limit on every connection. The
 * next one ignores them, without a PUBACK, and so reaches the messages behind them.
 */
final class WithheldResends {
  /** Paho's longest default backoff is 120 s. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(150);

  private final Environment environment;
  private final Map<HubClient, BitSet> packetIdsByClient = new HashMap<>();

  WithheldResends(Environment environment) {
    this.environment = environment;
  }

  void storePacketIds(HubClient client, BitSet packetIds) {
    packetIdsByClient.put(client, packetIds);
    environment.schedule(RETENTION_NANOS, () -> packetIdsByClient.remove(client, packetIds));
  }

  @Nullable BitSet takePacketIds(HubClient client) {
    return packetIdsByClient.remove(client);
  }
}
