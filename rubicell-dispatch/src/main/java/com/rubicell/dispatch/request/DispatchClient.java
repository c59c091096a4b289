package com.rubicell.dispatch.request;

import com.rubicell.consensus.Admission;
import com.rubicell.consensus.ClientMessages.CandidateNotice;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.DispatchMessages.AdmissionProbe;
import com.rubicell.dispatch.request.DispatchMessages.AdmissionReport;
import com.rubicell.dispatch.request.DispatchMessages.DispatchAnswer;
import com.rubicell.dispatch.request.DispatchMessages.DispatchCall;
import com.rubicell.dispatch.request.DispatchReply.CommandResult;
import com.rubicell.dispatch.request.DispatchReply.Outcome;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.RestrictionParts;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An api node's or settler's access to the dispatch leader. It resends unanswered requests in their
 * original order, also to a new leader, and calls each callback exactly once, on the node thread.
 *
 * <p>An instruction is refused for this attempt only if it was never sent, or the only leader that
 * it was sent to refuses every copy. Otherwise a sent message may still arrive later, so from then
 * on the only true answers are the journaled outcome and {@code pending}. The client therefore
 * probes the leader, and sends only while a leader has just reported capacity.
 */
public final class DispatchClient {
  private static final long API_PROBE_INTERVAL_NANOS = 50_000_000;
  private static final long SETTLER_PROBE_INTERVAL_NANOS = 200_000_000;
  private static final long RESEND_INTERVAL_NANOS = 100_000_000;

  /** Each element of a batch repeats the ids before it, which the leader must decode. */
  private static final int RESENT_IDS_PER_INTERVAL = 50_000;

  /** A call itself costs as much as this many ids, so a flood is resent less often. */
  private static final int IDS_PER_CALL = 25;

  /** How long a report permits sending. */
  private static final long REPORT_VALIDITY_NANOS = 300_000_000;

  /** How long a request waits for a leader; several elections fit in it. */
  private static final long QUORUM_TIMEOUT_NANOS = 1_000_000_000;

  private static final long ANSWER_TIMEOUT_NANOS = 3_000_000_000L;

  /** The offers of 330 regions that are sold out can take 10 s. */
  private static final long OFFER_TIMEOUT_NANOS = 20_000_000_000L;

  private static final long COMMAND_TIMEOUT_NANOS = 50_000_000_000L;

  private final Environment environment;
  private final LeaderTracker leaderTracker;
  private final long submitTimeoutNanos;
  private final Map<Long, Call> openCalls = new LinkedHashMap<>();
  private final StopLimits stopLimits = new StopLimits();
  private final OpenCallLimits callLimits = new OpenCallLimits();
  private BooleanSupplier startCondition = () -> true;
  private long nextRequestId;

  /** The latest known leader or candidate. */
  private @Nullable NodeId leader;

  private long leaderTerm;
  private boolean hasLeaderReported;
  private Admission admission = Admission.NOT_LEADER;

  /**
   * Time counted in probe intervals, so that a pause of this process does not look like a silent
   * leader.
   */
  private long elapsedNanos;

  private long lastReportNanos = -QUORUM_TIMEOUT_NANOS;

  private static final class Call {
    private final long requestId;
    private final String queryCaller;
    private final DispatchRequest request;
    private final Optional<CallerCertificate> certificate;
    private final Optional<DispatchReply.Ticket> ticket;
    private final long startNanos;
    private final long timeoutNanos;
    private final Consumer<Optional<DispatchReply>> callback;
    private boolean wasSent;
    private boolean wasResent;
    private boolean wasRedirected;
    private long lastSendNanos;
    private long lastSendTerm;
    private @Nullable NodeId lastDestination;

    Call(
        long requestId,
        String queryCaller,
        DispatchRequest request,
        Optional<CallerCertificate> certificate,
        Optional<DispatchReply.Ticket> ticket,
        long startNanos,
        long timeoutNanos,
        Consumer<Optional<DispatchReply>> callback) {
      this.requestId = requestId;
      this.queryCaller = queryCaller;
      this.request = request;
      this.certificate = certificate;
      this.ticket = ticket;
      this.startNanos = startNanos;
      this.timeoutNanos = timeoutNanos;
      this.callback = callback;
    }
  }

  /** Creates the node's only client. Call every method on the node thread. */
  public DispatchClient(
      Environment environment, ClusterSettings settings, LeaderTracker leaderTracker) {
    this.environment = environment;
    this.leaderTracker = leaderTracker;
    this.submitTimeoutNanos = ANSWER_TIMEOUT_NANOS + settings.deliveryWindowMillis() * 1_000_000L;
    this.nextRequestId = environment.getRandom().nextLong();
    environment.registerHandler(
        DispatchAnswer.class, Set.of(NodeRole.DISPATCH), (_, answer) -> handleAnswer(answer));
    environment.registerHandler(
        AdmissionReport.class, Set.of(NodeRole.DISPATCH), this::handleReport);
    leaderTracker.track(
        JournalIds.DISPATCH,
        newLeader -> {
          redirectCalls(newLeader, leaderTracker.getTerm(JournalIds.DISPATCH), false);
          sendProbe(newLeader);
        });
    environment.registerHandler(
        CandidateNotice.class,
        Set.of(NodeRole.DISPATCH),
        (candidate, notice) -> {
          if (notice.term() > leaderTerm) {
            redirectCalls(candidate, notice.term(), false);
          }
        });
    long intervalNanos =
        environment.getNodeId().role() == NodeRole.API
            ? API_PROBE_INTERVAL_NANOS
            : SETTLER_PROBE_INTERVAL_NANOS;
    environment.scheduleRepeating(intervalNanos, () -> handleTick(intervalNanos));
  }

  /** Submits an instruction. The callback may run before this method returns. */
  public void submitInstruction(DispatchRequest.Submit submission, Consumer<Outcome> callback) {
    sendRequest(
        "",
        submission,
        Optional.empty(),
        Optional.empty(),
        reply -> callback.accept((Outcome) reply.orElseThrow()));
  }

  /**
   * Sends a command. An empty result means that no leader answered; the command may still commit,
   * and may be repeated.
   */
  public void sendCommand(
      DispatchRequest.Command command, Consumer<Optional<CommandResult>> callback) {
    sendRequest(
        "",
        command,
        Optional.empty(),
        Optional.empty(),
        reply -> callback.accept(reply.map(CommandResult.class::cast)));
  }

  /** Sends a query. An empty result means that no leader answered. */
  public <R extends DispatchReply> void sendQuery(
      DispatchRequest.Query query, Class<R> replyType, Consumer<Optional<R>> callback) {
    sendQuery("", query, replyType, callback);
  }

  /** Sends a query that counts against {@code caller}'s share of the leader's time. */
  public <R extends DispatchReply> void sendQuery(
      String caller,
      DispatchRequest.Query query,
      Class<R> replyType,
      Consumer<Optional<R>> callback) {
    sendRequest(
        caller,
        query,
        Optional.empty(),
        Optional.empty(),
        reply -> callback.accept(reply.map(replyType::cast)));
  }

  /** Makes the client behave as if there were no quorum until {@code condition} holds. */
  public void setStartCondition(BooleanSupplier condition) {
    startCondition = condition;
  }

  /** Returns whether a leader has answered within the last second. */
  public boolean hasQuorum() {
    return elapsedNanos - lastReportNanos < QUORUM_TIMEOUT_NANOS;
  }

  /**
   * Sends any request, with the parameters of a {@link DispatchCall}. With {@code certificate} or
   * {@code ticket}, the reply may also be a {@link DispatchReply.Precondition}.
   */
  public void sendRequest(
      String queryCaller,
      DispatchRequest request,
      Optional<CallerCertificate> certificate,
      Optional<DispatchReply.Ticket> ticket,
      Consumer<Optional<DispatchReply>> callback) {
    long timeoutNanos =
        switch (request) {
          case DispatchRequest.Submit _ -> submitTimeoutNanos;
          case DispatchRequest.Command _ -> COMMAND_TIMEOUT_NANOS;
          case DispatchRequest.GetFleet query when query.startMillis().isPresent() ->
              OFFER_TIMEOUT_NANOS;
          case DispatchRequest.Query _ -> ANSWER_TIMEOUT_NANOS;
        };
    var call =
        new Call(
            nextRequestId++,
            queryCaller,
            request,
            certificate,
            ticket,
            elapsedNanos,
            timeoutNanos,
            callback);
    if (!hasQuorum()) {
      failCall(call, /* isOverloaded= */ false);
      return;
    }
    if (request instanceof DispatchRequest.Submit submission && submission.isStop()) {
      Optional<String> exceededLimit =
          stopLimits.addStop(
              StopSource.of(submission), admission == Admission.DISK_FULL, elapsedNanos);
      if (exceededLimit.isPresent()) {
        callback.accept(
            Optional.of(
                new DispatchReply.Refused(RefusalReason.OVERLOADED, 0, 0, exceededLimit.get())));
        return;
      }
    } else if (!callLimits.addCall(request)) {
      failCall(call, /* isOverloaded= */ true);
      return;
    }
    openCalls.put(call.requestId, call);
    sendCall(call);
  }

  /**
   * An instruction does not wait for a new leader's report while the previous leader's is valid.
   * One that was sent can no longer be refused, so it waits for no report at all.
   */
  private boolean canSend(Call call) {
    boolean isInstruction = call.request instanceof DispatchRequest.Submit;
    return (isInstruction && call.wasSent)
        || (isReportValid()
            && (isInstruction || hasLeaderReported)
            && (admission == Admission.OPEN || call.wasSent || !needsAdmission(call.request)));
  }

  private void sendCall(Call call) {
    if (leader != null && canSend(call)) {
      call.wasResent = call.wasSent;
      call.wasRedirected |=
          call.wasSent && (call.lastSendTerm != leaderTerm || !leader.equals(call.lastDestination));
      call.wasSent = true;
      call.lastSendNanos = elapsedNanos;
      call.lastSendTerm = leaderTerm;
      call.lastDestination = leader;
      environment.send(
          leader,
          new DispatchCall(
              call.requestId,
              leaderTerm,
              call.queryCaller,
              call.request,
              call.certificate,
              call.ticket));
    }
  }

  /** A new term has forgotten the open calls, even if the same replica leads it. */
  private void redirectCalls(NodeId destination, long term, boolean hasReported) {
    leader = destination;
    leaderTerm = term;
    hasLeaderReported = hasReported;
    for (Call call : openCalls.values()) {
      if (call.lastSendTerm != term || !destination.equals(call.lastDestination)) {
        sendCall(call);
      }
    }
  }

  /**
   * Returns false for what a full or overloaded journal must still take: reads, ceases and
   * cancellations, new restrictions, revocations, and each step towards archiving, which frees the
   * disk. No switch has a default branch, so that each new request and entry type must be
   * classified.
   */
  public static boolean needsAdmission(DispatchRequest request) {
    return switch (request) {
      case DispatchRequest.Query _ -> false;
      case DispatchRequest.Submit submission -> !submission.isStop();
      case DispatchRequest.Append(RestrictionParts parts) -> parts.isEnd();
      case DispatchRequest.Append append ->
          needsAdmission(DispatchEntryType.findByNumber(append.entry().getType()).orElseThrow());
      case DispatchRequest.ChangeBatteries _,
          DispatchRequest.StagePartWithoutHubs _,
          DispatchRequest.ImportMarketValues _ ->
          true;
    };
  }

  private static boolean needsAdmission(DispatchEntryType type) {
    return switch (type) {
      case ARCHIVE_PROGRESS,
          STATEMENT_DIGEST,
          KEY_ANNOUNCEMENT,
          RESTRICTION_ADDITION,
          REVOCATION,
          IDENTITY_REVOCATION,
          SIGNING_KEY_RETIREMENT ->
          false;
      case GENESIS,
          EPOCH_CHANGE,
          ENROLMENT,
          BATTERY_MOVE,
          BATTERY_RETIREMENT,
          RATING_CHANGE,
          BATTERY_EXCLUSION,
          FLEET_IMPORT_PART,
          INSTRUCTION,
          RESPLIT,
          REFUSAL,
          REFUSED_ATTEMPTS,
          AVAILABILITY,
          GATEWAY_REGISTRATION,
          DELIVERY,
          RULESET,
          BASELINE,
          BID_OFFER_PRICES,
          SYSTEM_PRICE,
          SEAL,
          SHARD_ADDITION,
          REVISION_REQUEST,
          FLEET_IMPORT_END,
          SPAN_INSTRUCTION,
          CANCELLATION,
          OVERTAKE,
          INSTRUCTION_WITH_TERMS,
          RESPLIT_WITH_TERMS,
          CANCELLATION_WITH_SEQUENCE,
          RULESET_WITHDRAWAL,
          RATING_RESTATEMENT,
          SYSTEM_PRICE_VERSION,
          BID_OFFER_LADDERS,
          MEASURED_BASELINE,
          IDLE_OUTPUT,
          PRICE_RESET,
          PRICE_RESTATEMENT,
          MEASUREMENT_REVISION,
          OFFLINE_BATTERIES,
          OFFLINE_BATTERIES_WITH_OWN_USE,
          POWER_LIMITS,
          OWN_USE,
          SPARSE_DELIVERY,
          TRIMMED_RESPLIT,
          FLEET_IMPORT_PART_WITH_RESERVES,
          RESERVE_CHANGE,
          EXCLUSION_EXPIRY,
          DERIVED_BASELINE,
          METER_CORRECTION_PROPOSAL,
          METER_CORRECTION_DECISION,
          METER_CORRECTION,
          SEAL_DELAY,
          FLEET_IMPORT_PART_WITH_ZONES,
          ZONE_CHANGE,
          HOUSEHOLD_CHANGE,
          RESTRICTION_END,
          RESTRICTION_PARTS,
          ZONE_SHARES,
          ZONE_SHARES_BATCH,
          RESTRICTION_GUARANTEE,
          FLEET_CHANGE_BATCHING,
          EXCLUSION_BY_ID,
          CARRIED_LADDERS,
          MARKET_IMPORT_RECORD,
          BOOKING_RISK,
          DECLARATION_CHANGE,
          SHARD_REBALANCE,
          CARRIED_PRICES ->
          true;
    };
  }

  private boolean isReportValid() {
    return elapsedNanos - lastReportNanos < REPORT_VALIDITY_NANOS;
  }

  private void sendProbe(NodeId destination) {
    environment.send(destination, new AdmissionProbe());
  }

  private void handleReport(NodeId source, AdmissionReport report) {
    if (!startCondition.getAsBoolean()
        || report.admission() == Admission.NOT_LEADER
        || !leaderTracker.findLeader(JournalIds.DISPATCH).equals(Optional.of(source))) {
      return;
    }
    boolean isChanged =
        !hasLeaderReported
            || !source.equals(leader)
            || leaderTerm != report.term()
            || admission != report.admission()
            || !isReportValid();

    admission = report.admission();
    lastReportNanos = elapsedNanos;
    if (isChanged) {
      redirectCalls(source, report.term(), true);
    }
  }

  private void handleAnswer(DispatchAnswer answer) {
    Call call = openCalls.get(answer.requestId());
    if (call != null) {
      removeCall(call);
      if (call.wasRedirected
          && answer.reply() instanceof DispatchReply.Refused refused
          && !refused.reason().isFinal()) {
        // Another leader may still journal its copy.
        call.callback.accept(Optional.of(new DispatchReply.Pending()));
        return;
      }
      boolean isOutcomeUnknown =
          answer.reply() instanceof DispatchReply.Revoked && mayHaveCommittedEarlier(call);
      call.callback.accept(isOutcomeUnknown ? Optional.empty() : Optional.of(answer.reply()));
    }
  }

  /** A leader answers for one copy of a command. It runs none whose ticket is {@code NONE}. */
  private static boolean mayHaveCommittedEarlier(Call call) {
    return call.wasResent
        && call.request instanceof DispatchRequest.Command
        && !call.ticket.equals(Optional.of(DispatchReply.Ticket.NONE));
  }

  private void handleTick(long intervalNanos) {
    elapsedNanos += intervalNanos;
    leaderTracker.findLeader(JournalIds.DISPATCH).ifPresent(this::sendProbe);
    for (Call call : List.copyOf(openCalls.values())) {
      long timeoutNanos = call.wasSent && hasQuorum() ? call.timeoutNanos : QUORUM_TIMEOUT_NANOS;
      if (elapsedNanos - call.startNanos >= timeoutNanos) {
        removeCall(call);
        failCall(call, isReportValid() && admission != Admission.OPEN);
      } else if (!call.wasSent
          || elapsedNanos - call.lastSendNanos >= computeResendIntervalNanos(call)) {
        sendCall(call);
      }
    }
  }

  private long computeResendIntervalNanos(Call call) {
    int idCount =
        call.request instanceof DispatchRequest.Submit submission
            ? submission.precedingIds().size()
            : 0;
    return RESEND_INTERVAL_NANOS
        * (1 + (IDS_PER_CALL + idCount) * openCalls.size() / RESENT_IDS_PER_INTERVAL);
  }

  private void removeCall(Call call) {
    openCalls.remove(call.requestId);
    if (call.request instanceof DispatchRequest.Submit submission && submission.isStop()) {
      stopLimits.removeStop(StopSource.of(submission));
    } else {
      callLimits.removeCall(call.request);
    }
  }

  private void failCall(Call call, boolean isOverloaded) {
    call.callback.accept(
        call.request instanceof DispatchRequest.Submit
            ? Optional.of(describeFailure(call, isOverloaded))
            : Optional.empty());
  }

  private Outcome describeFailure(Call call, boolean isOverloaded) {
    if (call.wasSent) {
      return new DispatchReply.Pending();
    }
    if (!isOverloaded) {
      return new DispatchReply.Refused(
          RefusalReason.NO_QUORUM,
          0,
          0,
          environment.getNodeId() + " cannot reach a dispatch leader that has a majority");
    }
    return new DispatchReply.Refused(
        RefusalReason.OVERLOADED,
        0,
        0,
        admission == Admission.DISK_FULL
            ? "the dispatch leader's disk is full"
            : "too many requests are waiting for the dispatch journal");
  }
}
