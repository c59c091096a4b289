package com.rubicell.dispatch;

import com.rubicell.dispatch.market.ImportPlan;
import com.rubicell.dispatch.request.CallerCertificate;
import com.rubicell.dispatch.request.DispatchMessages.DispatchCall;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchReply.Ticket;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.DispatchRequest.Append;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.RestrictionParts;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.protocol.RevocationList;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Decides whether a caller's request may run, at the moment when it would take effect. An api node
 * cannot: its copy of the revocations may be late, and its messages may arrive after it has given
 * up on them. An instance serves one leadership.
 *
 * <p>An api node uses a ticket only if the caller still waits after the ticket was issued. So a
 * change that is requested after another was abandoned has a later ticket, and shuts that one out.
 * A caller may also fetch its ticket itself, as the version that it expects.
 */
final class CallPreconditions {
  /** Batteries that share a bucket can only cause a needless resend. */
  private static final int BUCKET_COUNT = 1 << 14;

  /** As {@link #BUCKET_COUNT}, for restriction ids, of which a leadership sees any number. */
  private static final int RESTRICTION_BUCKET_COUNT = 1 << 17;

  private static final String PARTS_SUBJECT = "restrictions in parts";
  private static final String IDS_SUBJECT = "restrictions by id";

  private final DispatchState state;
  private final RevocationList revocations = new RevocationList();
  private final Map<String, Long> lastTicketNumberBySubject = new HashMap<>();
  private int revocationCount;
  private long ticketCount;

  CallPreconditions(DispatchState state) {
    this.state = state;
  }

  /** Returns whether {@code call} may run now. If not, {@code responder} receives the reason. */
  boolean admitCall(DispatchCall call, Consumer<DispatchReply> responder) {
    if (call.certificate().isPresent() && isRevoked(call.certificate().get())) {
      responder.accept(new DispatchReply.Revoked());
      return false;
    }
    if (call.ticket().isPresent() && !useTicket(call, call.ticket().get())) {
      responder.accept(new Ticket(call.term(), ++ticketCount));
      return false;
    }
    return true;
  }

  private boolean isRevoked(CallerCertificate certificate) {
    List<String> keys = state.getRegistry().getRevocationKeys();
    while (revocationCount < keys.size()) {
      revocations.addKey(keys.get(revocationCount++));
    }
    return revocationCount > 0
        && revocations.isRevoked(
            certificate.identity(),
            new BigInteger(certificate.serialNumber(), 16),
            certificate.issueSecond(),
            Arrays.stream(certificate.predecessorSuffixes()).boxed().toList());
  }

  private boolean useTicket(DispatchCall call, Ticket ticket) {
    List<String> subjects = listSubjects(call.request());
    if (ticket.term() != call.term()
        || ticket.number() > ticketCount
        || Stream.concat(
                subjects.stream(), findSharedSubject(call.request(), /* isOwn= */ false).stream())
            .anyMatch(
                subject -> lastTicketNumberBySubject.getOrDefault(subject, 0L) > ticket.number())) {
      return false;
    }
    subjects.forEach(subject -> lastTicketNumberBySubject.put(subject, ticket.number()));
    findSharedSubject(call.request(), /* isOwn= */ true)
        .ifPresent(subject -> lastTicketNumberBySubject.merge(subject, ticket.number(), Math::max));
    return true;
  }

  /**
   * The ids in {@link RestrictionParts} are not decoded here, so they conflict with every change of
   * restrictions. Returns the subject for all commands of the request's form, or of the other form.
   */
  private static Optional<String> findSharedSubject(DispatchRequest request, boolean isOwn) {
    return switch (request) {
      case Append(RestrictionParts _) -> Optional.of(isOwn ? PARTS_SUBJECT : IDS_SUBJECT);
      case Append(RestrictionAddition _), Append(RestrictionEnd _) ->
          Optional.of(isOwn ? IDS_SUBJECT : PARTS_SUBJECT);
      default -> Optional.empty();
    };
  }

  /** A command can undo another only if they have a subject in common. */
  private static List<String> listSubjects(DispatchRequest request) {
    return switch (request) {
      case DispatchRequest.ChangeBatteries change ->
          change.batteryIds().stream()
              .map(id -> "battery bucket " + Math.floorMod(id.hashCode(), BUCKET_COUNT))
              .toList();
      case DispatchRequest.StagePartWithoutHubs _, Append(FleetImportPart _) ->
          List.of("fleet import");
      case Append(RulesetEntry _), Append(RulesetWithdrawal _) -> List.of("ruleset timeline");
      case Append append when ImportPlan.isProposal(append.entry()) ->
          List.of(ImportPlan.describeSubject(append.entry()));
      case DispatchRequest.ImportMarketValues values ->
          List.of(ImportPlan.describeSubject(values.proposal()));
      case Append(RestrictionAddition addition) ->
          listRestrictionBuckets(addition.restrictions().stream().map(Restriction::restrictionId));
      case Append(RestrictionEnd end) -> listRestrictionBuckets(end.restrictionIds().stream());
      case Append(RestrictionParts _) -> List.of(PARTS_SUBJECT);
      default -> List.of();
    };
  }

  private static List<String> listRestrictionBuckets(Stream<String> restrictionIds) {
    return restrictionIds
        .map(id -> "restriction bucket " + Math.floorMod(id.hashCode(), RESTRICTION_BUCKET_COUNT))
        .toList();
  }
}
