package com.rubicell.node.restore;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.attestation.VerificationKey;
import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.AvailabilityEntry;
import com.rubicell.model.dispatch.BatteryExclusion;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.ExclusionById;
import com.rubicell.model.dispatch.ExclusionExpiry;
import com.rubicell.model.dispatch.IdentityRevocation;
import com.rubicell.model.dispatch.KeyAnnouncement;
import com.rubicell.model.dispatch.Restriction;
import com.rubicell.model.dispatch.RestrictionAddition;
import com.rubicell.model.dispatch.RestrictionEnd;
import com.rubicell.model.dispatch.RestrictionParts;
import com.rubicell.model.dispatch.Revocation;
import com.rubicell.model.dispatch.RevocationEntry;
import com.rubicell.model.dispatch.SigningKeyRetirement;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.node.cluster.AuthorityRotation;
import com.rubicell.node.cluster.NodeSigningKeys;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.archive.ArchiveMarker;
import com.rubicell.settler.archive.Directories;
import com.rubicell.settler.archive.EpochLayout;
import com.rubicell.settler.history.UnsealedRestrictions;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Exclusions, restrictions and revocations that a settler archived, and that no surviving replica
 * holds.
 */
class RestoreRestrictionsTest extends RestoreFixture {
  private long lastArchivedSeal;

  @Test
  void repeatsAnIdentityRevocation() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    var revocation = new IdentityRevocation("test", "operator", "former", 1);
    appendEntry(dispatchLog, 1, revocation);
    archiveRestrictions();

    assertEquals(List.of(revocation), restoreEntries(RevocationEntry.class, false));
  }

  @Test
  void repeatsTheEndOfAnExclusion() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    appendEntry(dispatchLog, 1, new BatteryExclusion("test", true, new int[] {0}));
    appendEntry(dispatchLog, 1, new ExclusionExpiry(123, new int[] {0}));
    archiveRestrictions();

    assertEquals(
        List.of(123L),
        restoreEntries(ExclusionExpiry.class, false).stream()
            .map(ExclusionExpiry::untilMillis)
            .toList());
  }

  @Test
  void repeatsTheExclusionOfABatteryWhoseEnrolmentIsLost() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    enrolBattery(1, List.of());
    var exclusion = new ExclusionById("test", List.of("battery-1"), Optional.of(123L));
    appendEntry(dispatchLog, 1, exclusion);
    archiveRestrictions();

    assertEquals(List.of(exclusion), restoreEntries(ExclusionById.class, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsARestrictionAtTheIndexOfADeposedLeadersEntry(boolean isRestriction)
      throws IOException {
    var deposedLog = new ArrayList<>(dispatchLog);
    appendEntry(
        deposedLog,
        1,
        isRestriction
            ? new BatteryExclusion("test", true, new int[] {0})
            : new AvailabilityEntry(List.of()));
    writeReplica("dispatch-0", deposedLog, 2);
    List<Revocation> revocations = appendRevocations(1);
    archiveRestrictions();

    assertEquals(revocations, restoreEntries(Revocation.class, false));
  }

  @Test
  void findsARestrictionLongAfterTheLastSignedSeal() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    appendReadings(0);
    LongStream.rangeClosed(1, 200).forEach(this::appendSeal);
    List<Revocation> revocations = appendRevocations(1);
    archiveRestrictions();

    assertEquals(revocations, restoreEntries(Revocation.class, false));
  }

  @Test
  void findsRestrictionsThatNoIndexLists() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    List<Revocation> revocations = appendRevocations(3);
    archiveRestrictions();
    Files.writeString(resolveObject("1-settler-0.index"), "damaged");
    Files.delete(resolveObject("1-0-1.entry"));

    assertEquals(revocations.subList(1, 3), restoreEntries(Revocation.class, false));
  }

  @Test
  void repairsMissingAndDamagedObjectsUntilTheirSealIsArchived() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    List<Revocation> revocations = appendRevocations(20);
    UnsealedRestrictions restrictions = archiveRestrictions();
    Files.delete(resolveObject("1-0-1.entry"));
    Files.writeString(resolveObject("1-0-20.entry"), "damaged");

    for (int i = 0; i < revocations.size(); i++) {
      restrictions.uploadRestrictions(lastArchivedSeal);
    }

    assertEquals(revocations, restoreEntries(Revocation.class, false));
    lastArchivedSeal = 1;
    Directories.deleteRecursively(resolveObject(""));
    restrictions.uploadRestrictions(lastArchivedSeal);
    assertFalse(Files.exists(resolveObject("")));
  }

  @Test
  void namesLostObjectsAndKeepsTheLaterOnes() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    List<Revocation> revocations = appendRevocations(20);
    archiveRestrictions();
    for (int position = 1; position < 19; position++) {
      Files.delete(resolveObject("1-0-" + position + ".entry"));
    }
    Files.writeString(resolveObject("1-0-19.entry"), "damaged");

    assertRefused("restrictions/1-0-1.entry");
    assertEquals(List.of(revocations.getLast()), restoreEntries(Revocation.class, true));
  }

  @Test
  void keepsARestrictionAfterAGapInTheDispatchJournal() throws IOException {
    appendEntry(dispatchLog, 1, new AvailabilityEntry(List.of()));
    List<Revocation> revocations = appendRevocations(2);
    writeReplica("dispatch-0", dispatchLog, 5);
    damagePayload("dispatch-0", dispatchLog, 3);

    assertEquals(revocations, restoreEntries(Revocation.class, true));
  }

  @Test
  void doesNotRepeatAnExclusionThatAnEarlierRestoreRehashed() throws IOException {
    appendReadings(0);
    appendSeal(1);
    appendEntry(dispatchLog, 1, new BatteryExclusion("test", true, new int[] {0}));
    appendEntry(dispatchLog, 1, new BatteryExclusion("test", false, new int[] {0}));
    writeReplica("dispatch-0", dispatchLog, dispatchLog.size());
    archiveRestrictions();
    assertEquals(List.of(1L), openRestorer().restoreCluster().annulledSeals());

    assertEquals(0, openRestorer().restoreCluster().repeatedRestrictionCount());
  }

  @ParameterizedTest(name = "isExcluded={0}")
  @ValueSource(booleans = {false, true})
  void keepsTheOrderOfALostExclusionAndALaterChange(boolean isExcluded) throws IOException {
    appendEntry(dispatchLog, 1, new ExclusionById("test", List.of("battery-0"), Optional.of(123L)));
    appendEntry(
        dispatchLog,
        1,
        isExcluded
            ? new ExclusionById("test", List.of("battery-0"), Optional.empty())
            : new BatteryExclusion("test", false, new int[] {0}));
    writeReplica("dispatch-0", dispatchLog, 4);
    archiveRestrictions();
    damagePayload("dispatch-0", dispatchLog, 3);

    assertEquals(1, createRestorer(true).restoreCluster().repeatedRestrictionCount());

    List<Entry> entries =
        readLog("dispatch-4").stream().filter(entry -> entry.payload().length > 0).toList();
    assertArrayEquals(dispatchLog.getLast().payload(), entries.getLast().payload());
  }

  @Test
  void doesNotRepeatADeposedLeadersInclusion() throws IOException {
    var deposedLog = new ArrayList<>(dispatchLog);
    appendEntry(deposedLog, 1, new AvailabilityEntry(List.of()));
    appendEntry(deposedLog, 1, new BatteryExclusion("test", false, new int[] {0}));
    writeReplica("dispatch-0", deposedLog, 2);
    appendEntry(dispatchLog, 2, new BatteryExclusion("test", true, new int[] {0}));
    archiveRestrictions();

    assertEquals(
        List.of(false, true),
        restoreEntries(BatteryExclusion.class, false).stream()
            .map(BatteryExclusion::excluded)
            .toList());
  }

  @ParameterizedTest(name = "survivingEntryCount={0}")
  @ValueSource(ints = {2, 3})
  void refusesATrustFileThatTrustsARetiredKey(int survivingEntryCount) throws IOException {
    TrustFile trustFile = TrustInputs.readTrustFile(cluster.getTrustFile());
    TrustedKey key = trustFile.keys().getLast();
    appendEntry(
        dispatchLog,
        1,
        new SigningKeyRetirement("test", HexFormat.of().formatHex(key.key().toBytes()), 5));
    writeReplica("dispatch-0", dispatchLog.subList(0, survivingEntryCount), survivingEntryCount);
    archiveRestrictions();

    assertRefused("retired from seal 5");

    Files.writeString(
        cluster.getTrustFile(),
        trustFile
            .rotateKey(
                key.signer(), SigningKey.generate(new SecureRandom()).getVerificationKey(), 5)
            .format());
    assertEquals(1, restoreEntries(SigningKeyRetirement.class, false).size());
  }

  @ParameterizedTest(name = "survivingEntryCount={0}")
  @ValueSource(ints = {2, 3})
  void refusesATrustFileFromBeforeASettlerWasAdded(int survivingEntryCount) throws IOException {
    NodeId added = NodeId.parse("settler-3");
    VerificationKey key = SigningKey.generate(new SecureRandom()).getVerificationKey();
    appendEntry(dispatchLog, 1, new KeyAnnouncement(added.toString(), key.toBytes(), 5));
    writeReplica("dispatch-0", dispatchLog.subList(0, survivingEntryCount), survivingEntryCount);
    archiveRestrictions();

    assertRefused("lacks the newest key of settler-3");

    TrustFile trustFile =
        TrustInputs.readTrustFile(cluster.getTrustFile()).rotateKey(added, key, 5);
    cluster.writeTrustFile(trustFile.raiseThreshold(6, 4));
    assertRefused("requires the signatures of 4 settlers");
    cluster.writeTrustFile(trustFile.raiseThreshold(6, 3));
    assertEquals(1, restoreEntries(KeyAnnouncement.class, false).size());
  }

  @Test
  void refusesADirectoryThatTrustsARetiredAuthority() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    X509Certificate authority =
        new AuthorityRotation(cluster).listAuthorities().getFirst().getFirst();
    appendEntry(dispatchLog, 1, new Revocation("test", authority.getSerialNumber().toString(16)));
    archiveRestrictions();

    assertRefused("trusts the retired authorities");
    assertEquals(
        List.of(settings.clusterId()), createRestorer(true).checkRestore().retiredAuthorities());
  }

  @Test
  void refusesADirectoryWithAReplacedReceiptKey() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    NodeId api = NodeId.parse("api-0");
    String oldKey = NodeSigningKeys.findReceiptKey(cluster, api).orElseThrow();
    appendEntry(dispatchLog, 1, new SigningKeyRetirement("test", oldKey, 1));
    archiveRestrictions();
    var keys = new NodeSigningKeys(cluster);
    keys.addReceiptKey(api);

    assertRefused("the replaced receipt keys of [api-0]");
    assertEquals(List.of("api-0"), createRestorer(true).checkRestore().retiredReceiptKeys());

    keys.activateReceiptKey(api);
    assertEquals(List.of(), createRestorer(false).restoreCluster().retiredReceiptKeys());
  }

  @Test
  void repeatsAdditionsAndEndsOfRestrictions() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    var addition = createOptOuts(2);
    var end = new RestrictionEnd("test", List.of("away-0"));
    appendEntry(dispatchLog, 1, addition);
    appendEntry(dispatchLog, 1, end);
    archiveRestrictions();

    assertEquals(2, createRestorer(false).restoreCluster().repeatedRestrictionCount());

    assertEquals(List.of(addition, end), readRestrictionChanges());
  }

  @Test
  void keepsAChangeThatFollowedThoseOfAnAbandonedRestore() throws IOException {
    var abandonedLog = new ArrayList<>(dispatchLog);
    var end = new RestrictionEnd("test", List.of("away-0"));
    appendEntry(abandonedLog, 1, end);
    var abandoned = new UnsealedRestrictions(getArchive(), 2, NodeId.parse("settler-0"), directory);
    abandonedLog.forEach(abandoned.createListener(0));
    abandoned.uploadRestrictions(0);
    Files.write(
        getArchive().rootDirectory().resolve(ArchiveMarker.PATH),
        StatementJson.encodeValue(
            new ArchiveMarker(
                new ArchiveMarker.Owner(settings.clusterId(), ""),
                List.of(EpochLayout.ROOT.addEpoch(2, 1)))));
    var addition = createOptOuts(1);
    appendEntry(dispatchLog, 1, addition);
    writeReplica("dispatch-0", dispatchLog, dispatchLog.size());

    new ClusterRestorer(cluster, 3, getArchive(), List.of(), false).restoreCluster();

    assertEquals(List.of(addition, end, addition), readRestrictionChanges());
  }

  @Test
  void repeatsEveryPartOfALargeAdditionOnce() throws IOException {
    writeReplica("dispatch-0", dispatchLog, 2);
    List<DispatchEntry> parts = appendParts(RestrictionParts.divideAddition(createOptOuts(1200)));
    dispatchLog.removeLast();
    archiveRestrictions();

    createRestorer(false).restoreCluster();

    assertEquals(parts, readRestrictionChanges());
  }

  @ParameterizedTest(name = "isLaterChangeLarge={0}")
  @ValueSource(booleans = {false, true})
  void repeatsALostPartBeforeLaterChanges(boolean isLaterChangeLarge) throws IOException {
    List<String> ids =
        createOptOuts(1200).restrictions().stream().map(Restriction::restrictionId).toList();
    List<DispatchEntry> ends =
        appendParts(RestrictionParts.divideEnd(new RestrictionEnd("test", ids)));
    int lostIndex = dispatchLog.size() - 1;
    List<DispatchEntry> additions = List.of(createOptOuts(1));
    if (isLaterChangeLarge) {
      additions = appendParts(RestrictionParts.divideAddition(createOptOuts(1200)));
    } else {
      appendEntry(dispatchLog, 1, additions.getFirst());
    }
    writeReplica("dispatch-0", dispatchLog, dispatchLog.size());
    damagePayload("dispatch-0", dispatchLog, lostIndex);

    assertEquals(1, createRestorer(true).restoreCluster().repeatedRestrictionCount());

    List<DispatchEntry> changes = readRestrictionChanges();
    assertEquals(
        Stream.concat(ends.stream().skip(1), additions.stream()).toList(),
        changes.subList(changes.indexOf(ends.get(1)), changes.size()));
  }

  private RestrictionAddition createOptOuts(int count) {
    return new RestrictionAddition(
        "test",
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    new Restriction(
                        "away-" + index,
                        "",
                        List.of("battery-0"),
                        Optional.of(timeMillis),
                        timeMillis + 3_600_000,
                        Optional.of(0),
                        Optional.of(0),
                        Optional.empty()))
            .toList());
  }

  /** Appends {@code entry} and then its parts, and returns those. */
  private List<DispatchEntry> appendParts(DispatchEntry entry) {
    var parts = (RestrictionParts) entry;
    List<DispatchEntry> payloads =
        IntStream.range(0, parts.payloads().size()).mapToObj(parts::decodePart).toList();
    appendEntry(dispatchLog, 1, parts);
    payloads.forEach(payload -> appendEntry(dispatchLog, 1, payload));
    return payloads;
  }

  private List<DispatchEntry> readRestrictionChanges() {
    return readLog("dispatch-4").stream()
        .flatMap(entry -> DispatchEntry.decode(entry).stream())
        .filter(entry -> entry instanceof RestrictionAddition || entry instanceof RestrictionEnd)
        .toList();
  }

  private List<Revocation> appendRevocations(int count) {
    List<Revocation> revocations =
        IntStream.rangeClosed(1, count)
            .mapToObj(serial -> new Revocation("test", Integer.toHexString(serial)))
            .toList();
    revocations.forEach(revocation -> appendEntry(dispatchLog, 2, revocation));
    return revocations;
  }

  private UnsealedRestrictions archiveRestrictions() throws IOException {
    var restrictions =
        new UnsealedRestrictions(getArchive(), 1, NodeId.parse("settler-0"), directory);
    dispatchLog.forEach(restrictions.createListener(0));
    restrictions.uploadRestrictions(lastArchivedSeal);
    return restrictions;
  }

  private Path resolveObject(String name) {
    return getArchive().rootDirectory().resolve("restrictions").resolve(name);
  }

  private <T> List<T> restoreEntries(Class<T> type, boolean acceptsGaps) throws IOException {
    createRestorer(acceptsGaps).restoreCluster();
    return readLog("dispatch-4").stream()
        .flatMap(entry -> DispatchEntry.decode(entry).stream())
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }
}
