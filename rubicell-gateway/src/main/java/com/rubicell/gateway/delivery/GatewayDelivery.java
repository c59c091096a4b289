package com.rubicell.gateway.delivery;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.dispatch.delivery.message.GatewayUpdate;
import com.rubicell.dispatch.delivery.message.GrantRequest;
import com.rubicell.dispatch.delivery.message.InstructionAnnouncement;
import com.rubicell.dispatch.delivery.message.RegionFeed;
import com.rubicell.journal.JournalIds;
import com.rubicell.metering.EnrolmentView;
import com.rubicell.metering.ShardMap;
import com.rubicell.model.battery.ConfirmationResult;
import com.rubicell.model.battery.StatusExtension;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A gateway's end of the protocol with the dispatch replicas. It decides what to send to each
 * battery; a {@link BatterySink} owns the connections. Call every method on the node thread.
 *
 * <p>The gateway sends a setpoint only under a grant, and only if no entry up to the grant's index
 * supersedes it. It never reads a wall clock. No value that a battery reports can make a method
 * throw, and calls with a detached session are ignored.
 */
public final class GatewayDelivery implements EnrolmentView {
  private static final int MAX_GRANT_INTERVAL_MILLIS = 20;

  /** The sessions of a connection that the gateway has closed end within this time. */
  private static final int CLOSE_DELAY_MILLIS = 1000;

  private final Environment environment;
  private final ClusterSettings settings;
  private final BatterySink sink;
  private final long incarnation;
  private final GatewayClock clock;
  private final GrantMonitor grantMonitor;
  private final List<GatewayRegion> regions = new ArrayList<>();
  private final SessionDirectory sessions = new SessionDirectory();
  private final Attempts attempts = new Attempts();
  private final BarrierReporter barrierReporter;
  private final SessionExaminer examiner;
  private final GatewayReporter reporter;
  private final SetpointSender sender;
  private final BatteryLookupClient lookupClient;
  private final FormerLeaseRevoker revoker;

  private long appliedIndex;
  private long feedId = -1;
  private long updateSequence;
  private boolean hasGap;
  private long handoverEndMillis;
  private ShardMap shardMap = ShardMap.EMPTY;

  /** {@code gatewaySource} lists the cluster's gateways. */
  public GatewayDelivery(
      Environment environment,
      ClusterSettings settings,
      LeaderTracker leaderTracker,
      BatterySink sink,
      Supplier<List<NodeId>> gatewaySource) {
    this.environment = environment;
    this.settings = settings;
    this.sink = sink;
    incarnation = environment.getRandom().nextLong();
    clock = new GatewayClock(environment, settings);
    grantMonitor = new GrantMonitor(settings, clock);
    barrierReporter =
        new BarrierReporter(environment, clock, leaderTracker, regions, sink, incarnation);
    examiner = new SessionExaminer(clock, settings.deliveryWindowMillis());
    reporter =
        new GatewayReporter(
            environment, examiner, clock, regions, incarnation, this::getAppliedIndex);
    sender = new SetpointSender(environment, settings, clock, sink, regions, barrierReporter);
    lookupClient = new BatteryLookupClient(environment, clock, leaderTracker);
    revoker =
        new FormerLeaseRevoker(
            environment, settings, clock, sink, gatewaySource, sessions::findSession);
    environment.registerHandler(GatewayUpdate.class, Set.of(NodeRole.DISPATCH), this::handleUpdate);
    environment.registerHandler(
        InstructionAnnouncement.class,
        Set.of(NodeRole.DISPATCH),
        (_, announcement) -> handleAnnouncement(announcement));
    int grantIntervalMillis =
        Math.clamp(settings.deliveryWindowMillis() / 8, 1, MAX_GRANT_INTERVAL_MILLIS);
    environment.scheduleRepeating(
        TimeUnit.MILLISECONDS.toNanos(grantIntervalMillis),
        () -> {
          leaderTracker.findLeader(JournalIds.DISPATCH).ifPresent(this::requestGrant);
          grantMonitor.advanceTime(
              grantIntervalMillis, leaderTracker.reachesFollower(JournalIds.DISPATCH));
          leaderTracker.setServiceMillis(JournalIds.DISPATCH, grantMonitor.computeServiceMillis());
          lookupClient.sendRequest();
          clock.setInputLagMillis(sink.getInputLagMillis());
        });
    environment.scheduleRepeating(
        TimeUnit.MILLISECONDS.toNanos(GatewayReporter.TICK_MILLIS),
        () -> {
          reporter.handleTick();
          revoker.removeExpiredLeases();
        });
    leaderTracker.track(JournalIds.DISPATCH, this::requestGrant);
  }

  /** Returns whether the gateway has registered and received its first grant. */
  public boolean isReady() {
    return clock.hasReceivedGrant();
  }

  /** Returns whether the gateway may send setpoints now. */
  public boolean hasGrant() {
    return clock.canSend(clock.getNowMillis());
  }

  /** Returns the time since the latest grant was requested, or the largest int without one. */
  public int getGrantAgeMillis() {
    return clock.getGrantAgeMillis();
  }

  /** Returns the current journal time. Valid once {@link #isReady}. */
  @Override
  public long getJournalTimeMillis() {
    return clock.getJournalTimeMillis(clock.getNowMillis());
  }

  @Override
  public long getConfirmedTimeMillis() {
    return clock.getGrantJournalTimeMillis();
  }

  @Override
  public boolean isJournalTimeAdvancing() {
    return clock.isJournalTimeAdvancing();
  }

  @Override
  public ShardMap getShardMap() {
    return shardMap;
  }

  /** Records that another device appears to have the identity of a battery, if it has a session. */
  public void recordIdentityConflict(int batteryIndex) {
    BatterySession session = sessions.findSession(batteryIndex);
    if (session != null) {
      session.identity.recordConflict(clock.getNowMillis());
    }
  }

  /** Records that a recent reading of a battery was refused because it exceeds the rating. */
  public void recordExcessiveReading(int batteryIndex) {
    BatterySession session = sessions.findSession(batteryIndex);
    if (session != null) {
      session.excessiveReadingCount++;
    }
  }

  /** Returns the index of the last known change of an enrolment, which outdates earlier lookups. */
  public long getFleetChangeIndex() {
    return lookupClient.getFleetChangeIndex();
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  public DeliveryStatistics getStatistics() {
    return sender.inFlight.getStatistics();
  }

  /**
   * Calls {@code callback} later with the battery's enrolment, or with nothing if it is unknown.
   * The lookup is retried until a leader answers, and only once {@link #isReady}.
   *
   * @return false, without a callback, if too many lookups are waiting
   */
  public boolean lookUpBattery(String batteryId, Consumer<Optional<BatteryEnrolment>> callback) {
    return lookupClient.addLookup(batteryId, callback);
  }

  /**
   * Starts a session and closes the battery's previous one. Call it inside the lookup's callback,
   * or with the enrolment of the present session: any other may have changed.
   */
  public BatterySession attach(BatteryEnrolment enrolment, int handle) {
    int batteryIndex = enrolment.batteryIndex();
    closeSession(batteryIndex, "the battery connected again");

    BatterySession session =
        new BatterySession(
            enrolment,
            handle,
            getRegion(enrolment.regionIndex()),
            sessions.internGroup(sink.getWriteGroup(handle)),
            sessions.internWindow(sink.getConnectionNumber(handle)));
    sessions.addSession(session);
    // A retired battery's session only uploads readings.
    session.isAttached = !enrolment.isRetired();
    if (session.isAttached) {
      session.region.addSession(session);
    }
    return session;
  }

  /** Records that the sessions that are about to end have been told to use another gateway. */
  public void recordHandover() {
    handoverEndMillis = clock.getNowMillis() + CLOSE_DELAY_MILLIS;
  }

  /**
   * Records whether the battery's input is left unread. Meanwhile it is left out of the region's
   * totals, and becomes deprioritized and then offline at no cost for its session.
   */
  public void setSuspended(BatterySession session, boolean isSuspended) {
    if (session.isAttached) {
      session.region.setSuspended(session.row, isSuspended);
    }
  }

  /** Ends a session. Its unanswered setpoints count for the barrier until their deadlines. */
  public void detach(BatterySession session) {
    if (session.isAttached) {
      session.isAttached = false;
      leaveRegion(session);
      if (clock.getNowMillis() < handoverEndMillis) {
        session.region.startHandover(session.row, clock.getNowMillis());
      }
    }
    sessions.removeSession(session);
  }

  /**
   * Reads the clock once for all calls until {@link #endInput}, which must follow in the same task.
   * Their messages must have arrived already, or a battery's deadlines would be too late.
   */
  public void beginInput() {
    clock.beginInput();
  }

  public void endInput() {
    clock.endInput();
  }

  /** Records a battery's status. {@code uptimeMillis} should be taken just before it was sent. */
  public void recordStatus(
      BatterySession session,
      long bootId,
      long uptimeMillis,
      int stateOfChargeWattHours,
      StatusExtension extension) {
    if (!session.hasReported()) {
      revoker.endLeaseOfFormerOffset(session);
    }
    if (!session.isAttached) {
      return;
    }
    long nowMillis = clock.getNowMillis();
    session.region.hasRosterChanged |= !session.isReporting(nowMillis - clock.getInputLagMillis());
    session.identity.recordStatus(bootId, uptimeMillis, nowMillis);
    session.recordStatus(stateOfChargeWattHours, extension, nowMillis);
    if (session.link.recordUptime(bootId, uptimeMillis, nowMillis)) {
      session.state.recordReboot();
    }
    if (!session.hasRecentReading(nowMillis) && !session.isAwaitingFirstReading(nowMillis)) {
      examiner.examineIfDue(session, nowMillis);
    }
    sender.handleStatus(session, uptimeMillis, nowMillis);
  }

  /** Returns whether a reading is too old to describe its battery's present output or command. */
  public static boolean isLate(long second, long journalSecond) {
    return 1000 * (journalSecond - second - 1) >= SessionTiming.SILENCE_TIMEOUT_MILLIS;
  }

  /** Records a live reading, for the region's metered power and the detection of non-delivery. */
  public void recordReading(
      BatterySession session, long second, int joules, long instructionIndex) {
    if (session.isAttached) {
      long nowMillis = clock.getNowMillis();
      long inputMillis = clock.getJournalTimeMillis(nowMillis) - clock.getInputLagMillis();
      if (isLate(second, inputMillis / 1000)) {
        session.state.recordReading(second, joules, instructionIndex, session.statusMillis);
      } else {
        session.recordReading(second, joules, instructionIndex, nowMillis);
      }
      examiner.examineIfDue(session, nowMillis);
      if (session.state.getServedIndex() == 0 && !session.state.needsNothing()) {
        sender.queueIfUnserved(session, session.statusMillis);
      }
    }
  }

  /**
   * Records a battery's answer. The other arguments echo the setpoint or renewal that it answers.
   */
  public void recordConfirmation(
      BatterySession session,
      long bootId,
      long setpointIndex,
      long deadlineUptimeMillis,
      ConfirmationResult result) {
    if (session.isAttached && bootId == session.link.getBootId()) {
      sender.handleConfirmation(session, setpointIndex, deadlineUptimeMillis, result);
    }
  }

  private void requestGrant(NodeId leader) {
    environment.send(
        leader,
        new GrantRequest(
            clock.getNowMillis(),
            clock.getGrantAgeMillis(),
            appliedIndex,
            hasGap,
            barrierReporter.refreshReport(),
            sender.inFlight.lateAnswers.computePercent(clock.getNowMillis())));
  }

  private void handleAnnouncement(InstructionAnnouncement announcement) {
    barrierReporter.handleAnnouncement(announcement, this::getRegion);
    sender.scheduler.recordInstructions(announcement.instructionCount());
  }

  private void handleUpdate(NodeId source, GatewayUpdate update) {
    if (update.incarnation() != incarnation
        || update.index() < appliedIndex
        || update.feedId() < feedId
        || (update.feedId() == feedId && update.sequence() <= updateSequence)) {
      return;
    }
    if (update.previousIndex() > appliedIndex) {
      if (!hasGap) {
        hasGap = true;
        requestGrant(source);
      }
      return;
    }
    update.enrolmentChanges().ifPresent(this::applyEnrolmentChanges);

    boolean hasGrantExpired = clock.getGrantAgeMillis() > settings.deliveryWindowMillis();
    for (RegionFeed feed : update.regions()) {
      GatewayRegion region = getRegion(feed.key().regionIndex());
      if (hasGrantExpired && feed.key().setpointIndex() > appliedIndex + 1) {
        region.recordSkippedEntries(clock.getNowMillis() - clock.getInputLagMillis());
      }
      if (feed.key().setpointIndex() > appliedIndex) {
        barrierReporter.activateRegion(region);
      }
      region.applyFeed(
          feed,
          reporter.getRosterOffsets(region.regionIndex, update.rosterSequence()),
          settings.deliveryWindowMillis(),
          clock.getNowMillis());
      sender.scheduler.addWaitingRegion(region);
    }
    hasGap = false;
    updateSequence = update.sequence();
    if (update.index() > appliedIndex) {
      appliedIndex = update.index();
      barrierReporter.setAppliedIndex(appliedIndex);
    }
    update.grant().ifPresent(clock::acceptGrant);
    update.grant().ifPresent(grant -> grantMonitor.recordGrant(grant.term()));
    update.grant().ifPresent(grant -> barrierReporter.setTerm(grant.term()));
    update.grant().ifPresent(grant -> barrierReporter.setPassive(grant.isStraggler()));
    if (update.feedId() > feedId) {
      feedId = update.feedId();
      reporter.startFeed(source, feedId);
    }
    update.receipt().ifPresent(reporter::handleReceipt);
    sender.scheduler.resumeSending();
  }

  private void applyEnrolmentChanges(GatewayUpdate.EnrolmentChanges changes) {
    if (changes.lastChangeIndex() <= appliedIndex) {
      return;
    }
    shardMap = changes.shardMap();
    if (changes.batteryIndexes().filter(indexes -> indexes.length == 0).isPresent()) {
      return;
    }
    lookupClient.setFleetChangeIndex(changes.lastChangeIndex());
    barrierReporter.holdUntilGrantExpires();
    revoker.shareRetiringLeases(changes.enrolments());
    IntStream.of(changes.departedIndexes()).forEach(revoker::endLease);
    var departedIndexes = new BitSet();
    IntStream.of(changes.departedIndexes()).forEach(departedIndexes::set);
    var updatedIndexes = new BitSet();
    for (BatteryEnrolment enrolment : changes.enrolments()) {
      BatterySession session = sessions.findSession(enrolment.batteryIndex());
      if (departedIndexes.get(enrolment.batteryIndex())) {
        if (session != null && session.canMoveTo(enrolment, clock.getNowMillis())) {
          updatedIndexes.set(enrolment.batteryIndex());
          leaveRegion(session);
          session.moveTo(enrolment, getRegion(enrolment.regionIndex()));
        }
      } else if (session != null && session.updateEnrolment(enrolment)) {
        updatedIndexes.set(enrolment.batteryIndex());
        sender.enforceRating(session);
      } else {
        // The hub that the battery has left gets no later command for it.
        revoker.endLease(enrolment.batteryIndex());
      }
    }
    sink.flush();
    changes
        .batteryIndexes()
        .map(IntStream::of)
        .orElseGet(sessions::streamBatteryIndexes)
        .filter(batteryIndex -> !updatedIndexes.get(batteryIndex))
        .forEach(batteryIndex -> closeSession(batteryIndex, "the battery's enrolment changed"));
    if (updatedIndexes.intersects(departedIndexes)) {
      environment.execute(reporter::reportRosterChanges);
    }
  }

  private void leaveRegion(BatterySession session) {
    session.state.recordDetachment();
    session.region.removeSession(session, clock.getNowMillis());
    revoker.recordDeparture(session);
  }

  private void closeSession(int batteryIndex, String reason) {
    BatterySession session = sessions.findSession(batteryIndex);
    if (session != null) {
      detach(session);
      sink.closeSession(session, reason);
    }
  }

  private GatewayRegion getRegion(int regionIndex) {
    while (regions.size() <= regionIndex) {
      regions.add(new GatewayRegion(regions.size(), barrierReporter.regionIndexes, attempts));
    }
    return regions.get(regionIndex);
  }
}
