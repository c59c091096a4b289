package com.rubicell.cli;

import com.rubicell.consensus.storage.EntryBoundary;
import com.rubicell.consensus.storage.LogAnchor;
import com.rubicell.consensus.storage.ReplicaDirectory;
import com.rubicell.consensus.storage.ReplicaMetadata;
import com.rubicell.consensus.storage.SnapshotFiles;
import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.journal.disk.Disk;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.node.storage.FileDisk;
import com.rubicell.node.storage.Replicas;
import com.rubicell.protocol.FormatException;
import com.rubicell.transport.NodeContext;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Reads a replica's files without modifying them, so the node may be running. */
@Command(
    name = "journal",
    description = "Inspect, tail or check the entries on a replica's disk or in the archive.")
public final class JournalCommand {
  private static final String DIRECTORY_LABEL = "NODE_DIR";
  private static final String DIRECTORY_DESCRIPTION =
      "The directory of a dispatch or metering node, or its data/journal.";
  private static final Duration FOLLOW_INTERVAL = Duration.ofMillis(250);

  @Spec private CommandSpec specification = CommandSpec.create();

  @Command(
      name = "inspect",
      description = "Print the replica's owner, term, committed range and size.")
  void printSummary(
      @Parameters(paramLabel = DIRECTORY_LABEL, description = DIRECTORY_DESCRIPTION)
          Path directory) {
    try (FileDisk disk = openDisk(directory)) {
      ReplicaMetadata metadata = readMetadata(disk, directory);
      EntryBoundary committed = metadata.anchor().committed();
      PrintWriter output = specification.commandLine().getOut();
      output.println("owner:        " + metadata.owner());
      output.println("term:         " + metadata.voterState().term());
      output.println("incarnations: " + Arrays.toString(metadata.voterState().incarnations()));
      output.println("first index:  " + metadata.anchor().firstIndex());
      output.println("commit index: " + committed.index());
      output.println("commit time:  " + Instant.ofEpochMilli(committed.timeMillis()));
      output.println("commit hash:  " + committed.hash().toHex());
      output.println("disk bytes:   " + disk.listFiles().stream().mapToLong(disk::getSize).sum());
    }
  }

  @Command(name = "tail", description = "Print committed entries.")
  int printEntries(
      @Parameters(paramLabel = DIRECTORY_LABEL, description = DIRECTORY_DESCRIPTION) Path directory,
      @Option(
              names = {"-n", "--count"},
              paramLabel = "COUNT",
              defaultValue = "20",
              description = "Number of entries (default: 20).")
          int entryCount,
      @Option(
              names = "--from",
              paramLabel = "INDEX",
              description = "First index (default: the newest entries).")
          Optional<Long> fromIndex,
      @Option(
              names = {"-f", "--follow"},
              description = "Continue with later entries as they commit.")
          boolean follows,
      @Option(
              names = "--json",
              description = "Print JSON lines, with the content and caller of dispatch entries.")
          boolean printsJson)
      throws InterruptedException {
    if (entryCount < 1) {
      throw new IllegalArgumentException("--count must be at least 1, but was " + entryCount);
    }
    try (FileDisk disk = openDisk(directory)) {
      LogAnchor anchor = readMetadata(disk, directory).anchor();
      long nextIndex =
          fromIndex.orElse(
              Math.max(anchor.firstIndex(), anchor.committed().index() - entryCount + 1));
      if (nextIndex < anchor.firstIndex() || nextIndex > anchor.committed().index() + 1) {
        throw new IllegalArgumentException(
            "--from must be between "
                + anchor.firstIndex()
                + " and "
                + (anchor.committed().index() + 1)
                + ", but was "
                + nextIndex);
      }
      PrintWriter output = specification.commandLine().getOut();
      if (!printsJson) {
        output.println(EntryFormatter.HEADER_ROW);
      }
      long lastIndex = Math.min(anchor.committed().index(), nextIndex + entryCount - 1);
      while (true) {
        ReplicaDirectory.scanEntries(
            disk,
            nextIndex,
            lastIndex,
            entry ->
                output.println(
                    printsJson
                        ? EntryFormatter.formatJson(entry)
                        : EntryFormatter.formatRow(entry)));
        if (output.checkError() || !follows) {
          return 0;
        }
        Thread.sleep(FOLLOW_INTERVAL);
        nextIndex = lastIndex + 1;
        lastIndex = Math.max(lastIndex, readMetadata(disk, directory).anchor().committed().index());
      }
    } catch (FormatException e) {
      return reportDamage(e);
    }
  }

  @Command(
      name = "check",
      description =
          "Check the checksums, payload hashes and hash chain. Exits with 1 at the first damaged entry or snapshot.")
  int checkEntries(
      @Parameters(paramLabel = DIRECTORY_LABEL, description = DIRECTORY_DESCRIPTION)
          Path directory) {
    try (FileDisk disk = openDisk(directory)) {
      LogAnchor anchor =
          ReplicaDirectory.checkEntries(disk, readMetadata(disk, directory).anchor());
      SnapshotFiles.checkSnapshot(disk);
      specification
          .commandLine()
          .getOut()
          .println(
              (anchor.committed().index() - anchor.firstIndex() + 1)
                  + " entries are intact, up to index "
                  + anchor.committed().index()
                  + " with hash "
                  + anchor.committed().hash().toHex());
      return 0;
    } catch (FormatException e) {
      return reportDamage(e);
    }
  }

  @Command(
      name = "history",
      description = "Print the archived dispatch entries as JSON lines, checking their hash chain.")
  void printHistory(
      @Mixin ClusterOption cluster,
      @Mixin ArchiveOption archive,
      @Option(
              names = "--type",
              split = ",",
              paramLabel = "TYPE",
              description = "Only these types, such as revocation,ruleset (default: all).")
          @Nullable List<DispatchEntryType> types)
      throws IOException {
    PrintWriter output = specification.commandLine().getOut();
    Iterator<Entry> entries = archive.openHistory(cluster.open()).readEntries(JournalIds.DISPATCH);
    while (entries.hasNext() && !output.checkError()) {
      Entry entry = entries.next();
      if (types == null
          || types.stream().anyMatch(type -> type.matchesHeaderType(entry.header().type()))) {
        output.println(EntryFormatter.formatJson(entry));
      }
    }
  }

  private int reportDamage(FormatException cause) {
    specification
        .commandLine()
        .getErr()
        .println(specification.qualifiedName() + ": " + cause.getMessage());
    return 1;
  }

  private static FileDisk openDisk(Path directory) {
    if (!Files.isDirectory(directory)) {
      throw new IllegalArgumentException(directory + " is not a directory");
    }
    Path nestedDirectory =
        directory.resolve(NodeContext.DATA_DIRECTORY).resolve(Replicas.JOURNAL_DIRECTORY);
    return new FileDisk(
        Files.isDirectory(nestedDirectory) ? nestedDirectory : directory, Runnable::run);
  }

  private static ReplicaMetadata readMetadata(Disk disk, Path directory) {
    return ReplicaDirectory.readMetadata(disk)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    directory
                        + " holds no journal; pass the directory of a dispatch or metering node"));
  }
}
