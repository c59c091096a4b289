package com.rubicell.dispatch;

import com.rubicell.dispatch.delivery.leader.DeliveryCoordinator;
import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.query.EventStore;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchEvent.InstructionAccepted;
import com.rubicell.dispatch.request.DispatchReply.EventStatus;
import com.rubicell.dispatch.request.SpanInForce;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Span;
import java.util.List;
import java.util.function.Predicate;

/** Finds the accepted instructions that ended without reaching any battery, on every replica. */
final class UnsentInstructions {
  /**
   * In a burst, an instruction that is replaced sooner than this may be skipped without a fault.
   */
  private static final long MIN_SUPERSEDED_SPAN_MILLIS = 3_000;

  private UnsentInstructions() {}

  /**
   * Call it after each entry. The feed has one event for an index, so a report may wait an entry.
   */
  static void addFeedEvent(EventStore events, DeliveryCoordinator delivery, EntryHeader header) {
    List<EventStatus> statuses = events.drainIncompleteDeliveries(header.index());
    if (statuses.isEmpty()) {
      return;
    }
    long timeMillis = header.timeMillis();
    var unsent = selectInstructions(statuses, status -> isUnsent(status, delivery, timeMillis));
    var unconfirmed =
        selectInstructions(statuses, status -> isUnconfirmed(status, delivery, timeMillis));
    if (!unsent.isEmpty()) {
      events.addEvent(header.index(), timeMillis, new DispatchEvent.InstructionsUnsent(unsent));
      unconfirmed.forEach(instruction -> events.markDeliveryIncomplete(instruction.index()));
    } else if (!unconfirmed.isEmpty()) {
      events.addEvent(
          header.index(), timeMillis, new DispatchEvent.InstructionsUnconfirmed(unconfirmed));
    }
  }

  private static List<DispatchEvent.UnsentInstruction> selectInstructions(
      List<EventStatus> statuses, Predicate<EventStatus> filter) {
    return statuses.stream()
        .filter(filter)
        .map(
            status ->
                new DispatchEvent.UnsentInstruction(
                    status.index(), ((DispatchEvent.Decision) status.event()).instructionId()))
        .toList();
  }

  /**
   * Returns whether the instruction has ended, and only unconfirmed setpoints may have started it.
   */
  private static boolean isUnconfirmed(
      EventStatus status, DeliveryCoordinator delivery, long timeMillis) {
    return status.delivery().unconfirmed() > 0
        && hasBeenInForce(status, timeMillis)
        && !hasStarted(status, status.delivery())
        && delivery.getOpenDelivery(status.index()).equals(DeliveryCounts.ZERO);
  }

  /**
   * Returns whether the instruction has ended, and the journal shows that no battery started it.
   */
  static boolean isUnsent(EventStatus status, DeliveryCoordinator delivery, long timeMillis) {
    DeliveryCounts counts = status.delivery();
    return hasBeenInForce(status, timeMillis)
        && !mayHaveStarted(status, counts)
        && (counts.undelivered() > 0 || counts.superseded() > 0)
        && delivery.getOpenDelivery(status.index()).equals(DeliveryCounts.ZERO);
  }

  /** Returns whether {@link #isUnsent} depends on results that the gateways are about to report. */
  static boolean isUndecided(EventStatus status, DeliveryCoordinator delivery, long timeMillis) {
    // An instruction so short that it ends during a failover must still be acknowledged in time.
    if (!hasBeenInForce(status, timeMillis)
        || timeMillis - ((InstructionAccepted) status.event()).startMillis()
            < MIN_SUPERSEDED_SPAN_MILLIS) {
      return false;
    }
    DeliveryCounts openCounts = delivery.getOpenDelivery(status.index());
    return openCounts.pending() > 0 && !mayHaveStarted(status, status.delivery().add(openCounts));
  }

  /** Returns whether the instruction has ended, after long enough in force to be sent. */
  private static boolean hasBeenInForce(EventStatus status, long timeMillis) {
    for (SpanInForce remainder : status.spans()) {
      if (!remainder.span().isEmpty() && remainder.span().endMillis() > timeMillis) {
        return false;
      }
    }
    return status.event() instanceof InstructionAccepted
        && status.spans().stream().anyMatch(remainder -> isLongEnough(status, remainder.span()));
  }

  private static boolean isLongEnough(EventStatus status, Span span) {
    return span.endMillis() - span.startMillis()
        >= Math.min(
            MIN_SUPERSEDED_SPAN_MILLIS, ((InstructionAccepted) status.event()).durationMillis());
  }

  private static boolean mayHaveStarted(EventStatus status, DeliveryCounts counts) {
    return counts.unconfirmed() > 0 || hasStarted(status, counts);
  }

  /** An idle battery already follows an instruction for 0 W. */
  private static boolean hasStarted(EventStatus status, DeliveryCounts counts) {
    return counts.applied() + counts.continued() > 0
        || (counts.idle() > 0 && ((InstructionAccepted) status.event()).peakWatts() == 0);
  }
}
