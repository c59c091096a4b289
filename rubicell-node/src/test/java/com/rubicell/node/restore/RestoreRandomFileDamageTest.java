package com.rubicell.node.restore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.VerificationKey;
import com.rubicell.consensus.VoterChange;
import com.rubicell.consensus.storage.SegmentFormat;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.KeyAnnouncement;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.RecordCodec;
import com.rubicell.settler.archive.Directories;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Flips bits in, truncates and deletes random files of the archive, the settlers and the replicas,
 * some of which belong to added nodes or former hosts. A restore must keep or name each entry whose
 * bytes survive anywhere, and must invent none.
 */
class RestoreRandomFileDamageTest extends RestoreFixture {
  private static final int SEAL_COUNT = 4;
  private static final int RESTORE_ENTRY_TYPE = 15;

  private final Set<EntryHeader> survivors = new HashSet<>();
  private final List<String> damageLog = new ArrayList<>();

  /** The length of both logs when each seal had been appended. */
  private final List<Prefix> sealPrefixes = new ArrayList<>();

  private Random random;
  private double damageProbability;

  private record Prefix(int dispatchCount, int shardCount) {}

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("restore.seeds", 40));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsOrNamesEverySurvivingEntry(long seed) throws IOException {
    random = new Random(new Random(seed).nextLong());
    damageProbability = random.nextDouble(0.02, 0.3);
    appendHistory();
    writeCopies();

    RestoreReport report;
    try {
      report = createRestorer(true).checkRestore();
    } catch (IOException e) {
      assertFalse(damageLog.isEmpty(), e.getMessage());
      assertTrue(
          e.getMessage().matches("(?s)(no intact copy of|manifests/|.* holds no complete seal).*"),
          e + " after " + damageLog);
      return;
    }
    if (report.journals().stream().anyMatch(journal -> !journal.gaps().isEmpty())) {
      assertRefused("--accept-gaps");
    }
    assertEquals(report, createRestorer(true).restoreCluster());

    checkJournal(dispatchLog, readLog("dispatch-4"), report);
    checkJournal(shardLog, readLog("metering-0-2"), report);
  }

  private void checkJournal(List<Entry> original, List<Entry> restored, RestoreReport report) {
    int journalId = original.getFirst().header().journalId();
    RestoreReport.Journal journal = report.journals().get(journalId);
    String context = " after " + damageLog + " in " + report;
    // A shard's indexes shift after a gap, and a restore's entry may take the place of another.
    Set<List<Object>> restoredContents =
        restored.stream().map(entry -> describeContent(entry.header())).collect(Collectors.toSet());
    // An approval after a gap is repeated at the end, and the first leader then adds its periods.
    Set<Digest> deferredHashes =
        Stream.concat(
                restored.stream()
                    .filter(entry -> entry.header().index() > journal.lastIndex())
                    .map(Entry::payload),
                journalId == JournalIds.DISPATCH
                    ? listCorrectionsAfterFirstLeader(restored).stream().map(DispatchEntry::encode)
                    : Stream.empty())
            .map(Digest::compute)
            .collect(Collectors.toSet());
    long signedIndex = computeSignedIndex(journalId, report.lastSeal());
    for (Entry entry : original) {
      EntryHeader header = entry.header();
      boolean isNamed =
          journal.gaps().stream()
                  .anyMatch(
                      gap ->
                          gap.firstIndex() <= header.index() && header.index() <= gap.lastIndex())
              || (journalId == JournalIds.DISPATCH && isDiscarded(header, report));
      assertTrue(
          header.index() <= signedIndex
              || !survivors.contains(header)
              || restoredContents.contains(describeContent(header))
              || deferredHashes.contains(header.payloadHash())
              || isNamed,
          () -> header + " is lost" + context);
    }
    Set<List<Object>> originalContents =
        original.stream().map(entry -> describeContent(entry.header())).collect(Collectors.toSet());
    for (Entry entry : restored) {
      EntryHeader header = entry.header();
      assertTrue(
          originalContents.contains(describeContent(header))
              || header.type() == RESTORE_ENTRY_TYPE
              || (journalId == JournalIds.DISPATCH
                  && (header.index() > journal.lastIndex()
                      || header.type() == DispatchEntryType.INSTRUCTION.getNumber())),
          () -> header + " is invented" + context);
    }
  }

  private long computeSignedIndex(int journalId, long sealNumber) {
    Prefix prefix = sealNumber == 0 ? new Prefix(0, 0) : sealPrefixes.get((int) sealNumber - 1);
    return journalId == JournalIds.DISPATCH ? prefix.dispatchCount() : prefix.shardCount();
  }

  private boolean isDiscarded(EntryHeader header, RestoreReport report) {
    return report.discardedEntries().stream().anyMatch(entry -> entry.index() == header.index())
        || report.annulledSeals().stream()
            .anyMatch(seal -> computeSignedIndex(JournalIds.DISPATCH, seal) == header.index());
  }

  private static List<Object> describeContent(EntryHeader header) {
    return List.of(
        header.term(), header.timeMillis(), header.type(), header.period(), header.payloadHash());
  }

  private void appendHistory() throws IOException {
    NodeId addedSettler = NodeId.parse("settler-3");
    VerificationKey key = SigningKey.generate(new SecureRandom()).getVerificationKey();
    cluster.writeTrustFile(
        TrustInputs.readTrustFile(cluster.getTrustFile())
            .rotateKey(addedSettler, key, SEAL_COUNT + 1));
    for (int seal = 1; seal <= SEAL_COUNT + 1; seal++) {
      for (int count = random.nextInt(2, 5); count > 0; count--) {
        appendChange(dispatchLog.size());
        appendReadings(0);
      }
      if (seal <= SEAL_COUNT) {
        appendSeal(seal);
        sealPrefixes.add(new Prefix(dispatchLog.size(), shardLog.size()));
      }
    }
    appendEntry(
        dispatchLog,
        1,
        new KeyAnnouncement(addedSettler.toString(), key.toBytes(), SEAL_COUNT + 1));
  }

  private void appendChange(int number) {
    switch (random.nextInt(5)) {
      case 0 -> appendCorrection("correction-" + number);
      case 1, 2 -> appendEntry(dispatchLog, 1, new RestrictionEnd("test", List.of("r" + number)));
      default -> {
        int journalId = random.nextInt(2);
        appendEntry(
            journalId == SHARD ? shardLog : dispatchLog,
            journalId,
            1,
            VoterChange.ENTRY_TYPE,
            EntryHeader.NO_PERIOD,
            RecordCodec.of(VoterChange.class)
                .encode(new VoterChange(5, random.nextBoolean(), "test", "change " + number)));
      }
    }
  }

  private void writeCopies() throws IOException {
    int archivedCount = random.nextInt(1, SEAL_COUNT + 1);
    Path archive = getArchive().rootDirectory();
    publishSeals(archive, archivedCount);
    Directories.deleteRecursively(archive.resolve("spool"));
    damageStore(archive);
    for (Path store :
        List.of(
            cluster.getDataDirectory(NodeId.parse("settler-0")),
            cluster.getDataDirectory(NodeId.parse("settler-1")),
            cluster.root().resolve("hosts/former/settler-2/data"),
            cluster.root().resolve("hosts/added/settler-3/data"))) {
      if (random.nextInt(3) == 0) {
        writeSettler(
            store,
            store.startsWith(cluster.getHostDirectory(NodeId.parse("settler-0"))) ? SEAL_COUNT : 0);
      }
    }
    for (Map.Entry<String, String> host :
        List.of(
            Map.entry("dispatch-0", ""),
            Map.entry("dispatch-1", "former"),
            Map.entry("dispatch-5", "added"),
            Map.entry("metering-0-0", ""),
            Map.entry("metering-0-1", "former"))) {
      if (random.nextInt(4) == 0) {
        writeDamagedReplica(host.getKey(), host.getValue());
      }
    }
  }

  private void writeSettler(Path store, int maxSignedCount) throws IOException {
    int rangeCount = random.nextInt(SEAL_COUNT + 1);
    Prefix least = rangeCount == 0 ? new Prefix(1, 0) : sealPrefixes.get(rangeCount - 1);
    publishSeals(
        store,
        dispatchLog.subList(0, random.nextInt(least.dispatchCount(), dispatchLog.size() + 1)),
        shardLog.subList(0, random.nextInt(least.shardCount(), shardLog.size() + 1)),
        random.nextInt(Math.min(rangeCount, maxSignedCount) + 1),
        rangeCount);
    damageStore(store);
  }

  /** An entry survives in a store that has the bytes of its header and of its payload. */
  private void damageStore(Path store) throws IOException {
    var content = new StringBuilder();
    try (Stream<Path> files = Files.walk(store)) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        content.append(damageFile(file));
      }
    }
    Stream.concat(dispatchLog.stream(), shardLog.stream())
        .filter(
            entry ->
                content.indexOf(new String(entry.header().encode(), ISO_8859_1)) >= 0
                    && content.indexOf(new String(entry.payload(), ISO_8859_1)) >= 0)
        .forEach(entry -> survivors.add(entry.header()));
  }

  private void writeDamagedReplica(String node, String host) throws IOException {
    List<Entry> whole = node.startsWith("dispatch") ? dispatchLog : shardLog;
    List<Entry> log = whole.subList(0, random.nextInt(2, whole.size() + 1));
    Path data =
        host.isEmpty()
            ? cluster.getDataDirectory(NodeId.parse(node))
            : cluster.root().resolve("hosts/" + host + "/" + node + "/data");
    writeReplica(data, node, log, random.nextInt(1, log.size() + 1));
    Path segment = data.resolve("journal/segment-000000000000000001");
    String before = Files.readString(segment, ISO_8859_1);
    String after = damageFile(segment);
    int offset = 0;
    for (Entry entry : log) {
      int frameBytes = (int) SegmentFormat.computeFrameBytes(entry.header());
      if (after.regionMatches(offset, before, offset, frameBytes)) {
        survivors.add(entry.header());
      }
      offset += frameBytes;
    }
  }

  /** Returns what remains of the content. */
  private String damageFile(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    if (bytes.length > 0 && random.nextDouble() < damageProbability) {
      int offset = random.nextInt(bytes.length);
      int kind = random.nextInt(6);
      if (kind == 0) {
        damageLog.add(directory.relativize(file) + " deleted");
        Files.delete(file);
        return "";
      }
      if (kind == 1) {
        bytes = Arrays.copyOf(bytes, offset);
      } else {
        bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      }
      damageLog.add(
          directory.relativize(file) + (kind == 1 ? " cut at " : " flipped at ") + offset);
      Files.write(file, bytes);
    }
    return new String(bytes, ISO_8859_1);
  }
}
