package com.rubicell.benchmarks.journal;

import com.rubicell.consensus.Admission;
import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.StateMachine;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.node.storage.Replicas;
import com.rubicell.protocol.DeferredEncoding;
import com.rubicell.protocol.Environment;
import com.rubicell.transport.NodeContext;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/** The production replica, transport and disk, with the options of the dispatch journal. */
final class RubicellLog implements BenchmarkedLog, StateMachine {
  private final Environment environment;
  private final JournalReplica replica;
  private final ArrayDeque<Runnable> completions = new ArrayDeque<>();
  private volatile boolean leading;

  private RubicellLog(NodeContext context) {
    environment = context.getEnvironment();
    replica = Replicas.open(context);
  }

  static RubicellLog start(Path nodeDirectory) throws Exception {

    CompletableFuture<RubicellLog> started = new CompletableFuture<>();
    new NodeContext(nodeDirectory, JournalBenchmarkNode::haltProcess)
        .start(
            context -> {
              RubicellLog log = new RubicellLog(context);
              log.replica.start(log);
              started.complete(log);
            });
    return started.join();
  }

  @Override
  public boolean isLeader() {
    return leading;
  }

  @Override
  public void appendEntry(byte[] payload, Runnable completion) {
    environment.execute(
        () -> {
          if (replica.getAdmission() == Admission.OPEN) {
            replica.append(16, EntryHeader.NO_PERIOD, payload);
            completions.add(completion);
          }
        });
  }

  @Override
  public void applyEntry(Entry entry) {
    if (leading) {
      completions.removeFirst().run();
    }
  }

  @Override
  public void handleLeadershipGained(long term) {
    leading = true;
  }

  @Override
  public void handleLeadershipLost() {
    leading = false;
    completions.clear();
  }

  @Override
  public DeferredEncoding captureSnapshot() {
    return () -> new byte[0];
  }

  @Override
  public void restoreSnapshot(EntryHeader lastHeader, byte[] snapshot) {}
}
