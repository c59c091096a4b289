package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Digest;
import com.rubicell.testkit.Simulation;
import org.junit.jupiter.api.Test;

class SnapshotSettingsTest {
  @Test
  void refusesASnapshotOfAJournalWithAnotherPeriodLength() {
    var fixture = new DispatchFixture(1);
    fixture.runForMillis(1_000);
    DispatchFixture.Replica leader = fixture.awaitLeader();
    byte[] snapshot = leader.stateMachine().captureSnapshot().get();
    long index = leader.journal().getStatus().appliedIndex();
    EntryHeader header =
        Entry.create(0, index, 1, 0, 0, EntryHeader.NO_PERIOD, new byte[0], Digest.ZERO).header();
    var settings =
        new ClusterSettings(
            "test", 1, 3, 2, 3, 60, 5, 5, Simulation.START_TIME_MILLIS / 1000, 250, 15, 60);
    var restarted =
        new DispatchReplica(
            fixture.simulation.startNode(leader.environment().getNodeId()),
            settings,
            leader.journal());

    var failure =
        assertThrows(
            IllegalStateException.class, () -> restarted.restoreSnapshot(header, snapshot));
    assertTrue(
        String.valueOf(failure.getMessage()).contains("periodSeconds=30"), failure::toString);
  }
}
