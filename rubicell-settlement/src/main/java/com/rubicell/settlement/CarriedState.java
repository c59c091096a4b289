package com.rubicell.settlement;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.Cancellation;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.RulesetEntry;
import com.rubicell.model.dispatch.RulesetWithdrawal;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.dispatch.Span;
import com.rubicell.model.dispatch.SpanInstruction;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.FormatVersion;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.protocol.RemovedIn;
import com.rubicell.protocol.Since;
import com.rubicell.protocol.VersionedCodec;
import com.rubicell.settlement.CarriedInput.EarlyRange;
import com.rubicell.settlement.CarriedInput.InstructionLevels;
import com.rubicell.settlement.CarriedInput.RegionLevels;
import com.rubicell.settlement.algorithm.PeriodInterval;
import com.rubicell.settlement.span.CarriedSpan;
import com.rubicell.settlement.span.SpanCut;
import com.rubicell.settlement.span.SpanState;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Computes the digest, held by each seal, of what one dispatch range carries into the next.
 *
 * <p>Inputs that expire in the same period form one hash chain, which is dropped when that period
 * closes. A dispatch replica therefore holds a few digests and hashes each instruction once,
 * however large the fleet. Under the span rule it also holds the spans that can still change.
 */
public final class CarriedState {
  /** Keeps a state file and a statement below the 512 MiB that a verifier reads. */
  private static final long MAX_SIZE_BYTES = 520_000_000;

  /** The rest is reserved for short instructions. */
  private static final long MAX_SIZE_BYTES_FOR_LONG_INSTRUCTIONS = MAX_SIZE_BYTES / 2;

  private static final long MAX_SHORT_INSTRUCTION_SECONDS = 1800;

  private final NavigableMap<Long, Digest> chainByLastPeriod = new TreeMap<>();
  private final NavigableMap<Long, SizeBound> sizeBoundByLastPeriod = new TreeMap<>();
  private final LongArrayList lastInstructionIndexes;
  private int periodSeconds;
  private Digest registryDigest;
  private SpanTracker spans;
  private SizeBound inputsSizeBound = SizeBound.ZERO;

  /** The greatest last period of any {@link InstructionLevels}, or -1. */
  private long lastLevelsPeriod = -1;

  private record Chain(long lastPeriod, Digest digest) {}

  private record Summary(
      int periodSeconds,
      Digest registryDigest,
      long[] lastInstructionIndexes,
      List<Chain> chains) {}

  /**
   * {@code levelCounts} has one value for each chain. {@code sizeBounds} has the statement bytes of
   * each, and then the state bytes of each, which are equal to them if absent.
   */
  private record Snapshot(
      Summary summary,
      @RemovedIn(2) List<Long> levelCounts,
      @Since(2) List<Long> sizeBounds,
      @Since(2) long lastLevelsPeriod,
      @Since(2) SpanState spans) {}

  /** Creates the state before the first entry. */
  public CarriedState() {
    this(CarriedInputs.EMPTY);
  }

  public CarriedState(CarriedInputs carried) {
    periodSeconds = carried.periodSeconds();
    registryDigest = carried.registryDigest();
    lastInstructionIndexes = new LongArrayList(carried.lastInstructionIndexes());
    spans = new SpanTracker(carried.spans(), periodSeconds);
    carried.inputs().forEach(this::addInput);
  }

  public static CarriedState decode(byte[] bytes) {
    Snapshot snapshot = VersionedCodec.of(Snapshot.class).decode(bytes);
    Summary summary = snapshot.summary();
    var state =
        new CarriedState(
            new CarriedInputs(
                summary.periodSeconds(),
                summary.registryDigest(),
                summary.lastInstructionIndexes(),
                List.of(),
                snapshot.spans()));
    boolean isFirstVersion = VersionedCodec.readVersion(bytes) == FormatVersion.FIRST;
    state.lastLevelsPeriod = isFirstVersion ? -1 : snapshot.lastLevelsPeriod();
    List<Long> sizeBounds = snapshot.sizeBounds();
    int chainCount = summary.chains().size();
    for (int i = 0; i < chainCount; i++) {
      Chain chain = summary.chains().get(i);
      long statementBytes =
          isFirstVersion
              ? snapshot.levelCounts().get(i) * SizeBound.BYTES_PER_LEVEL
              : sizeBounds.get(i);
      long stateBytes =
          sizeBounds.size() > chainCount ? sizeBounds.get(chainCount + i) : statementBytes;
      if (isFirstVersion && statementBytes > 0) {
        state.lastLevelsPeriod = chain.lastPeriod();
      }
      state.addSizeBound(chain.lastPeriod(), new SizeBound(statementBytes, stateBytes));
      state.chainByLastPeriod.put(chain.lastPeriod(), chain.digest());
    }
    return state;
  }

  /** Returns whether entries of that header type can change the state. */
  public static boolean isAffectedBy(int entryType) {
    return Registry.includesType(entryType)
        || DispatchEntryType.INSTRUCTION.matchesHeaderType(entryType)
        || entryType == DispatchEntryType.SEAL.getNumber();
  }

  /** Returns whether the next entry, if it has that header type, is a registry entry. */
  public boolean isRegistryEntry(int entryType) {
    return entryType == DispatchEntryType.RATING_CHANGE.getNumber()
        ? spans.hasRulesets()
        : Registry.includesType(entryType);
  }

  /** Returns whether the period of {@code timeMillis} has a version 2 ruleset. */
  public boolean isSpanRuleInForce(long timeMillis) {
    return spans.isInForce(timeMillis);
  }

  /** Returns the time of the last instruction or cancellation under the span rule, or 0. */
  public long getLastCutMillis() {
    return spans.getLastCutMillis();
  }

  /** Returns the spans that were accepted under the span rule and may not have ended. */
  public List<CarriedSpan> listOpenSpans() {
    return spans.captureState(Long.MIN_VALUE).openSpans();
  }

  public byte[] encode() {
    return VersionedCodec.of(Snapshot.class)
        .encode(
            new Snapshot(
                createSummary(Long.MIN_VALUE),
                List.of(),
                Stream.concat(
                        sizeBoundByLastPeriod.values().stream().map(SizeBound::statementBytes),
                        sizeBoundByLastPeriod.values().stream().map(SizeBound::stateBytes))
                    .toList(),
                lastLevelsPeriod,
                spans.captureState(Long.MIN_VALUE)));
  }

  /**
   * Returns why an instruction that ends {@code millisUntilEnd} after its entry must be refused, if
   * it must.
   */
  public Optional<String> findExceededLimit(long millisUntilEnd) {
    long sizeBound = inputsSizeBound.getMaxBytes() + spans.getSizeBound();
    if (sizeBound >= MAX_SIZE_BYTES) {
      return Optional.of(describeLimit(sizeBound, MAX_SIZE_BYTES));
    }
    long maxShortMillis = MAX_SHORT_INSTRUCTION_SECONDS * PeriodInterval.MILLIS_PER_SECOND;
    if (millisUntilEnd <= maxShortMillis || sizeBound < MAX_SIZE_BYTES_FOR_LONG_INSTRUCTIONS) {
      return Optional.empty();
    }
    if (getLastCutMillis() > 0) {
      // An instruction that was displaced early leaves the state as soon as a short one does.
      long lastShortPeriod =
          CarriedInput.computeLastPeriod(getLastCutMillis() + maxShortMillis, periodSeconds);
      sizeBound = sumSizeBoundsAfter(lastShortPeriod).getMaxBytes() + spans.getSizeBound();
    }
    return sizeBound < MAX_SIZE_BYTES_FOR_LONG_INSTRUCTIONS
        ? Optional.empty()
        : Optional.of(
            describeLimit(sizeBound, MAX_SIZE_BYTES_FOR_LONG_INSTRUCTIONS)
                + ", except for an instruction that ends within "
                + MAX_SHORT_INSTRUCTION_SECONDS
                + " s");
  }

  private static String describeLimit(long sizeBound, long limit) {
    return "the instructions that are not yet settled take up to "
        + sizeBound
        + " bytes; the limit is "
        + limit;
  }

  /** Applies the next committed dispatch entry, of any type. */
  public void apply(Entry entry) {
    if (isAffectedBy(entry.header().type())) {
      applyPayload(entry.header(), DispatchEntry.decode(entry).orElseThrow());
    }
  }

  /** Applies a decoded entry. */
  public void applyPayload(EntryHeader header, DispatchEntry payload) {
    if (payload instanceof Seal seal) {
      chainByLastPeriod.headMap(seal.lastClosedPeriod(), true).clear();
      sizeBoundByLastPeriod.headMap(seal.lastClosedPeriod(), true).clear();
      inputsSizeBound = sumSizeBoundsAfter(seal.lastClosedPeriod());
      spans.removeExpiredSpans(seal.lastClosedPeriod());
    }
    deriveInputs(header, payload).forEach(this::addInput);
  }

  /**
   * Returns the inputs that the next entry adds, without hashing them. A caller that collects them
   * uses {@link #attachInputs}, and not {@link #computeDigest}.
   */
  public List<CarriedInput> deriveInputs(EntryHeader header, DispatchEntry payload) {
    if (isRegistryEntry(header.type())) {
      registryDigest = Registry.extendDigest(registryDigest, header);
    }
    List<CarriedInput> inputs = List.of();
    if (payload instanceof Genesis genesis) {
      periodSeconds = genesis.periodSeconds();
      spans = new SpanTracker(SpanState.EMPTY, periodSeconds);
    } else if (payload instanceof SpanInstruction entry) {
      inputs =
          spans.addInstruction(
              header,
              entry.instruction(),
              entry.getCutEndMillis(),
              entry.isUnpaid(),
              !entry.isCeaseOfRestore(),
              lastLevelsPeriod);
    } else if (payload instanceof Instruction instruction) {
      // A leader writes this type until it has applied the ruleset, which may already be in force.
      inputs =
          spans.isInForce(header.timeMillis())
              ? spans.addInstruction(
                  header,
                  instruction,
                  Span.INFINITE_MILLIS,
                  new ProfilePoints(instruction.pointOffsetsMillis(), instruction.totalWatts())
                      .isCease(),
                  /* billsDisplacedSpans= */ true,
                  lastLevelsPeriod)
              : List.of(summarizeInstruction(header.index(), instruction));
    } else if (payload instanceof Cancellation cancellation) {
      inputs =
          spans.applyCut(
              header.index(),
              new SpanCut.Removal(header.timeMillis(), cancellation.targetId()),
              /* billsDisplacedSpans= */ true,
              lastLevelsPeriod);
    } else if (payload instanceof RulesetEntry ruleset) {
      spans.addRuleset(ruleset);
    } else if (payload instanceof RulesetWithdrawal withdrawal) {
      spans.removeRuleset(withdrawal.effectivePeriod());
    } else if (payload instanceof Seal seal) {
      inputs =
          Arrays.stream(seal.periods())
              .filter(period -> period > seal.lastClosedPeriod())
              .mapToObj(
                  period -> new CarriedInput(header.index(), period, new EarlyRange(seal.number())))
              .toList();
    }
    return inputs;
  }

  /** Returns the digest for a seal whose dispatch cut is the last applied entry. */
  public Digest computeDigest(long lastClosedPeriod) {
    var bytes = new ByteArrayOutputStream();
    bytes.writeBytes(RecordCodec.of(Summary.class).encode(createSummary(lastClosedPeriod)));
    if (spans.hasRulesets()) {
      bytes.writeBytes(
          RecordCodec.of(SpanState.class).encode(spans.captureState(lastClosedPeriod)));
    }
    return Digest.compute(bytes.toByteArray());
  }

  /** Combines this state with the inputs that its chains were computed from. */
  public CarriedInputs attachInputs(List<CarriedInput> inputs) {
    return new CarriedInputs(
        periodSeconds,
        registryDigest,
        lastInstructionIndexes.toLongArray(),
        inputs,
        spans.captureState(Long.MIN_VALUE));
  }

  static Digest extendChain(Digest chain, byte[] bytes) {
    ByteBuffer input = ByteBuffer.allocate(Digest.BYTES + bytes.length);
    chain.writeTo(input);
    return Digest.compute(input.put(bytes).array());
  }

  private CarriedInput summarizeInstruction(long entryIndex, Instruction instruction) {
    var regions = new ArrayList<RegionLevels>();
    for (RegionSplit split : instruction.regions()) {
      int region = split.regionIndex();
      Fields.requireRange("regionIndex", region, 0, CarriedSpan.MAX_REGION_INDEX);
      lastInstructionIndexes.size(Math.max(lastInstructionIndexes.size(), region + 1));
      long previousIndex = lastInstructionIndexes.set(region, entryIndex);
      regions.add(new RegionLevels(region, previousIndex, split.levelWatts()));
    }
    long lastPeriod = CarriedInput.computeLastPeriod(instruction.getEndMillis(), periodSeconds);
    lastLevelsPeriod = Math.max(lastLevelsPeriod, lastPeriod);
    return new CarriedInput(
        entryIndex,
        lastPeriod,
        new InstructionLevels(
            instruction.instructionId(),
            instruction.price(),
            instruction.startMillis(),
            instruction.pointOffsetsMillis(),
            regions));
  }

  private void addInput(CarriedInput input) {
    Digest chain = chainByLastPeriod.getOrDefault(input.lastPeriod(), Digest.ZERO);
    byte[] encoded = RecordCodec.of(CarriedInput.class).encode(input);
    chainByLastPeriod.put(input.lastPeriod(), extendChain(chain, encoded));
    if (input.content() instanceof InstructionLevels) {
      lastLevelsPeriod = Math.max(lastLevelsPeriod, input.lastPeriod());
    }
    addSizeBound(input.lastPeriod(), SizeBound.computeFor(input));
  }

  private void addSizeBound(long lastPeriod, SizeBound bound) {
    sizeBoundByLastPeriod.merge(lastPeriod, bound, SizeBound::add);
    inputsSizeBound = inputsSizeBound.add(bound);
  }

  private SizeBound sumSizeBoundsAfter(long period) {
    return sizeBoundByLastPeriod.tailMap(period, false).values().stream()
        .reduce(SizeBound.ZERO, SizeBound::add);
  }

  private Summary createSummary(long lastClosedPeriod) {
    List<Chain> chains =
        chainByLastPeriod.tailMap(lastClosedPeriod, false).entrySet().stream()
            .map(chain -> new Chain(chain.getKey(), chain.getValue()))
            .toList();
    return new Summary(periodSeconds, registryDigest, lastInstructionIndexes.toLongArray(), chains);
  }
}
