package com.rubicell.gateway;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.Since;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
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
   * No reading in a message of the library up to {@code packetId} has a second after {@code
   * lastSecond}.
   *
   * @param isInherited whether it is an earlier connection's, because this one sent no reading
   * @param isFinal whether its connection had closed, so that none of its messages is missing
   */
  public record MessageCheckpoint(
      int packetId, long lastSecond, boolean isInherited, boolean isFinal) {}

  /**
   * The slots of the connection that began at the journal time {@code connectMillis}, and last had
   * input at {@code inputMillis}. {@code lastPacketId} is that of its latest message, or else of
   * its subscription.
   *
   * @param isProvisional whether the slots have yet to be compared with the earlier ones. Such a
   *     table replaces none of those, and serves only as a successor.
   */
  @Since(3)
  @MessageId(262)
  public record SlotTable(
      HubClient client,
      long connectMillis,
      long inputMillis,
      int lastPacketId,
      List<SlotAssignment> assignments,
      @Since(4) Optional<MessageCheckpoint> checkpoint,
      @Since(4) boolean isProvisional)
      implements Message {
    boolean containsBattery(String batteryId) {
      return streamBatteryIds().anyMatch(batteryId::equals);
    }

    private boolean sharesBattery(SlotTable other) {
      Set<String> batteryIds = streamBatteryIds().collect(Collectors.toSet());
      return other.streamBatteryIds().anyMatch(batteryIds::contains);
    }

    private boolean supersedesTable(SlotTable other) {
      return (connectMillis > other.connectMillis
              || (connectMillis == other.connectMillis && !isProvisional && other.isProvisional))
          && sharesBattery(other);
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

  /** The clients whose tables are all from the {@link SlotTableFile}. */
  private final Set<HubClient> restoredClients = new HashSet<>();

  private long totalBytes;
  private long changeCount;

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
        .filter(table -> !table.isProvisional())
        .max(
            Comparator.comparing((SlotTable table) -> table.containsBattery(batteryId))
                .thenComparingLong(SlotTable::connectMillis))
        .orElse(null);
  }

  /** Returns whether a table has {@code batteryId}, and no peer is likely to have a newer one. */
  boolean hasCurrentTable(HubClient client, String batteryId) {
    SlotTable table = findTable(client, batteryId);
    return table != null && table.containsBattery(batteryId) && !restoredClients.contains(client);
  }

  /**
   * Returns the newest table of a connection that began after the last input of {@code previous},
   * unless it is concurrent with the connection that began at {@code connectMillis} and last had
   * input at {@code inputMillis}.
   */
  @Nullable SlotTable findSuccessor(SlotTable previous, long connectMillis, long inputMillis) {
    List<SlotTable> tables = listTables(previous.client());
    return tables.stream()
        .filter(
            table ->
                table.connectMillis() > previous.connectMillis()
                    && table.connectMillis() >= previous.inputMillis()
                    && (table.inputMillis() <= connectMillis || table.connectMillis() > inputMillis)
                    && !table.sharesBattery(previous)
                    && tables.stream().noneMatch(other -> other.supersedesTable(table)))
        .max(Comparator.comparingLong(SlotTable::connectMillis))
        .orElse(null);
  }

  /** Returns how often a stored table has had other slots than the one that it replaced. */
  long getChangeCount() {
    return changeCount;
  }

  List<SlotTable> listAllTables() {
    return tablesByClient.values().stream().flatMap(List::stream).toList();
  }

  void restoreTable(SlotTable table) {
    storeTable(table);
    restoredClients.add(table.client());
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
   * Replaces the tables of the same kind that share a battery with {@code table}, and returns it.
   * If one of them is newer, returns that and changes nothing.
   */
  private SlotTable storeTable(SlotTable table) {
    List<SlotTable> previousTables = listTables(table.client());
    List<SlotTable> tables = new ArrayList<>();
    boolean hasChanged = true;
    for (SlotTable previous : previousTables) {
      if (previous.isProvisional() != table.isProvisional() || !previous.sharesBattery(table)) {
        tables.add(previous);
      } else if (previous.connectMillis() > table.connectMillis()) {
        return previous;
      } else {
        hasChanged = !previous.assignments().equals(table.assignments());
      }
    }
    changeCount += hasChanged ? 1 : 0;
    restoredClients.remove(table.client());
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
