package com.rubicell.settler.archive;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.consensus.SnapshotServer;
import com.rubicell.consensus.storage.Snapshot;
import com.rubicell.consensus.storage.SnapshotFiles;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageHandler;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.signing.KeyRing;
import com.rubicell.settler.snapshot.ArchivedSnapshots;
import com.rubicell.settler.snapshot.SnapshotArchiver;
import com.rubicell.settler.snapshot.SnapshotClient;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.Simulation;
import java.lang.reflect.Proxy;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An archived snapshot postpones the next only while it is intact. */
class SnapshotRepairTest {
  private static final NodeId SETTLER = NodeId.parse("settler-1");

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"*.none, false", "*.json, true", "state-*, true"})
  void replacesADamagedSnapshotAtTheNextTurn(String damagedFiles, boolean isReplaced)
      throws Exception {
    var archive = new DirectoryArchive(directory.resolve("archive"));
    var store = new TestStore(directory.resolve("store"), archive, TestStore.NO_PEERS);
    for (int i = 0; i < 4; i++) {
      store.completeNextSeal(1);
    }
    SigningKey key = SigningKey.generate(new SecureRandom());
    ClusterSettings settings =
        new ClusterSettings("test", 1, 3, 1, 3, 1800, 60, 60, 0, 250, 15, 60);
    var trustFile =
        new TrustFile(
            settings.clusterId(),
            1,
            List.of(TrustedKey.createUnbounded(SETTLER, key.getVerificationKey())));
    var archiver =
        new SnapshotArchiver(
            settings,
            new SnapshotClient(createServingEnvironment()),
            new Storage.Sources(store.directory, archive, TestStore.NO_PEERS, () -> trustFile),
            store.catalog,
            () -> new KeyRing(SETTLER, trustFile, List.of(key)));
    archiver.archiveSnapshots(1);
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory.resolve("archive/snapshots"), damagedFiles)) {
      for (Path file : files) {
        Files.writeString(file, "damaged");
      }
    }

    archiver.archiveSnapshots(4);

    assertEquals(isReplaced, archive.hasFile("snapshots/0000000004-journal-0.json"));
    assertTrue(
        new ArchivedSnapshots(List.of(archive), trustFile, 4)
            .findSnapshot(JournalIds.DISPATCH, 1, 1, _ -> true)
            .isPresent());
  }

  /** Returns an environment in which each replica answers at once with the same snapshot. */
  @SuppressWarnings("unchecked")
  private static Environment createServingEnvironment() {
    var disk = new SimulatedDisk(new Simulation(1));
    Entry entry =
        Entry.create(
            JournalIds.DISPATCH, 1, 1, 0, 0, EntryHeader.NO_PERIOD, new byte[0], Digest.ZERO);
    assertTrue(SnapshotFiles.saveSnapshot(disk, new Snapshot(entry.header(), new byte[8]), 0));
    byte[] bytes = SnapshotFiles.readChunk(disk, 1, 0, 1 << 20).bytes();
    var handlerByType = new HashMap<Object, MessageHandler<Message>>();
    return (Environment)
        Proxy.newProxyInstance(
            Environment.class.getClassLoader(),
            new Class<?>[] {Environment.class},
            (_, method, arguments) -> {
              switch (method.getName()) {
                case "registerHandler" ->
                    handlerByType.put(arguments[0], (MessageHandler<Message>) arguments[2]);
                case "listReplicas" -> {
                  return arguments[0];
                }
                case "execute" -> ((Runnable) arguments[0]).run();
                case "send" ->
                    handlerByType
                        .get(SnapshotServer.Response.class)
                        .handleMessage(
                            (NodeId) arguments[0],
                            new SnapshotServer.Response(0, 1, bytes.length, bytes));
                default -> throw new UnsupportedOperationException(method.getName());
              }
              return null;
            });
  }
}
