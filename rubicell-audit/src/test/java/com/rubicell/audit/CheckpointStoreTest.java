package com.rubicell.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointStoreTest {
  /** An interrupted poll has verified a correction at seal 9, and not yet the period of seal 5. */
  @Test
  void keepsAPeersCheckpointUntilItsSealIsVerified(@TempDir Path root) throws IOException {
    var store = new CheckpointStore(root);
    store.addOwnCheckpoint(createCheckpoint(4, 40));
    store.addOwnCheckpoint(createCheckpoint(9, 90));
    store.addPeerCheckpoint(createCheckpoint(5, 51));
    assertEquals(Optional.empty(), store.compareCheckpoints());

    store.addOwnCheckpoint(createCheckpoint(5, 50));

    assertEquals(Optional.of(Alarm.Kind.FORK), store.compareCheckpoints().map(Alarm::kind));
  }

  private static SignedCheckpoint createCheckpoint(long sealNumber, long treeSize) {
    return new SignedCheckpoint(
        new Checkpoint("test", treeSize, Digest.ZERO, sealNumber),
        List.of(new SignedCheckpoint.NoteSignature("settler-0", "AAAAAAAA")));
  }
}
