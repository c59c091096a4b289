package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.dispatch.DispatchReplica;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchMessages.DispatchAnswer;
import com.rubicell.dispatch.request.DispatchMessages.DispatchCall;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.journal.disk.Disk;
import com.rubicell.metering.ArchivedPrefix;
import com.rubicell.model.dispatch.ArchiveProgress;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.node.memory.MemoryCluster;
import com.rubicell.node.memory.MemoryDisk;
import com.rubicell.node.storage.Replicas;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the dispatch replicas that a restore wrote. */
class RestoreOutcomeTest extends RestoreFixture {
  private final List<Long> archivedShardIndexes = new ArrayList<>();
  private final MemoryCluster network = new MemoryCluster(this::deliverMessage);

  @Test
  void answersUnknownForAnInstructionIssuedAfterTheLastRecoveredEntry() throws IOException {
    restoreAndStart(/* acceptsGaps= */ false, /* keepsSnapshots= */ true);

    var replies = new ArrayList<DispatchReply>();
    Environment api = network.getEnvironment(NodeId.parse("api-0"));
    api.registerHandler(
        DispatchAnswer.class,
        Set.of(NodeRole.DISPATCH),
        (_, answer) -> replies.add(answer.reply()));
    var request =
        new InstructionRequest(
            "lost",
            MemoryCluster.START_TIME_MILLIS - 60_000,
            List.of("north"),
            0,
            Optional.empty(),
            new int[] {0, 1000},
            new long[] {100, 100});
    for (NodeId replica : JournalIds.getReplicas(settings, JournalIds.DISPATCH)) {
      api.send(
          replica,
          new DispatchCall(
              1, 0, "", new DispatchRequest.Submit("operator:test", request, Optional.empty())));
    }
    network.runFor(Duration.ofSeconds(1));

    assertEquals(List.of(new DispatchReply.OutcomeUnknown()), replies);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deletesOnlyWhatSettlersReportAsArchivedAfterTheRestore(boolean keepsSnapshots)
      throws IOException {
    List<ArchiveProgress> reports =
        List.of(
            new ArchiveProgress(0, 1, new long[] {2, 7}),
            new ArchiveProgress(1, 1, new long[] {2, 7}));
    reports.forEach(report -> appendEntry(dispatchLog, 1, report));

    restoreAndStart(/* acceptsGaps= */ true, keepsSnapshots);
    network.runFor(Duration.ofSeconds(3));

    assertEquals(Set.of(0L), Set.copyOf(archivedShardIndexes));

    for (ArchiveProgress report : reports) {
      Environment settler =
          network.getEnvironment(NodeId.of(NodeRole.SETTLER, report.settlerIndex()));
      var client = new DispatchClient(settler, settings, new LeaderTracker(settler, settings));
      network.runFor(Duration.ofSeconds(1));
      client.sendCommand(new DispatchRequest.Append(report), _ -> {});
    }
    network.runFor(Duration.ofSeconds(3));

    assertEquals(7, archivedShardIndexes.getLast());
  }

  private void restoreAndStart(boolean acceptsGaps, boolean keepsSnapshots) throws IOException {
    List<Entry> entries = List.copyOf(dispatchLog);
    dispatchLog.clear();
    timeMillis = MemoryCluster.START_TIME_MILLIS - 120_000;
    entries.forEach(
        entry -> appendEntry(dispatchLog, 1, DispatchEntry.decode(entry).orElseThrow()));
    writeReplica("dispatch-0", dispatchLog, dispatchLog.size());
    createRestorer(acceptsGaps).restoreCluster();
    JournalIds.getReplicas(settings, JournalIds.DISPATCH)
        .forEach(node -> startReplica(node, keepsSnapshots));
    network.runFor(Duration.ofSeconds(3));
  }

  private void startReplica(NodeId node, boolean keepsSnapshot) {
    ClusterSettings restoredSettings =
        cluster
            .configuration()
            .edit(document -> document.withObjectProperty("cluster").put("epoch", 2))
            .getSettings();
    Environment environment = network.getEnvironment(node);
    Disk source = Replicas.openDisk(cluster.getDataDirectory(node));
    Disk disk = new MemoryDisk(environment);
    for (String name : source.listFiles()) {
      if (keepsSnapshot || !name.startsWith("snapshot-")) {
        disk.write(name, 0, List.of(source.read(name, 0, (int) source.getSize(name))));
      }
    }
    var journal =
        new JournalReplica(
            environment,
            restoredSettings,
            ReplicaOptions.createSmall(restoredSettings, JournalIds.DISPATCH),
            disk);
    journal.start(new DispatchReplica(environment, restoredSettings, journal));
  }

  private void deliverMessage(NodeId source, NodeId destination, Message message) {
    if (message instanceof ArchivedPrefix(long lastIndex)) {
      archivedShardIndexes.add(lastIndex);
    }
    network.deliverMessage(source, destination, message, 100_000);
  }
}
