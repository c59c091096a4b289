package com.rubicell.verifier.replay;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.model.dispatch.StatementDigest;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.CarriedInput;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settlement.CarriedState;
import com.rubicell.settlement.Registry;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.verifier.bundle.PayloadChunk;
import com.rubicell.verifier.bundle.SealedFileReader;
import com.rubicell.verifier.bundle.VerificationException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Replays one seal's dispatch range: checks each instruction against its setpoints, and recomputes
 * the carried state that the seal claims.
 */
final class DispatchReplay {
  private static final byte[] NO_BYTES = new byte[0];

  private final Optional<Seal> previousSeal;
  private final CarriedState state;
  private final List<CarriedInput> inputs;
  private final List<Entry> registryEntries = new ArrayList<>();
  private final List<StatementDigest> statementDigests = new ArrayList<>();
  private final List<Digest> sealHashes = new ArrayList<>();
  private int periodSeconds;
  private long firstOpenPeriod;

  /**
   * What the range contributes to settlement.
   *
   * @param closingInputs the state at the cut, including the inputs that expire with this seal
   */
  record Result(
      CarriedInputs closingInputs,
      List<Entry> registryEntries,
      List<StatementDigest> statementDigests) {}

  /** An entry that settlement needs. An instruction's payload bytes are not kept. */
  private record DecodedEntry(Entry entry, DispatchEntry payload) {}

  private DispatchReplay(Optional<Seal> previousSeal, CarriedInputs carried) {
    this.previousSeal = previousSeal;
    state = new CarriedState(carried);
    inputs = new ArrayList<>(carried.inputs());
    periodSeconds = carried.periodSeconds();
    firstOpenPeriod = previousSeal.map(seal -> seal.lastClosedPeriod() + 1).orElse(0L);
  }

  static DispatchReplay startAfter(JournalSource source, Optional<Seal> previousSeal) {
    return new DispatchReplay(
        previousSeal, previousSeal.map(source::readCarriedInputs).orElse(CarriedInputs.EMPTY));
  }

  /**
   * Applies the entries above {@code afterIndex} to {@code replay}, and checks the seal. The caller
   * must also call {@link #checkCarriedState}.
   */
  static Result finishRange(
      JournalSource source,
      SealedRanges sealedRanges,
      Supplier<DispatchReplay> replay,
      long afterIndex) {
    List<PayloadChunk> chunks =
        source.splitPayloads(sealedRanges, JournalIds.DISPATCH, EntryHeader.NO_PERIOD, afterIndex);
    source
        .getWorkers()
        .streamInParallel(
            chunks,
            chunks.size(),
            chunk -> decodeChunk(source.getReader(), chunk),
            entries -> replay.get().applyEntries(chunks.getFirst().path(), entries));
    replay.get().checkSeal(sealedRanges);
    return replay.get().getResult();
  }

  void applyChunk(SealedFileReader reader, PayloadChunk chunk) {
    applyEntries(chunk.path(), decodeChunk(reader, chunk));
  }

  List<Entry> getRegistryEntries() {
    return registryEntries;
  }

  /** Returns a view that is valid until the next entry is applied. */
  Result getResult() {
    return new Result(state.attachInputs(inputs), registryEntries, statementDigests);
  }

  /** Returns the first period that the range's seal closes, or empty before the genesis entry. */
  Optional<PeriodInterval> findOpenPeriod() {
    return periodSeconds == 0
        ? Optional.empty()
        : Optional.of(new PeriodInterval(firstOpenPeriod, periodSeconds));
  }

  private void applyEntries(String path, List<DecodedEntry> entries) {
    for (DecodedEntry decoded : entries) {
      try {
        applyEntry(decoded.entry(), decoded.payload());
      } catch (IllegalArgumentException | ArithmeticException e) {
        String entryName = SealedFileReader.describeEntry(decoded.entry().header());
        throw new VerificationException(path, entryName + ": " + e.getMessage(), e);
      }
    }
  }

  private static List<DecodedEntry> decodeChunk(SealedFileReader reader, PayloadChunk chunk) {
    var entries = new ArrayList<DecodedEntry>();
    reader.readPayloads(
        chunk,
        (header, buffer) -> {
          ByteBuffer payload = ByteBuffer.wrap(buffer, 0, header.payloadLength());
          if (DispatchEntryType.INSTRUCTION.matchesHeaderType(header.type())) {
            DispatchEntry entry =
                DispatchEntryType.findByNumber(header.type()).orElseThrow().decodePayload(payload);
            entries.add(
                new DecodedEntry(new Entry(header, NO_BYTES), checkAndDropSetpoints(entry)));
          } else if (CarriedState.isAffectedBy(header.type())
              || header.type() == DispatchEntryType.STATEMENT_DIGEST.getNumber()) {
            var entry = new Entry(header, Arrays.copyOf(buffer, header.payloadLength()));
            entries.add(new DecodedEntry(entry, DispatchEntry.decode(entry).orElseThrow()));
          }
        });
    return entries;
  }

  /** Setpoints are most of a range's bytes, and nothing needs them once their sums are checked. */
  private static DispatchEntry checkAndDropSetpoints(DispatchEntry entry) {
    return switch (entry) {
      case Instruction instruction -> checkInstructionSums(instruction);
      case SpanInstruction span ->
          new SpanInstruction(
              checkInstructionSums(span.instruction()),
              span.requestedOffsetsMillis(),
              span.requestedTotalWatts(),
              span.skippedRegionIndexes(),
              List.of(),
              span.clientSequence(),
              span.isPlaceholder());
      default -> entry;
    };
  }

  private static Instruction checkInstructionSums(Instruction instruction) {
    Optional<String> violation = instruction.findViolation();
    if (violation.isPresent()) {
      throw new IllegalArgumentException(violation.get());
    }
    var regions = new ArrayList<RegionSplit>();
    for (RegionSplit split : instruction.regions()) {
      long[] levelWatts = split.levelWatts();
      regions.add(
          new RegionSplit(
              split.regionIndex(), levelWatts, new byte[levelWatts.length], List.of(NO_BYTES)));
    }
    return new Instruction(
        instruction.instructionId(),
        instruction.caller(),
        instruction.requestDigest(),
        instruction.issuedAtMillis(),
        instruction.price(),
        instruction.requestsAllRegions(),
        instruction.requestedStartMillis(),
        instruction.startMillis(),
        instruction.pointOffsetsMillis(),
        instruction.totalWatts(),
        regions);
  }

  private void applyEntry(Entry entry, DispatchEntry payload) {
    EntryHeader header = entry.header();

    switch (payload) {
      case Genesis genesis -> {
        periodSeconds = genesis.periodSeconds();
        firstOpenPeriod = genesis.settlementStartSecond() / periodSeconds;
      }
      case Instruction instruction -> checkInstructionTimes(header, instruction);
      case SpanInstruction instruction -> {
        requireSpanRule(header);
        checkInstructionTimes(header, instruction.instruction());
      }
      case Cancellation _ -> {
        requireSpanRule(header);
        checkEntryTime(header);
      }
      case Seal _ -> sealHashes.add(header.computeHash());
      case StatementDigest digest -> statementDigests.add(digest);
      default -> {}
    }
    if (state.isRegistryEntry(header.type())) {
      previousSeal.ifPresent(seal -> Registry.requireOpenPeriod(payload, seal.lastClosedPeriod()));
      checkEntryTime(header);
      registryEntries.add(entry);
    }
    inputs.addAll(state.deriveInputs(header, payload));
  }

  private long getClosedUntilMillis() {
    return previousSeal.isEmpty()
        ? 0
        : new PeriodInterval(firstOpenPeriod, periodSeconds).toMillis(0);
  }

  private void checkInstructionTimes(EntryHeader header, Instruction instruction) {
    // An earlier start would put the instruction in a period that was settled without it.
    Fields.requireRange(
        "startMillis",
        instruction.startMillis(),
        Math.max(header.timeMillis(), getClosedUntilMillis()),
        Instruction.MAX_TIME_MILLIS);
    checkEntryTime(header);
  }

  /** Under the span rule an entry's time decides money, so it must not be backdated. */
  private void checkEntryTime(EntryHeader header) {
    long closedUntilMillis = getClosedUntilMillis();
    long minMillis =
        Math.max(
            state.getLastCutMillis(),
            state.isSpanRuleInForce(closedUntilMillis - 1) ? closedUntilMillis : 0);
    if (minMillis > 0) {
      Fields.requireRange("time_ms", header.timeMillis(), minMillis, Long.MAX_VALUE);
    }
  }

  private void requireSpanRule(EntryHeader header) {
    if (!state.isSpanRuleInForce(header.timeMillis())) {
      throw new IllegalArgumentException(
          "type " + header.type() + " needs a /2 ruleset at time_ms " + header.timeMillis());
    }
  }

  private void checkSeal(SealedRanges sealedRanges) {
    Seal seal = sealedRanges.seal();
    if (!sealHashes.equals(seal.number() == 1 ? List.of() : List.of(seal.previousSealHash()))) {
      throw sealedRanges.createError("its dispatch range must hold the previous seal and no other");
    }
    if (periodSeconds <= 0) {
      throw sealedRanges.createError("no genesis entry precedes its cut");
    }
    if (seal.firstClosedPeriod() != firstOpenPeriod) {
      throw sealedRanges.createError(
          "the first seal's firstClosedPeriod must be "
              + firstOpenPeriod
              + ", but was "
              + seal.firstClosedPeriod());
    }
    long sealSecond = sealedRanges.header().timeMillis() / PeriodInterval.MILLIS_PER_SECOND;
    if (seal.lastClosedPeriod() >= sealSecond / periodSeconds) {
      throw sealedRanges.createError(
          "it closes period " + seal.lastClosedPeriod() + " before its end");
    }
  }

  /** Checks the digest that the seal claims for what {@code result} carries forward. */
  static Digest checkCarriedState(SealedRanges sealedRanges, Result result) {
    Seal seal = sealedRanges.seal();
    Digest digest =
        new CarriedState(result.closingInputs().removeExpiredInputs(seal.lastClosedPeriod()))
            .computeDigest(seal.lastClosedPeriod());
    if (!digest.equals(seal.carriedStateDigest())) {
      throw sealedRanges.createError(
          String.format(
              Locale.ROOT,
              "false carried state: its digest is %s, but the replay gives %s",
              seal.carriedStateDigest(),
              digest));
    }
    return digest;
  }
}
