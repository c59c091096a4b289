package com.rubicell.metering;

import com.rubicell.consensus.Admission;
import com.rubicell.consensus.ReplicatedJournal;
import com.rubicell.consensus.StateMachine;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.DeferredEncoding;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.VersionedCodec;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a metering shard. Every replica tracks which readings are committed, so that a new
 * leader can deduplicate at once. The leader also accepts uploads and answers cut requests.
 */
public final class MeteringStateMachine implements StateMachine {
  /** The encoded {@link ReadingSet} and {@link PeriodIndex}. */
  public record Snapshot(byte[] readings, byte[] periods) {}

  private final Environment environment;
  private final ReplicatedJournal journal;
  private final int periodSeconds;
  private final ReadingBatch batch = new ReadingBatch();
  private ReadingSet committedReadings = new ReadingSet();
  private PeriodIndex periodIndex = new PeriodIndex();
  private @Nullable EntryHeader lastAppliedHeader;
  private @Nullable ShardLeader leader;

  public MeteringStateMachine(
      Environment environment, ClusterSettings settings, ReplicatedJournal journal) {
    this.environment = environment;
    this.journal = journal;
    this.periodSeconds = settings.periodSeconds();
    environment.registerHandler(ReadingUpload.class, Set.of(NodeRole.GATEWAY), this::handleUpload);
    environment.registerHandler(
        CutRequest.class, Set.of(NodeRole.DISPATCH), this::handleCutRequest);
    environment.registerHandler(
        ArchivedPrefix.class,
        Set.of(NodeRole.DISPATCH),
        (_, prefix) -> journal.setArchivedIndex(prefix.lastIndex()));
  }

  @Override
  public void applyEntry(Entry entry) {
    EntryHeader header = entry.header();
    if (header.type() == ReadingBatch.ENTRY_TYPE) {
      batch.decode(entry.payload(), periodSeconds);
      long periodStartSecond = header.period() * periodSeconds;
      for (int row = 0; row < batch.getReadingCount(); row++) {
        committedReadings.addReading(
            batch.getBatteryIndexes()[row], periodStartSecond + batch.getSecondOffsets()[row]);
      }
    }
    periodIndex.addHeader(header);
    lastAppliedHeader = header;
    if (leader != null) {
      leader.handleEntryApplied(header.index());
    }
  }

  @Override
  public void handleLeadershipGained(long term) {
    // The log holds no unapplied entry, so the committed readings are all that it contains.
    leader =
        new ShardLeader(
            environment,
            journal,
            periodSeconds,
            committedReadings.createCopy(),
            journal.getNextIndex() - 1);
  }

  @Override
  public void handleLeadershipLost() {
    if (leader != null) {
      leader.cancelAppendTimer();
      leader = null;
    }
  }

  @Override
  public DeferredEncoding captureSnapshot() {
    ReadingSet readings = committedReadings.createCopy();
    byte[] periods = periodIndex.encode();
    return () -> VersionedCodec.of(Snapshot.class).encode(new Snapshot(readings.encode(), periods));
  }

  @Override
  public void restoreSnapshot(EntryHeader lastHeader, byte[] snapshotBytes) {
    Snapshot snapshot = VersionedCodec.of(Snapshot.class).decode(snapshotBytes);
    committedReadings = ReadingSet.decode(snapshot.readings());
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

  /**
   * Any applied entry is a safe cut. Confirming the leadership also keeps a deposed leader from
   * answering with an old one, which would move punctual readings into a correction.
   */
  private void handleCutRequest(NodeId source, CutRequest request) {
    journal.confirmCommitIndex(_ -> sendCut(source, request));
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
