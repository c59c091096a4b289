package com.rubicell.metering;

import com.rubicell.journal.disk.Disk;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The {@link IntervalFile}s of one replica. Their list is replicated state, and their content is
 * repaired from peers.
 *
 * <p>Writes use the disk queue of snapshots, so a file is durable before any snapshot that lists
 * it. Searches do not wait for that queue, and read a file from memory until it is written.
 */
final class IntervalStore {
  /** One file a second is about the rate at which the log is scrubbed. */
  private static final long SCRUB_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Environment environment;
  private final Disk disk;
  private final IntervalFileFetcher fetcher;

  /** Ascending by entry index. A file leaves only once it is past the correction horizon. */
  private final List<IntervalFile> files = new ArrayList<>();

  /** The least {@code endSecond} of {@code files}. */
  private long firstExpirySecond = Long.MAX_VALUE;

  private final Map<IntervalFile, IntervalFile.Source> unwrittenFiles = new ConcurrentHashMap<>();

  /** Whether the directory may hold files of an earlier process or snapshot. */
  private boolean mayHaveUnlistedFiles = true;

  private int pendingCheckCount;
  private int scrubPosition;

  IntervalStore(Environment environment, Supplier<List<NodeId>> peers, Disk disk) {
    this.environment = environment;
    this.disk = disk;
    fetcher = new IntervalFileFetcher(environment, peers, disk);
    scheduleScrub();
  }

  List<IntervalFile> getFiles() {
    return List.copyOf(files);
  }

  /** Returns whether this replica has every file that a peer could give it. */
  boolean isComplete() {
    return pendingCheckCount == 0 && !fetcher.hasMissingFiles();
  }

  int getLostFileCount() {
    return fetcher.getLostFileCount();
  }

  /** Adopts the list of a snapshot, and fetches the files that this disk lacks, newest first. */
  void restoreFiles(List<IntervalFile> snapshotFiles) {
    setFiles(snapshotFiles);
    mayHaveUnlistedFiles = true;
    pendingCheckCount++;
    disk.submit(
        Disk.Queue.BACKGROUND,
        () ->
            snapshotFiles.reversed().stream()
                .filter(file -> disk.getSize(file.getName()) < file.byteCount())
                .toList(),
        absentFiles -> {
          pendingCheckCount--;
          absentFiles.forEach(fetcher::fetchFile);
        });
  }

  /** Writes {@code newFiles}, and deletes those that hold only seconds below {@code minSecond}. */
  void addFiles(List<IntervalFile.Encoded> newFiles, long minSecond) {
    boolean needsDeletion = mayHaveUnlistedFiles || firstExpirySecond <= minSecond;
    mayHaveUnlistedFiles = false;
    if (needsDeletion) {
      setFiles(files.stream().filter(file -> file.endSecond() > minSecond).toList());
    }
    newFiles.forEach(this::addUnwrittenFile);
    Optional<List<IntervalFile>> retainedFiles =
        needsDeletion ? Optional.of(getFiles()) : Optional.empty();
    disk.execute(
        Disk.Queue.BACKGROUND,
        () -> {
          retainedFiles.ifPresent(this::deleteOtherFiles);
          for (IntervalFile.Encoded encoded : newFiles) {
            encoded.file().writeContent(disk, encoded.content());
            unwrittenFiles.remove(encoded.file());
          }
        },
        () -> {});
  }

  private void addUnwrittenFile(IntervalFile.Encoded encoded) {
    IntervalFile file = encoded.file();
    files.add(file);
    firstExpirySecond = Math.min(firstExpirySecond, file.endSecond());
    fetcher.addListedFile(file);
    unwrittenFiles.put(file, encoded::readBytes);
  }

  /**
   * Searches the files that were paged out after {@code afterIndex}. {@code callback} gets the
   * positions of the ascending {@code keys} that they hold, or nothing while a file awaits repair.
   */
  void searchKeys(long[] keys, long afterIndex, Consumer<Optional<BitSet>> callback) {
    long minSecond = LongStream.of(keys).map(ReadingKeys::getSecond).min().orElse(Long.MAX_VALUE);
    List<IntervalFile> candidates =
        files.stream()
            .filter(
                file ->
                    file.entryIndex() > afterIndex
                        && file.endSecond() > minSecond
                        && !fetcher.isLost(file))
            .toList();
    var foundPositions = new BitSet();
    disk.submit(
        Disk.Queue.SEARCH,
        () ->
            candidates.stream()
                .filter(file -> !file.searchKeys(getSource(file), keys, foundPositions))
                .toList(),
        damagedFiles -> {
          damagedFiles.forEach(fetcher::fetchFile);
          callback.accept(damagedFiles.isEmpty() ? Optional.of(foundPositions) : Optional.empty());
        });
  }

  /** Passes the content of a listed and intact file to {@code callback}, or else no bytes. */
  void readFile(String name, Consumer<byte[]> callback) {
    List<IntervalFile> listedFiles = getFiles();
    disk.submit(
        Disk.Queue.BACKGROUND,
        () ->
            listedFiles.stream()
                .filter(file -> file.getName().equals(name))
                .findFirst()
                .flatMap(file -> file.readContent(disk))
                .orElse(new byte[0]),
        callback);
  }

  private IntervalFile.Source getSource(IntervalFile file) {
    return unwrittenFiles.getOrDefault(file, file.createDiskSource(disk));
  }

  private void setFiles(List<IntervalFile> newFiles) {
    files.clear();
    files.addAll(newFiles);
    firstExpirySecond =
        files.stream().mapToLong(IntervalFile::endSecond).min().orElse(Long.MAX_VALUE);
    fetcher.setListedFiles(newFiles);
  }

  private void deleteOtherFiles(List<IntervalFile> retained) {
    Set<String> names = retained.stream().map(IntervalFile::getName).collect(Collectors.toSet());
    disk.listFiles().stream()
        .filter(name -> name.startsWith(IntervalFile.NAME_PREFIX) && !names.contains(name))
        .forEach(disk::delete);
  }

  private void scheduleScrub() {
    environment.schedule(SCRUB_INTERVAL_NANOS, this::scrubNextFile);
  }

  private void scrubNextFile() {
    if (files.isEmpty()) {
      scheduleScrub();
      return;
    }
    scrubPosition = (scrubPosition + 1) % files.size();
    IntervalFile file = files.get(scrubPosition);
    disk.submit(
        Disk.Queue.BACKGROUND,
        () -> file.readContent(disk).isPresent(),
        isIntact -> {
          if (isIntact) {
            fetcher.markIntact(file);
          } else {
            fetcher.fetchFile(file);
          }
          scheduleScrub();
        });
  }
}
