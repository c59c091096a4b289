package com.rubicell.verifier.replay;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.rubicell.attestation.StatementClaim;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.Registry;
import com.rubicell.settlement.period.BatteryTotalsCsv;
import com.rubicell.settlement.period.Revision;
import com.rubicell.settlement.statement.CanonicalJson;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.settlement.statement.Statement.SealReference;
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
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Recomputes a bundle's statement, and each earlier revision of its period, from the journal
 * entries alone. Only the period and the last seal are taken from the published statement. Every
 * failure is a {@link VerificationException}.
 */
public final class BundleReplay {
  private final Path directory;
  private final SealedFileReader reader;
  private final JournalSource source;

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record StatementIdentity(String format, long period, SealReference seal) {
    static StatementIdentity parse(byte[] json) {
      StatementIdentity identity = CanonicalJson.decodeValue(json, StatementIdentity.class);
      if (identity == null || !Statement.FORMAT.equals(identity.format)) {
        throw new IllegalArgumentException(
            "format must be "
                + Statement.FORMAT
                + ", but was "
                + (identity == null ? null : identity.format));
      }
      if (identity.seal == null || identity.seal.number() < 1) {
        throw new IllegalArgumentException(
            "seal must have a positive number, but was " + identity.seal);
      }
      return identity;
    }
  }

  public BundleReplay(Path directory, int threadCount) {
    this.directory = directory;
    reader = new SealedFileReader(directory::resolve);
    source = new JournalSource(reader, new WorkerPool(threadCount));
  }

  /** Returns only if the statement and its battery totals are reproduced byte for byte. */
  public ReplayedBundle replayStatement() {
    StatementIdentity identity = reader.decodeFile(Statement.FILE_NAME, StatementIdentity::parse);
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
    Supplier<CarriedInputs> lastCarriedInputs =
        source.getWorkers().startTask(() -> source.readCarriedInputs(lastSeal.seal()));
    DispatchReplay.Result dispatch = DispatchReplay.replayRange(source, closingSeal);
    for (long earlySeal : dispatch.closingInputs().listEarlySeals(period)) {
      while (seals.getFirst().seal().number() > Math.max(1, earlySeal)) {
        prependSeal(seals);
      }
    }

    var claims = new ArrayList<StatementClaim>();
    PeriodReplay.Result result =
        replayRevisions(
            period,
            seals,
            dispatch.closingInputs(),
            registryEntries.get(),
            lastCarriedInputs.get().registryDigest(),
            claims);
    Revision revision = result.revision();
    StatementComparison.compareBatteryTotals(
        reader.readBytes(BatteryTotalsCsv.FILE_NAME), revision.batteriesCsv());
    StatementComparison.compareStatements(
        reader.readBytes(Statement.FILE_NAME), revision.statementJson());
    return new ReplayedBundle(
        revision.statement(),
        result.inputs(),
        claims,
        List.copyOf(seals),
        source.readHeaders(lastSeal).get(JournalIds.DISPATCH),
        dispatch.statementDigests());
  }

  /** Passes the entries without a period of the dispatch range that closed the period, in order. */
  public void readDispatchEntries(ReplayedBundle bundle, Consumer<Entry> consumer) {
    for (SealedRanges sealedRanges : bundle.seals()) {
      if (sealedRanges.closesPeriod(bundle.statement().period())) {
        for (PayloadChunk chunk :
            source.splitDispatchPayloads(sealedRanges, EntryHeader.NO_PERIOD)) {
          reader.readPayloads(
              chunk,
              (header, buffer) ->
                  consumer.accept(
                      new Entry(header, Arrays.copyOf(buffer, header.payloadLength()))));
        }
      }
    }
  }

  /** Passes the period's reading batches, duplicates included, each journal's in order. */
  public void readReadings(ReplayedBundle bundle, BiConsumer<EntryHeader, ReadingBatch> consumer) {
    Statement statement = bundle.statement();
    var batch = new ReadingBatch();
    for (SealedRanges sealedRanges : bundle.seals()) {
      if (sealedRanges.listsPeriod(statement.period())) {
        for (PayloadChunk chunk : source.splitReadingPayloads(sealedRanges, statement.period())) {
          reader.readPayloads(
              chunk,
              (header, buffer) -> {
                batch.decode(buffer, 0, header.payloadLength(), statement.periodSeconds());
                consumer.accept(header, batch);
              });
        }
      }
    }
  }

  private void prependSeal(Deque<SealedRanges> seals) {
    seals.addFirst(source.readSeal(seals.getFirst().seal().number() - 1));
  }

  /** Adds the claim of each revision to {@code claims}, and returns the last revision. */
  private PeriodReplay.Result replayRevisions(
      long period,
      Deque<SealedRanges> seals,
      CarriedInputs closingInputs,
      RegistryEntries registryEntries,
      Digest lastRegistryDigest,
      List<StatementClaim> claims) {
    long lastSealNumber = seals.getLast().seal().number();
    var replay = new PeriodReplay(source, period, closingInputs);
    var inputSeals = new ArrayList<SealedRanges>();
    Optional<PeriodReplay.SavedState> previous = Optional.empty();
    for (SealedRanges sealedRanges : seals) {
      long number = sealedRanges.seal().number();
      boolean isClosing = sealedRanges.closesPeriod(period);
      if (isClosing || sealedRanges.listsPeriod(period)) {
        inputSeals.add(sealedRanges);
      }
      boolean isCorrecting =
          previous.isPresent()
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
      PeriodReplay.Result result =
          replay.replayRevision(sealedRanges, inputSeals, registry, previous);
      claims.add(SettledStatement.createClaim(result.revision()));
      if (number == lastSealNumber) {
        return result;
      }
      previous = Optional.of(result.saveState());
      inputSeals.clear();
    }
    throw new VerificationException(
        Statement.FILE_NAME, "seal " + lastSealNumber + " yields no revision of period " + period);
  }

  private RegistryEntries readRegistry(SealedRanges closingSeal) {
    var entries = new RegistryEntries(reader, listRegistrySeals());
    entries.advanceToIndex(closingSeal.ranges().get(JournalIds.DISPATCH).lastIndex());
    return entries;
  }

  private List<Long> listRegistrySeals() {
    try (Stream<Path> sealDirectories = Files.list(directory.resolve(SealFiles.DIRECTORY))) {
      return sealDirectories
          .map(path -> path.getFileName().toString())
          .filter(name -> name.matches("[1-9][0-9]{0,17}"))
          .map(Long::valueOf)
          .filter(number -> Files.exists(directory.resolve(SealFiles.getRegistryPath(number))))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new VerificationException(SealFiles.DIRECTORY, "cannot be listed: " + e, e);
    }
  }
}
