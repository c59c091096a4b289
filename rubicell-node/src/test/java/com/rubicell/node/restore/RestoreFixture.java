package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.attestation.Attestation;
import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.StatementClaim;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.storage.ReplicaSeeder;
import com.rubicell.consensus.storage.SegmentFormat;
import com.rubicell.consensus.storage.StoredLog;
import com.rubicell.consensus.storage.TestMetadata;
import com.rubicell.dispatch.market.MeterCorrectionLedger;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.BatteryRating;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.dispatch.Enrolment;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.model.dispatch.MeterCorrection;
import com.rubicell.model.dispatch.MeterCorrectionDecision;
import com.rubicell.model.dispatch.MeterCorrectionProposal;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.model.reading.ReadingBatchBuilder;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.ClusterInitializer;
import com.rubicell.node.cluster.LocalTopology;
import com.rubicell.node.storage.Replicas;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.settlement.CarriedInputs;
import com.rubicell.settler.archive.Catalog;
import com.rubicell.settler.archive.Directories;
import com.rubicell.settler.archive.DirectoryArchive;
import com.rubicell.settler.archive.ListableSource;
import com.rubicell.settler.archive.SealManifest;
import com.rubicell.settler.archive.StoredFile;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.store.RangeSpool;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** A stopped cluster without data, and the logs from which a test writes its disks. */
abstract class RestoreFixture {
  static final int SHARD = JournalIds.forShard(0);
  private static final int CORRECTED_PERIOD_COUNT = 3;

  final List<Entry> dispatchLog = new ArrayList<>();
  final List<Entry> shardLog = new ArrayList<>();
  @TempDir Path directory;
  ClusterDirectory cluster;
  ClusterSettings settings;
  long timeMillis;

  @BeforeEach
  void createClusterWithoutData() throws IOException {
    cluster =
        ClusterInitializer.createCluster(
            directory.resolve("cluster"),
            new ClusterConfiguration(LocalTopology.createDocument(countListedShards(), 1, 1)));
    settings = cluster.configuration().getSettings();
    for (NodeId node : cluster.getTopology().getNodes()) {
      Directories.deleteRecursively(cluster.getDataDirectory(node));
    }
    timeMillis = settings.settlementStartSecond() * 1000;
    appendEntry(
        dispatchLog,
        1,
        new Genesis(
            settings.clusterId(), settings.periodSeconds(), settings.settlementStartSecond(), 1));
    enrolBattery(0, List.of("north"));
  }

  /** Returns the shards in {@code [hosts]}. The genesis entry has one. */
  int countListedShards() {
    return 1;
  }

  ClusterRestorer createRestorer(boolean acceptsGaps) throws IOException {
    return new ClusterRestorer(
        cluster, 2, new DirectoryArchive(directory.resolve("archive")), List.of(), acceptsGaps);
  }

  void assertRefused(String expectedMessage) {
    var error = assertThrows(IOException.class, () -> createRestorer(false).restoreCluster());
    assertTrue(error.getMessage().contains(expectedMessage), error.getMessage());
    assertFalse(Files.exists(cluster.getDataDirectory(NodeId.parse("dispatch-4"))));
  }

  void assertLogStartsWith(List<Entry> expectedEntries, String node) {
    assertEquals(
        expectedEntries.stream().map(Entry::header).toList(),
        readLog(node).stream().limit(expectedEntries.size()).map(Entry::header).toList());
  }

  void enrolBattery(int batteryIndex, List<String> newRegionIds) {
    var battery =
        new Enrolment.Battery(
            "battery-" + batteryIndex, 0, 0, new BatteryRating(5000, 5000, 9000, ""));
    appendEntry(
        dispatchLog,
        1,
        new Enrolment(
            "test",
            settings.settlementStartSecond(),
            newRegionIds,
            batteryIndex,
            List.of(battery)));
  }

  void appendReadings(int... batteryIndexes) {
    var builder = new ReadingBatchBuilder();
    Arrays.stream(batteryIndexes)
        .forEach(battery -> builder.addReading(battery, shardLog.size(), 100, 0));
    appendEntry(
        shardLog,
        SHARD,
        1,
        ReadingBatch.ENTRY_TYPE,
        settings.settlementStartSecond() / settings.periodSeconds(),
        builder.encode());
  }

  void appendEntry(List<Entry> log, long term, DispatchEntry entry) {
    appendEntry(
        log, JournalIds.DISPATCH, term, entry.getType(), entry.getHeaderPeriod(), entry.encode());
  }

  void appendEntry(
      List<Entry> log, int journalId, long term, int type, long period, byte[] payload) {
    timeMillis += 1000;
    log.add(
        Entry.create(
            journalId,
            log.size() + 1L,
            term,
            timeMillis,
            type,
            period,
            payload,
            log.isEmpty() ? Digest.ZERO : createCut(log).hash()));
  }

  List<MeterCorrection> appendCorrection(String correctionId) {
    long startSecond = settings.settlementStartSecond();
    long endSecond = startSecond + (long) CORRECTED_PERIOD_COUNT * settings.periodSeconds();
    var proposal =
        new MeterCorrectionProposal(
            "test",
            correctionId,
            "",
            List.of(new MeterCorrectionProposal.Row("battery-0", startSecond, endSecond, 2, 1)));
    appendEntry(dispatchLog, 1, proposal);
    appendEntry(
        dispatchLog,
        1,
        new MeterCorrectionDecision(
            "operator:test", correctionId, Optional.of(proposal.computeDigest())));
    List<MeterCorrection> entries =
        LongStream.range(0, CORRECTED_PERIOD_COUNT)
            .map(offset -> startSecond / settings.periodSeconds() + offset)
            .mapToObj(period -> new MeterCorrection("operator:test", period, proposal))
            .toList();
    entries.forEach(entry -> appendEntry(dispatchLog, 1, entry));
    return entries;
  }

  /** Returns the corrections in {@code log}, followed by those that a leader finds due. */
  List<MeterCorrection> listCorrectionsAfterFirstLeader(List<Entry> log) {
    var ledger = new MeterCorrectionLedger(settings.periodSeconds(), List.of());
    var corrections = new ArrayList<MeterCorrection>();
    for (DispatchEntry entry :
        log.stream().flatMap(entry -> DispatchEntry.decode(entry).stream()).toList()) {
      ledger.applyEntry(entry);
      if (entry instanceof MeterCorrection correction) {
        corrections.add(correction);
      }
    }
    while (ledger.findDueEntry().isPresent()) {
      corrections.add(ledger.findDueEntry().orElseThrow());
      ledger.applyEntry(corrections.getLast());
    }
    return corrections;
  }

  static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 2;
    Files.write(file, bytes);
  }

  static Cut createCut(List<Entry> log) {
    EntryHeader header = log.getLast().header();
    return new Cut(header.journalId(), header.index(), header.computeHash());
  }

  /** Combines the segment of the whole log with the metadata of its committed part. */
  void writeReplica(String node, List<Entry> log, int commitIndex) throws IOException {
    writeReplica(cluster.getDataDirectory(NodeId.parse(node)), node, log, commitIndex);
  }

  void writeReplica(Path dataDirectory, String node, List<Entry> log, int commitIndex)
      throws IOException {
    seedDirectory(dataDirectory, node, log);
    seedDirectory(directory.resolve(node), node, log.subList(0, commitIndex));
    Files.copy(
        directory.resolve(node).resolve("journal/metadata"),
        dataDirectory.resolve("journal/metadata"),
        StandardCopyOption.REPLACE_EXISTING);
    TestMetadata.rewriteMetadata(Replicas.openDisk(dataDirectory));
  }

  void seedDirectory(Path dataDirectory, String node, List<Entry> log) {
    ReplicaSeeder seeder =
        JournalReplica.createSeeder(Replicas.openDisk(dataDirectory), settings, NodeId.parse(node));
    log.forEach(seeder::addEntry);
    seeder.finish();
  }

  void damagePayload(String node, List<Entry> log, int index) throws IOException {
    Path segment =
        cluster.getDataDirectory(NodeId.parse(node)).resolve("journal/segment-000000000000000001");
    byte[] bytes = Files.readAllBytes(segment);
    long endOffset =
        log.stream()
            .limit(index)
            .map(Entry::header)
            .mapToLong(SegmentFormat::computeFrameBytes)
            .sum();
    bytes[(int) endOffset - 1] ^= 1;
    Files.write(segment, bytes);
  }

  List<Entry> readLog(String node) {
    StoredLog log =
        StoredLog.openLog(Replicas.openDisk(cluster.getDataDirectory(NodeId.parse(node))))
            .orElseThrow();
    return LongStream.rangeClosed(
            log.getMetadata().anchor().firstIndex(), log.getCommitBoundary().index())
        .mapToObj(index -> log.readEntry(index).orElseThrow())
        .toList();
  }

  /** Opens the cluster directory again, as each run of the command does. */
  ClusterRestorer openRestorer(ListableSource archive, boolean acceptsGaps) throws IOException {
    ClusterDirectory current = ClusterDirectory.open(cluster.root());
    return new ClusterRestorer(
        current,
        current.configuration().getSettings().epoch() + 1,
        archive,
        List.of(),
        acceptsGaps);
  }

  ClusterRestorer openRestorer() throws IOException {
    return openRestorer(getArchive(), false);
  }

  DirectoryArchive getArchive() {
    return new DirectoryArchive(directory.resolve("archive"));
  }

  static void assertFailure(String expectedMessage, Executable action) {
    var error = assertThrows(Exception.class, action);
    assertTrue(String.valueOf(error.getMessage()).contains(expectedMessage), error.toString());
  }

  /** Appends a seal whose cuts are the ends of both logs. */
  void appendSeal(long sealNumber) {
    long period = settings.settlementStartSecond() / settings.periodSeconds() + sealNumber - 1;
    appendEntry(
        dispatchLog,
        1,
        new Seal(
            sealNumber,
            Digest.ZERO,
            period,
            period,
            List.of(createCut(dispatchLog), createCut(shardLog)),
            LongStream.concat(
                    LongStream.of(period),
                    shardLog.stream()
                        .mapToLong(entry -> entry.header().period())
                        .filter(later -> later > period))
                .distinct()
                .toArray(),
            false,
            Digest.ZERO));
  }

  /** Writes the files and the signed manifest of each seal in the logs to {@code store}. */
  void publishSeals(Path store) throws IOException {
    publishSeals(store, Long.MAX_VALUE);
  }

  /** Leaves the seals after {@code lastSealNumber} pending in the spool. */
  void publishSeals(Path store, long lastSealNumber) throws IOException {
    publishSeals(store, dispatchLog, shardLog, lastSealNumber, lastSealNumber);
  }

  /** The seals after {@code lastSignedSeal} and up to {@code lastWrittenSeal} get no manifest. */
  void publishSeals(
      Path store,
      List<Entry> dispatchEntries,
      List<Entry> shardEntries,
      long lastSignedSeal,
      long lastWrittenSeal)
      throws IOException {
    var spool = new RangeSpool(store, 0, List.of(), settings.epoch());
    for (Entry entry : Stream.concat(dispatchEntries.stream(), shardEntries.stream()).toList()) {
      spool.appendEntry(entry);
    }
    var catalog = new Catalog(store);
    for (Entry entry : dispatchEntries) {
      if (entry.header().type() == DispatchEntryType.SEAL.getNumber()
          && spool.getLastSealNumber() < lastWrittenSeal) {
        RangeSpool.SealedRange range = spool.completeNextSeal().orElseThrow();
        if (range.seal().number() <= lastSignedSeal) {
          catalog.openSeal(signManifest(store, range, entry.header().computeHash()));
          catalog.completeSeal(range.seal().number());
        }
      }
    }
  }

  private SealManifest signManifest(Path store, RangeSpool.SealedRange range, Digest sealHash)
      throws IOException {
    Seal seal = range.seal();
    var checkpoint =
        new Checkpoint(
            settings.clusterId(), 0, MerkleFrontier.EMPTY.computeRootHash(), seal.number());
    var claim =
        new StatementClaim(
            settings.clusterId(),
            seal.lastClosedPeriod(),
            0,
            seal.number(),
            sealHash,
            Digest.ZERO,
            Digest.ZERO,
            Digest.ZERO);
    var checkpointSignatures = new ArrayList<SignedCheckpoint.NoteSignature>();
    var claimSignatures = new ArrayList<byte[]>();
    for (NodeId settler : settings.getSettlers()) {
      SigningKey key =
          SigningKey.parsePem(
              Files.readString(cluster.getNodeDirectory(settler).resolve(SigningKey.FILE_NAME)));
      checkpointSignatures.add(
          SignedCheckpoint.NoteSignature.create(
              TrustedKey.createUnbounded(settler, key.getVerificationKey()),
              key.signMessage(checkpoint.encodeSignedMessage())));
      claimSignatures.add(key.signMessage(Attestation.encodeSignedMessage(claim)));
    }
    var files = new ArrayList<StoredFile>();
    String carriedPath = SealFiles.getCarriedStatePath(seal.number());
    Files.write(store.resolve(carriedPath), CarriedInputs.EMPTY.encode());
    for (String path : Stream.concat(range.paths().stream(), Stream.of(carriedPath)).toList()) {
      files.add(StoredFile.describeStream(path, Files.newInputStream(store.resolve(path))));
    }
    var statement =
        new SealManifest.PublishedStatement(
            new StatementSummary(
                claim.period(),
                0,
                seal.number(),
                Digest.ZERO.toHex(),
                "",
                "",
                1,
                "0",
                0,
                0,
                List.of()),
            new String(
                new Attestation(claim, claimSignatures).encodeEnvelope(), StandardCharsets.UTF_8),
            List.of());
    return new SealManifest(
        seal.number(),
        seal.cuts().stream().map(Cut::index).toList(),
        MerkleFrontier.EMPTY.format(),
        MerkleFrontier.EMPTY.format(),
        new SignedCheckpoint(checkpoint, checkpointSignatures).format(),
        files,
        List.of(statement),
        List.of());
  }
}
