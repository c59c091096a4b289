package com.rubicell.verifier.replay;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.Registry;
import com.rubicell.settlement.period.MeterCorrections;
import com.rubicell.settlement.period.PeriodInputs;
import com.rubicell.settlement.period.Revision;
import com.rubicell.settlement.statement.JournalRange;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.verifier.bundle.PayloadChunk;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.SealedFileReader;
import com.rubicell.verifier.bundle.VerificationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recomputes a bundle's statement, and each earlier revision of its period, from the journal
 * entries alone. Only the period and the last seal are taken from the published statement. Every
 * failure is a {@link VerificationException}.
 */
public final class BundleReplay {
  private final Path directory;
  private final SealedFileReader reader;
  private final JournalSource source;
  private final RegistryCache registryCache;

  private final RevisionCache revisionCache;
  private @Nullable NavigableSet<Long> chainSeals;

  public BundleReplay(Path directory, int threadCount) {
    this(directory, threadCount, new RegistryCache());
  }

  public BundleReplay(Path directory, int threadCount, RegistryCache registryCache) {
    this(directory, threadCount, registryCache, new RevisionCache());
  }

  public BundleReplay(
      Path directory, int threadCount, RegistryCache registryCache, RevisionCache revisionCache) {
    this.registryCache = registryCache;
    this.revisionCache = revisionCache;
    this.directory = directory;
    reader = new SealedFileReader(directory::resolve);
    source =
        new JournalSource(
            reader, new WorkerPool(threadCount), new SealEntries(reader, this::findChainSeal));
  }

  /** Returns only if the statement and its battery totals are reproduced byte for byte. */
  public ReplayedBundle replayStatement() {
    return replayStatement(_ -> {});
  }

  /** Also passes the result's dispatch headers to {@code headersListener}, before the replay. */
  public ReplayedBundle replayStatement(Consumer<List<EntryHeader>> headersListener) {
    StatementIdentity identity = StatementIdentity.readIdentity(reader);
    long period = identity.period();
    SealedRanges lastSeal = source.readSeal(identity.seal().number());
    lastSeal.checkEntryHash(identity.seal().hash(), Statement.FILE_NAME);
    Deque<SealedRanges> seals = new ArrayDeque<>(List.of(lastSeal));
    while (period < seals.getFirst().seal().firstClosedPeriod()
        && seals.getFirst().seal().number() > 1) {
      prependSeal(seals);
    }
    SealedRanges closingSeal = seals.getFirst();
    if (!closingSeal.closesPeriod(period)) {
      throw new VerificationException(
          Statement.FILE_NAME,
          "no seal up to " + lastSeal.seal().number() + " closes period " + period);
    }
    Supplier<RegistryEntries> registryEntries =
        source.getWorkers().startTask(() -> readRegistry(closingSeal));
    Supplier<Digest> lastRegistryDigest =
        source
            .getWorkers()
            .startTask(() -> source.readCarriedInputs(lastSeal.seal()).registryDigest());
    Optional<RevisionCache.Verified> verified =
        revisionCache.takeRevision(directory, period, seals);
    Supplier<DispatchReplay.Result> closingReplay =
        verified.isPresent() ? verified.get()::dispatch : startClosingReplay(closingSeal);
    List<EntryHeader> dispatchHeaders = source.readHeaders(lastSeal).get(JournalIds.DISPATCH);
    headersListener.accept(dispatchHeaders);
    DispatchReplay.Result dispatch = closingReplay.get();
    Supplier<Digest> carriedStateCheck =
        source
            .getWorkers()
            .startTask(() -> DispatchReplay.checkCarriedState(closingSeal, dispatch));
    RevisionCache.Progress progress =
        verified.isPresent() ? verified.get().progress() : new RevisionCache.Progress();
    PeriodReplay.Result result;
    try {
      prependEarlySeals(seals, dispatch.closingInputs().listEarlySeals(period));
      result =
          replayRevisions(
              period,
              seals,
              dispatch.closingInputs(),
              registryEntries.get(),
              lastRegistryDigest.get(),
              progress);
    } finally {
      // A false carried state replaces the errors that follow from it.
      var _ = carriedStateCheck.get();
    }
    Revision revision = result.revision();
    StatementComparison.compareFiles(reader, revision);
    revisionCache.putRevision(new RevisionCache.Verified(directory, dispatch, progress));
    return new ReplayedBundle(
        revision.statement(),
        result.inputs(),
        progress.copyClaims(),
        progress.copyRegionTotals(),
        List.copyOf(seals),
        dispatchHeaders,
        dispatch.statementDigests(),
        RulesetChange.findChange(
            result.inputs().interval(),
            registryEntries.get().getRegistry(),
            dispatch.closingInputs()));
  }

  /** Returns the registry at the bundle's seal, which must be {@code seal}, without a replay. */
  public Registry readSealedRegistry(Statement.SealReference seal) {
    SealedRanges sealedRanges = source.readSeal(seal.number());
    sealedRanges.checkEntryHash(seal.hash(), Statement.FILE_NAME);
    RegistryEntries entries = readRegistry(sealedRanges);
    entries.checkDigest(source.readCarriedInputs(sealedRanges.seal()).registryDigest());
    return entries.getRegistry();
  }

  /** Returns the inputs of a bundle that this instance has replayed, with other corrections. */
  SettledInputs createInputs(ReplayedBundle bundle, List<MeterCorrection> corrections) {
    PeriodInputs inputs = bundle.inputs().withCorrections(corrections);
    List<JournalRange> ranges = bundle.statement().ranges();
    return new SettledInputs(
        source,
        inputs,
        ranges,
        () ->
            new ReadingSummer(source, inputs)
                .sumReadings(ranges, MeterCorrections.NONE)
                .finishRevision(inputs.fleet().getBatteryCount()));
  }

  /** Passes the entries without a period of the dispatch range that closed the period, in order. */
  public void readDispatchEntries(ReplayedBundle bundle, Consumer<Entry> consumer) {
    for (SealedRanges sealedRanges : bundle.seals()) {
      if (sealedRanges.closesPeriod(bundle.statement().period())) {
        for (PayloadChunk chunk :
            source.splitPayloads(sealedRanges, JournalIds.DISPATCH, EntryHeader.NO_PERIOD, 0)) {
          reader.readPayloads(
              chunk,
              (header, buffer) ->
                  consumer.accept(
                      new Entry(header, Arrays.copyOf(buffer, header.payloadLength()))));
        }
      }
    }
  }

  /**
   * Applies {@code selector} to the period's reading batches of the selected shards in parallel,
   * duplicates included, and passes what it selects to {@code consumer} on the calling thread, each
   * journal's in order.
   */
  public <T> void selectReadings(
      ReplayedBundle bundle,
      IntPredicate shardFilter,
      BiFunction<EntryHeader, ReadingBatch, List<T>> selector,
      Consumer<T> consumer) {
    Statement statement = bundle.statement();
    var chunks = new ArrayList<PayloadChunk>();
    for (SealedRanges sealedRanges : bundle.seals()) {
      if (sealedRanges.listsPeriod(statement.period())) {
        for (int shard = 0; JournalIds.forShard(shard) < sealedRanges.ranges().size(); shard++) {
          if (shardFilter.test(shard)) {
            chunks.addAll(
                source.splitPayloads(
                    sealedRanges, JournalIds.forShard(shard), statement.period(), 0));
          }
        }
      }
    }
    WorkerPool workers = source.getWorkers();
    workers.streamInParallel(
        chunks,
        2 * workers.threadCount(),
        chunk -> {
          var batch = new ReadingBatch();
          var selected = new ArrayList<T>();
          reader.readPayloads(
              chunk,
              (header, buffer) -> {
                batch.decode(buffer, 0, header.payloadLength(), statement.periodSeconds());
                selected.addAll(selector.apply(header, batch));
              });
          return selected;
        },
        selected -> selected.forEach(consumer));
  }

  /**
   * Passes the reading batches whose headers {@code filter} accepts, by seal, journal and index.
   */
  public void readReadings(
      ReplayedBundle bundle,
      Predicate<EntryHeader> filter,
      BiConsumer<EntryHeader, ReadingBatch> consumer) {
    Statement statement = bundle.statement();
    var batch = new ReadingBatch();
    for (SealedRanges sealedRanges : bundle.seals()) {
      if (sealedRanges.listsPeriod(statement.period())) {
        for (PayloadChunk chunk : source.splitReadingPayloads(sealedRanges, statement.period())) {
          if (chunk.headers().stream().anyMatch(filter)) {
            reader.readPayloads(
                chunk,
                (header, buffer) -> {
                  if (filter.test(header)) {
                    batch.decode(buffer, 0, header.payloadLength(), statement.periodSeconds());
                    consumer.accept(header, batch);
                  }
                });
          }
        }
      }
    }
  }

  /**
   * Reads the carried state in the background, and applies the range when the result is requested.
   */
  private Supplier<DispatchReplay.Result> startClosingReplay(SealedRanges closingSeal) {
    Supplier<DispatchReplay> replay =
        source
            .getWorkers()
            .startTask(() -> DispatchReplay.startAfter(source, closingSeal.previousSeal()));
    return () -> DispatchReplay.finishRange(source, closingSeal, replay, 0);
  }

  private void prependEarlySeals(Deque<SealedRanges> seals, List<Long> earlySeals) {
    for (long earlySeal : earlySeals) {
      while (seals.getFirst().seal().number() > Math.max(1, earlySeal)) {
        prependSeal(seals);
      }
    }
  }

  private void prependSeal(Deque<SealedRanges> seals) {
    seals.addFirst(source.readSeal(seals.getFirst().seal().number() - 1));
  }

  /** Adds the revisions that {@code progress} lacks, and returns the last one. */
  private PeriodReplay.Result replayRevisions(
      long period,
      Deque<SealedRanges> seals,
      CarriedInputs closingInputs,
      RegistryEntries registryEntries,
      Digest lastRegistryDigest,
      RevisionCache.Progress progress) {
    long lastSealNumber = seals.getLast().seal().number();
    var replay = new PeriodReplay(source, period, closingInputs);
    var inputSeals = new ArrayList<SealedRanges>();
    for (SealedRanges sealedRanges : seals) {
      long number = sealedRanges.seal().number();
      boolean isClosing = sealedRanges.closesPeriod(period);
      if (isClosing || sealedRanges.listsPeriod(period)) {
        inputSeals.add(sealedRanges);
      }
      boolean isCorrecting =
          period < sealedRanges.seal().firstClosedPeriod()
              && !inputSeals.isEmpty()
              && sealedRanges.revisesPeriod(period, closingInputs.periodSeconds());
      if (!isClosing && !isCorrecting) {
        continue;
      }
      Registry registry =
          registryEntries.advanceToIndex(
              sealedRanges.ranges().get(JournalIds.DISPATCH).lastIndex());
      if (isClosing) {
        registryEntries.checkDigest(closingInputs.registryDigest());
        registryEntries.closePeriod(period);
      }
      if (number == lastSealNumber) {
        registryEntries.checkDigest(lastRegistryDigest);
      }
      if (!progress.includesSeal(number)) {
        PeriodReplay.Result result =
            replay.replayRevision(
                sealedRanges, inputSeals, registry, progress.findPrevious(), Optional.empty());
        progress.addRevision(result);
        if (number == lastSealNumber) {
          return result;
        }
      }
      inputSeals.clear();
    }
    throw new VerificationException(
        Statement.FILE_NAME, "seal " + lastSealNumber + " yields no revision of period " + period);
  }

  private RegistryEntries readRegistry(SealedRanges closingSeal) {
    var entries = new RegistryEntries(reader, listSealsWithFile(SealFiles::getRegistryPath));
    try {
      entries.startAtIndex(
          closingSeal.ranges().get(JournalIds.DISPATCH).lastIndex(), registryCache);
    } catch (IllegalArgumentException e) {
      throw closingSeal.createError(String.valueOf(e.getMessage()));
    }
    return entries;
  }

  private Optional<Long> findChainSeal(long sealNumber) {
    if (Files.exists(directory.resolve(SealFiles.getSealPath(sealNumber)))) {
      return Optional.empty();
    }
    if (chainSeals == null) {
      chainSeals = new TreeSet<>(listSealsWithFile(SealFiles::getChainPath));
    }
    return Optional.ofNullable(chainSeals.ceiling(sealNumber));
  }

  private List<Long> listSealsWithFile(LongFunction<String> pathOfSeal) {
    try (Stream<Path> sealDirectories = Files.list(directory.resolve(SealFiles.DIRECTORY))) {
      return sealDirectories
          .map(path -> path.getFileName().toString())
          .filter(name -> name.matches("[1-9][0-9]{0,17}"))
          .map(Long::valueOf)
          .filter(number -> Files.exists(directory.resolve(pathOfSeal.apply(number))))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new VerificationException(SealFiles.DIRECTORY, "cannot be listed: " + e, e);
    }
  }
}
