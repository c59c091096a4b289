package com.rubicell.system;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.storage.ReplicaSeeder;
import com.rubicell.consensus.storage.Snapshot;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.journal.disk.Disk;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.restore.SnapshotBuilder;
import com.rubicell.node.storage.Replicas;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * Writes one journal and its snapshot to a new cluster's replicas, on its own thread. The replicas
 * share their full segments through hard links, to save disk space.
 */
final class JournalSeeder {
  private static final String SEGMENT_PREFIX = "segment-";
  private static final int MAX_PENDING_ENTRY_COUNT = 256;

  private final List<Path> journalDirectories = new ArrayList<>();
  private final List<ReplicaSeeder> seeders = new ArrayList<>();
  private final SnapshotBuilder builder;
  private final Executor executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  private final Deque<CompletableFuture<EntryHeader>> pendingEntries = new ArrayDeque<>();

  JournalSeeder(ClusterDirectory directory, int journalId) {
    ClusterSettings settings = directory.configuration().getSettings();
    builder = new SnapshotBuilder(settings, journalId);
    for (NodeId replica : JournalIds.getReplicas(settings, journalId)) {
      Path dataDirectory = directory.getDataDirectory(replica);
      journalDirectories.add(dataDirectory.resolve(Replicas.JOURNAL_DIRECTORY));
      Disk disk = Replicas.openDisk(dataDirectory);
      disk.listFiles().forEach(disk::delete);
      seeders.add(
          JournalReplica.createSeeder(
              seeders.isEmpty() ? disk : omitSegments(disk), settings, replica));
    }
  }

  void addEntry(Entry entry) {
    if (pendingEntries.size() == MAX_PENDING_ENTRY_COUNT) {
      pendingEntries.remove().join();
    }
    pendingEntries.add(
        CompletableFuture.supplyAsync(
            () -> {
              seeders.forEach(seeder -> seeder.addEntry(entry));
              builder.applyEntry(entry);
              return entry.header();
            },
            executor));
  }

  void finishReplicas() throws IOException {
    pendingEntries.forEach(CompletableFuture::join);
    var snapshot = new Snapshot(pendingEntries.getLast().join(), builder.serializeState());
    for (ReplicaSeeder seeder : seeders) {
      seeder.addSnapshot(snapshot);
      seeder.finish();
    }
    try (Stream<Path> files = Files.list(journalDirectories.getFirst())) {
      List<Path> segments =
          files
              .filter(file -> file.getFileName().toString().startsWith(SEGMENT_PREFIX))
              .sorted()
              .toList();
      for (Path destination : journalDirectories.subList(1, journalDirectories.size())) {
        for (Path segment : segments.subList(0, segments.size() - 1)) {
          Files.createLink(destination.resolve(segment.getFileName()), segment);
        }
        Files.copy(segments.getLast(), destination.resolve(segments.getLast().getFileName()));
      }
    }
  }

  private static Disk omitSegments(Disk disk) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) ->
                arguments != null
                        && arguments[0] instanceof String name
                        && name.startsWith(SEGMENT_PREFIX)
                    ? null
                    : method.invoke(disk, arguments));
  }
}
