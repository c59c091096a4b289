package com.rubicell.gateway;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.Since;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The slots that each MQTT client of a hub used last. Every gateway keeps a copy in memory, because
 * a hub resends its messages to any of them.
 */
public final class HubSlotTables {
  private static final long MAX_TOTAL_BYTES = 64 << 20;

  /** One MQTT client of a hub. {@code clientId} is empty if CONNECT had none. */
  public record HubClient(String hubId, String clientId) {}

  /**
   * The battery that has a slot, or had it last.
   *
   * @param reassignmentSecond a resent reading up to this second may be another battery's; -1 if
   *     none
   */
  public record SlotAssignment(int slot, String batteryId, long reassignmentSecond) {}

  /** The slots of the connection that began at the journal time {@code connectMillis}. */
  @Since(3)
  @MessageId(262)
  public record SlotTable(HubClient client, long connectMillis, List<SlotAssignment> assignments)
      implements Message {}

  /** Asks another gateway for its {@link SlotTable} of {@code client}, if it has one. */
  @Since(3)
  @MessageId(263)
  public record SlotTableRequest(HubClient client) implements Message {}

  private final Environment environment;
  private final Supplier<List<NodeId>> gatewaySource;

  /** Ordered from the least to the most recently stored. */
  private final SequencedMap<HubClient, SlotTable> tableByClient = new LinkedHashMap<>();

  private long totalBytes;

  HubSlotTables(Environment environment, Supplier<List<NodeId>> gatewaySource) {
    this.environment = environment;
    this.gatewaySource = gatewaySource;
    environment.registerHandler(
        SlotTable.class, Set.of(NodeRole.GATEWAY), (_, table) -> storeTable(table));
    environment.registerHandler(
        SlotTableRequest.class,
        Set.of(NodeRole.GATEWAY),
        (peer, request) -> {
          SlotTable table = findTable(request.client());
          if (table != null) {
            environment.send(peer, table);
          }
        });
  }

  @Nullable SlotTable findTable(HubClient client) {
    return tableByClient.get(client);
  }

  void requestTable(HubClient client) {
    sendToPeers(new SlotTableRequest(client));
  }

  void publishTable(SlotTable table) {
    storeTable(table);
    sendToPeers(table);
  }

  private void sendToPeers(Message message) {
    for (NodeId peer : gatewaySource.get()) {
      if (!peer.equals(environment.getNodeId())) {
        environment.send(peer, message);
      }
    }
  }

  private void storeTable(SlotTable table) {
    SlotTable previous = findTable(table.client());
    if (previous != null && previous.connectMillis() > table.connectMillis()) {
      return;
    }
    tableByClient.putLast(table.client(), table);
    totalBytes += estimateBytes(table) - (previous == null ? 0 : estimateBytes(previous));
    while (totalBytes > MAX_TOTAL_BYTES) {
      totalBytes -= estimateBytes(tableByClient.pollFirstEntry().getValue());
    }
  }

  private static long estimateBytes(SlotTable table) {
    return 256 + 2L * table.client().clientId().length() + 96L * table.assignments().size();
  }
}
