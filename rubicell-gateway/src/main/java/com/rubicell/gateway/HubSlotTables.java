package com.rubicell.gateway;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.Since;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The slots that each MQTT client of a hub used last. Every gateway keeps a copy in memory, because
 * a hub resends its messages to any of them. Concurrent connections may share a client id, so a
 * client has one table for each disjoint set of batteries. A table may be stale: it can make a
 * resend ambiguous, but never selects its battery.
 */
public final class HubSlotTables {
  private static final long MAX_TOTAL_BYTES = 64 << 20;
  private static final int MAX_TABLES_PER_CLIENT = 16;

  /** One MQTT client of a hub. {@code clientId} is empty if CONNECT had none. */
  public record HubClient(String hubId, String clientId) {}

  /**
   * The battery that has a slot, or had it last.
   *
   * @param reassignmentSecond a resent reading up to this second may be another battery's; -1 if
   *     none
   */
  public record SlotAssignment(int slot, String batteryId, long reassignmentSecond) {}

  /**
   * The slots of the connection that began at the journal time {@code connectMillis}, and last had
   * input at {@code inputMillis}. {@code lastPacketId} is that of its latest message, or else of
   * its subscription.
   */
  @Since(3)
  @MessageId(262)
  public record SlotTable(
      HubClient client,
      long connectMillis,
      long inputMillis,
      int lastPacketId,
      List<SlotAssignment> assignments)
      implements Message {
    boolean containsBattery(String batteryId) {
      return streamBatteryIds().anyMatch(batteryId::equals);
    }

    private Stream<String> streamBatteryIds() {
      return assignments.stream().map(SlotAssignment::batteryId);
    }
  }

  /** Asks another gateway for its {@link SlotTable} of {@code client}, if it has one. */
  @Since(3)
  @MessageId(263)
  public record SlotTableRequest(HubClient client) implements Message {}

  private final Environment environment;
  private final Supplier<List<NodeId>> gatewaySource;

  /** Ordered from the least to the most recently stored. */
  private final SequencedMap<HubClient, List<SlotTable>> tablesByClient = new LinkedHashMap<>();

  private long totalBytes;

  HubSlotTables(Environment environment, Supplier<List<NodeId>> gatewaySource) {
    this.environment = environment;
    this.gatewaySource = gatewaySource;
    environment.registerHandler(
        SlotTable.class, Set.of(NodeRole.GATEWAY), (_, table) -> storeTable(table));
    environment.registerHandler(
        SlotTableRequest.class,
        Set.of(NodeRole.GATEWAY),
        (peer, request) ->
            listTables(request.client()).forEach(table -> environment.send(peer, table)));
  }

  /** Returns the table of {@code client} that has {@code batteryId}, or else its newest one. */
  @Nullable SlotTable findTable(HubClient client, String batteryId) {
    return listTables(client).stream()
        .max(
            Comparator.comparing((SlotTable table) -> table.containsBattery(batteryId))
                .thenComparingLong(SlotTable::connectMillis))
        .orElse(null);
  }

  /**
   * Returns the newest table of a connection that began after the last input of {@code previous},
   * and has had none since {@code endMillis}. A connection with later input is a concurrent one.
   */
  @Nullable SlotTable findSuccessor(SlotTable previous, long endMillis) {
    return listTables(previous.client()).stream()
        .filter(
            table ->
                table.connectMillis() > previous.connectMillis()
                    && table.connectMillis() >= previous.inputMillis()
                    && table.inputMillis() <= endMillis)
        .max(Comparator.comparingLong(SlotTable::connectMillis))
        .orElse(null);
  }

  void requestTable(HubClient client) {
    sendToPeers(new SlotTableRequest(client));
  }

  /** A half-open connection's table may be obsolete. Its replacement is then sent instead. */
  void publishTable(SlotTable table) {
    sendToPeers(storeTable(table));
  }

  private void sendToPeers(Message message) {
    for (NodeId peer : gatewaySource.get()) {
      if (!peer.equals(environment.getNodeId())) {
        environment.send(peer, message);
      }
    }
  }

  private List<SlotTable> listTables(HubClient client) {
    return tablesByClient.getOrDefault(client, List.of());
  }

  /**
   * Replaces the tables that share a battery with {@code table}, and returns it. If one of them is
   * newer, returns that and changes nothing.
   */
  private SlotTable storeTable(SlotTable table) {
    Set<String> batteryIds = table.streamBatteryIds().collect(Collectors.toSet());
    List<SlotTable> previousTables = listTables(table.client());
    List<SlotTable> tables = new ArrayList<>();
    for (SlotTable previous : previousTables) {
      if (previous.streamBatteryIds().noneMatch(batteryIds::contains)) {
        tables.add(previous);
      } else if (previous.connectMillis() > table.connectMillis()) {
        return previous;
      }
    }
    if (tables.size() == MAX_TABLES_PER_CLIENT) {
      tables.removeFirst();
    }
    tables.add(table);
    tablesByClient.putLast(table.client(), tables);
    totalBytes += estimateBytes(tables) - estimateBytes(previousTables);
    while (totalBytes > MAX_TOTAL_BYTES) {
      totalBytes -= estimateBytes(tablesByClient.pollFirstEntry().getValue());
    }
    return table;
  }

  private static long estimateBytes(List<SlotTable> tables) {
    return tables.stream()
        .mapToLong(
            table ->
                256 + 2L * table.client().clientId().length() + 96L * table.assignments().size())
        .sum();
  }
}
