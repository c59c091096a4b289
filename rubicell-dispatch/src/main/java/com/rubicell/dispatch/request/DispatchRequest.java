package com.rubicell.dispatch.request;

import com.rubicell.model.dispatch.CancellationRequest;
import com.rubicell.model.dispatch.ClientSequence;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.OperatorRequest;
import com.rubicell.protocol.RemovedIn;
import com.rubicell.protocol.Since;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * What an api node or settler asks of the dispatch leader. Every request may be sent repeatedly.
 */
public sealed interface DispatchRequest
    permits DispatchRequest.Submit, DispatchRequest.Command, DispatchRequest.Query {

  /**
   * Submits an instruction or a cancellation.
   *
   * @param afterId an id whose entry should precede this instruction's
   * @param afterTimeoutMillis how long the leader waits for that instruction to arrive
   * @param precedingIds the ids of all earlier elements of its batch, in order
   * @param clientSequence orders it among its client's requests of the same issue time
   * @param precedesTarget whether it cancels a later element of its batch, which it must not await
   */
  record Submit(
      String caller,
      OperatorRequest instruction,
      Optional<String> afterId,
      int afterTimeoutMillis,
      @Since(3) List<String> precedingIds,
      @Since(6) Optional<ClientSequence> clientSequence,
      @Since(7) boolean precedesTarget)
      implements DispatchRequest {
    public static final int DEFAULT_AFTER_TIMEOUT_MILLIS = 100;
    public static final int MAX_AFTER_TIMEOUT_MILLIS = 3000;

    public Submit {
      Fields.requireRange("after_timeout_ms", afterTimeoutMillis, 0, MAX_AFTER_TIMEOUT_MILLIS);
    }

    public Submit(String caller, OperatorRequest instruction, Optional<String> afterId) {
      this(caller, instruction, afterId, DEFAULT_AFTER_TIMEOUT_MILLIS);
    }

    public Submit(
        String caller,
        OperatorRequest instruction,
        Optional<String> afterId,
        int afterTimeoutMillis) {
      this(caller, instruction, afterId, afterTimeoutMillis, List.of(), Optional.empty(), false);
    }

    public Submit withPredecessors(Optional<String> newAfterId, List<String> newPrecedingIds) {
      return new Submit(
          caller,
          instruction,
          newAfterId,
          afterTimeoutMillis,
          newPrecedingIds,
          clientSequence,
          precedesTarget);
    }

    public Submit withSequence(Optional<ClientSequence> newSequence) {
      return new Submit(
          caller,
          instruction,
          afterId,
          afterTimeoutMillis,
          precedingIds,
          newSequence,
          precedesTarget);
    }

    public Submit withLaterTarget() {
      return new Submit(
          caller, instruction, afterId, afterTimeoutMillis, precedingIds, clientSequence, true);
    }

    /** Returns whether sequences order this submission and {@code other}. */
    public boolean hasSameClient(Submit other) {
      return clientSequence.isPresent()
          && caller.equals(other.caller)
          && clientSequence
              .map(ClientSequence::clientId)
              .equals(other.clientSequence.map(ClientSequence::clientId));
    }

    /** Returns whether it is refused, not finally, while a required id has no outcome. */
    public boolean needsPredecessors() {
      return !isStop()
          && (!precedingIds.isEmpty() || (afterId.isPresent() && clientSequence.isEmpty()));
    }

    /**
     * Returns a new set of the predecessors that must not be accepted after it. With a sequence,
     * {@code afterId} is only awaited.
     */
    public SequencedSet<String> collectRequiredIds() {
      return withPredecessors(afterId.filter(_ -> clientSequence.isEmpty()), precedingIds)
          .collectPredecessorIds();
    }

    /** Returns a new set of the other ids whose entries should precede this instruction's. */
    public SequencedSet<String> collectPredecessorIds() {
      var ids = new LinkedHashSet<>(precedingIds);
      afterId.ifPresent(ids::add);
      if (instruction instanceof CancellationRequest cancellation && !precedesTarget) {
        ids.add(cancellation.targetId());
      }
      ids.remove(instruction.instructionId());
      return ids;
    }

    public boolean isCease() {
      return instruction instanceof InstructionRequest request && request.isCease();
    }

    /** Returns whether it is a cease or a cancellation. */
    public boolean isStop() {
      return !(instruction instanceof InstructionRequest request) || request.isCease();
    }
  }

  /** A change other than an instruction, answered with {@link DispatchReply.CommandResult}. */
  sealed interface Command extends DispatchRequest
      permits Append, ChangeBatteries, StagePartWithoutHubs, ImportMarketValues {
    /** Returns whether it is a part of a fleet import. */
    default boolean isStaged() {
      return this instanceof StagePartWithoutHubs
          || (this instanceof Append append && append.entry() instanceof FleetImportPart);
    }
  }

  /**
   * Journals an entry, unless the same one is already in force. An api node may send a ruleset
   * (with {@link #NEXT_PERIOD} if it likes), its withdrawal, market values (answered with {@link
   * MarketImport}), a revocation, a shard addition, a revision request, a fleet import part,
   * restrictions (answered with {@link RestrictionsAdded}), their end or refused attempts. A
   * settler may send a statement digest or archive progress. Both may announce a key.
   */
  record Append(DispatchEntry entry) implements Command {
    /** As a ruleset's effective period, stands for the first period from which it can apply. */
    public static final long NEXT_PERIOD = -1;
  }

  /** Applies an action to all the batteries, or to none if one is unknown. */
  record ChangeBatteries(
      String caller, BatteryAction action, List<String> batteryIds, Optional<Long> untilMillis)
      implements Command {
    public static final int MAX_BATTERY_COUNT = 10_000;

    public ChangeBatteries(String caller, BatteryAction action, List<String> batteryIds) {
      this(caller, action, batteryIds, Optional.empty());
    }

    public ChangeBatteries {
      Fields.requireRange("the number of battery_ids", batteryIds.size(), 1, MAX_BATTERY_COUNT);
    }
  }

  /** As an {@link Append} of {@code part}, but each enrolled battery keeps its hub. */
  @Since(3)
  record StagePartWithoutHubs(FleetImportPart part) implements Command {}

  /**
   * As an {@link Append} of a market entry. The reply includes the changes of earlier commands with
   * the same {@code importId} and period.
   */
  @Since(3)
  record ImportMarketValues(
      DispatchEntry proposal,
      @RemovedIn(6) List<MarketImport.Value> expectedValues,
      @Since(6) long importId)
      implements Command {
    public ImportMarketValues(DispatchEntry proposal, long importId) {
      this(proposal, List.of(), importId);
    }
  }

  /** What {@link ChangeBatteries} does. */
  enum BatteryAction {
    EXCLUDE,
    INCLUDE,
    RETIRE
  }

  /** A read that reflects every entry committed before it was sent. */
  sealed interface Query extends DispatchRequest
      permits FindOutcome,
          ListEvents,
          GetFleet,
          GetSchedule,
          FindBatteries,
          ListRulesets,
          ListMarketValues,
          FindImportConflicts,
          ListBatteries,
          ListWarnings,
          ListRevocations,
          ListMeterCorrections,
          ListRestrictions,
          AwaitTelemetry,
          GetDeclarations {}

  /** Answered with a {@link TelemetrySample} of another second than {@code lastSecond}. */
  @Since(6)
  record AwaitTelemetry(long lastSecond) implements Query {}

  /** Answered with the {@link Declarations} of {@code regionIds} or, if it is empty, of all. */
  @Since(6)
  record GetDeclarations(List<String> regionIds) implements Query {}

  /** Answered with the {@link RestrictionPage} of the matching ids that follow {@code afterId}. */
  @Since(6)
  record ListRestrictions(
      Filter filter, String filterValue, boolean includesEnded, String afterId, int limit)
      implements Query {
    public static final int MAX_LIMIT = 1000;

    public ListRestrictions {
      Fields.requireRange("limit", limit, 1, MAX_LIMIT);
    }

    /** What {@code filterValue} names. A battery matches the restrictions of its zone too. */
    public enum Filter {
      NONE,
      RESTRICTION_ID,
      ZONE_ID,
      BATTERY_ID,
      REGION_ID
    }
  }

  /** Answered with the {@link DispatchReply.RevocationKeys} from {@code offset} on. */
  @Since(3)
  record ListRevocations(int offset) implements Query {
    public static final int PAGE_SIZE = 1000;

    public ListRevocations {
      Fields.requireRange("offset", offset, 0, Integer.MAX_VALUE);
    }
  }

  /** Answered with {@link DispatchReply.Warnings}. */
  @Since(2)
  record ListWarnings() implements Query {}

  /** Answered with {@link DispatchReply.Events} that holds the id's outcome, or nothing. */
  record FindOutcome(String instructionId) implements Query {}

  /**
   * Answered with {@link DispatchReply.Events}: the first after {@code afterIndex} or, without one,
   * the latest.
   */
  record ListEvents(Optional<Long> afterIndex, int limit) implements Query {
    public static final int MAX_LIMIT = 1000;

    public ListEvents {
      Fields.requireRange("limit", limit, 1, MAX_LIMIT);
    }
  }

  /**
   * Answered with {@link DispatchReply.FleetStatus}, whose capacities hold for {@code
   * durationSeconds}: from now or, beside the schedule, from {@code startMillis}.
   */
  record GetFleet(int durationSeconds, Optional<Long> startMillis) implements Query {
    public GetFleet(int durationSeconds) {
      this(durationSeconds, Optional.empty());
    }

    public GetFleet {
      Fields.requireRange(
          "duration_s", durationSeconds, 1, InstructionRequest.MAX_DURATION_MILLIS / 1000);
    }
  }

  /** Answered with {@link DispatchReply.RegionSchedule}. */
  record GetSchedule(String regionId) implements Query {}

  /** Answered with {@link DispatchReply.Batteries}, which omits unknown ids. */
  record FindBatteries(List<String> batteryIds) implements Query {
    public FindBatteries {
      Fields.requireRange(
          "the number of battery_ids", batteryIds.size(), 1, ChangeBatteries.MAX_BATTERY_COUNT);
    }
  }

  /** Answered with the {@link DispatchReply.Batteries} from battery index {@code offset} on. */
  record ListBatteries(int offset, int limit) implements Query {
    public static final int MAX_LIMIT = 1000;

    public ListBatteries {
      Fields.requireRange("offset", offset, 0, Integer.MAX_VALUE);
      Fields.requireRange("limit", limit, 1, MAX_LIMIT);
    }
  }

  /** Answered with a {@link MeterCorrectionList}. */
  @Since(6)
  record ListMeterCorrections(Optional<String> correctionId) implements Query {}

  /** Answered with {@link DispatchReply.Rulesets}. */
  record ListRulesets() implements Query {}

  /**
   * Answered with {@link MarketValues}, from {@code firstPeriod} or, if that has ended, from now.
   */
  record ListMarketValues(String regionId, long firstPeriod, int periodCount) implements Query {
    public static final int MAX_PERIOD_COUNT = 200;

    public ListMarketValues {
      Fields.requireRange("first_period", firstPeriod, 0, Instruction.MAX_TIME_MILLIS / 1000);
      Fields.requireRange("period_count", periodCount, 1, MAX_PERIOD_COUNT);
    }
  }

  /** Answered with {@link DispatchReply.Rejected}, whose errors are empty if no row conflicts. */
  record FindImportConflicts(FleetImportPart part, @Since(3) boolean keepsHubs) implements Query {}
}
