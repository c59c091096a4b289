package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.dispatch.MeterCorrectionDecision;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.RestrictionParts;
import com.rubicell.model.dispatch.RevisionRequest;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.history.RestrictionKind;
import com.rubicell.settler.history.UnsealedRestrictions;
import com.rubicell.verifier.store.RangeSpool;
import com.rubicell.verifier.store.SpoolPaths;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Damages random entries in random copies of an unsealed history of restrictions and meter
 * corrections. The gaps must be exactly the entries without a copy, and all else must take effect.
 */
class RestoreRandomDamageTest extends RestoreFixture {
  private static final double DAMAGE_PROBABILITY = 0.2;

  /** The indexes of the entries of which a log or spool has an intact copy. */
  private final Set<Long> survivingIndexes = new HashSet<>();

  private final Set<Long> archivedIndexes = new HashSet<>();

  /** For each part of a large change, the index of its {@link RestrictionParts}. */
  private final Map<Long, Long> partsIndexByIndex = new TreeMap<>();

  private Random random;
  private int firstUnsealedIndex;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("restore.seeds", 25));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsEverySurvivingEntryAndNamesTheOthers(long seed) throws IOException {
    random = new Random(new Random(seed).nextLong());
    appendReadings(0);
    appendSeal(1);
    publishSeals(getArchive().rootDirectory());
    firstUnsealedIndex = dispatchLog.size() + 1;
    IntStream.range(0, 12).forEach(this::appendChange);
    // Damage to the last entry of a copy looks like a torn write.
    appendEntry(dispatchLog, 1, new RevisionRequest("last"));
    writeDamagedCopies();
    List<Long> lostIndexes =
        LongStream.rangeClosed(firstUnsealedIndex, dispatchLog.size())
            .filter(index -> !survivingIndexes.contains(index))
            .boxed()
            .toList();

    if (!lostIndexes.isEmpty()) {
      assertRefused("pass --accept-gaps");
    }
    RestoreReport report = createRestorer(true).restoreCluster();

    assertEquals(
        lostIndexes,
        report.journals().getFirst().gaps().stream()
            .flatMap(gap -> LongStream.rangeClosed(gap.firstIndex(), gap.lastIndex()).boxed())
            .toList());
    assertEquals(List.of(), report.discardedEntries());
    List<Entry> restored = readLog("dispatch-4");
    assertEquals(
        computeOpenRestrictions(dispatchLog.stream().filter(this::isRestrictionKnown)),
        computeOpenRestrictions(restored.stream()));
    assertEquals(listKnownCorrections(), listCorrectionsAfterFirstLeader(restored));
  }

  private void appendChange(int number) {
    switch (random.nextInt(4)) {
      case 0 -> appendCorrection("correction-" + number);
      case 1 -> appendEntry(dispatchLog, 1, createRestrictionChange(random.nextBoolean()));
      default -> {
        boolean isEnd = random.nextBoolean();
        List<DispatchEntry> parts =
            Stream.generate(() -> createRestrictionChange(isEnd)).distinct().limit(3).toList();
        appendEntry(
            dispatchLog,
            1,
            new RestrictionParts(isEnd, parts.stream().map(DispatchEntry::encode).toList()));
        long partsIndex = dispatchLog.size();
        for (DispatchEntry part : parts) {
          timeMillis -= 1000; // A part that is taken from its RestrictionParts has that time.
          appendEntry(dispatchLog, 1, part);
          partsIndexByIndex.put((long) dispatchLog.size(), partsIndex);
        }
      }
    }
  }

  /** Few ids are used, so that the order of the changes matters. */
  private DispatchEntry createRestrictionChange(boolean isEnd) {
    String id = "limit-" + random.nextInt(5);
    return isEnd
        ? new RestrictionEnd("test", List.of(id))
        : new RestrictionAddition(
            "test",
            List.of(
                new Restriction(
                    id,
                    "zone",
                    List.of(),
                    Optional.empty(),
                    timeMillis + 3_600_000,
                    Optional.of(random.nextInt(100_000)),
                    Optional.empty(),
                    Optional.empty())));
  }

  private void writeDamagedCopies() throws IOException {
    boolean hasCompleteSpool = random.nextBoolean();
    if (hasCompleteSpool || random.nextBoolean()) {
      writeDamagedSpool(hasCompleteSpool ? dispatchLog : drawPrefix());
    }
    if (!hasCompleteSpool || random.nextBoolean()) {
      List<Entry> log = hasCompleteSpool ? drawPrefix() : dispatchLog;
      writeReplica("dispatch-0", log, random.nextInt(firstUnsealedIndex, log.size() + 1));
      for (int index = firstUnsealedIndex; index <= log.size(); index++) {
        if (drawDamage(index, log)) {
          damagePayload("dispatch-0", log, index);
        }
      }
    }
    if (random.nextBoolean()) {
      writeDamagedRestrictions(drawPrefix());
    }
  }

  private void writeDamagedSpool(List<Entry> log) throws IOException {
    Path store = cluster.getDataDirectory(NodeId.parse("settler-0"));
    var spool = new RangeSpool(store, 0, List.of(), settings.epoch());
    var byteCountByPeriod = new TreeMap<Long, Integer>();
    for (Entry entry : log) {
      spool.appendEntry(entry);
      EntryHeader header = entry.header();
      int endOffset =
          byteCountByPeriod.merge(header.period(), header.payloadLength(), Integer::sum);
      if (header.index() < firstUnsealedIndex || !drawDamage(header.index(), log)) {
        continue;
      }
      if (random.nextBoolean()) {
        flipBit(
            store.resolve(SpoolPaths.getPayloadsPath(0, header.period())),
            endOffset - 1 - random.nextInt(header.payloadLength()));
      } else {
        // These are the index, term and time. RestoreDamageTest covers the other fields.
        flipBit(
            store.resolve(SpoolPaths.getHeadersPath(0)),
            (int) (header.index() - 1) * EntryHeader.BYTES + random.nextInt(8, 32));
      }
    }
  }

  private void writeDamagedRestrictions(List<Entry> log) throws IOException {
    var restrictions =
        new UnsealedRestrictions(getArchive(), 1, NodeId.parse("settler-0"), directory);
    log.forEach(restrictions.createListener(0));
    restrictions.uploadRestrictions(1);
    int position = 0;
    for (Entry entry : log) {
      if (RestrictionKind.classifyEntry(entry) == RestrictionKind.ARCHIVED) {
        position++;
        if (random.nextDouble() < DAMAGE_PROBABILITY) {
          Files.delete(directory.resolve("archive/restrictions/1-1-" + position + ".entry"));
        } else {
          archivedIndexes.add(entry.header().index());
        }
      }
    }
  }

  private List<Entry> drawPrefix() {
    return dispatchLog.subList(0, random.nextInt(firstUnsealedIndex, dispatchLog.size() + 1));
  }

  private boolean drawDamage(long index, List<Entry> log) {
    boolean isDamaged = index < log.size() && random.nextDouble() < DAMAGE_PROBABILITY;
    if (!isDamaged) {
      survivingIndexes.add(index);
    }
    return isDamaged;
  }

  private boolean isRestrictionKnown(Entry entry) {
    long index = entry.header().index();
    return Stream.of(index, partsIndexByIndex.getOrDefault(index, index))
        .anyMatch(copy -> survivingIndexes.contains(copy) || archivedIndexes.contains(copy));
  }

  private static Map<String, Restriction> computeOpenRestrictions(Stream<Entry> entries) {
    var restrictionById = new TreeMap<String, Restriction>();
    for (Entry each : entries.toList()) {
      DispatchEntry entry = DispatchEntry.decode(each).orElse(null);
      if (entry instanceof RestrictionAddition addition) {
        addition
            .restrictions()
            .forEach(
                added ->
                    restrictionById.put(
                        added.restrictionId(), added.withDefaultStart(each.header().timeMillis())));
      } else if (entry instanceof RestrictionEnd end) {
        end.restrictionIds().forEach(restrictionById::remove);
      }
    }
    return restrictionById;
  }

  /** A correction is known from any of its periods, or from its proposal and approval. */
  private List<MeterCorrection> listKnownCorrections() {
    var proposedIds = new HashSet<String>();
    var approvedIds = new HashSet<String>();
    var corrections = new ArrayList<MeterCorrection>();
    for (Entry entry : dispatchLog) {
      boolean survives = survivingIndexes.contains(entry.header().index());
      switch (DispatchEntry.decode(entry).orElseThrow()) {
        case MeterCorrectionProposal proposal when survives ->
            proposedIds.add(proposal.correctionId());
        case MeterCorrectionDecision decision
            when survives && proposedIds.contains(decision.correctionId()) ->
            approvedIds.add(decision.correctionId());
        case MeterCorrection correction -> {
          corrections.add(correction);
          if (survives) {
            approvedIds.add(correction.proposal().correctionId());
          }
        }
        default -> {}
      }
    }
    corrections.removeIf(correction -> !approvedIds.contains(correction.proposal().correctionId()));
    return corrections;
  }
}
