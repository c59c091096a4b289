package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.ClusterInitializer;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.verifier.trust.TrustInputs;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterLockTest {
  private static final int COMMAND_COUNT = 12;

  @Test
  void keepsTheKeyOfEachConcurrentRotation(@TempDir Path root) throws Exception {
    ClusterDirectory cluster =
        ClusterInitializer.createCluster(
            root, new ClusterConfiguration(LocalTopology.createDocument(1, 1, 1)));
    int keyCount = TrustInputs.readTrustFile(cluster.getTrustFile()).keys().size();
    Callable<CommandResult> rotation =
        () -> CommandResult.runRubicell("statement", "rotate-key", "api-0", "--cluster", root);

    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var result : executor.invokeAll(Collections.nCopies(COMMAND_COUNT, rotation))) {
        result.get().requireSuccess();
      }
    }

    assertEquals(
        keyCount + COMMAND_COUNT, TrustInputs.readTrustFile(cluster.getTrustFile()).keys().size());
  }
}
