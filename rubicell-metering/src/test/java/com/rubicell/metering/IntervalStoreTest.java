package com.rubicell.metering;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.Simulation;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IntervalStoreTest {
  private static final int FILE_COUNT = 20_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedDisk disk = new SimulatedDisk(simulation);

  @Test
  void keepsEveryFileUntilItIsPastTheHorizon() {
    Environment environment = simulation.startNode(NodeId.of(NodeRole.METERING, 0));
    disk.attach(environment);
    var store = new IntervalStore(environment, List::of, disk);
    long[] keys =
        LongStream.range(0, FILE_COUNT).map(index -> ReadingKeys.createKey(0, 2 * index)).toArray();
    for (int index = 0; index < FILE_COUNT; index++) {
      store.addFiles(
          List.of(
              IntervalFile.encodeIntervals(LongList.of(keys[index], keys[index] + 1), index + 1)),
          /* minSecond= */ 0);
    }
    assertEquals(FILE_COUNT, countStoredKeys(store, keys));

    store.addFiles(List.of(), /* minSecond= */ 2000);
    simulation.runFor(Duration.ofSeconds(30));
    assertEquals(FILE_COUNT - 1000, countStoredKeys(store, keys));
    assertEquals(FILE_COUNT - 1000, disk.listFiles().size());
  }

  @Test
  void givesAFileUpOnceItsLastSilentPeerIsNoVoter() {
    Environment environment = simulation.startNode(NodeId.parse("metering-0-0"));
    disk.attach(environment);
    Environment peer = simulation.startNode(NodeId.parse("metering-0-1"));
    peer.registerHandler(
        IntervalFileRequest.class,
        Set.of(NodeRole.METERING),
        (source, request) ->
            peer.send(source, new IntervalFileResponse(request.name(), new byte[0])));
    var voters = new ArrayList<>(List.of(peer.getNodeId(), NodeId.parse("metering-0-2")));
    var store = new IntervalStore(environment, () -> voters, disk);
    long[] keys = {ReadingKeys.createKey(0, 0)};
    store.addFiles(
        List.of(IntervalFile.encodeIntervals(LongList.of(keys[0], keys[0] + 1), 1)),
        /* minSecond= */ 0);
    simulation.runFor(Duration.ofSeconds(1));
    disk.listFiles().forEach(disk::delete);
    simulation.runFor(Duration.ofMinutes(5));
    assertEquals(0, store.getLostFileCount());

    voters.removeLast();
    simulation.runFor(Duration.ofSeconds(10));

    assertEquals(1, store.getLostFileCount());
  }

  private int countStoredKeys(IntervalStore store, long[] keys) {
    List<BitSet> results = new ArrayList<>();
    store.searchKeys(keys, 0, result -> results.add(result.orElseThrow()));
    simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(1));
    return results.getFirst().cardinality();
  }
}
