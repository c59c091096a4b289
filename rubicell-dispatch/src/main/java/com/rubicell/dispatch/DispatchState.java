package com.rubicell.dispatch;

import com.rubicell.dispatch.delivery.leader.DeliveryHost;
import com.rubicell.dispatch.delivery.leader.OpenDelivery;
import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.dispatch.delivery.message.DeliveryCounts;
import com.rubicell.dispatch.fleet.Battery;
import com.rubicell.dispatch.fleet.Fleet;
import com.rubicell.dispatch.fleet.ImportLedger;
import com.rubicell.dispatch.fleet.OwnUseTable;
import com.rubicell.dispatch.fleet.RatingHistory;
import com.rubicell.dispatch.fleet.Registry;
import com.rubicell.dispatch.market.MarketLedger;
import com.rubicell.dispatch.market.MeterCorrectionLedger;
import com.rubicell.dispatch.query.EventStore;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.IdTable;
import com.rubicell.dispatch.request.ScheduleChange;
import com.rubicell.dispatch.restriction.RestrictionLedger;
import com.rubicell.dispatch.schedule.DeferredRisks;
import com.rubicell.dispatch.schedule.Schedule;
import com.rubicell.dispatch.seal.SealContext;
import com.rubicell.dispatch.split.ChargeLedger;
import com.rubicell.dispatch.split.WearLedger;
import com.rubicell.journal.EntryHeader;
import com.rubicell.metering.ShardMap;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.DeclarationChange;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.FleetImportEnd;
import com.rubicell.model.dispatch.FleetImportPart;
import com.rubicell.model.dispatch.RatingChange;
import com.rubicell.model.dispatch.ShardRebalance;
import com.rubicell.model.dispatch.SparseDeliveryEntry;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Since;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** The committed state of a dispatch replica, apart from delivery and seals. */
public final class DispatchState implements DeliveryHost, SealContext {
  private final long periodMillis;
  private final int settlerQuorumSize;
  private final int configuredEpoch;
  private Fleet fleet = new Fleet(Fleet.Snapshot.EMPTY);
  private Schedule schedule = new Schedule(Schedule.Snapshot.EMPTY);
  private EventStore events = new EventStore(EventStore.Snapshot.EMPTY);
  private UnsentInstructions unsent =
      new UnsentInstructions(events, UnsentInstructions.Snapshot.EMPTY);
  private Registry registry = new Registry(Registry.Snapshot.EMPTY);
  private RatingHistory ratingHistory = new RatingHistory(List.of());
  private ImportLedger imports = new ImportLedger(ImportLedger.Snapshot.EMPTY);
  private WearLedger wear = new WearLedger(WearLedger.Snapshot.EMPTY);
  private ChargeLedger charges = new ChargeLedger(List.of());
  private RestrictionLedger restrictions =
      new RestrictionLedger(fleet, RestrictionLedger.Snapshot.EMPTY);
  private DeferredRisks deferredRisks = new DeferredRisks(List.of());
  private MarketLedger market;
  private long declarationsUntilMillis;
  private MeterCorrectionLedger meterCorrections;

  record Snapshot(
      Fleet.Snapshot fleet,
      Schedule.Snapshot schedule,
      EventStore.Snapshot events,
      Registry.Snapshot registry,
      ImportLedger.Snapshot imports,
      @Since(2) Optional<MarketLedger.Snapshot> market,
      @Since(2) List<RatingHistory.Change> ratingChanges,
      @Since(2) WearLedger.Snapshot wear,
      @Since(3) Optional<UnsentInstructions.Snapshot> unsent,
      @Since(6) List<MeterCorrectionLedger.Correction> meterCorrections,
      @Since(6) List<ChargeLedger.RegionEstimate> charges,
      @Since(6) List<DeferredRisks.Cause> deferredRisks,
      @Since(6) long declarationsUntilMillis,
      @Since(6) RestrictionLedger.Snapshot restrictions) {}

  public DispatchState(ClusterSettings settings) {
    periodMillis = settings.periodSeconds() * 1000L;
    market =
        new MarketLedger(periodMillis, List.of(), MarketLedger.Snapshot.createEmpty(List.of()));
    meterCorrections = new MeterCorrectionLedger(settings.periodSeconds(), List.of());
    settlerQuorumSize = settings.settlerCount() / 2 + 1;
    configuredEpoch = settings.epoch();
  }

  public Snapshot captureSnapshot() {
    return new Snapshot(
        fleet.captureSnapshot(),
        schedule.captureSnapshot(),
        events.captureSnapshot(),
        registry.captureSnapshot(market.getRulesets()),
        imports.captureSnapshot(),
        Optional.of(market.captureSnapshot()),
        ratingHistory.captureSnapshot(),
        wear.captureSnapshot(),
        Optional.of(unsent.captureSnapshot()),
        meterCorrections.captureSnapshot(),
        charges.captureSnapshot(),
        deferredRisks.captureSnapshot(),
        declarationsUntilMillis,
        restrictions.captureSnapshot());
  }

  /** Replaces every part, so callers must not keep references to the parts. */
  public void restoreSnapshot(Snapshot snapshot) {
    fleet = new Fleet(snapshot.fleet());
    restrictions = new RestrictionLedger(fleet, snapshot.restrictions());
    schedule = new Schedule(snapshot.schedule());
    events = new EventStore(snapshot.events());
    if (snapshot.schedule().lacksSpans()) {
      InstructionApplier.reconstructSpans(events);
    }
    unsent =
        new UnsentInstructions(events, snapshot.unsent().orElse(UnsentInstructions.Snapshot.EMPTY));
    registry = new Registry(snapshot.registry());
    ratingHistory = new RatingHistory(snapshot.ratingChanges());
    market =
        new MarketLedger(
            periodMillis,
            snapshot.registry().rulesets(),
            snapshot
                .market()
                .orElseGet(() -> MarketLedger.Snapshot.createEmpty(registry.listPricedPeriods())));
    meterCorrections =
        new MeterCorrectionLedger((int) (periodMillis / 1000), snapshot.meterCorrections());
    imports = new ImportLedger(snapshot.imports());
    events.setMaxSnapshotBytes(SizeLimits.computeEventBytes(this));
    wear = new WearLedger(snapshot.wear());
    charges = new ChargeLedger(snapshot.charges());
    deferredRisks = new DeferredRisks(snapshot.deferredRisks());
    declarationsUntilMillis = snapshot.declarationsUntilMillis();
  }

  /** Call it after each entry. It gives the events what the fleet leaves of the snapshot. */
  void limitSnapshotSize(DispatchEntry entry, long timeMillis) {
    if (ratingHistory.removeExpiredChange(timeMillis)
        || entry instanceof FleetImportPart
        || entry instanceof FleetImportEnd
        || entry instanceof Enrolment
        || entry instanceof RatingChange) {
      events.setMaxSnapshotBytes(SizeLimits.computeEventBytes(this));
      events.expireChunks(timeMillis);
    }
  }

  public long getPeriod(long timeMillis) {
    return Math.floorDiv(timeMillis, periodMillis);
  }

  /**
   * Returns whether the committed ruleset of the period of {@code timeMillis} has the span rule.
   */
  public boolean isSpanRuleInForce(long timeMillis) {
    return getPeriod(timeMillis) >= market.getTimeline().getFirstSpanRulePeriod();
  }

  public long getPeriodStartMillis(long period) {
    return period * periodMillis;
  }

  void applyRatingChange(long timeMillis, RatingChange change) {
    ratingHistory.recordChange(timeMillis, change, index -> fleet.getBattery(index).rating());
    fleet.applyRatingChange(change);
  }

  void applyRebalance(ShardRebalance rebalance) {
    registry.applyRebalance(
        rebalance,
        getPeriodStartMillis(rebalance.effectivePeriod()) / 1000,
        fleet.countActiveBatteries());
  }

  /** Returns equal ranges of the batteries that are not retired, from {@code effectivePeriod}. */
  public ShardRebalance planRebalance(String caller, long effectivePeriod) {
    return new ShardRebalance(
        caller, effectivePeriod, fleet.divideActiveBatteries(getShardCount()));
  }

  void applyDeclarationChange(EntryHeader header, DeclarationChange change) {
    declarationsUntilMillis = change.untilMillis();
    if (change.regionBitmap().length > 0) {
      events.addEvent(
          header.index(),
          header.timeMillis(),
          new DispatchEvent.DeclarationsChanged(change.regionBitmap(), change.span()));
    }
  }

  /** See {@link DeclarationChange}. */
  public long getDeclarationsUntilMillis() {
    return declarationsUntilMillis;
  }

  public Fleet getFleet() {
    return fleet;
  }

  public RestrictionLedger getRestrictions() {
    return restrictions;
  }

  public Schedule getSchedule() {
    return schedule;
  }

  public EventStore getEvents() {
    return events;
  }

  public UnsentInstructions getUnsent() {
    return unsent;
  }

  /**
   * Names only what {@code change} does, since every region would be most of an acknowledgement.
   */
  public IdTable createIdTable(ScheduleChange change) {
    int[] regionIndexes = change.listRegionIndexes();
    List<String> regionIds =
        Arrays.stream(regionIndexes).mapToObj(i -> fleet.getRegion(i).getRegionId()).toList();
    return createIdTable(change.streamInstructionIndexes(), regionIds, regionIndexes);
  }

  public IdTable createIdTable(LongStream instructionIndexes) {
    return createIdTable(instructionIndexes, fleet.getRegionIds(), new int[0]);
  }

  private IdTable createIdTable(
      LongStream instructionIndexes, List<String> regionIds, int[] regionIndexes) {
    var indexes = new LongArrayList();
    List<String> instructionIds = new ArrayList<>();
    for (long index : instructionIndexes.sorted().distinct().toArray()) {
      Optional<String> instructionId = events.findInstructionId(index);
      if (instructionId.isPresent()) {
        indexes.add(index);
        instructionIds.add(instructionId.get());
      }
    }
    return new IdTable(regionIds, indexes.toLongArray(), instructionIds, regionIndexes);
  }

  public Registry getRegistry() {
    return registry;
  }

  public WearLedger getWear() {
    return wear;
  }

  public ChargeLedger getCharges() {
    return charges;
  }

  DeferredRisks getDeferredRisks() {
    return deferredRisks;
  }

  public MarketLedger getMarket() {
    return market;
  }

  public MeterCorrectionLedger getMeterCorrections() {
    return meterCorrections;
  }

  RatingHistory getRatingHistory() {
    return ratingHistory;
  }

  ImportLedger getImports() {
    return imports;
  }

  @Override
  public Optional<BatteryEnrolment> findBattery(String batteryId) {
    int index = fleet.findBatteryIndex(batteryId);
    return index < 0 ? Optional.empty() : Optional.of(getEnrolment(index));
  }

  @Override
  public BatteryEnrolment getEnrolment(int index) {
    Battery battery = fleet.getBattery(index);
    BatteryRating rating = battery.rating().deductReserve(fleet.getReserveWattHours(index));
    boolean hasRetirement = battery.retired() || battery.plannedRegionIndex() == Battery.NO_REGION;
    return new BatteryEnrolment(
        index,
        battery.regionIndex(),
        battery.regionOffset(),
        battery.shard(),
        rating.maxChargeWatts(),
        rating.maxDischargeWatts(),
        rating.capacityWattHours(),
        fleet.getReserveWattHours(index),
        battery.enrolledFromSecond(),
        hasRetirement
            ? fleet.findRetirementPeriod(index) * periodMillis / 1000
            : BatteryEnrolment.NOT_RETIRED,
        hasRetirement && !battery.retired(),
        rating.hubId(),
        ratingHistory.listFormerRatings(index),
        getOwnUse(battery.regionIndex()).getValue(battery.regionOffset()));
  }

  @Override
  public int getRegionCount() {
    return fleet.getRegionCount();
  }

  @Override
  public int getBatteryCount(int regionIndex) {
    return fleet.getRegion(regionIndex).getOffsetCount();
  }

  @Override
  public byte[] getAvailability(int regionIndex) {
    return fleet.getRegion(regionIndex).getStates();
  }

  @Override
  public OwnUseTable getOwnUse(int regionIndex) {
    return fleet.getRegion(regionIndex).getOwnUse();
  }

  @Override
  public byte[] getPowerLimits(int regionIndex) {
    return fleet.getRegion(regionIndex).getPowerLimits();
  }

  @Override
  public BitSet getReachableOffsets(int regionIndex) {
    return fleet.getRegion(regionIndex).getReachableOffsets();
  }

  @Override
  public BitSet getVacatedOffsets(int regionIndex) {
    return fleet.getRegion(regionIndex).getVacatedOffsets();
  }

  @Override
  public void handleDeliveryRecord(OpenDelivery delivery, SparseDeliveryEntry.Region record) {
    unsent.applyDelivery(delivery.instructionIndex(), delivery.finishMillis(), record);
  }

  @Override
  public boolean hasLevelInForce(int regionIndex, long timeMillis) {
    return schedule.findLevelInForce(regionIndex, timeMillis).isPresent();
  }

  @Override
  public void addClosedDelivery(long instructionIndex, DeliveryCounts counts) {
    events.updateCounters(instructionIndex, counts, 0);
  }

  @Override
  public boolean isInitialized() {
    return !market.getRulesets().isEmpty();
  }

  @Override
  public int getShardCount() {
    return registry.getShardCount();
  }

  @Override
  public ShardMap getShardMap() {
    return registry.getShardMap();
  }

  @Override
  public long getArchivedIndex(int journalId) {
    // Progress from before a restore may refer to another copy of the archive.
    return registry.getEpoch() < configuredEpoch
        ? 0
        : registry.getArchivedIndex(journalId, settlerQuorumSize);
  }
}
