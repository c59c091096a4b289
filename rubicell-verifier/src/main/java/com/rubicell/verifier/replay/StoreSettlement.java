package com.rubicell.verifier.replay;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.Registry;
import com.rubicell.settlement.period.BatteryTotalsCsv;
import com.rubicell.settlement.period.Revision;
import com.rubicell.settlement.statement.JournalRange;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.bundle.BundleFile;
import com.rubicell.verifier.bundle.FileResolver;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.SealedFileReader;
import com.rubicell.verifier.replay.RevisionSchedule.PlannedRevision;
import com.rubicell.verifier.store.RangeSpool;
import com.rubicell.verifier.store.SyncingOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Settles sealed ranges in a settler's store, reading only what is new to each revision.
 *
 * <p>All state is in immutable files whose bytes are a function of the journals, so any step can be
 * repeated after a crash, or continued from another settler's files. The caller makes them durable.
 * One thread settles; {@link #listBundleFiles} may be called from any.
 */
public final class StoreSettlement {
  private static final String SCHEDULE_FILE = "schedule.state";
  private static final String CLOSING_INPUTS_FILE = "closing.state";
  private static final String TOTALS_FILE = "totals.state";
  private static final String BUNDLE_INDEX_FILE = "bundle.state";

  private final Path storeDirectory;
  private final SealedFileReader reader;
  private final JournalSource source;
  private List<Long> cachedRegistrySeals = List.of();
  private Registry cachedRegistry = new Registry();
  private long unsealedReplayNumber;
  private Optional<UnsealedReplay> unsealedReplay = Optional.empty();

  /** What the last prepared seal's {@link UnsealedReplay} summed, until that period is settled. */
  private final Map<Long, PeriodReplay.PartialTotals> partialTotalsByPeriod = new HashMap<>();

  /**
   * The files of a revision's bundle.
   *
   * @param firstSeal the first seal of the chain
   * @param inputPaths the files that later revisions need too
   * @param finalPaths the files that only this revision needs
   */
  private record BundleIndex(
      long firstSeal, long closingSeal, List<String> inputPaths, List<String> finalPaths) {}

  public StoreSettlement(Path storeDirectory, FileResolver resolver, int threadCount) {
    this.storeDirectory = storeDirectory;
    reader = new SealedFileReader(resolver);
    source = new JournalSource(reader, new WorkerPool(threadCount));
  }

  /**
   * Does part of the next seal's work with the entries in {@code spool}. Every completed seal must
   * have been prepared.
   *
   * @throws RuntimeException once for a seal whose entries cannot be replayed yet. That seal is
   *     then replayed from its files, which decides whether an entry is invalid.
   */
  public void replayUnsealedEntries(RangeSpool spool) throws IOException {
    long lastSeal = spool.getLastSealNumber();
    Optional<UnsealedReplay> replay = unsealedReplay;
    unsealedReplay = Optional.empty();
    if (unsealedReplayNumber != lastSeal + 1) {
      unsealedReplayNumber = lastSeal + 1;
      Optional<Seal> previousSeal =
          lastSeal == RevisionSchedule.NO_SEAL
              ? Optional.empty()
              : Optional.of(source.readSeal(lastSeal).seal());
      replay =
          Optional.of(
              new UnsealedReplay(
                  source,
                  spool,
                  previousSeal,
                  loadRegistry(readSchedule(lastSeal).registrySeals()).copy()));
    }
    if (replay.isPresent()) {
      replay.get().replayNewEntries();
    }
    unsealedReplay = replay;
  }

  /** Discards the work of {@link #replayUnsealedEntries}, before its spool is replaced. */
  public void discardUnsealedReplay() {
    unsealedReplay = Optional.empty();
    unsealedReplayNumber = RevisionSchedule.NO_SEAL;
  }

  /** Checks a seal whose range files are complete. The previous seal must have been prepared. */
  public PreparedSeal prepareSeal(long sealNumber) throws IOException {
    SealedRanges sealedRanges = source.readSeal(sealNumber);
    Optional<UnsealedReplay> replay =
        unsealedReplay.filter(started -> started.isPrefixOf(sealedRanges));
    unsealedReplay = Optional.empty();
    partialTotalsByPeriod.clear();
    DispatchReplay.Result dispatch =
        replay.isPresent()
            ? replay.get().finishDispatch(sealedRanges)
            : DispatchReplay.finishRange(
                source,
                sealedRanges,
                source
                    .getWorkers()
                    .startTask(
                        () -> DispatchReplay.startAfter(source, sealedRanges.previousSeal())),
                0);
    DispatchReplay.checkCarriedState(sealedRanges, dispatch);
    replay
        .flatMap(UnsealedReplay::findTotals)
        .ifPresent(
            totals -> partialTotalsByPeriod.put(sealedRanges.seal().firstClosedPeriod(), totals));
    RevisionSchedule schedule = readSchedule(sealNumber - 1).applySeal(sealedRanges, dispatch);
    replay
        .flatMap(UnsealedReplay::findCompleteRegistry)
        .ifPresent(registry -> cacheRegistry(schedule.registrySeals(), registry));
    CarriedInputs inputs = dispatch.closingInputs();
    var files = new ArrayList<String>();
    files.add(writeFile(SealFiles.getPath(sealNumber, CLOSING_INPUTS_FILE), inputs.encode()));
    files.add(
        writeFile(
            SealFiles.getCarriedStatePath(sealNumber),
            inputs.removeExpiredInputs(sealedRanges.seal().lastClosedPeriod()).encode()));
    files.add(
        writeRecord(
            SealFiles.getPath(sealNumber, SCHEDULE_FILE), RevisionSchedule.class, schedule));
    if (!dispatch.registryEntries().isEmpty()) {
      var bytes = new ByteArrayOutputStream();
      for (Entry entry : dispatch.registryEntries()) {
        bytes.writeBytes(entry.header().encode());
        bytes.writeBytes(entry.payload());
      }
      files.add(writeFile(SealFiles.getRegistryPath(sealNumber), bytes.toByteArray()));
    }
    List<Long> periods = schedule.dueRevisions().stream().map(PlannedRevision::period).toList();
    return new PreparedSeal(
        sealedRanges.header().timeMillis(),
        files,
        source.readHeaders(sealedRanges).get(JournalIds.DISPATCH),
        periods.stream().filter(sealedRanges::closesPeriod).toList(),
        periods.stream().filter(period -> !sealedRanges.closesPeriod(period)).toList());
  }

  /** Computes a revision that a prepared seal yields. The previous one must have been settled. */
  public SettledStatement settlePeriod(long sealNumber, long period) throws IOException {
    RevisionSchedule schedule = readSchedule(sealNumber);
    PlannedRevision planned = schedule.getDueRevision(period);
    Optional<Long> previousSeal =
        Optional.of(planned.previousSeal()).filter(number -> number != RevisionSchedule.NO_SEAL);
    BundleIndex previousIndex =
        previousSeal
            .map(number -> readBundleIndex(number, period))
            .orElseGet(() -> createInitialIndex(planned));
    CarriedInputs closingInputs =
        reader.decodeFile(
            SealFiles.getPath(previousIndex.closingSeal(), CLOSING_INPUTS_FILE),
            CarriedInputs::decode);
    SealedRanges sealedRanges = source.readSeal(sealNumber);
    List<SealedRanges> inputSeals = planned.inputSeals().stream().map(source::readSeal).toList();
    PeriodReplay.Result result =
        new PeriodReplay(source, period, closingInputs)
            .replayRevision(
                sealedRanges,
                inputSeals,
                loadRegistry(schedule.registrySeals()),
                previousSeal.map(
                    number ->
                        readRecord(
                            SealFiles.getRevisionPath(number, period, TOTALS_FILE),
                            PeriodReplay.SavedState.class)),
                Optional.ofNullable(partialTotalsByPeriod.remove(period)));

    SortedSet<String> inputPaths = new TreeSet<>(previousIndex.inputPaths());
    inputPaths.addAll(result.payloadPaths());
    inputSeals.forEach(inputSeal -> inputPaths.addAll(listHeaderPaths(inputSeal)));
    var finalPaths = new ArrayList<>(listHeaderPaths(sealedRanges));
    finalPaths.add(SealFiles.getCarriedStatePath(sealNumber));
    schedule.registrySeals().forEach(number -> finalPaths.add(SealFiles.getRegistryPath(number)));
    var index =
        new BundleIndex(
            previousIndex.firstSeal(),
            previousIndex.closingSeal(),
            List.copyOf(inputPaths),
            finalPaths);

    Revision revision = result.revision();
    String directory = SealFiles.getRevisionPath(sealNumber, period, "");
    return new SettledStatement(
        revision.statement(),
        revision.statementJson(),
        SettledStatement.createClaim(revision),
        List.of(
            writeFile(directory + Statement.FILE_NAME, revision.statementJson()),
            writeFile(directory + BatteryTotalsCsv.FILE_NAME, revision.batteriesCsv()),
            writeRecord(directory + TOTALS_FILE, PeriodReplay.SavedState.class, result.saveState()),
            writeRecord(directory + BUNDLE_INDEX_FILE, BundleIndex.class, index)));
  }

  /** Lists the bundle of a settled revision, without its attestation and checkpoint files. */
  public List<BundleFile> listBundleFiles(long sealNumber, long period) {
    BundleIndex index = readBundleIndex(sealNumber, period);
    SortedSet<String> paths = new TreeSet<>(index.inputPaths());
    paths.addAll(index.finalPaths());
    for (long number = index.firstSeal(); number <= sealNumber; number++) {
      paths.add(SealFiles.getSealPath(number));
    }
    var files = new ArrayList<BundleFile>();
    for (String fileName : List.of(Statement.FILE_NAME, BatteryTotalsCsv.FILE_NAME)) {
      files.add(new BundleFile(fileName, SealFiles.getRevisionPath(sealNumber, period, fileName)));
    }
    paths.forEach(path -> files.add(new BundleFile(path, path)));
    return files;
  }

  private static BundleIndex createInitialIndex(PlannedRevision revision) {
    long closingSeal = revision.inputSeals().getLast();
    var paths = new ArrayList<String>();
    paths.add(SealFiles.getPayloadsPath(closingSeal, JournalIds.DISPATCH, EntryHeader.NO_PERIOD));
    if (closingSeal > 1) {
      paths.add(SealFiles.getCarriedStatePath(closingSeal - 1));
    }
    long firstSeal = Math.max(1, revision.inputSeals().getFirst() - 1);
    return new BundleIndex(firstSeal, closingSeal, paths, List.of());
  }

  private static List<String> listHeaderPaths(SealedRanges sealedRanges) {
    var paths = new ArrayList<String>();
    for (JournalRange range : sealedRanges.ranges()) {
      if (range.countEntries() > 0) {
        paths.add(SealFiles.getHeadersPath(range.seal(), range.journal()));
      }
    }
    return paths;
  }

  private Registry loadRegistry(List<Long> registrySeals) {
    if (!registrySeals.equals(cachedRegistrySeals)) {
      cacheRegistry(
          registrySeals, new RegistryEntries(reader, registrySeals).advanceToIndex(Long.MAX_VALUE));
    }
    return cachedRegistry;
  }

  private void cacheRegistry(List<Long> registrySeals, Registry registry) {
    cachedRegistrySeals = registrySeals;
    cachedRegistry = registry;
  }

  private RevisionSchedule readSchedule(long sealNumber) {
    return sealNumber == RevisionSchedule.NO_SEAL
        ? RevisionSchedule.EMPTY
        : readRecord(SealFiles.getPath(sealNumber, SCHEDULE_FILE), RevisionSchedule.class);
  }

  private BundleIndex readBundleIndex(long sealNumber, long period) {
    return readRecord(
        SealFiles.getRevisionPath(sealNumber, period, BUNDLE_INDEX_FILE), BundleIndex.class);
  }

  private <T> T readRecord(String path, Class<T> type) {
    return reader.decodeFile(path, RecordCodec.of(type)::decode);
  }

  private <T> String writeRecord(String path, Class<T> type, T value) throws IOException {
    return writeFile(path, RecordCodec.of(type).encode(value));
  }

  /** Renames the file into place, because a repeated step may replace one that is being read. */
  private String writeFile(String path, byte[] bytes) throws IOException {
    Path file = storeDirectory.resolve(path);
    Path temporaryFile = storeDirectory.resolve(path + ".tmp");
    Files.createDirectories(file.getParent());
    try (var output =
        new SyncingOutputStream(
            FileChannel.open(temporaryFile, CREATE, TRUNCATE_EXISTING, WRITE))) {
      output.write(bytes);
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    return path;
  }
}
