package com.rubicell.verifier.replay;

import com.rubicell.journal.Entry;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.column.IntColumn;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.statement.BundleListing.FileReference;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.Registry;
import com.rubicell.settlement.period.BatteryTotalsCsv;
import com.rubicell.settlement.period.PeriodInputs;
import com.rubicell.settlement.period.Revision;
import com.rubicell.settlement.statement.CanonicalJson;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.bundle.FileResolver;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.SealedFileReader;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.RevisionSchedule.PlannedRevision;
import com.rubicell.verifier.replay.StoredRevision.ReadingsFile;
import com.rubicell.verifier.store.RangeSpool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
 * One thread settles; the methods that list files may be called from any.
 */
public final class StoreSettlement {
  /** The rows of {@code batteries.csv} that a correction added or changed. */
  public static final String CHANGED_ROWS_FILE = "changed-batteries.csv";

  /**
   * A JSON array of a revision's {@link Statement.RegionTotals}, so that an invoice needs no whole
   * statement.
   */
  public static final String REGION_TOTALS_FILE = "regions.json";

  static final String SCHEDULE_FILE = "schedule.state";
  private static final String CLOSING_INPUTS_FILE = "closing.state";
  private static final String TOTALS_FILE = "totals.state";

  private final StoreWriter writer;
  private final SealedFileReader reader;
  private final JournalSource source;
  private List<Long> cachedRegistrySeals = List.of();
  private Registry cachedRegistry = new Registry();
  private long unsealedReplayNumber;
  private Optional<UnsealedReplay> unsealedReplay = Optional.empty();

  /** What the last prepared seal's {@link UnsealedReplay} summed, until that period is settled. */
  private final Map<Long, PeriodReplay.PartialTotals> partialTotalsByPeriod = new HashMap<>();

  /** A computed revision, with what is stored of the previous one. */
  record Computation(
      SealedRanges seal,
      RevisionSchedule schedule,
      PlannedRevision planned,
      Optional<RevisionHistory> history,
      PeriodReplay.Result result) {}

  public StoreSettlement(Path storeDirectory, FileResolver resolver, int threadCount) {
    writer = new StoreWriter(storeDirectory, resolver);
    reader = new SealedFileReader(resolver);
    source =
        new JournalSource(
            reader, new WorkerPool(threadCount), new SealEntries(reader, _ -> Optional.empty()));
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
    RevisionSchedule previous = readSchedule(sealNumber - 1);
    RevisionSchedule schedule =
        previous.applySeal(
            sealedRanges,
            dispatch,
            writer.writeRegistry(sealNumber, previous.registrySeals(), dispatch.registryEntries()));
    replay
        .flatMap(UnsealedReplay::findCompleteRegistry)
        .ifPresent(registry -> cacheRegistry(schedule.registrySeals(), registry));
    CarriedInputs inputs = dispatch.closingInputs();
    var files = new ArrayList<String>();
    files.add(
        writer.writeFile(SealFiles.getPath(sealNumber, CLOSING_INPUTS_FILE), inputs.encode()));
    files.add(
        writer.writeFile(
            SealFiles.getCarriedStatePath(sealNumber),
            inputs.removeExpiredInputs(sealedRanges.seal().lastClosedPeriod()).encode()));
    files.add(writer.writeFile(SealFiles.getPath(sealNumber, SCHEDULE_FILE), schedule.encode()));
    if (schedule.registrySeals().contains(sealNumber)) {
      files.add(SealFiles.getRegistryPath(sealNumber));
    }
    if (SealChains.findLastChainSeal(sealNumber) == sealNumber) {
      files.add(writeChain(sealNumber, schedule.firstChainedSeal()));
    }
    List<Long> periods = schedule.dueRevisions().stream().map(PlannedRevision::period).toList();
    return new PreparedSeal(
        sealedRanges.header().timeMillis(),
        files,
        source.readHeaders(sealedRanges).get(JournalIds.DISPATCH),
        periods.stream().filter(sealedRanges::closesPeriod).toList(),
        periods.stream().filter(period -> !sealedRanges.closesPeriod(period)).toList());
  }

  /**
   * Computes and stores a revision that a prepared seal yields. The previous one must have been
   * settled.
   *
   * <p>A correction is stored whole only once the late readings since the last whole revision are
   * as large as it is. That bounds both its stored size and the work of {@link #reproduceRevision}.
   */
  public SettledStatement settlePeriod(long sealNumber, long period) throws IOException {
    Computation computation = computeRevision(sealNumber, period);
    PeriodReplay.Result result = computation.result();
    Revision revision = result.revision();
    StoredRevision stored = describeRevision(computation, /* forcesWhole= */ false);
    String directory = SealFiles.getRevisionPath(sealNumber, period, "");
    var files = new ArrayList<String>();
    if (stored instanceof StoredRevision.Whole) {
      files.add(writer.writeFile(directory + Statement.FILE_NAME, revision.statementJson()));
      files.add(writer.writeFile(directory + BatteryTotalsCsv.FILE_NAME, revision.batteriesCsv()));
      files.add(
          writer.writeFile(
              directory + TOTALS_FILE,
              RecordCodec.of(PeriodReplay.SavedState.class).encode(result.saveState())));
    }
    if (computation.history().isPresent()) {
      files.add(
          writer.writeFile(
              directory + CHANGED_ROWS_FILE,
              BatteryTotalsCsv.encodeChangedRows(
                  result.inputs().fleet(),
                  result.batteryTotals(),
                  result.additions().previousTotals())));
    }
    files.add(
        writer.writeFile(
            directory + REGION_TOTALS_FILE,
            CanonicalJson.encodeValue(revision.createSummary().regions())));
    files.add(writer.writeFile(directory + RevisionHistory.FILE_NAME, stored.encode()));
    return new SettledStatement(
        revision.statement(),
        revision.statementJson(),
        SettledStatement.createClaim(revision),
        files);
  }

  public Version1Files openVersion1Files() {
    return new Version1Files(this, source, writer);
  }

  /** Computes a settled revision again, and writes nothing. */
  public Revision reproduceRevision(long sealNumber, long period) {
    return computeRevision(sealNumber, period).result().revision();
  }

  /** Lists the files under {@code seals/} in the bundle of a settled revision. */
  public List<String> listJournalPaths(long sealNumber, long period) {
    return List.copyOf(
        RevisionHistory.readHistory(reader, sealNumber, period).listBundlePaths(sealNumber));
  }

  /**
   * Describes the files of a settled revision that are not stored, and come from {@link
   * #reproduceRevision}.
   */
  public List<FileReference> listReproducedFiles(long sealNumber, long period) {
    return RevisionHistory.readRevision(reader, sealNumber, period)
            instanceof StoredRevision.Incremental correction
        ? correction.reproducedFiles()
        : List.of();
  }

  /** Writes the bundle of a settled revision, without its attestation and checkpoint files. */
  public void writeBundleFiles(long sealNumber, long period, Path bundleDirectory)
      throws IOException {
    for (String path : listJournalPaths(sealNumber, period)) {
      Files.createDirectories(bundleDirectory.resolve(path).getParent());
      Files.copy(writer.resolver().resolveFile(path), bundleDirectory.resolve(path));
    }
    if (listReproducedFiles(sealNumber, period).isEmpty()) {
      for (String name : List.of(Statement.FILE_NAME, BatteryTotalsCsv.FILE_NAME)) {
        Files.copy(
            writer.resolver().resolveFile(SealFiles.getRevisionPath(sealNumber, period, name)),
            bundleDirectory.resolve(name));
      }
    } else {
      for (var file : reproduceRevision(sealNumber, period).getContentByFileName().entrySet()) {
        Files.write(bundleDirectory.resolve(file.getKey()), file.getValue());
      }
    }
  }

  /** Lists the files of any age that the seals after {@code sealNumber} and their bundles need. */
  public List<String> listRequiredFiles(long sealNumber) {
    RevisionSchedule schedule = readSchedule(sealNumber);
    var paths = new ArrayList<String>();
    schedule.registrySeals().forEach(number -> paths.add(SealFiles.getRegistryPath(number)));
    SealChains.findOpenChain(sealNumber, schedule.firstChainedSeal()).ifPresent(paths::add);
    for (long number = Math.max(1, SealChains.findLastChainSeal(sealNumber));
        number <= sealNumber;
        number++) {
      paths.add(SealFiles.getSealPath(number));
    }
    return paths;
  }

  private String writeChain(long sealNumber, long firstChainedSeal) throws IOException {
    var entries = new ArrayList<Entry>();
    for (long number = sealNumber - SealChains.INTERVAL + 1; number <= sealNumber; number++) {
      SealedRanges sealedRanges = source.readSeal(number);
      entries.add(new Entry(sealedRanges.header(), sealedRanges.seal().encode()));
    }
    return writer.writeEntries(
        SealFiles.getChainPath(sealNumber),
        SealChains.findOpenChain(sealNumber - 1, firstChainedSeal).stream().toList(),
        entries);
  }

  Computation computeRevision(long sealNumber, long period) {
    RevisionSchedule schedule = readSchedule(sealNumber);
    PlannedRevision planned = schedule.getDueRevision(period);
    Optional<RevisionHistory> history =
        planned.previousSeal() == RevisionSchedule.NO_SEAL
            ? Optional.empty()
            : Optional.of(RevisionHistory.readHistory(reader, planned.previousSeal(), period));
    Optional<PeriodReplay.Previous> previous =
        history.map(
            stored -> stored.restoreRevision(readSavedState(stored.baseSeal(), period), reader));
    long closingSeal = history.map(stored -> stored.base().closingSeal()).orElse(sealNumber);
    CarriedInputs closingInputs = readClosingInputs(closingSeal);
    SealedRanges sealedRanges = source.readSeal(sealNumber);
    PeriodReplay.Result result =
        new PeriodReplay(source, period, closingInputs)
            .replayRevision(
                sealedRanges,
                planned.inputSeals().stream().map(source::readSeal).toList(),
                loadRegistry(schedule.registrySeals()),
                previous,
                Optional.ofNullable(partialTotalsByPeriod.remove(period)));
    return new Computation(sealedRanges, schedule, planned, history, result);
  }

  /** Returns the latest revision of each period that is closed at a prepared seal. */
  public LatestRevisions readLatestRevisions(long sealNumber) {
    int[] seals = IntColumn.decode(readSchedule(sealNumber).latestSealColumn());
    long endPeriod = source.readSeal(sealNumber).seal().lastClosedPeriod() + 1;
    return new LatestRevisions(sealNumber, endPeriod - seals.length, seals);
  }

  /** Returns the inputs of a settled revision, without reading its readings. */
  SettledInputs readInputs(long sealNumber, long period) {
    RevisionHistory history = RevisionHistory.readHistory(reader, sealNumber, period);
    PeriodReplay.Previous revision =
        history.restoreRevision(readSavedState(history.baseSeal(), period), reader);
    PeriodInputs inputs =
        new PeriodReplay(source, period, readClosingInputs(history.base().closingSeal()))
            .createInputs(
                loadRegistry(readSchedule(sealNumber).registrySeals()), revision.marketEntries());
    return new SettledInputs(
        source,
        inputs,
        revision.summary().ranges(),
        () ->
            revision
                .totalsFactory()
                .apply(inputs)
                .finishRevision(inputs.fleet().getBatteryCount()));
  }

  private CarriedInputs readClosingInputs(long closingSeal) {
    return reader.decodeStateFile(
        SealFiles.getPath(closingSeal, CLOSING_INPUTS_FILE), CarriedInputs::decode);
  }

  /** The saved state only spares a replay, so a lost one is computed from the journals again. */
  private PeriodReplay.SavedState readSavedState(long sealNumber, long period) {
    try {
      return reader.decodeStateFile(
          SealFiles.getRevisionPath(sealNumber, period, TOTALS_FILE),
          RecordCodec.of(PeriodReplay.SavedState.class)::decode);
    } catch (VerificationException _) {
      return computeRevision(sealNumber, period).result().saveState();
    }
  }

  static StoredRevision describeRevision(Computation computation, boolean forcesWhole) {
    long sealNumber = computation.seal().seal().number();
    RevisionSchedule schedule = computation.schedule();
    Revision revision = computation.result().revision();
    PeriodReplay.Additions additions = computation.result().additions();
    var finalPaths = new ArrayList<>(computation.seal().listHeaderPaths());
    finalPaths.add(SealFiles.getCarriedStatePath(sealNumber));
    schedule.registrySeals().forEach(number -> finalPaths.add(SealFiles.getRegistryPath(number)));
    SortedSet<String> inputPaths = new TreeSet<>(additions.inputPaths());
    if (computation.history().isEmpty()) {
      inputPaths.addAll(PeriodReplay.listClosingPaths(sealNumber));
      long firstSeal = Math.max(1, computation.planned().inputSeals().getFirst() - 1);
      return new StoredRevision.Whole(
          firstSeal, sealNumber, List.copyOf(inputPaths), finalPaths, schedule.firstChainedSeal());
    }

    RevisionHistory history = computation.history().get();
    List<ReadingsFile> newReadings = ReadingsFile.describeChunks(additions.readings());
    if (forcesWhole
        || additions.isSummedAgain()
        || ReadingsFile.sumBytes(history.listLateReadings()) + ReadingsFile.sumBytes(newReadings)
            >= (long) revision.statementJson().length + revision.batteriesCsv().length) {
      inputPaths.addAll(history.listInputPaths());
      return new StoredRevision.Whole(
          history.base().firstSeal(),
          history.base().closingSeal(),
          List.copyOf(inputPaths),
          finalPaths,
          schedule.firstChainedSeal());
    }
    Revision.Summary summary = revision.createSummary();
    String directory = SealFiles.getRevisionPath(sealNumber, computation.planned().period(), "");
    return new StoredRevision.Incremental(
        computation.planned().previousSeal(),
        additions.inputPaths(),
        finalPaths,
        schedule.firstChainedSeal(),
        new Revision.Summary(
            summary.revision(), summary.digest(), additions.ranges(), summary.regions()),
        computation.result().inputs().fleet().getBatteryCount(),
        additions.marketEntries(),
        newReadings,
        List.of(
            new FileReference(
                Statement.FILE_NAME,
                directory + Statement.FILE_NAME,
                revision.statementJson().length,
                revision.statementDigest().toHex()),
            new FileReference(
                BatteryTotalsCsv.FILE_NAME,
                directory + BatteryTotalsCsv.FILE_NAME,
                revision.batteriesCsv().length,
                revision.statement().batteriesCsvDigest().toHex())));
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

  RevisionSchedule readSchedule(long sealNumber) {
    return sealNumber == RevisionSchedule.NO_SEAL
        ? RevisionSchedule.EMPTY
        : reader.decodeStateFile(
            SealFiles.getPath(sealNumber, SCHEDULE_FILE),
            bytes -> RevisionSchedule.decode(bytes, sealNumber));
  }
}
