package com.rubicell.node;

import static org.junit.jupiter.api.Assertions.assertNull;

import com.rubicell.api.ApiWarmUp;
import com.rubicell.api.DispatchAccess;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.protocol.NodeId;
import com.rubicell.transport.NodeContext;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ApiWarmUpTest {
  /** The warm-up fails unless each of its instructions is accepted. */
  @Test
  void completesWithoutDispatchReplicasAndRecordsNoMetrics(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster =
            LocalCluster.create(directory, LocalTopology.createDocument(1, 1, 1));
        NodeContext node =
            new NodeContext(
                cluster.getDirectory().getNodeDirectory(NodeId.parse("api-0")),
                Throwable::printStackTrace)) {
      DispatchAccess access = node.getEventLoop().submit(() -> createAccess(node)).get();

      ApiWarmUp.startWarmUp(node, access).get(2, TimeUnit.MINUTES);

      assertNull(node.getMeterRegistry().find("rubicell.api.instructions").counter());
    }
  }

  private static DispatchAccess createAccess(NodeContext node) {
    var leaderTracker = new LeaderTracker(node.getEnvironment(), node.getSettings());
    return new DispatchAccess(
        node.getEnvironment(),
        new DispatchClient(node.getEnvironment(), node.getSettings(), leaderTracker));
  }
}
