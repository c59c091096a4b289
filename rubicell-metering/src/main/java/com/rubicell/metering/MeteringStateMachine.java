package com.rubicell.metering;

import com.rubicell.consensus.Admission;
import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.ReplicatedJournal;
import com.rubicell.consensus.StateMachine;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.disk.Disk;
import com.rubicell.metering.quarantine.QuarantineChange;
import com.rubicell.metering.quarantine.QuarantineLeader;
import com.rubicell.metering.quarantine.QuarantineRequest;
import com.rubicell.metering.quarantine.QuarantineStore;
import com.rubicell.metering.quarantine.QuarantinedReadings;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.DeferredEncoding;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.Since;
import com.rubicell.protocol.VersionedCodec;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a metering shard. Every replica tracks which readings are committed, so that a new
 * leader can deduplicate at once. The leader also accepts uploads and answers cut requests.
 */
public final class MeteringStateMachine implements StateMachine {
  /**
   * The encoded {@link ReadingSet} and {@link PeriodIndex}, and the paged-out intervals.
   *
   * @param batchedEarlyWords the words of the {@link ReadingSet} of the early batches
   */
  public record Snapshot(
      byte[] readings,
      byte[] periods,
      @Since(2) List<IntervalFile> files,
      @Since(3) List<EarlyReading> earlyReadings,
      @Since(6) long[] batchedEarlyWords,
      @Since(7) List<QuarantinedReadings> quarantinedReadings) {}

  private final Environment environment;
  private final ReplicatedJournal journal;
  private final int periodSeconds;
  private final ReadingBatch batch = new ReadingBatch();
  private final EarlyReadingSet earlyReadings = new EarlyReadingSet();
  private final QuarantineStore quarantine = new QuarantineStore();
  private final IntervalStore store;
  private final CommittedReadings committedReadings;

  /**
   * The readings in early batches. They are not paged out, since a copy is early only until its
   * second, and settlement drops one that this set has forgotten.
   */
  private ReadingSet batchedEarlyReadings = new ReadingSet();

  private PeriodIndex periodIndex = new PeriodIndex();
  private @Nullable EntryHeader lastAppliedHeader;
  private @Nullable ShardLeader leader;
  private @Nullable QuarantineLeader quarantineLeader;

  public MeteringStateMachine(
      Environment environment, ClusterSettings settings, JournalReplica journal) {
    this(
        environment, settings, journal, journal.getDisk(), CommittedReadings.DEFAULT_MAX_GAP_COUNT);
  }

  /** Creates a replica that pages intervals out to {@code disk} at {@code maxGapCount} gaps. */
  public MeteringStateMachine(
      Environment environment,
      ClusterSettings settings,
      ReplicatedJournal journal,
      Disk disk,
      int maxGapCount) {
    this.environment = environment;
    this.journal = journal;
    this.periodSeconds = settings.periodSeconds();
    NodeId self = environment.getNodeId();
    this.store =
        new IntervalStore(
            environment,
            () -> journal.getStatus().voters().stream().filter(node -> !node.equals(self)).toList(),
            disk);
    this.committedReadings = new CommittedReadings(store, maxGapCount);
    environment.registerHandler(
        IntervalFileRequest.class,
        Set.of(NodeRole.METERING, NodeRole.SETTLER),
        this::handleFileRequest);
    environment.registerHandler(ReadingUpload.class, Set.of(NodeRole.GATEWAY), this::handleUpload);
    environment.registerHandler(
        QuarantineRequest.class,
        Set.of(NodeRole.GATEWAY),
        (gateway, request) -> {
          if (quarantineLeader != null) {
            quarantineLeader.handleRequest(gateway, request);
          }
        });
    environment.registerHandler(
        CutRequest.class, Set.of(NodeRole.DISPATCH), this::handleCutRequest);
    environment.registerHandler(
        ArchivedPrefix.class,
        Set.of(NodeRole.DISPATCH),
        (_, prefix) -> journal.setArchivedIndex(prefix.lastIndex()));
  }

  /**
   * Returns the names of the files in a replica's directory that belong to {@code snapshotBytes}.
   * Each is immutable, and named after the SHA-256 of its content.
   */
  public static List<String> listSnapshotFiles(byte[] snapshotBytes) {
    return VersionedCodec.of(Snapshot.class).decode(snapshotBytes).files().stream()
        .map(IntervalFile::getName)
        .toList();
  }

  /** Returns false while the replica is copying interval files from its peers. */
  public boolean hasIntervalFiles() {
    return store.isComplete();
  }

  /** Returns the number of interval files that no replica has. */
  public int getLostFileCount() {
    return store.getLostFileCount();
  }

  public QuarantineStore getQuarantine() {
    return quarantine;
  }

  @Override
  public void applyEntry(Entry entry) {
    EntryHeader header = entry.header();
    if (header.type() == ReadingBatch.ENTRY_TYPE) {
      applyBatch(entry);
    } else if (header.type() == EarlyReadingChange.ENTRY_TYPE) {
      earlyReadings.applyChange(EarlyReadingChange.decode(entry.payload()));
    } else if (header.type() == QuarantineChange.ENTRY_TYPE) {
      quarantine.applyChange(QuarantineChange.decode(entry.payload()));
    }
    periodIndex.addHeader(header);
    lastAppliedHeader = header;
    boolean hasPagedOut = committedReadings.pageOutIfDue(header.index(), header.timeMillis());
    if (leader != null) {
      if (hasPagedOut) {
        leader.handlePageOut(header.index(), committedReadings.copyResidentSet());
      }
      leader.handleEntryApplied(header.index());
    }
    if (quarantineLeader != null) {
      quarantineLeader.handleEntryApplied(header.index());
    }
  }

  private void applyBatch(Entry entry) {
    batch.decode(entry.payload(), periodSeconds);
    long periodStartSecond = entry.header().period() * periodSeconds;
    if (batch.isEarly()) {
      batchedEarlyReadings.addBatch(batch, periodStartSecond);
    } else {
      committedReadings.addBatch(batch, periodStartSecond);
    }
    batchedEarlyReadings.discardClosedIntervalsIfFull();
  }

  @Override
  public void handleLeadershipGained(long term) {
    // The log holds no unapplied entry, so the committed readings are all that it contains.
    leader =
        new ShardLeader(
            environment,
            journal,
            earlyReadings,
            batchedEarlyReadings.createCopy(),
            periodSeconds,
            store,
            committedReadings.copyResidentSet(),
            journal.getNextIndex() - 1);
    quarantineLeader = new QuarantineLeader(environment, journal, quarantine);
  }

  @Override
  public void handleLeadershipLost() {
    quarantineLeader = null;
    if (leader != null) {
      leader.endTerm();
      leader = null;
    }
  }

  @Override
  public DeferredEncoding captureSnapshot() {
    ReadingSet readings = committedReadings.copyResidentSet();
    List<IntervalFile> files = store.getFiles();
    byte[] periods = periodIndex.encode();
    List<EarlyReading> early = earlyReadings.captureSnapshot();
    ReadingSet batchedEarly = batchedEarlyReadings.createCopy();
    List<QuarantinedReadings> quarantined = quarantine.captureSnapshot();
    return () ->
        VersionedCodec.of(Snapshot.class)
            .encode(
                new Snapshot(
                    readings.encode(),
                    periods,
                    files,
                    early,
                    batchedEarly.encodeWords(),
                    quarantined));
  }

  @Override
  public void restoreSnapshot(EntryHeader lastHeader, byte[] snapshotBytes) {
    Snapshot snapshot = VersionedCodec.of(Snapshot.class).decode(snapshotBytes);
    committedReadings.restoreState(lastHeader.timeMillis(), ReadingSet.decode(snapshot.readings()));
    store.restoreFiles(snapshot.files());
    earlyReadings.restoreSnapshot(snapshot.earlyReadings());
    batchedEarlyReadings = ReadingSet.decodeWords(snapshot.batchedEarlyWords());
    quarantine.restoreSnapshot(snapshot.quarantinedReadings());
    periodIndex = PeriodIndex.decode(snapshot.periods());
    lastAppliedHeader = lastHeader;
  }

  private void handleUpload(NodeId gateway, ReadingUpload upload) {
    if (leader == null) {
      environment.send(gateway, new UploadRejected(upload.uploadId(), Admission.NOT_LEADER));
    } else {
      leader.handleUpload(gateway, upload);
    }
  }

  private void handleFileRequest(NodeId source, IntervalFileRequest request) {
    if (lastAppliedHeader != null && lastAppliedHeader.index() >= request.minAppliedIndex()) {
      store.readFile(
          request.name(),
          content -> environment.send(source, new IntervalFileResponse(request.name(), content)));
    }
  }

  /**
   * Any applied entry is a safe cut. Confirming the leadership also keeps a deposed leader from
   * answering with an old one, which would move punctual readings into a correction. So would a cut
   * before the early readings of its periods are in batches. The request is repeated until it is
   * answered.
   */
  private void handleCutRequest(NodeId source, CutRequest request) {
    journal.confirmCommitIndex(
        _ -> {
          if (!earlyReadings.hasReadingBefore(request.endSecond())) {
            sendCut(source, request);
          } else if (leader != null) {
            leader.releaseEarlyReadings(request.endSecond());
          }
        });
  }

  private void sendCut(NodeId destination, CutRequest request) {
    EntryHeader header = lastAppliedHeader;
    if (header != null && header.index() >= request.previousIndex()) {
      environment.send(
          destination,
          new CutResponse(
              request.requestId(),
              header.index(),
              header.computeHash(),
              periodIndex.listPeriodsAfter(request.previousIndex())));
    }
  }
}
