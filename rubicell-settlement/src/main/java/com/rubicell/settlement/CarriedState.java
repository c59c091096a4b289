package com.rubicell.settlement;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.Instruction;
import com.rubicell.model.dispatch.RegionSplit;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settlement.CarriedInput.EarlyRange;
import com.rubicell.settlement.CarriedInput.InstructionLevels;
import com.rubicell.settlement.CarriedInput.RegionLevels;
import com.rubicell.settlement.algorithm.PeriodInterval;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Computes the digest, held by each seal, of what one dispatch range carries into the next.
 *
 * <p>Inputs that expire in the same period form one hash chain, which is dropped when that period
 * closes. A dispatch replica therefore holds a few digests and hashes each instruction once,
 * however large the fleet and however many instructions are in force.
 */
public final class CarriedState {
  private static final int MAX_REGION_INDEX = (1 << 20) - 1;

  /**
   * A level is an instruction's power in one region at one point. It takes at most 75 bytes in a
   * state file and 125 in a statement, so both stay below the 512 MiB that a verifier reads.
   */
  private static final long MAX_LEVEL_COUNT = 4_000_000;

  /** The rest is reserved for short instructions: an hour of them at 16,000 regions a minute. */
  private static final long MAX_LEVEL_COUNT_FOR_LONG_INSTRUCTIONS = 2_000_000;

  private static final long MAX_SHORT_INSTRUCTION_SECONDS = 1800;

  private final NavigableMap<Long, Digest> chainByLastPeriod = new TreeMap<>();
  private final NavigableMap<Long, Long> levelCountByLastPeriod = new TreeMap<>();
  private final LongArrayList lastInstructionIndexes;
  private int periodSeconds;
  private Digest registryDigest;
  private long levelCount;

  private record Chain(long lastPeriod, Digest digest) {}

  private record Summary(
      int periodSeconds,
      Digest registryDigest,
      long[] lastInstructionIndexes,
      List<Chain> chains) {}

  /** {@code levelCounts} has one value for each chain. A seal's digest covers only the summary. */
  private record Snapshot(Summary summary, List<Long> levelCounts) {}

  /** Creates the state before the first entry. */
  public CarriedState() {
    this(CarriedInputs.EMPTY);
  }

  public CarriedState(CarriedInputs carried) {
    periodSeconds = carried.periodSeconds();
    registryDigest = carried.registryDigest();
    lastInstructionIndexes = new LongArrayList(carried.lastInstructionIndexes());
    carried.inputs().forEach(this::addInput);
  }

  public static CarriedState decode(byte[] bytes) {
    Snapshot snapshot = RecordCodec.of(Snapshot.class).decode(bytes);
    Summary summary = snapshot.summary();
    var state =
        new CarriedState(
            new CarriedInputs(
                summary.periodSeconds(),
                summary.registryDigest(),
                summary.lastInstructionIndexes(),
                List.of()));
    for (int i = 0; i < summary.chains().size(); i++) {
      Chain chain = summary.chains().get(i);
      state.addLevels(chain.lastPeriod(), snapshot.levelCounts().get(i));
      state.chainByLastPeriod.put(chain.lastPeriod(), chain.digest());
    }
    return state;
  }

  /** Returns whether entries of that header type can change the state. */
  public static boolean isAffectedBy(int entryType) {
    return Registry.includesType(entryType)
        || entryType == DispatchEntryType.INSTRUCTION.getNumber()
        || entryType == DispatchEntryType.SEAL.getNumber();
  }

  public byte[] encode() {
    return RecordCodec.of(Snapshot.class)
        .encode(
            new Snapshot(
                createSummary(Long.MIN_VALUE), List.copyOf(levelCountByLastPeriod.values())));
  }

  /**
   * Returns why an instruction that ends {@code millisUntilEnd} after its entry must be refused, if
   * it must. A replaced instruction counts until its own end, because {@code gb-balancing/1} pays
   * its volume and that of its reversal.
   */
  public Optional<String> findExceededLimit(long millisUntilEnd) {
    boolean isLong =
        millisUntilEnd > MAX_SHORT_INSTRUCTION_SECONDS * PeriodInterval.MILLIS_PER_SECOND;
    long limit = isLong ? MAX_LEVEL_COUNT_FOR_LONG_INSTRUCTIONS : MAX_LEVEL_COUNT;
    if (levelCount < limit) {
      return Optional.empty();
    }
    return Optional.of(
        "instructions whose own end is not yet settled hold "
            + levelCount
            + " levels (regions x points); the limit is "
            + limit
            + (levelCount < MAX_LEVEL_COUNT
                ? ", except for an instruction that ends within "
                    + MAX_SHORT_INSTRUCTION_SECONDS
                    + " s"
                : ""));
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
      levelCountByLastPeriod.headMap(seal.lastClosedPeriod(), true).clear();
      levelCount = levelCountByLastPeriod.values().stream().mapToLong(Long::longValue).sum();
    }
    deriveInputs(header, payload).forEach(this::addInput);
  }

  /**
   * Returns the inputs that the next entry adds, without hashing them. A caller that collects them
   * uses {@link #attachInputs}, and not {@link #computeDigest}.
   */
  public List<CarriedInput> deriveInputs(EntryHeader header, DispatchEntry payload) {
    if (Registry.includesType(header.type())) {
      registryDigest = Registry.extendDigest(registryDigest, header);
    }
    List<CarriedInput> inputs = List.of();
    if (payload instanceof Genesis genesis) {
      periodSeconds = genesis.periodSeconds();
    } else if (payload instanceof Instruction instruction) {
      inputs = List.of(summarizeInstruction(header.index(), instruction));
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
    return Digest.compute(RecordCodec.of(Summary.class).encode(createSummary(lastClosedPeriod)));
  }

  /** Combines this state with the inputs that its chains were computed from. */
  public CarriedInputs attachInputs(List<CarriedInput> inputs) {
    return new CarriedInputs(
        periodSeconds, registryDigest, lastInstructionIndexes.toLongArray(), inputs);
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
      Fields.requireRange("regionIndex", region, 0, MAX_REGION_INDEX);
      lastInstructionIndexes.size(Math.max(lastInstructionIndexes.size(), region + 1));
      long previousIndex = lastInstructionIndexes.set(region, entryIndex);
      regions.add(new RegionLevels(region, previousIndex, split.levelWatts()));
    }
    long endSecond = instruction.getEndMillis() / PeriodInterval.MILLIS_PER_SECOND;
    return new CarriedInput(
        entryIndex,
        (endSecond + Ruleset.MAX_ATTRIBUTION_GRACE_SECONDS) / periodSeconds,
        new InstructionLevels(
            instruction.instructionId(),
            instruction.price(),
            instruction.startMillis(),
            instruction.pointOffsetsMillis(),
            regions));
  }

  private void addInput(CarriedInput input) {
    Digest chain = chainByLastPeriod.getOrDefault(input.lastPeriod(), Digest.ZERO);
    chainByLastPeriod.put(
        input.lastPeriod(), extendChain(chain, RecordCodec.of(CarriedInput.class).encode(input)));
    addLevels(
        input.lastPeriod(),
        input.content() instanceof InstructionLevels instruction
            ? (long) instruction.regions().size() * instruction.pointOffsetsMillis().length
            : 0);
  }

  private void addLevels(long lastPeriod, long count) {
    levelCountByLastPeriod.merge(lastPeriod, count, Long::sum);
    levelCount += count;
  }

  private Summary createSummary(long lastClosedPeriod) {
    List<Chain> chains =
        chainByLastPeriod.tailMap(lastClosedPeriod, false).entrySet().stream()
            .map(chain -> new Chain(chain.getKey(), chain.getValue()))
            .toList();
    return new Summary(periodSeconds, registryDigest, lastInstructionIndexes.toLongArray(), chains);
  }
}
