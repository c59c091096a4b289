package com.rubicell.dispatch;

import com.rubicell.dispatch.fleet.Battery;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.Registry;
import com.rubicell.dispatch.fleet.StagedImport;
import com.rubicell.dispatch.market.ImportPlan;
import com.rubicell.dispatch.market.MarketLeader;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.BatteryError;
import com.rubicell.dispatch.request.DispatchReply.Committed;
import com.rubicell.dispatch.request.DispatchReply.Rejected;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.DispatchRequest.Append;
import com.rubicell.dispatch.request.DispatchRequest.ChangeBatteries;
import com.rubicell.dispatch.request.DispatchRequest.ImportMarketValues;
import com.rubicell.dispatch.request.MarketImport;
import com.rubicell.dispatch.restriction.RestrictionCommands;
import com.rubicell.metering.ShardMap;
import com.rubicell.model.dispatch.ArchiveProgress;
import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.BatteryRetirement;
import com.rubicell.model.dispatch.BidOfferLadders;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.ExclusionById;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.KeyAnnouncement;
import com.rubicell.model.dispatch.MeasurementRevision;
import com.rubicell.model.dispatch.MeterCorrectionDecision;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.dispatch.RatingRestatement;
import com.rubicell.model.dispatch.RefusedAttempts;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.RestrictionParts;
import com.rubicell.model.dispatch.RevisionRequest;
import com.rubicell.model.dispatch.RevocationEntry;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.model.dispatch.ShardAddition;
import com.rubicell.model.dispatch.ShardRebalance;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.model.dispatch.SystemPriceVersion;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs commands during one leadership, one at a time: the next starts when the previous one's entry
 * is applied, so that validation against the applied state is exact. Completing an import takes
 * turns with them.
 */
final class CommandProcessor {
  /** Leaves most of the node thread to instructions while an import is completed. */
  private static final long IMPORT_STEP_DELAY_NANOS = 2_000_000;

  /** An instruction this recent is probably part of a burst, which an import step would delay. */
  private static final long BURST_GAP_MILLIS = 8;

  /** An import takes a step at least every 100 ms, however dense the instructions are. */
  private static final int MAX_IMPORT_POSTPONEMENT_COUNT = 50;

  /** Every gateway that reaches the leader then knows a rebalance before it takes effect. */
  private static final long REBALANCE_LEAD_MILLIS = 2000;

  private final LeaderLog log;
  private final DispatchState state;
  private final ClusterSettings settings;
  private final MarketLeader market;
  private final RulesetPlanner rulesets;
  private final RestrictionCommands restrictions;
  private final BooleanSupplier isHeld;
  private final ArrayDeque<Item> queue = new ArrayDeque<>();

  /** Fleet commands that wait for the end of an import. */
  private final List<Item> deferredItems = new ArrayList<>();

  private @Nullable StagedImport stagedImport;
  private boolean isBusy;
  private int importPostponementCount;

  private record Item(
      NodeId source,
      DispatchRequest.Command command,
      BooleanSupplier precondition,
      Consumer<DispatchReply> responder) {}

  /** While {@code isHeld} is true, no command or step starts that could outdate a booking. */
  CommandProcessor(
      LeaderLog log,
      DispatchState state,
      ClusterSettings settings,
      MarketLeader market,
      RulesetPlanner rulesets,
      BooleanSupplier isHeld) {
    this.isHeld = isHeld;
    this.market = market;
    this.rulesets = rulesets;
    this.log = log;
    this.state = state;
    this.settings = settings;
    restrictions =
        new RestrictionCommands(
            log,
            state,
            (entry, task) -> appendEntry(entry, log.getTimeMillis(), _ -> task.run()),
            this::pauseForOtherTasks);
  }

  /**
   * {@code precondition} is evaluated just before the command runs, and has answered it if it is
   * false.
   */
  void addCommand(
      NodeId source,
      DispatchRequest.Command command,
      BooleanSupplier precondition,
      Consumer<DispatchReply> responder) {
    queue.add(new Item(source, command, precondition, responder));
    processQueue();
  }

  /** Starts the next command or import step, unless one is in progress. */
  void processQueue() {
    if (isHeld.getAsBoolean()) {
      return;
    }
    if (!isBusy && state.getRestrictions().hasPendingParts()) {
      pauseForOtherTasks(
          () ->
              appendEntry(state.getRestrictions().decodeNextPart(), log.getTimeMillis(), _ -> {}));
    }
    if (!state.getImports().isFullyStaged()) {
      stagedImport = null;
      deferredItems.reversed().forEach(queue::addFirst);
      deferredItems.clear();
    }
    while (!isBusy && !queue.isEmpty()) {
      Item item = queue.removeFirst();
      boolean changesFleet =
          item.command() instanceof Append append
              ? append.entry() instanceof FleetImportPart
              : !(item.command() instanceof ImportMarketValues);
      if (changesFleet && state.getImports().isFullyStaged() && !canPassImport(item)) {
        deferredItems.add(item);
      } else if (item.precondition().getAsBoolean()) {
        runCommand(item, log.getTimeMillis());
      }
    }
    if (!isBusy && log.isOpen()) {
      long timeMillis = log.getTimeMillis();
      state
          .getFleet()
          .getExclusionTimers()
          .findDueInclusion(timeMillis)
          .ifPresent(entry -> appendEntry(entry, timeMillis, _ -> {}));
    }
    if (!isBusy && log.isOpen()) {
      continueUpgrade(0);
    }
    if (!isBusy && state.getImports().isFullyStaged() && log.isOpen() && !postponeImportStep()) {
      continueImport();
    }
    if (!isBusy && log.isOpen()) {
      state
          .getMeterCorrections()
          .findDueEntry()
          .ifPresent(entry -> appendEntry(entry, log.getTimeMillis(), _ -> {}));
    }
  }

  /**
   * An import reads no exclusion, so one waits only for its batteries' enrolment or an earlier
   * exclusion.
   */
  private boolean canPassImport(Item item) {
    return changesExclusion(item)
        && deferredItems.stream().noneMatch(CommandProcessor::changesExclusion)
        && ((ChangeBatteries) item.command())
            .batteryIds().stream().allMatch(id -> state.getFleet().findBatteryIndex(id) >= 0);
  }

  private static boolean changesExclusion(Item item) {
    return item.command() instanceof ChangeBatteries change
        && change.action() != DispatchRequest.BatteryAction.RETIRE;
  }

  private void runCommand(Item item, long timeMillis) {
    if (!isAllowed(item.source(), item.command())) {
      reject(item, item.source() + " may not send this command");
      return;
    }
    switch (item.command()) {
      case ChangeBatteries change -> changeBatteries(item, change, timeMillis);
      case DispatchRequest.StagePartWithoutHubs(FleetImportPart part) ->
          stageImportPart(item, StagedImport.copyEnrolledHubs(state.getFleet(), part), timeMillis);
      case Append(FleetImportPart part) -> stageImportPart(item, part, timeMillis);
      case Append(DispatchEntry entry)
          when entry instanceof RulesetEntry || entry instanceof RulesetWithdrawal ->
          changeRulesets(item, entry, 0, timeMillis);
      case Append(DispatchEntry entry) when ImportPlan.isProposal(entry) ->
          importMarketValues(item, entry, timeMillis);
      case ImportMarketValues command -> importMarketValues(item, command.proposal(), timeMillis);
      case Append(MeterCorrectionProposal proposal) ->
          commitIfNeeded(
              item,
              proposal,
              timeMillis,
              () ->
                  state
                      .getMeterCorrections()
                      .checkProposal(
                          proposal, state, settings.settlementStartSecond(), timeMillis));
      case Append(MeterCorrectionDecision decision) ->
          commitIfNeeded(
              item,
              decision,
              timeMillis,
              () -> state.getMeterCorrections().checkDecision(decision));
      case Append(RestrictionParts parts) ->
          restrictions.changeRestrictions(parts, item.responder());
      case Append(RestrictionAddition addition) ->
          restrictions.changeRestrictions(
              new RestrictionParts(/* isEnd= */ false, List.of(addition.encode())),
              item.responder());
      case Append(RestrictionEnd end) ->
          restrictions.changeRestrictions(
              new RestrictionParts(/* isEnd= */ true, List.of(end.encode())), item.responder());
      case Append(ShardRebalance proposal) -> rebalanceShards(item, proposal.caller(), timeMillis);
      case Append append -> appendOnce(item, append.entry(), timeMillis);
    }
  }

  /**
   * The queue stays busy from the first restatement to the ruleset, so no rating changes meanwhile.
   */
  private void changeRulesets(
      Item item, DispatchEntry proposal, int restatedCount, long timeMillis) {
    DispatchEntry change;
    try {
      change =
          proposal instanceof RulesetEntry ruleset
                  && ruleset.effectivePeriod() == Append.NEXT_PERIOD
              ? rulesets.resolveEffectivePeriod(ruleset, timeMillis)
              : proposal;
      Optional<Registry.Fact> fact = state.getRegistry().findFact(change);
      if (fact.isPresent() && fact.get().payloadHash().equals(Digest.compute(change.encode()))) {
        item.responder().accept(describeCommit(fact.get().index(), change));
        return;
      }
      EntryValidator.validateEntry(state, settings, change, state.getPeriod(timeMillis));
      rulesets.checkChange(change, timeMillis);
    } catch (IllegalArgumentException e) {
      reject(item, String.valueOf(e.getMessage()));
      return;
    }
    Optional<RulesetWithdrawal> withdrawal = rulesets.findUpgradeWithdrawal(change);
    if (withdrawal.isPresent()) {
      pauseUntilApplied(
          market.appendEntry(withdrawal.get(), timeMillis),
          () -> changeRulesets(item, proposal, restatedCount, log.getTimeMillis()));
      return;
    }
    appendRulesetStep(
        change,
        restatedCount,
        timeMillis,
        nextCount -> changeRulesets(item, proposal, nextCount, log.getTimeMillis()),
        index -> item.responder().accept(describeCommit(index, change)));
  }

  /** Takes the next step towards a ruleset that the leader publishes by itself, if one is due. */
  private void continueUpgrade(int restatedCount) {
    long timeMillis = log.getTimeMillis();
    rulesets
        .findDueUpgrade(timeMillis)
        .ifPresent(
            entry ->
                appendRulesetStep(
                    entry, restatedCount, timeMillis, this::continueUpgrade, _ -> {}));
  }

  /** Appends the next restatement that must precede {@code change}, or else {@code change}. */
  private void appendRulesetStep(
      DispatchEntry change,
      int restatedCount,
      long timeMillis,
      IntConsumer onRestated,
      LongConsumer onChanged) {
    RatingRestatement restatement =
        rulesets.findNextRestatement(change, restatedCount).orElse(null);
    if (restatement == null) {
      long index = market.appendEntry(change, timeMillis);
      pauseUntilApplied(index, () -> onChanged.accept(index));
    } else {
      pauseUntilApplied(
          log.appendEntry(restatement, timeMillis),
          () -> onRestated.accept(restatedCount + restatement.maxChargeWatts().length));
    }
  }

  private void importMarketValues(Item item, DispatchEntry proposal, long timeMillis) {
    Optional<String> error = EntryValidator.findError(state, settings, proposal, timeMillis);
    if (error.isPresent()) {
      reject(item, error.get());
      return;
    }
    ImportPlan plan = market.planImport(proposal, timeMillis);
    if (plan.findSizeExcess().isPresent()) {
      reject(item, plan.findSizeExcess().get());
      return;
    }
    if (item.command() instanceof ImportMarketValues command) {
      plan.identifyImport(command.importId());
    }
    long lastIndex = log.getAppliedIndex();
    for (DispatchEntry entry : plan.getEntries()) {
      lastIndex = market.appendEntry(entry, timeMillis);
    }
    MarketImport reply = plan.createReply(lastIndex);
    if (plan.getEntries().isEmpty()) {
      item.responder().accept(reply);
    } else {
      pauseUntilApplied(lastIndex, () -> item.responder().accept(reply));
    }
  }

  private static boolean isAllowed(NodeId source, DispatchRequest.Command command) {
    NodeRole role = source.role();
    if (command instanceof ImportMarketValues values && !ImportPlan.isProposal(values.proposal())) {
      return false;
    }
    if (!(command instanceof Append append)) {
      return role == NodeRole.API;
    }
    return switch (append.entry()) {
      case RulesetEntry _,
          Baseline _,
          BidOfferPrices _,
          BidOfferLadders _,
          SystemPrice _,
          SystemPriceVersion _,
          RulesetWithdrawal _,
          RevocationEntry _,
          ShardAddition _,
          ShardRebalance _,
          RevisionRequest _,
          MeterCorrectionProposal _,
          MeterCorrectionDecision _,
          FleetImportPart _,
          RestrictionAddition _,
          RestrictionEnd _,
          RestrictionParts _,
          RefusedAttempts _ ->
          role == NodeRole.API;
      case StatementDigest _, MeasurementRevision _ -> role == NodeRole.SETTLER;
      case ArchiveProgress progress ->
          role == NodeRole.SETTLER && progress.settlerIndex() == source.index();
      case KeyAnnouncement _ -> true;
      default -> false;
    };
  }

  /** {@code check} returns false for a repetition, and throws for an invalid entry. */
  private void commitIfNeeded(
      Item item, DispatchEntry entry, long timeMillis, BooleanSupplier check) {
    boolean isNeeded;
    try {
      isNeeded = check.getAsBoolean();
    } catch (IllegalArgumentException e) {
      reject(item, String.valueOf(e.getMessage()));
      return;
    }
    if (isNeeded) {
      commitEntry(item, entry, timeMillis);
    } else {
      item.responder().accept(describeCommit(log.getAppliedIndex(), entry));
    }
  }

  private void appendOnce(Item item, DispatchEntry entry, long timeMillis) {
    Optional<Registry.Fact> fact = state.getRegistry().findFact(entry);
    if (fact.isPresent()
        && (entry instanceof RevocationEntry
            || fact.get().payloadHash().equals(Digest.compute(entry.encode())))) {
      item.responder().accept(describeCommit(fact.get().index(), entry));
    } else if (entry instanceof ShardAddition addition
        && addition.shard() < state.getShardCount()) {
      item.responder().accept(describeCommit(log.getAppliedIndex(), entry));
    } else if (fact.isPresent() && entry instanceof StatementDigest statement) {
      reject(
          item,
          "entry "
              + fact.get().index()
              + " holds another digest for revision "
              + statement.revision()
              + " of period "
              + statement.period());
    } else {
      EntryValidator.findError(state, settings, entry, timeMillis)
          .ifPresentOrElse(
              error -> reject(item, error), () -> commitEntry(item, entry, timeMillis));
    }
  }

  private void rebalanceShards(Item item, String caller, long timeMillis) {
    ShardRebalance rebalance =
        state.planRebalance(caller, state.getPeriod(timeMillis + REBALANCE_LEAD_MILLIS) + 1);
    List<ShardMap.Assignment> assignments = state.getShardMap().assignments();
    if (state.getShardCount() == 1) {
      reject(item, "the cluster has one metering shard; add another before rebalancing");
    } else if (rebalance.getBatteryCount() == 0) {
      reject(item, "no battery is enrolled; an import divides its batteries among the shards");
    } else if (!assignments.isEmpty()
        && Arrays.equals(assignments.getLast().endIndexByShard(), rebalance.endIndexByShard())) {
      long period = state.getPeriod(assignments.getLast().firstSecond() * 1000);
      item.responder().accept(new Committed(log.getAppliedIndex(), Optional.of(period)));
    } else {
      commitEntry(item, rebalance, timeMillis);
    }
  }

  private void changeBatteries(Item item, ChangeBatteries change, long timeMillis) {
    Fleet fleet = state.getFleet();
    List<BatteryError> errors =
        change.batteryIds().stream()
            .filter(id -> fleet.findBatteryIndex(id) < 0)
            .map(id -> new BatteryError(id, "the battery is not enrolled"))
            .toList();
    if (!errors.isEmpty()) {
      item.responder()
          .accept(new Rejected(errors.size() + " of the batteries are not enrolled", errors));
      return;
    }
    if (change.untilMillis().orElse(Long.MAX_VALUE) <= timeMillis) {
      reject(
          item,
          "until must be in the future, but was "
              + Instant.ofEpochMilli(change.untilMillis().orElseThrow()));
      return;
    }
    int[] indexes =
        change.batteryIds().stream()
            .mapToInt(fleet::findBatteryIndex)
            .sorted()
            .distinct()
            .toArray();
    long lastRetirementPeriod =
        Arrays.stream(indexes)
            .mapToLong(index -> fleet.getBattery(index).retirementPeriod())
            .max()
            .orElseThrow();
    if (change.action() == DispatchRequest.BatteryAction.RETIRE
        && lastRetirementPeriod != Battery.NOT_RETIRED) {
      item.responder()
          .accept(new Committed(log.getAppliedIndex(), Optional.of(lastRetirementPeriod)));
      return;
    }
    DispatchEntry entry =
        switch (change.action()) {
          case EXCLUDE ->
              new ExclusionById(change.caller(), change.batteryIds(), change.untilMillis());
          case INCLUDE -> new BatteryExclusion(change.caller(), false, indexes);
          case RETIRE ->
              new BatteryRetirement(
                  change.caller(),
                  state.getPeriod(timeMillis) + 1,
                  Arrays.stream(indexes)
                      .filter(
                          index ->
                              fleet.getBattery(index).plannedRegionIndex() != Battery.NO_REGION)
                      .toArray());
        };
    commitEntry(item, entry, timeMillis);
  }

  private void stageImportPart(Item item, FleetImportPart part, long timeMillis) {
    Optional<DispatchReply.Imported> result = state.getImports().findResult(part.importId());
    int stagedCount = state.getImports().countStagedParts(part.importId());
    boolean isLast = part.partIndex() == part.partCount() - 1;
    if (result.isPresent() && isLast) {
      item.responder().accept(result.get());
    } else if (result.isPresent() || part.partIndex() < stagedCount) {
      item.responder().accept(describeCommit(log.getAppliedIndex(), part));
    } else if (part.partIndex() > stagedCount) {
      reject(item, "another import started before this one was complete; nothing was imported");
    } else if (postponeImportStep()) {
      queue.addFirst(item);
    } else { // Once the part is applied, running the command again finds the answer.
      EntryValidator.findImportError(state, part)
          .ifPresentOrElse(
              item.responder(), () -> appendEntry(part, timeMillis, _ -> queue.addFirst(item)));
    }
  }

  /** Pauses the queue during a burst of instructions, and returns whether it did. */
  private boolean postponeImportStep() {
    if (log.getTimeMillis() - log.getLastInstructionMillis() >= BURST_GAP_MILLIS
        || importPostponementCount == MAX_IMPORT_POSTPONEMENT_COUNT) {
      importPostponementCount = 0;
      return false;
    }
    importPostponementCount++;
    isBusy = true;
    log.schedule(IMPORT_STEP_DELAY_NANOS, this::resumeQueue);
    return true;
  }

  private void continueImport() {
    if (stagedImport == null) {
      stagedImport = new StagedImport(state.getImports().getParts());
    }
    long timeMillis = log.getTimeMillis();
    long index =
        stagedImport
            .createNextEntry(state, timeMillis)
            .map(entry -> log.appendEntry(entry, timeMillis))
            .orElse(0L);
    isBusy = true;
    log.awaitApplied(index, () -> log.schedule(IMPORT_STEP_DELAY_NANOS, this::resumeQueue));
  }

  private void commitEntry(Item item, DispatchEntry entry, long timeMillis) {
    appendEntry(entry, timeMillis, index -> item.responder().accept(describeCommit(index, entry)));
  }

  private void appendEntry(DispatchEntry entry, long timeMillis, LongConsumer onApplied) {
    long index = log.appendEntry(entry, timeMillis);
    pauseUntilApplied(index, () -> onApplied.accept(index));
  }

  /** {@code continuation} may pause the queue again, before any other command runs. */
  private void pauseUntilApplied(long index, Runnable continuation) {
    isBusy = true;
    log.awaitApplied(
        index,
        () -> {
          isBusy = false;
          continuation.run();
          processQueue();
        });
  }

  /** As {@link #pauseUntilApplied}, for a moment. */
  private void pauseForOtherTasks(Runnable continuation) {
    isBusy = true;
    log.schedule(RestrictionCommands.STEP_DELAY_NANOS, () -> pauseUntilApplied(0, continuation));
  }

  private void resumeQueue() {
    isBusy = false;
    processQueue();
  }

  private static Committed describeCommit(long index, DispatchEntry entry) {
    return new Committed(
        index,
        switch (entry) {
          case RulesetEntry ruleset -> Optional.of(ruleset.effectivePeriod());
          case RulesetWithdrawal withdrawal -> Optional.of(withdrawal.effectivePeriod());
          case BatteryRetirement retirement -> Optional.of(retirement.effectivePeriod());
          case ShardRebalance rebalance -> Optional.of(rebalance.effectivePeriod());
          default -> Optional.empty();
        });
  }

  private static void reject(Item item, String detail) {
    item.responder().accept(new Rejected(detail, List.of()));
  }
}
