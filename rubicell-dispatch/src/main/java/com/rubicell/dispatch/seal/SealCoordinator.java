package com.rubicell.dispatch.seal;

import com.rubicell.consensus.Admission;
import com.rubicell.consensus.ReplicatedJournal;
import com.rubicell.consensus.StateMachine;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.metering.ArchivedPrefix;
import com.rubicell.metering.CutResponse;
import com.rubicell.metering.PeriodIndex;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.SealDelay;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.DeferredEncoding;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.protocol.Since;
import com.rubicell.protocol.VersionedCodec;
import com.rubicell.settlement.CarriedState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a dispatch replica that closes periods. Once a period and its grace have elapsed, the
 * leader collects a committed cut from each shard and journals a {@link Seal}.
 *
 * <p>The dispatch journal's own cut is the leader's applied index, so dispatch never pauses for a
 * seal, and each seal lies in the range of the next. A leader has at most one seal uncommitted.
 *
 * <p>Each second of waiting for a shard is journaled as a {@link SealDelay}, so a new leader
 * continues the wait instead of starting it again.
 */
public final class SealCoordinator implements StateMachine {
  /** Bounds the work of one seal during catch-up. */
  public static final int MAX_PERIODS_PER_SEAL = 48;

  private static final long POLL_INTERVAL_NANOS =
      TimeUnit.SECONDS.toNanos(1) / CutCollection.POLLS_PER_SECOND;
  private static final long ARCHIVE_NOTICE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long SECONDS_PER_DAY = TimeUnit.DAYS.toSeconds(1);
  private static final LastDelay NO_DELAY = new LastDelay(0, new SealDelay(0, 0, new int[0]));

  /** What the next seal continues from. Before the first seal, {@code number} is 0. */
  public record LastSeal(long number, Digest entryHash, long lastClosedPeriod, List<Cut> cuts) {}

  /** The replicated state, with the encoded {@link PeriodIndex} and {@link CarriedState}. */
  public record Snapshot(
      LastSeal lastSeal,
      long revisionRequestIndex,
      byte[] periods,
      byte[] carriedState,
      @Since(2) LastDelay lastDelay) {}

  /** The latest {@link SealDelay}. Before the first, every component is zero or empty. */
  public record LastDelay(long entryIndex, SealDelay delay) {}

  /**
   * The seal that the leader is preparing. Entries above {@code minimumCutIndex} have a time after
   * the end of {@code lastClosedPeriod}.
   */
  private record Preparation(long lastClosedPeriod, long minimumCutIndex, CutCollection cuts) {}

  private final Environment environment;
  private final ClusterSettings settings;
  private final ReplicatedJournal journal;
  private final SealContext context;
  private LastSeal lastSeal;
  private LastDelay lastDelay = NO_DELAY;
  private PeriodIndex periodIndex = new PeriodIndex();
  private CarriedState carriedState = new CarriedState();
  private @Nullable EntryHeader lastAppliedHeader;
  private @Nullable Preparation preparation;
  private boolean hasUncommittedSeal;
  private long revisionRequestIndex;

  public SealCoordinator(
      Environment environment,
      ClusterSettings settings,
      ReplicatedJournal journal,
      SealContext context) {
    this.environment = environment;
    this.settings = settings;
    this.journal = journal;
    this.context = context;
    long firstPeriod = Math.floorDiv(settings.settlementStartSecond(), settings.periodSeconds());
    this.lastSeal = new LastSeal(0, Digest.ZERO, firstPeriod - 1, List.of());
    environment.registerHandler(CutResponse.class, Set.of(NodeRole.METERING), this::handleCut);
    environment.scheduleRepeating(POLL_INTERVAL_NANOS, this::pollSeal);
    environment.scheduleRepeating(ARCHIVE_NOTICE_INTERVAL_NANOS, this::sendArchivedPrefixes);
  }

  /** See {@link CarriedState#findExceededLimit}. */
  public Optional<String> findExceededLimit(long millisUntilEnd) {
    return carriedState.findExceededLimit(millisUntilEnd);
  }

  public long getLastSealNumber() {
    return lastSeal.number();
  }

  public long getLastClosedPeriod() {
    return lastSeal.lastClosedPeriod();
  }

  /** Returns the shards that did not answer in time for the seal at {@code sealIndex}. */
  public int[] listMissingShards(long sealIndex) {
    return lastDelay.entryIndex() == sealIndex - 1 && lastDelay.delay().remainingSeconds() == 0
        ? lastDelay.delay().missingShards()
        : new int[0];
  }

  /** Returns how many shards the next seal is waiting for, or else the last one went without. */
  public int countSilentShards() {
    return lastDelay.delay().missingShards().length;
  }

  /** Returns whether the entry changes a baseline whose period may be over a day old at a seal. */
  private boolean revisesOldMeasurement(EntryHeader header) {
    return header.type() == DispatchEntryType.MEASUREMENT_REVISION.getNumber()
        && lastSeal.lastClosedPeriod() - header.period()
            >= SECONDS_PER_DAY / settings.periodSeconds();
  }

  @Override
  public void applyEntry(Entry entry) {
    lastAppliedHeader = entry.header();
    periodIndex.addHeader(entry.header());
    carriedState.apply(entry);
    // Nobody would know that an approved correction waits for the end of the day.
    if (entry.header().type() == DispatchEntryType.REVISION_REQUEST.getNumber()
        || entry.header().type() == DispatchEntryType.METER_CORRECTION.getNumber()
        || revisesOldMeasurement(entry.header())) {
      revisionRequestIndex = entry.header().index();
    } else if (entry.header().type() == DispatchEntryType.SEAL.getNumber()) {
      Seal seal = RecordCodec.of(Seal.class).decode(entry.payload());
      lastSeal =
          new LastSeal(
              seal.number(), entry.header().computeHash(), seal.lastClosedPeriod(), seal.cuts());
      hasUncommittedSeal = false;
      if (listMissingShards(entry.header().index()).length == 0) {
        lastDelay = NO_DELAY;
      } else if (seal.reviseAll()) {
        // The missing shards may hold old readings that were acknowledged before the request.
        revisionRequestIndex = entry.header().index();
      }
    } else if (entry.header().type() == DispatchEntryType.SEAL_DELAY.getNumber()) {
      lastDelay =
          new LastDelay(
              entry.header().index(), RecordCodec.of(SealDelay.class).decode(entry.payload()));
    }
  }

  @Override
  public void handleLeadershipGained(long term) {
    hasUncommittedSeal = false;
  }

  @Override
  public void handleLeadershipLost() {
    preparation = null;
  }

  @Override
  public DeferredEncoding captureSnapshot() {
    var snapshot =
        new Snapshot(
            lastSeal, revisionRequestIndex, periodIndex.encode(), carriedState.encode(), lastDelay);
    return () -> VersionedCodec.of(Snapshot.class).encode(snapshot);
  }

  @Override
  public void restoreSnapshot(EntryHeader lastHeader, byte[] snapshotBytes) {
    Snapshot snapshot = VersionedCodec.of(Snapshot.class).decode(snapshotBytes);
    lastSeal = snapshot.lastSeal();
    lastDelay = snapshot.lastDelay();
    revisionRequestIndex = snapshot.revisionRequestIndex();
    periodIndex = PeriodIndex.decode(snapshot.periods());
    carriedState = CarriedState.decode(snapshot.carriedState());
    lastAppliedHeader = lastHeader;
  }

  private void pollSeal() {
    if (preparation != null
        && preparation.cuts().advanceTimeout()
        && preparation.cuts().getRemainingSeconds() > 0
        && journal.getAdmission() != Admission.NOT_LEADER) {
      appendDelay(preparation.cuts());
    }
    if (preparation == null
        && journal.isLeader()
        && context.isInitialized()
        && !hasUncommittedSeal) {
      long closingSecond =
          Math.floorDiv(journal.getNextEntryTimeMillis(), 1000) - settings.closeGraceSeconds();
      long lastElapsedPeriod = Math.floorDiv(closingSecond, settings.periodSeconds()) - 1;
      if (lastElapsedPeriod > lastSeal.lastClosedPeriod()) {
        preparation =
            new Preparation(
                Math.min(lastElapsedPeriod, lastSeal.lastClosedPeriod() + MAX_PERIODS_PER_SEAL),
                journal.getNextIndex() - 1,
                new CutCollection(environment, settings, lastSeal.cuts(), computeTimeoutSeconds()));
      }
    }
    if (preparation != null) {
      preparation
          .cuts()
          .requestMissingCuts(context.getShardCount(), preparation.lastClosedPeriod());
      appendSealIfReady(preparation);
    }
  }

  /** A new leader needs at least a second to hear from the healthy shards. */
  private int computeTimeoutSeconds() {
    return lastDelay.delay().sealNumber() > lastSeal.number()
        ? Math.max(1, lastDelay.delay().remainingSeconds())
        : CutCollection.computeTimeoutSeconds(settings);
  }

  private void appendDelay(CutCollection cuts) {
    int[] missingShards = cuts.listMissingShards(context.getShardCount());
    if (missingShards.length > 0) {
      var delay = new SealDelay(lastSeal.number() + 1, cuts.getRemainingSeconds(), missingShards);
      journal.append(delay.getType(), delay.getHeaderPeriod(), delay.encode());
    }
  }

  private void handleCut(NodeId source, CutResponse response) {
    if (preparation != null) {
      preparation.cuts().addResponse(source.shard(), response);
      appendSealIfReady(preparation);
    }
  }

  private void appendSealIfReady(Preparation current) {
    EntryHeader cutHeader = lastAppliedHeader;
    if (cutHeader != null
        && cutHeader.index() >= current.minimumCutIndex()
        && current.cuts().isFinished(context.getShardCount())
        // A nearly full disk does not block a seal, because only sealed entries can be deleted.
        && journal.getAdmission() != Admission.NOT_LEADER) {
      appendDelay(current.cuts());
      Seal seal = createSeal(current, cutHeader);
      journal.append(seal.getType(), seal.getHeaderPeriod(), seal.encode());
      preparation = null;
      hasUncommittedSeal = true;
    }
  }

  private Seal createSeal(Preparation current, EntryHeader cutHeader) {
    List<Cut> cuts = new ArrayList<>();
    cuts.add(new Cut(JournalIds.DISPATCH, cutHeader.index(), cutHeader.computeHash()));
    for (int shard = 0; shard < context.getShardCount(); shard++) {
      cuts.add(current.cuts().getCut(shard));
    }
    long previousIndex =
        lastSeal.number() == 0 ? 0 : lastSeal.cuts().get(JournalIds.DISPATCH).index();
    long[] periods =
        LongStream.concat(
                Arrays.stream(periodIndex.listPeriodsAfter(previousIndex)),
                current.cuts().streamPeriods())
            .sorted()
            .distinct()
            .toArray();
    boolean closesDay =
        computeEndDay(current.lastClosedPeriod()) > computeEndDay(lastSeal.lastClosedPeriod());
    return new Seal(
        lastSeal.number() + 1,
        lastSeal.entryHash(),
        lastSeal.lastClosedPeriod() + 1,
        current.lastClosedPeriod(),
        cuts,
        periods,
        revisionRequestIndex > previousIndex || closesDay,
        carriedState.computeDigest(current.lastClosedPeriod()));
  }

  /** Returns the UTC day of the first second after {@code period}. */
  private long computeEndDay(long period) {
    return Math.floorDiv((period + 1) * settings.periodSeconds(), SECONDS_PER_DAY);
  }

  private void sendArchivedPrefixes() {
    if (journal.isLeader()) {
      for (int shard = 0; shard < context.getShardCount(); shard++) {
        var prefix = new ArchivedPrefix(context.getArchivedIndex(JournalIds.forShard(shard)));
        settings.getMeteringReplicas(shard).forEach(replica -> environment.send(replica, prefix));
      }
    }
  }
}
