package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.model.statement.StatementJson;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.settler.archive.ArchiveMarker;
import com.rubicell.settler.archive.Directories;
import com.rubicell.settler.archive.EpochLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cluster directory has epoch 1, and the archive also has seal 2 of epoch 2. */
class RestoreEpochsTest extends RestoreFixture {
  private Path archive;

  @BeforeEach
  void archiveTwoEpochs() throws IOException {
    archive = directory.resolve("archive");
    appendReadings(0);
    appendSeal(1);
    publishSeals(archive);
    int sharedEntryCount = dispatchLog.size();
    enrolBattery(1, List.of());
    appendSeal(2);
    publishSeals(archive.resolve("epochs/2"));
    dispatchLog.subList(sharedEntryCount, dispatchLog.size()).clear();
    Files.write(
        archive.resolve(ArchiveMarker.PATH),
        StatementJson.encodeValue(
            new ArchiveMarker(
                new ArchiveMarker.Owner(settings.clusterId(), ""),
                List.of(EpochLayout.ROOT.addEpoch(2, 2)))));
  }

  @Test
  void refusesAnEpochThatTheArchiveNames() {
    assertFailure("greater than 2, the epoch in the archive", () -> createRestorer(false));
  }

  @Test
  void continuesAnEpochThatTheClusterDirectoryHasMissed() throws IOException {
    assertEquals(2, restoreToThirdEpoch().lastSeal());
    assertEquals(List.of("2:2", "3:3"), readEpochFirstSeals());
  }

  @Test
  void ignoresARestoreThatWasAbandonedForTheOldMachines() throws IOException {
    appendSeal(2);
    appendSeal(3);
    Directories.deleteRecursively(archive.resolve("manifests"));
    Directories.deleteRecursively(archive.resolve("seals"));
    publishSeals(archive);

    assertEquals(3, restoreToThirdEpoch().lastSeal());
    assertEquals(List.of("3:4"), readEpochFirstSeals());
  }

  @Test
  void asksWhichHistoryToContinueIfBothSealedThePeriod() throws IOException {
    sealSamePeriodOnOldMachines();

    assertFailure("Pass --from-epoch", this::restoreToThirdEpoch);

    RestoreReport report =
        new ClusterRestorer(cluster, 3, OptionalInt.of(1), getArchive(), List.of(), false)
            .restoreCluster();
    assertEquals(dispatchLog.size(), report.journals().getFirst().lastIndex());
    assertEquals(List.of("3:3"), readEpochFirstSeals());
    assertTrue(report.ignoredDisks().getFirst().contains("epoch 2 up to seal 2"));
  }

  @Test
  void breaksATieByTheEpochOfTheSurvivingDisks() throws IOException {
    sealSamePeriodOnOldMachines();
    writeReplica("dispatch-0", dispatchLog, dispatchLog.size());

    assertEquals(2, restoreToThirdEpoch().lastSeal());
    assertEquals(List.of("3:3"), readEpochFirstSeals());
  }

  private void sealSamePeriodOnOldMachines() throws IOException {
    appendSeal(2);
    Directories.deleteRecursively(archive.resolve("manifests"));
    Directories.deleteRecursively(archive.resolve("seals"));
    publishSeals(archive);
  }

  private RestoreReport restoreToThirdEpoch() throws IOException {
    return new ClusterRestorer(cluster, 3, getArchive(), List.of(), false).restoreCluster();
  }

  private List<String> readEpochFirstSeals() throws IOException {
    return ClusterDirectory.open(cluster.root()).configuration().getEpochFirstSeals();
  }
}
