package com.rubicell.verifier.replay;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Seal;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * Replays one seal's dispatch range: checks each instruction against its setpoints, and recomputes
 * the carried state that the seal claims.
 */
final class DispatchReplay {
  private static final byte[] NO_BYTES = new byte[0];

  private final SealedRanges sealedRanges;
  private final CarriedState state;
  private final List<CarriedInput> inputs;
  private final List<Entry> registryEntries = new ArrayList<>();
  private final List<StatementDigest> statementDigests = new ArrayList<>();
  private final List<Digest> sealHashes = new ArrayList<>();
  private int periodSeconds;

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

  private DispatchReplay(SealedRanges sealedRanges, CarriedInputs carried) {
    this.sealedRanges = sealedRanges;
    state = new CarriedState(carried);
    inputs = new ArrayList<>(carried.inputs());
    periodSeconds = carried.periodSeconds();
  }

  static Result replayRange(JournalSource source, SealedRanges sealedRanges) {
    var replay =
        new DispatchReplay(
            sealedRanges,
            sealedRanges.previousSeal().map(source::readCarriedInputs).orElse(CarriedInputs.EMPTY));
    List<PayloadChunk> chunks = source.splitDispatchPayloads(sealedRanges, EntryHeader.NO_PERIOD);
    for (List<DecodedEntry> entries :
        source
            .getWorkers()
            .mapInParallel(chunks, chunk -> decodeChunk(source.getReader(), chunk))) {
      for (DecodedEntry decoded : entries) {
        try {
          replay.applyEntry(decoded.entry(), decoded.payload());
        } catch (IllegalArgumentException | ArithmeticException e) {
          String entryName = SealedFileReader.describeEntry(decoded.entry().header());
          throw new VerificationException(
              chunks.getFirst().path(), entryName + ": " + e.getMessage(), e);
        }
      }
    }
    replay.checkSeal();
    return new Result(
        replay.state.attachInputs(replay.inputs), replay.registryEntries, replay.statementDigests);
  }

  private static List<DecodedEntry> decodeChunk(SealedFileReader reader, PayloadChunk chunk) {
    var entries = new ArrayList<DecodedEntry>();
    reader.readPayloads(
        chunk,
        (header, buffer) -> {
          if (CarriedState.isAffectedBy(header.type())
              || header.type() == DispatchEntryType.STATEMENT_DIGEST.getNumber()) {
            var entry = new Entry(header, Arrays.copyOf(buffer, header.payloadLength()));
            DispatchEntry payload = DispatchEntry.decode(entry).orElseThrow();
            entries.add(
                payload instanceof Instruction instruction
                    ? new DecodedEntry(
                        new Entry(header, NO_BYTES), checkAndDropSetpoints(instruction))
                    : new DecodedEntry(entry, payload));
          }
        });
    return entries;
  }

  /** Setpoints are most of a range's bytes, and nothing needs them once their sums are checked. */
  private static Instruction checkAndDropSetpoints(Instruction instruction) {
    long[] totalWatts = new long[instruction.totalWatts().length];
    var regions = new ArrayList<RegionSplit>();
    for (RegionSplit split : instruction.regions()) {
      long[] levelWatts = split.levelWatts();
      checkSums("setpoints of a region", split.sumSetpoints(), levelWatts);
      Arrays.setAll(totalWatts, point -> Math.addExact(totalWatts[point], levelWatts[point]));
      regions.add(
          new RegionSplit(
              split.regionIndex(), levelWatts, new byte[levelWatts.length], List.of(NO_BYTES)));
    }
    checkSums("levels of the regions", totalWatts, instruction.totalWatts());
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
        totalWatts,
        regions);
  }

  private static void checkSums(String termsName, long[] sums, long[] expectedSums) {
    if (!Arrays.equals(sums, expectedSums)) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "the %s sum to %s W, but the instruction states %s W",
              termsName,
              Arrays.toString(sums),
              Arrays.toString(expectedSums)));
    }
  }

  private void applyEntry(Entry entry, DispatchEntry payload) {
    EntryHeader header = entry.header();
    long firstClosedPeriod = sealedRanges.seal().firstClosedPeriod();
    switch (payload) {
      case Genesis genesis -> {
        periodSeconds = genesis.periodSeconds();
        Fields.requireEqual(
            "the first seal's firstClosedPeriod",
            firstClosedPeriod,
            genesis.settlementStartSecond() / periodSeconds);
      }
      case Instruction instruction -> {
        // An earlier start would put the instruction in a period that was settled without it.
        long closedUntilMillis =
            sealedRanges.seal().number() == 1
                ? 0
                : new PeriodInterval(firstClosedPeriod, periodSeconds).toMillis(0);
        Fields.requireRange(
            "startMillis",
            instruction.startMillis(),
            Math.max(header.timeMillis(), closedUntilMillis),
            Instruction.MAX_TIME_MILLIS);
      }
      case Seal _ -> sealHashes.add(header.computeHash());
      case StatementDigest digest -> statementDigests.add(digest);
      default -> {}
    }
    if (Registry.includesType(header.type())) {
      sealedRanges
          .previousSeal()
          .ifPresent(seal -> Registry.requireOpenPeriod(payload, seal.lastClosedPeriod()));
      registryEntries.add(entry);
    }
    inputs.addAll(state.applyPayload(header, payload));
  }

  private void checkSeal() {
    Seal seal = sealedRanges.seal();
    if (!sealHashes.equals(seal.number() == 1 ? List.of() : List.of(seal.previousSealHash()))) {
      throw sealedRanges.createError("its dispatch range must hold the previous seal and no other");
    }
    if (periodSeconds <= 0) {
      throw sealedRanges.createError("no genesis entry precedes its cut");
    }
    long sealSecond = sealedRanges.header().timeMillis() / PeriodInterval.MILLIS_PER_SECOND;
    if (seal.lastClosedPeriod() >= sealSecond / periodSeconds) {
      throw sealedRanges.createError(
          "it closes period " + seal.lastClosedPeriod() + " before its end");
    }
    Digest digest = state.computeDigest(seal.lastClosedPeriod());
    if (!digest.equals(seal.carriedStateDigest())) {
      throw sealedRanges.createError(
          String.format(
              Locale.ROOT,
              "false carried state: its digest is %s, but the replay gives %s",
              seal.carriedStateDigest(),
              digest));
    }
  }
}
