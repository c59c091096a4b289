package com.rubicell.simulation;

import com.rubicell.consensus.storage.Membership;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.loadtest.field.BatteryModel;
import com.rubicell.loadtest.field.LinkModel;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Every node and battery of one run, with the checkers that observe them. */
final class SimulatedCluster {
  private static final List<LinkModel> LINK_MODELS =
      List.of(LinkModel.FIELD, LinkModel.CONSTANT.withParameters("jitter_percent=10"));

  /** A battery that delivers nothing is an injected fault here, so that it ends. */
  private static final List<BatteryModel> BATTERY_MODELS =
      List.of(BatteryModel.IDEAL, BatteryModel.FIELD.withParameters("failed_percent=0"));

  final CommittedJournals journals;
  final FleetModel fleet;
  final ScheduleChecker scheduleChecker;
  final SetpointChecker setpointChecker;
  final ReadingChecker readingChecker;
  final SealChecker sealChecker;
  final PriceChecker priceChecker;
  final RestrictionChecker restrictionChecker;
  final List<SimulatedNode> nodes = new ArrayList<>();
  final List<ReplicaNode> replicas = new ArrayList<>();
  final List<GatewayNode> gateways = new ArrayList<>();
  final List<ClientNode> apis = new ArrayList<>();
  final List<SimulatedBattery> batteries = new ArrayList<>();
  final List<SimulatedDevice> devices = new ArrayList<>();
  final SimulatedEventLoop clientEventLoop;
  final LinkModel linkModel;
  final BatteryModel batteryModel;
  final List<String> regionIds;
  final SettlerNode settler;
  private final RunContext context;

  private int journalCount;

  SimulatedCluster(RunContext context) {
    this.context = context;
    clientEventLoop = new SimulatedEventLoop(context.simulation());
    linkModel = context.drawElement(LINK_MODELS);
    batteryModel = context.drawElement(BATTERY_MODELS);
    journals = new CommittedJournals(context);
    journals.addDispatchListener(
        (header, payload) -> context.traceEvent(() -> "commit " + header.index() + " " + payload));
    context
        .simulation()
        .getNetwork()
        .addFilter(
            (source, destination, message) -> {
              context.traceEvent(() -> source + " > " + destination + " " + message);
              return true;
            });
    context.simulation().getNetwork().addFilter(new GrantChecker(journals));
    journals.addEntryListener(entry -> checkDurability(entry.header()));
    fleet = new FleetModel(context.settings(), journals);
    scheduleChecker = new ScheduleChecker(context, journals);
    setpointChecker = new SetpointChecker(context, journals, scheduleChecker, fleet);
    readingChecker =
        new ReadingChecker(
            context, journals, fleet, new ShardModel(context, journals, fleet, gateways));
    restrictionChecker = new RestrictionChecker(context, journals, fleet, batteries);
    sealChecker = new SealChecker(context, journals);
    regionIds = List.of("north", "south", "west").subList(0, context.getRandom().nextInt(1, 4));
    priceChecker = new PriceChecker(context, journals, regionIds.size());
    while (journalCount <= context.settings().meteringShardCount()) {
      addJournal();
    }
    int gatewayCount =
        context
            .getRandom()
            .nextInt(
                context.scenario() == Scenario.HELD_FAULT ? 2 : 1,
                GatewayNode.MAX_GATEWAY_COUNT + 1);
    for (int index = 0; index < gatewayCount; index++) {
      gateways.add(startNode(new GatewayNode(context, index)));
    }
    for (int index = 0; index < 2; index++) {
      apis.add(startNode(new ClientNode(context, NodeId.of(NodeRole.API, index))));
    }
    settler = startNode(new SettlerNode(context, this));
  }

  int getJournalCount() {
    return journalCount;
  }

  /** Formats and starts the replicas of the next journal. */
  void addJournal() {
    for (NodeId nodeId : JournalIds.getReplicas(context.settings(), journalCount++)) {
      replicas.add(startNode(new ReplicaNode(context, nodeId, journals)));
    }
  }

  /** Starts one battery with its own connection, or several behind a hub, and returns them. */
  List<SimulatedBattery> addDevice(int batteryCount) {
    devices.add(
        new SimulatedDevice(
            context,
            this,
            batteryCount == 1 ? "" : "h" + devices.size(),
            IntStream.range(batteries.size(), batteries.size() + batteryCount)
                .mapToObj(index -> "b" + index)
                .toList()));
    batteries.addAll(devices.getLast().batteries);
    return devices.getLast().batteries;
  }

  /** Returns the ids of the matching batteries that have no journaled retirement. */
  List<String> listBatteriesInService(Predicate<SimulatedBattery> predicate) {
    return batteries.stream()
        .filter(predicate)
        .map(battery -> battery.batteryId)
        .filter(batteryId -> !fleet.hasRetirement(batteryId))
        .toList();
  }

  List<ReplicaNode> listReplicas(int journalId) {
    return replicas.stream().filter(replica -> replica.journalId == journalId).toList();
  }

  /** Searches the disks for a sample of the entries, at the moment of their commit. */
  private void checkDurability(EntryHeader header) {
    if (context.drawBoolean(0.1)) {
      List<ReplicaNode> members = listReplicas(header.journalId());
      List<NodeId> holders =
          members.stream()
              .filter(replica -> replica.mayHaveSyncedEntry(header))
              .map(replica -> replica.nodeId)
              .toList();
      Check.P1_DURABILITY.require(
          listPossibleVoters(members)
              .anyMatch(
                  voters ->
                      2 * Integer.bitCount(voters & Membership.createBitmap(holders))
                          > Integer.bitCount(voters)),
          () -> "only " + holders + " have synced the committed " + header);
    }
  }

  /** The leader may be one step ahead of the newest stored membership, or behind it. */
  private IntStream listPossibleVoters(List<ReplicaNode> members) {
    if (!context.changesVoters()) {
      return IntStream.of((1 << members.size()) - 1);
    }
    return members.stream()
        .flatMap(replica -> replica.findStoredMembership().stream())
        .reduce((first, second) -> second.isNewerThan(first) ? second : first)
        .stream()
        .flatMapToInt(newest -> IntStream.of(newest.oldVoters(), newest.newVoters()));
  }

  private <N extends SimulatedNode> N startNode(N node) {
    nodes.add(node);
    node.restartProcess();
    return node;
  }
}
