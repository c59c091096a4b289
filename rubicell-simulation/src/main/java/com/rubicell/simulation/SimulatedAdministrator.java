package com.rubicell.simulation;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest.Append;
import com.rubicell.dispatch.request.DispatchRequest.BatteryAction;
import com.rubicell.dispatch.request.DispatchRequest.ChangeBatteries;
import com.rubicell.dispatch.request.DispatchRequest.Command;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.FleetImportPart.Row;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.RevisionRequest;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.ShardAddition;
import com.rubicell.model.dispatch.ShardRebalance;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.settlement.Ruleset;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Changes the fleet, the restrictions, the ruleset and the shards, one command at a time, each
 * until it is answered.
 */
final class SimulatedAdministrator {
  private static final String CALLER = "administrator:simulation";
  private static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final int MAX_JOURNAL_COUNT = 5;

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final Queue<Command> unansweredCommands = new ArrayDeque<>();
  private int restrictionCount;

  SimulatedAdministrator(RunContext context, SimulatedCluster cluster) {
    this.context = context;
    this.cluster = cluster;
    int batteryCount = cluster.regionIds.size() + context.getRandom().nextInt(1, 8);
    double hubProbability = context.drawElement(List.of(0.0, 0.3));
    while (cluster.batteries.size() < batteryCount) {
      cluster.addDevice(
          context.drawBoolean(hubProbability)
              ? Math.min(4, batteryCount - cluster.batteries.size())
              : 1);
    }
    importRows(
        IntStream.range(0, batteryCount)
            .mapToObj(
                index ->
                    createRow(
                        cluster.batteries.get(index),
                        cluster.regionIds.get(index % cluster.regionIds.size())))
            .toList());
    importPrices();
  }

  List<Command> listUnansweredCommands() {
    return List.copyOf(unansweredCommands);
  }

  void requestRevisions() {
    enqueueCommand(new Append(new RevisionRequest(CALLER)));
  }

  void sendRandomCommand() {
    // The first battery is never changed, so the fleet always has capacity once faults stop.
    SimulatedBattery battery =
        context.drawElement(cluster.batteries.subList(1, cluster.batteries.size()));
    String regionId = context.drawElement(cluster.regionIds);
    switch (context.getRandom().nextInt(10)) {
      case 0 -> importRows(List.of(createRow(cluster.addDevice(1).getFirst(), regionId)));
      case 1, 8 -> importRows(List.of(createRow(battery, regionId)));
      case 2 ->
          enqueueCommand(
              new ChangeBatteries(CALLER, BatteryAction.EXCLUDE, List.of(battery.batteryId)));
      case 3 ->
          enqueueCommand(
              new ChangeBatteries(CALLER, BatteryAction.INCLUDE, List.of(battery.batteryId)));
      case 4 -> publishRuleset();
      case 5 -> requestRevisions();
      case 6 ->
          enqueueCommand(
              new ChangeBatteries(CALLER, BatteryAction.RETIRE, List.of(battery.batteryId)));
      case 7 -> {
        long period =
            context.settings().settlementStartSecond() / context.settings().periodSeconds()
                + context.getRandom().nextInt(8);
        enqueueCommand(new Append(new SystemPrice(CALLER, period, context.getRandom().nextInt())));
      }
      default -> {
        if (addShard()) {
          importRows(
              cluster.addDevice(context.getRandom().nextInt(1, 3)).stream()
                  .map(added -> createRow(added, regionId))
                  .toList());
        }
      }
    }
  }

  void rebalanceShards() {
    if (cluster.getJournalCount() == 2 || context.drawBoolean(0.7)) {
      var _ = addShard();
    }
    enqueueCommand(new Append(ShardRebalance.createProposal(CALLER)));
  }

  /** Returns false if the cluster has its greatest number of shards. */
  private boolean addShard() {
    if (cluster.getJournalCount() == MAX_JOURNAL_COUNT) {
      return false;
    }
    enqueueCommand(new Append(new ShardAddition(CALLER, cluster.getJournalCount() - 1)));
    cluster.addJournal();
    return true;
  }

  /** Adds a zone's limits, an opt-out, a battery's limits or a reserve. */
  void addRandomRestriction() {
    RandomGenerator random = context.getRandom();
    int kind = random.nextInt(6);
    boolean namesZone = kind < 3 || (kind == 5 && random.nextBoolean());
    long startMillis =
        context.simulation().getTimeMillis() + (random.nextBoolean() ? 0 : random.nextInt(25_000));
    Supplier<Optional<Integer>> limitSource =
        () ->
            kind == 3
                ? Optional.of(0)
                : Optional.of(random.nextInt(100, SimulatedBattery.RATED_WATTS))
                    .filter(_ -> kind != 5);
    var restriction =
        new Restriction(
            "restriction-" + restrictionCount++,
            namesZone ? drawZoneId(context.drawElement(cluster.regionIds)) : "",
            namesZone ? List.of() : List.of(context.drawElement(cluster.batteries).batteryId),
            Optional.of(startMillis),
            startMillis + random.nextInt(2_000, 60_000),
            limitSource.get(),
            limitSource.get(),
            Optional.of(random.nextInt(SimulatedBattery.CAPACITY_WATT_HOURS))
                .filter(_ -> kind == 5));
    enqueueCommand(new Append(new RestrictionAddition(CALLER, List.of(restriction))));
  }

  void endRandomRestriction() {
    endRestriction("restriction-" + context.getRandom().nextInt(restrictionCount));
  }

  void endRestriction(String restrictionId) {
    enqueueCommand(new Append(new RestrictionEnd(CALLER, List.of(restrictionId))));
  }

  private String drawZoneId(String regionId) {
    return regionId + (context.drawBoolean(0.8) ? "-large" : "-small");
  }

  /** The leader carries these prices forward, except to the periods that a restore has reset. */
  void importPrices() {
    long period = context.simulation().getTimeMillis() / 1000 / context.settings().periodSeconds();
    List<BidOfferPrices.RegionPrices> prices =
        IntStream.range(0, cluster.regionIds.size())
            .mapToObj(index -> new BidOfferPrices.RegionPrices(index, 12_000_000, 4_000_000))
            .toList();
    enqueueCommand(new Append(new BidOfferPrices(CALLER, period + 2, prices)));
    for (long unconfirmed : cluster.priceChecker.listUnconfirmedPeriods(period)) {
      enqueueCommand(new Append(new BidOfferPrices(CALLER, unconfirmed, prices)));
    }
  }

  void publishRuleset() {
    int version = 1 + context.getRandom().nextInt(Ruleset.LATEST_ALGORITHM_VERSION);
    publishRuleset(
        context.drawBoolean(0.5)
            ? new Ruleset.GbBalancing(
                Math.min(version, Ruleset.GbBalancing.NEWEST_VERSION), 5_000_000, 2)
            : Ruleset.createDefault(version, 1));
  }

  void publishRuleset(Ruleset ruleset) {
    if (ruleset instanceof Ruleset.GbBalancing) {
      importPrices();
    }
    enqueueCommand(
        new Append(new RulesetEntry(CALLER, Append.NEXT_PERIOD, ruleset.toCanonicalJson())));
  }

  private Row createRow(SimulatedBattery battery, String regionId) {
    boolean isEnrolled = cluster.fleet.findRatedWatts(battery.batteryId, 0).isPresent();
    int watts = SimulatedBattery.RATED_WATTS / (isEnrolled ? context.getRandom().nextInt(1, 4) : 1);
    return new Row(
        battery.batteryId,
        regionId,
        new BatteryRating(watts, watts, SimulatedBattery.CAPACITY_WATT_HOURS, battery.hubId),
        Optional.empty(),
        context.scenario() == Scenario.RESTRICTIONS
            ? Optional.of(drawZoneId(regionId))
            : Optional.empty(),
        Optional.empty());
  }

  private void importRows(List<Row> rows) {
    long importId = context.getRandom().nextLong();
    Optional<Long> enrolledFrom = Optional.of(context.settings().settlementStartSecond());
    int partCount = Math.min(2, rows.size());
    for (int part = 0; part < partCount; part++) {
      List<Row> partRows =
          rows.subList(part * rows.size() / partCount, (part + 1) * rows.size() / partCount);
      enqueueCommand(
          new Append(
              new FleetImportPart(
                  CALLER, importId, part, partCount, enrolledFrom, true, partRows)));
    }
  }

  private void enqueueCommand(Command command) {
    unansweredCommands.add(command);
    if (unansweredCommands.size() == 1) {
      sendUntilAnswered(command);
    }
  }

  private void sendUntilAnswered(Command command) {
    if (command.equals(unansweredCommands.peek())) {
      context
          .drawElement(cluster.apis)
          .executeRequest(
              client ->
                  client.sendCommand(
                      command,
                      result -> result.ifPresent(answer -> handleAnswer(command, answer))));
      context.simulation().schedule(RESEND_NANOS, () -> sendUntilAnswered(command));
    }
  }

  private void handleAnswer(Command command, DispatchReply.CommandResult answer) {
    if (command.equals(unansweredCommands.peek())) {
      context
          .statistics()
          .incrementCount(
              answer instanceof DispatchReply.Rejected
                  ? "commands rejected"
                  : "commands committed");
      Check.PROGRESS.require(
          !(command instanceof Append(FleetImportPart _)
              && answer instanceof DispatchReply.Rejected rejected
              && rejected.batteryErrors().isEmpty()),
          () -> "an import with no invalid row got " + answer);
      unansweredCommands.remove();
      if (command instanceof Append(FleetImportPart _)) {
        // A client that was refused before its enrolment would back off for most of the run.
        context.scheduleWithin(
            500, () -> cluster.devices.forEach(SimulatedDevice::connectAfterImport));
      }
      if (!unansweredCommands.isEmpty()) {
        sendUntilAnswered(unansweredCommands.element());
      }
    }
  }
}
