package com.rubicell.simulation;

import com.rubicell.consensus.EntryListener;
import com.rubicell.consensus.JournalSubscriber;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.ArchiveProgress;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * A settler's traffic with the replicas: it follows every journal and reports sealed ranges as
 * archived, so that replicas delete them. {@link StatementChecker} runs its replay.
 */
final class SettlerNode extends ClientNode implements EntryListener {
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final SimulatedCluster cluster;
  private final Map<Integer, Long> lastIndexByJournal = new HashMap<>();
  private int subscribedJournalCount;

  SettlerNode(RunContext context, SimulatedCluster cluster) {
    super(context, NodeId.of(NodeRole.SETTLER, 0));
    this.cluster = cluster;
  }

  @Override
  void startProcess(Environment newEnvironment) {
    super.startProcess(newEnvironment);
    var subscriber = new JournalSubscriber(newEnvironment, context.settings());
    subscribedJournalCount = 0;
    newEnvironment.scheduleRepeating(
        REPORT_INTERVAL_NANOS,
        () -> {
          for (; subscribedJournalCount < cluster.getJournalCount(); subscribedJournalCount++) {
            subscriber.subscribe(
                subscribedJournalCount, getLastIndex(subscribedJournalCount) + 1, this);
          }
          cluster.sealChecker.getSeals().reversed().stream()
              .filter(
                  seal ->
                      seal.cuts().stream()
                          .allMatch(cut -> cut.index() <= getLastIndex(cut.journalId())))
              .findFirst()
              .ifPresent(this::reportArchivedSeal);
        });
  }

  long getLastIndex(int journalId) {
    return lastIndexByJournal.getOrDefault(journalId, 0L);
  }

  @Override
  public void handleEntry(Entry entry) {
    long expectedIndex = lastIndexByJournal.merge(entry.header().journalId(), 1L, Long::sum);
    Check.P5_AGREEMENT.require(
        entry.header().index() == expectedIndex,
        () -> "a subscriber expected index " + expectedIndex + ", but got " + entry.header());
    cluster.journals.recordAppliedEntry(nodeId, entry);
  }

  @Override
  public void handleDeletedPrefix(long firstAvailableIndex) {
    throw Check.P5_AGREEMENT.createViolation(
        "entries below "
            + firstAvailableIndex
            + " were deleted, but the archive ends at "
            + lastIndexByJournal);
  }

  private void reportArchivedSeal(Seal seal) {
    if (context.scenario() == Scenario.RESTORE && context.settings().epoch() == 1) {
      return; // The archive is not simulated, so a restore needs whole logs.
    }
    var progress =
        new ArchiveProgress(
            nodeId.index(), seal.number(), seal.cuts().stream().mapToLong(Cut::index).toArray());
    executeRequest(client -> client.sendCommand(new DispatchRequest.Append(progress), _ -> {}));
  }
}
