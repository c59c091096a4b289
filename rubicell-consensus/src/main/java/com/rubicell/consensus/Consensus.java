package com.rubicell.consensus;

import com.rubicell.consensus.ClientMessages.LeaderWatch;
import com.rubicell.consensus.ReplicaMessage.ArchivedIndexNotice;
import com.rubicell.consensus.ReplicaMessage.AssertionCommitted;
import com.rubicell.consensus.ReplicaMessage.AssertionNotice;
import com.rubicell.consensus.ReplicaMessage.EntryBatch;
import com.rubicell.consensus.ReplicaMessage.EntryBatchRequest;
import com.rubicell.consensus.ReplicaMessage.EntryRepairRequest;
import com.rubicell.consensus.ReplicaMessage.EntryRepairResponse;
import com.rubicell.consensus.ReplicaMessage.FinalCommitIndex;
import com.rubicell.consensus.ReplicaMessage.FollowerProgress;
import com.rubicell.consensus.ReplicaMessage.ForwardedRoundTrips;
import com.rubicell.consensus.ReplicaMessage.LeaderHeartbeat;
import com.rubicell.consensus.ReplicaMessage.LeadershipOffer;
import com.rubicell.consensus.ReplicaMessage.RecoveryRequest;
import com.rubicell.consensus.ReplicaMessage.RecoveryResponse;
import com.rubicell.consensus.ReplicaMessage.ReplicaClockSample;
import com.rubicell.consensus.ReplicaMessage.ReplicaKeepalive;
import com.rubicell.consensus.ReplicaMessage.RoundTripEcho;
import com.rubicell.consensus.ReplicaMessage.RoundTripProbe;
import com.rubicell.consensus.ReplicaMessage.SenderState;
import com.rubicell.consensus.ReplicaMessage.SnapshotChunk;
import com.rubicell.consensus.ReplicaMessage.SnapshotChunkRequest;
import com.rubicell.consensus.ReplicaMessage.SnapshotRejection;
import com.rubicell.consensus.ReplicaMessage.TransferEnd;
import com.rubicell.consensus.ReplicaMessage.TransferProbe;
import com.rubicell.consensus.ReplicaMessage.VoteGrant;
import com.rubicell.consensus.ReplicaMessage.VoteRequest;
import com.rubicell.consensus.storage.ReplicaLog;
import com.rubicell.consensus.storage.SnapshotFiles;
import com.rubicell.consensus.storage.VoterState;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.disk.Disk;
import com.rubicell.protocol.Lane;
import com.rubicell.protocol.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes the messages of a started replica and performs its role transitions.
 *
 * <pre>
 * start, or a higher own incarnation  -> RECOVERING
 * RECOVERING  -> FOLLOWER   the {@link Recovery} is durable
 * FOLLOWER    -> CANDIDATE  a majority of pre-votes, or an offer from the leader
 * CANDIDATE   -> LEADER     a majority of votes
 * CANDIDATE   -> FOLLOWER   a timeout, a leader or a higher term
 * LEADER      -> FOLLOWER   a higher term, no responsive majority or a transfer
 * </pre>
 */
final class Consensus {
  private static final Logger LOGGER = LoggerFactory.getLogger(Consensus.class);
  private static final long MAINTENANCE_INTERVAL_NANOS = 500_000_000;

  /** A replica lags if it takes longer than this to sync and apply a committed entry. */
  private static final long MAX_LAG_NANOS = 2_000_000_000;

  /** The election timeouts after which running followers would have replaced a stalled leader. */
  private static final int MAX_STALL_FACTOR = 48;

  private interface PeerHandler<M> {
    void handleMessage(int peer, M message);
  }

  private final ReplicaState state;
  private final Disk disk;
  private final JournalClock clock;
  private final StateMachine stateMachine;
  private final LogFetcher fetcher;
  private final Recovery recovery;
  private final Election election;
  private final Applier applier;
  private final SnapshotTransfer snapshotTransfer;
  private final LogRepair repair;
  private final SubscriptionServer subscriptionServer;
  private final LeaderAnnouncer announcer;
  private final StallMonitor stalls;
  private final RoundTripMeter peerLinks;
  private final LeaderPlacement placement;
  private final UncommittedEntries uncommittedEntries;
  private final DiskAssertions assertions;
  private EntryDelayMeter entryDelay = new EntryDelayMeter();
  private @Nullable Leadership leadership;

  /** Whether the state machine has been told of the current leadership. */
  private boolean established;

  private boolean retiring;
  private long reportedMatchIndex;
  private long archivedIndex;
  private long electionCount;

  /** The archived index for which a low disk last caused a snapshot. */
  private long reclaimedIndex;

  /** The commit index that the leader had announced at {@link #caughtUpNanos}. */
  private long catchUpIndex;

  private long caughtUpNanos = -MAX_LAG_NANOS - 1;

  /** Whether the previous {@link #catchUpIndex} was reached late, or there was none. */
  private boolean wasCatchUpLate = true;

  Consensus(ReplicaState state, Disk disk, JournalClock clock, StateMachine stateMachine) {
    this.state = state;
    this.disk = disk;
    this.clock = clock;
    this.stateMachine = stateMachine;
    stalls = new StallMonitor(state.environment, state.options);
    peerLinks =
        new RoundTripMeter(
            state.environment,
            state.replicas,
            state.options.getSlowRoundTripMillis(),
            RoundTripMeter.PROBE_INTERVAL_NANOS);
    placement = new LeaderPlacement(state, stalls, peerLinks);
    uncommittedEntries = new UncommittedEntries(state);
    assertions = new DiskAssertions(state);
    fetcher = new LogFetcher(state, new TransferRequest(state, peerLinks), () -> archivedIndex);
    recovery = new Recovery(state, fetcher, this::finishRecovery);

    applier = new Applier(state, disk, stateMachine, this::checkLeadershipEstablished);
    announcer = new LeaderAnnouncer(state);
    election = new Election(state, applier, announcer, this::becomeLeader);
    snapshotTransfer =
        new SnapshotTransfer(state, disk, applier, new TransferRequest(state, peerLinks));
    repair = new LogRepair(state, disk, applier, this::setArchivedIndex);
    subscriptionServer = new SubscriptionServer(state, this::isLagging);
  }

  void start() {
    registerHandler(ReplicaClockSample.class, (_, _) -> {});
    registerHandler(ReplicaKeepalive.class, this::handleKeepalive);
    registerHandler(RecoveryRequest.class, recovery::handleRequest);
    registerHandler(RecoveryResponse.class, this::handleRecoveryResponse);
    registerHandler(AssertionNotice.class, this::handleAssertionNotice);
    registerHandler(AssertionCommitted.class, (_, message) -> assertions.handleCommitted(message));
    registerHandler(VoteRequest.class, this::handleVoteRequest);
    registerHandler(VoteGrant.class, election::handleGrant);
    registerHandler(LeaderHeartbeat.class, this::handleHeartbeat);
    registerHandler(FollowerProgress.class, this::handleProgress);
    registerHandler(LeadershipOffer.class, (_, offer) -> handleOffer(offer));
    registerHandler(EntryBatchRequest.class, fetcher::handleRequest);
    registerHandler(EntryBatch.class, this::handleBatch);
    registerHandler(EntryRepairRequest.class, repair::handleRequest);
    registerHandler(EntryRepairResponse.class, repair::handleResponse);
    registerHandler(SnapshotChunkRequest.class, snapshotTransfer::handleRequest);
    registerHandler(SnapshotChunk.class, snapshotTransfer::handleChunk);
    registerHandler(
        SnapshotRejection.class, (_, rejection) -> snapshotTransfer.handleRejection(rejection));
    registerHandler(FinalCommitIndex.class, (_, proof) -> uncommittedEntries.handleProof(proof));
    registerHandler(RoundTripProbe.class, this::handleProbe);
    registerHandler(ArchivedIndexNotice.class, this::handleArchivedIndex);
    registerHandler(
        RoundTripEcho.class, (peer, echo) -> peerLinks.recordAnswer(peer, echo.probeNanos()));
    registerHandler(
        ForwardedRoundTrips.class,
        (_, report) -> placement.recordReport(report.client(), report.roundTripsMillis(), 0));
    registerHandler(TransferProbe.class, this::handleTransferProbe);
    registerHandler(
        TransferEnd.class,
        (_, end) -> {
          fetcher.handleTransferEnd(end.nonce());
          snapshotTransfer.handleTransferEnd(end.nonce());
        });
    state.environment.registerHandler(
        LeaderWatch.class, ClientMessages.ALL_ROLES, this::handleWatch);
    SnapshotFiles.loadSnapshot(disk).ifPresent(applier::adoptSnapshot);
    state.environment.scheduleRepeating(
        state.options.getHeartbeatIntervalNanos(), this::handleTick);
    state.environment.scheduleRepeating(MAINTENANCE_INTERVAL_NANOS, this::runMaintenance);
    state.environment.scheduleRepeating(RoundTripMeter.PROBE_INTERVAL_NANOS, placement::probePeers);
    state.environment.execute(applier::applyCommittedEntries);
    placement.probePeers();
    recovery.start();
  }

  /** Returns the leadership once its first entry is applied, and null otherwise. */
  @Nullable Leadership findEstablishedLeadership() {
    return established ? leadership : null;
  }

  Admission getAdmission() {
    if (leadership == null || !established || isLeaving()) {
      return Admission.NOT_LEADER;
    }
    if (exceedsPendingLimit(getCompletedIndex())) {
      return Admission.OVERLOADED;
    }
    return leadership.hasDiskSpace() ? Admission.OPEN : Admission.DISK_FULL;
  }

  private boolean isLeaving() {
    return retiring || !state.getMembership().hasVoter(state.self);
  }

  private boolean exceedsPendingLimit(long completedIndex) {
    return state.log.countBytesAfter(completedIndex) >= state.options.maxPendingBytes();
  }

  void setArchivedIndex(long index) {
    archivedIndex = Math.max(archivedIndex, index);
  }

  private void handleArchivedIndex(int peer, ArchivedIndexNotice notice) {
    if (notice.archivedIndex() < archivedIndex) {
      state.sendMessage(peer, new ArchivedIndexNotice(state.createSenderState(), archivedIndex));
    }
    setArchivedIndex(notice.archivedIndex());
  }

  ReplicaStatus getStatus() {
    ReplicaLog log = state.log;
    return new ReplicaStatus(
        state.options.journalId(),
        state.getRole(),
        state.getTerm(),
        state.findLeader(state.options.electionTimeoutNanos()),
        log.getFirstIndex(),
        log.getLastIndex(),
        log.getCommitIndex(),
        applier.getAppliedIndex(),
        applier.getSnapshotIndex(),
        electionCount,
        isLagging(),
        log.isDiskLow(),
        log.isDiskExhausted(),
        log.getVoterState().blank(),
        peerLinks.getHealth(),
        state.listReplicas(state.getMembership().getAllVoters()));
  }

  ResumeResult resumeFromDisk(String caller, String reason, ChainCheck chainCheck) {
    if (assertions.hasOwnAssertion(caller, reason) && !recovery.isWaitingForPeers()) {
      return new ResumeResult(Optional.empty(), assertions.pollOwnEntryIndex());
    }
    Optional<String> refusal =
        recovery.findTrustRefusal(peerLinks::isReachable, chainCheck.selectUndecidedPeers());
    if (refusal.isEmpty()) {
      LOGGER.warn("{} asserts that this disk is intact at {}", caller, state.getLastPosition());
      assertions.setOwnAssertion(
          new DiskAssertion(
              state.self, caller, reason, clock.getLocalTimeMillis(), state.getLastPosition()));
      chainCheck.trustLog();
      recovery.trustDisk();
    }
    return new ResumeResult(refusal, 0);
  }

  /** Stops campaigning and, on the leader, stops admitting work until a follower can take over. */
  void retire() {
    retiring = true;
    election.disableCandidacy();
    transferLeadershipIfNeeded();
  }

  private <M extends ReplicaMessage> void registerHandler(Class<M> type, PeerHandler<M> handler) {
    state.environment.registerHandler(
        type,
        Set.of(state.environment.getNodeId().role()),
        (source, message) -> {
          int peer = state.replicas.indexOf(source);
          SenderState sender = message.sender();
          if (!state.isChainVerified
              || peer < 0
              || peer == state.self
              || sender.incarnations().length > state.replicas.size()) {
            return;
          }
          recordActivity();
          mergeSenderState(sender);
          if (message.getLane() == Lane.CONTROL) {
            clock.recordSample(peer, sender.wallClockMillis(), sender.isClockConfirmed());
          }
          // Only round one of a recovery may come from a superseded incarnation.
          if (sender.getIncarnation(peer) == state.getIncarnation(peer)
              || message instanceof RecoveryRequest) {
            handler.handleMessage(peer, message);
          }
        });
  }

  private void mergeSenderState(SenderState sender) {
    if (sender.term() > state.getTerm()) {
      state.saveTerm(sender.term(), VoterState.NO_VOTE);
      stepDown();
    }
    for (int replica = 0; replica < sender.incarnations().length; replica++) {
      if (sender.incarnations()[replica] > state.getIncarnation(replica)) {
        state.saveIncarnation(replica, sender.incarnations()[replica]);
        handleNewIncarnation(replica);
      }
    }
    // A synced membership thus implies the crash vector of the leader that wrote it.
    if (sender.getMembership().isNewerThan(state.getMembership())) {
      state.saveMembership(sender.getMembership());
    }
  }

  private void handleNewIncarnation(int replica) {
    if (replica != state.self) {
      recovery.discardResponse(replica);
      election.discardVote(replica);
      if (leadership != null) {
        leadership.discardProgress(replica);
      }
    } else if (recovery.hasChosenIncarnation()) {
      // An interrupted recovery announced this number to a peer outside the last quorum.
      stepDown();
      recovery.start();
    }
  }

  private void handleProbe(int peer, RoundTripProbe probe) {
    clock.recordWallClock(
        state.replicas.get(peer), probe.sender().wallClockMillis(), probe.hostClockMillis());
    placement.handleProbe(peer, probe);
  }

  private void handleRecoveryResponse(int peer, RecoveryResponse response) {
    clock.recordWallClock(
        state.replicas.get(peer), response.sender().wallClockMillis(), response.hostClockMillis());
    if (!peerLinks.isReachable(peer)) {
      placement.probePeers(); // An assertion counts only reachable peers.
    }
    recovery.handleResponse(peer, response);
  }

  private void finishRecovery() {
    state.setRole(ReplicaRole.FOLLOWER);
    state.recordRound();
    election.recordLeader(ReplicaState.NO_REPLICA);
    clock.finishRecovery(state.log.getLastBoundary().timeMillis());
    placement.probePeers();
    LOGGER.info(
        "Recovered as incarnation {} in term {} at index {}",
        state.getIncarnation(state.self),
        state.getTerm(),
        state.log.getLastIndex());
  }

  private void becomeLeader(long earlierRoundNanos) {
    state.setRole(ReplicaRole.LEADER);
    state.renewKeepalive();
    electionCount++;
    long timeMillis = clock.getTimeMillis(state.log.getLastBoundary().timeMillis());
    uncommittedEntries.discardOldEntries(timeMillis);
    placement.startLeadership();
    leadership = new Leadership(state, earlierRoundNanos, this::handleCommit);
    List<DiskAssertion> pending = assertions.startTerm();
    leadership.appendEntry(
        pending.isEmpty() ? Leadership.TERM_START_TYPE : DiskAssertion.ENTRY_TYPE,
        EntryHeader.NO_PERIOD,
        timeMillis,
        pending.isEmpty() ? new byte[0] : DiskAssertion.encodePayload(pending));
  }

  private void handleAssertionNotice(int peer, AssertionNotice notice) {
    if (leadership != null && assertions.isInTermStart(notice.assertion())) {
      if (established) {
        assertions.announceCommit(leadership.getTermStartIndex());
      }
      return;
    }
    assertions.addPending(peer, notice.assertion());
    if (leadership != null) {
      stepDown();
      election.startVote(
          "a new term must record the disk assertion of " + state.replicas.get(peer));
    }
  }

  private void checkLeadershipEstablished() {
    if (leadership != null
        && !established
        && applier.getAppliedIndex() >= leadership.getTermStartIndex()) {
      established = true;
      long termStartIndex = leadership.getTermStartIndex();
      stateMachine.handleLeadershipGained(state.getTerm());
      announcer.announceLeadership();
      assertions.announceCommit(termStartIndex);
      long term = state.getTerm();
      long gapMillis = state.getMillisSinceLeaderContact();
      state.environment.execute(
          () ->
              LOGGER.info(
                  "Became the leader of term {} after {} ms without a leader", term, gapMillis));
    }
  }

  private void stepDown() {
    if (state.getRole() == ReplicaRole.RECOVERING) {
      return;
    }
    state.setRole(ReplicaRole.FOLLOWER);
    election.restartTimeout();
    reportedMatchIndex = 0;
    entryDelay = new EntryDelayMeter();
    if (leadership != null) {
      leadership.end();
      uncommittedEntries.recordResignation(leadership.getCommitPosition());
      leadership = null;
    }
    if (established) {
      established = false;
      announcer.announceResignation();
      stateMachine.handleLeadershipLost();
    }
  }

  /**
   * Precedes the handling of each input that can commit. A leader that was paused together with a
   * majority steps down, so that it does not commit entries from before the pause.
   */
  private void recordActivity() {
    long stallNanos = stalls.recordActivity();
    if (leadership != null
        && stallNanos > MAX_STALL_FACTOR * state.options.electionTimeoutNanos()
        && state.log.getLastIndex() > state.log.getCommitIndex()) {
      LOGGER.warn(
          "Stepping down in term {}: entries are uncommitted after a pause of {} ms",
          state.getTerm(),
          stallNanos / 1_000_000);
      stepDown();
    }
  }

  private void recordLeaderCommitIndex(long commitIndex) {
    if (getCompletedIndex() >= catchUpIndex) {
      wasCatchUpLate = isCatchUpLate();
      catchUpIndex = commitIndex;
      caughtUpNanos = state.getRunningNanos();
    }
  }

  private boolean isCatchUpLate() {
    return state.getRunningNanos() - caughtUpNanos > MAX_LAG_NANOS;
  }

  private boolean isLagging() {
    return isCatchUpLate() || (wasCatchUpLate && getCompletedIndex() < catchUpIndex);
  }

  /** Returns the highest index that is both synced and applied. */
  private long getCompletedIndex() {
    return Math.min(applier.getAppliedIndex(), state.log.getDurableIndex());
  }

  private void handleTick() {
    stalls.recordTick();
    recordActivity();
    // Reading the clock on every tick is what lets it recognize a pause.
    state.getRunningNanos();
    if (leadership == null) {
      recovery.handleTick();
      election.handleTick();
    } else if (leadership.hasResponsiveMajority() && !state.log.isDiskExhausted()) {
      leadership.getMembershipChange().advance();
      leadership.startRound();
      recordLeaderCommitIndex(state.log.getCommitIndex());
      checkLeadershipEstablished();
      checkPlacement();
    } else {
      LOGGER.warn(
          "Stepping down in term {}: {}",
          state.getTerm(),
          state.log.isDiskExhausted()
              ? "the disk is full"
              : "no majority responds and takes entries");
      stepDown();
    }
    if (state.log.isDiskExhausted()) {
      // This replica takes no entries, so only a peer's answer tells it what it may delete.
      state.broadcastMessage(
          new ArchivedIndexNotice(state.createSenderState(), archivedIndex), peer -> true);
    }
    state.renewKeepalive();
    snapshotTransfer.handleTick();
    subscriptionServer.answerWaitingPolls();
  }

  private void runMaintenance() {
    state.updateMembers();
    state.log.runMaintenance();
    if (state.log.isDiskLow()
        && Math.min(archivedIndex, applier.getAppliedIndex()) > applier.getSnapshotIndex()
        && archivedIndex > reclaimedIndex) {
      // A snapshot that does not fit is tried again only once more entries are archived.
      reclaimedIndex = archivedIndex;
      applier.takeSnapshot();
    }
    state.log.deletePrefix(Math.min(archivedIndex, applier.getSnapshotIndex()));
    repair.runMaintenance();
    applier.retryApplying();
    state.broadcastMessage(new ReplicaClockSample(state.createSenderState()), peer -> true);
  }

  /**
   * Hands over if this replica is stopping, or its disk is full or stalled while a peer's is not,
   * or it was elected with a backlog of entries that a peer has applied.
   */
  private void transferLeadershipIfNeeded() {
    if (leadership == null
        || !(isLeaving()
            || state.log.isDiskLow()
            || (leadership.isStartOverdue() && (established ? isLagging() : applier.hasBacklog()))
            || exceedsPendingLimit(state.log.getDurableIndex()))) {
      return;
    }
    Leadership current = leadership;
    int successor =
        placement.findBestPeer(peer -> current.canSucceed(peer, state.log.getLastIndex()));
    if (successor != ReplicaState.NO_REPLICA) {
      transferLeadership(
          successor,
          isLeaving()
              ? "this replica is stopping, or no longer votes"
              : "its own disk is full or behind, or it has not applied its log");
    }
  }

  /** Hands over without waiting for the last entries' acknowledgements, which would be slow too. */
  private void checkPlacement() {
    Leadership current = findEstablishedLeadership();
    if (current != null) {
      placement
          .findHandover(
              current.getEntryDelayMillis(),
              peer -> current.canSucceed(peer, state.log.getCommitIndex()))
          .ifPresent(handover -> transferLeadership(handover.successor(), handover.reason()));
    }
  }

  private void transferLeadership(int successor, String reason) {
    state.sendMessage(successor, new LeadershipOffer(state.createSenderState()));
    stepDown();
    // The offer is flushed at the end of this task, and a log event can take milliseconds.
    state.environment.execute(
        () ->
            LOGGER.info(
                "Transferred the leadership to {}, because {}",
                state.replicas.get(successor),
                reason));
  }

  void setPreparedToLead(boolean isPrepared) {
    state.isPreparedToLead = isPrepared;
  }

  void setReachesDispatch(boolean reachesDispatch) {
    placement.setReachesDispatch(reachesDispatch);
  }

  private void handleWatch(NodeId watcher, LeaderWatch watch) {
    recordActivity();
    clock.recordWallClock(watcher, watch.wallClockMillis(), watch.wallClockMillis());
    announcer.handleWatch(watcher, watch);
    placement.handleReport(watcher, watch.roundTripsMillis(), watch.serviceMillis());
  }

  /** Answers through the read queue, and so after the response to the probed request. */
  private void handleTransferProbe(int peer, TransferProbe probe) {
    disk.execute(
        Disk.Queue.READ,
        () -> {},
        () -> state.sendMessage(peer, new TransferEnd(state.createSenderState(), probe.nonce())));
  }

  private boolean isCurrentTerm(ReplicaMessage message) {
    return message.sender().term() == state.getTerm();
  }

  /** A candidate that missed the leader's last entries gets them, and so needs no successor. */
  private void handleVoteRequest(int peer, VoteRequest request) {
    uncommittedEntries.sendProof(peer);
    assertions.sendNotice(peer);
    if (request.preVote()
        && state.getRole() == ReplicaRole.FOLLOWER
        && state.isLogInCurrentTerm()
        && state.getLastPosition().isAfter(request.lastPosition())
        && state.log.isCachedAfter(request.lastPosition().index())
        && !election.hasLiveLeader()) {
      fetcher.sendEntries(peer, request.nonce(), request.lastPosition().index() + 1);
    }
    election.handleRequest(peer, request);
  }

  private void handleOffer(LeadershipOffer offer) {
    if (isCurrentTerm(offer)) {
      election.startVote("the leader has offered its leadership");
    }
  }

  private void handleProgress(int peer, FollowerProgress progress) {
    if (leadership != null && isCurrentTerm(progress)) {
      leadership.handleProgress(peer, progress);
      transferLeadershipIfNeeded();
    }
  }

  private void followLeader(int peer) {
    if (leadership != null) {
      throw new IllegalStateException(
          state.replicas.get(peer) + " and this replica both lead term " + state.getTerm());
    }
    state.followLeader(peer);
    election.recordLeader(peer);
  }

  private void handleKeepalive(int peer, ReplicaKeepalive keepalive) {
    if (!isCurrentTerm(keepalive) || state.getRole() == ReplicaRole.RECOVERING) {
      return;
    }
    if (keepalive.leader() == peer) {
      followLeader(peer);
    } else if (keepalive.leader() == state.self && leadership != null) {
      leadership.recordResponse(peer);
    }
  }

  private void handleHeartbeat(int peer, LeaderHeartbeat heartbeat) {
    if (state.getRole() == ReplicaRole.RECOVERING) {
      return;
    }
    if (!isCurrentTerm(heartbeat)) {
      state.sendMessage(
          peer, new ReplicaClockSample(state.createSenderState())); // Carries the term.
      return;
    }
    followLeader(peer);
    if (heartbeat.round() != 0) {
      assertions.handleHeartbeat(peer);
      state.recordRound();
      reportProgress(peer, heartbeat.round());
    }
    recordLeaderCommitIndex(heartbeat.commitIndex());
    entryDelay.recordHeartbeat(
        heartbeat.lastIndex(), state.log.getLastIndex(), state.getRunningNanos());
    fetcher.handleLeaderLastIndex(peer, heartbeat.lastIndex());
    if (state.isLogInCurrentTerm()) {
      state.log.advanceCommitIndex(Math.min(heartbeat.commitIndex(), state.log.getLastIndex()));
      scheduleApplying();
    }
  }

  private void handleBatch(int peer, EntryBatch batch) {
    if (state.getRole() == ReplicaRole.RECOVERING) {
      // A log that is more up to date holds every committed entry that this replica acknowledged.
      if (recovery.isCopyingLog()
          && batch.nonce() != 0
          && batch.lastPosition().isAfter(state.getLastPosition())) {
        fetcher.handleBatch(peer, batch);
        recovery.checkProgress();
      }
    } else if (batch.lastPosition().term() == state.getTerm()) {
      if (batch.nonce() == 0) {
        followLeader(peer);
      }
      fetcher.handleBatch(peer, batch);
      election.handleLogGrowth();
    }
    scheduleApplying();
  }

  /** Applies after the current input's answers are sent and its write has started. */
  private void scheduleApplying() {
    if (applier.getAppliedIndex() != state.log.getCommitIndex()) {
      state.environment.execute(this::handleCommit);
    }
  }

  /** Acknowledges the entries that an fsync has made durable. */
  void handleDurableWrites() {
    recordActivity();
    if (leadership != null) {
      leadership.recordMatchIndex(state.self, state.log.getDurableIndex());
    } else if (getMatchIndex() > reportedMatchIndex) {
      state.findLeader(Long.MAX_VALUE).ifPresent(leader -> reportProgress(leader.index(), 0));
    }
  }

  private long getMatchIndex() {
    return state.isLogInCurrentTerm() ? state.log.getDurableIndex() : 0;
  }

  private void reportProgress(int leader, long round) {
    reportedMatchIndex = getMatchIndex();
    state.sendMessage(
        leader,
        new FollowerProgress(
            state.createSenderState(),
            round,
            reportedMatchIndex,
            state.log.isDiskLow(),
            state.log.isDiskCritical(),
            entryDelay.getDelayMillis(state.getRunningNanos()),
            retiring || !state.isPreparedToLead || applier.hasBacklog() || isLagging(),
            state.log.isDiskExhausted(),
            state.isMembershipDurable()));
  }

  private void handleCommit() {
    applier.applyCommittedEntries();
    subscriptionServer.answerWaitingPolls();
  }
}
