package com.rubicell.node.restore;

import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.dispatch.fleet.Registry;
import com.rubicell.model.dispatch.KeyAnnouncement;
import com.rubicell.node.cluster.AuthorityRotation;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.NodeSigningKeys;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.RevocationList;
import com.rubicell.security.AuthorityNames;
import com.rubicell.settler.archive.ArchiveConfiguration;
import com.rubicell.settler.archive.DirectoryArchive;
import com.rubicell.settler.archive.EpochLayout;
import com.rubicell.settler.archive.ListableSource;
import com.rubicell.settler.archive.ManifestFiles;
import com.rubicell.settler.history.ArchivedEpochs;
import com.rubicell.settler.history.ArchivedHistory;
import com.rubicell.settler.history.RetryingFileSource;
import com.rubicell.settler.signing.KeyDirectory;
import com.rubicell.settler.signing.KeyRing;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The archives, settlers' directories and trust file of a restore, and the checks that none is left
 * out or outdated.
 */
final class RestoreSources {
  private final ClusterDirectory cluster;
  private final List<ListableSource> archives;
  private final List<ListableSource> stores;
  private final TrustFile trustFile;
  private final long lastArchivedSeal;
  private final ArchivedEpochs epochs;
  private final EpochLayout layout;

  RestoreSources(ClusterDirectory cluster, ListableSource archive, OptionalInt continuedEpoch)
      throws IOException {
    this.cluster = cluster;
    trustFile = TrustInputs.readTrustFile(cluster.getTrustFile());
    var configuration =
        cluster
            .configuration()
            .getSection(ArchiveConfiguration.TABLE_NAME, ArchiveConfiguration.class);
    List<ListableSource> wholeArchives =
        addDirectories(
            List.of(archive),
            cluster.getTopology().getNodes(NodeRole.SETTLER).stream()
                .map(settler -> configuration.resolveDirectory(cluster.getHostDirectory(settler))));
    epochs = ArchivedEpochs.readEpochs(cluster.configuration(), wholeArchives, trustFile);
    layout = HistorySelector.selectHistory(cluster, epochs, continuedEpoch).layout();
    archives = wholeArchives.stream().map(layout::createView).toList();
    lastArchivedSeal = ManifestFiles.findLastSealNumber(archives);
    List<ListableSource> usedStores =
        addDirectories(
            archives,
            cluster.getTopology().getNodes(NodeRole.SETTLER).stream()
                .map(cluster::getDataDirectory));
    var allStores = new ArrayList<>(usedStores);
    for (ListableSource other :
        addDirectories(
            List.of(),
            cluster.listHostDirectories().stream().map(configuration::resolveDirectory))) {
      if (!wholeArchives.contains(other)) {
        allStores.add(
            requireNoLaterSeal(layout.createView(other), lastArchivedSeal, "the archive"));
      }
    }
    long lastUsedSeal = ManifestFiles.findLastSealNumber(usedStores);
    for (ListableSource other : addDirectories(List.of(), listOtherSettlerDirectories().stream())) {
      allStores.add(requireNoLaterSeal(other, lastUsedSeal, "the data"));
    }
    stores = List.copyOf(allStores);
  }

  /** Returns the data of the settlers that {@code [hosts]} lacks, or lists on another host. */
  private List<Path> listOtherSettlerDirectories() throws IOException {
    var directories = new ArrayList<Path>();
    for (Map.Entry<NodeId, Path> data : cluster.listDataDirectories().entrySet()) {
      if (data.getKey().role() == NodeRole.SETTLER) {
        if (!cluster.getTopology().contains(data.getKey())) {
          directories.add(data.getValue());
        }
        directories.addAll(cluster.listFormerDataDirectories(data.getKey()));
      }
    }
    return directories;
  }

  /** No settler runs on {@code store}, so none could serve a seal that only it has. */
  private static ListableSource requireNoLaterSeal(
      ListableSource store, long lastSealNumber, String kind) throws IOException {
    long sealNumber = ManifestFiles.findLastSealNumber(store);
    if (sealNumber > lastSealNumber) {
      throw new IOException(
          store
              + " has seal "
              + sealNumber
              + ", but no settler in [hosts] uses that directory. Put it in place of "
              + kind
              + " of a listed settler. If it is of an abandoned restore, move it out of the cluster directory");
    }
    return store;
  }

  /** Returns the archive, each host's own archive directory, and each settler's data directory. */
  List<ListableSource> getStores() {
    return stores;
  }

  /** Returns the last seal in any archive, or 0. */
  long getLastArchivedSeal() {
    return lastArchivedSeal;
  }

  ArchivedEpochs getEpochs() {
    return epochs;
  }

  /** Returns that of the history to continue. */
  EpochLayout getLayout() {
    return layout;
  }

  TrustFile getTrustFile() {
    return trustFile;
  }

  /**
   * Returns the signed seals that neither an archive nor a disk holds. A journal starts from a
   * snapshot, so its replay would not show that an archive was left out.
   */
  List<Long> listMissingSeals(ArchivedHistory history, List<RecoveredJournal> journals)
      throws IOException {
    return history.listMissingSeals(lastArchivedSeal + 1, journals);
  }

  void requireNoMissingSeals(List<Long> missingSeals) throws IOException {
    if (!missingSeals.isEmpty()) {
      throw createArchiveError(
          "the entries of seal "
              + missingSeals.getFirst()
              + " and of "
              + (missingSeals.size() - 1)
              + " later seals are in none of "
              + stores);
    }
  }

  /** An archive that is not mounted looks empty, but may hold later seals than any disk. */
  void requireArchive(Registry registry) throws IOException {
    if (lastArchivedSeal == 0 && registry.hasArchivedSeals()) {
      throw createArchiveError("settlers have archived seals, but none is in " + archives);
    }
  }

  /** The last manifest need not show a rotation, because a majority of the settlers signs it. */
  void requireCurrentTrustFile(Registry registry, long signedSealNumber) throws IOException {
    RevocationList revocations = createRevocationList(registry);
    int settlerCount = cluster.configuration().getSettings().settlerCount();
    for (NodeId settler : listSettlers(registry, settlerCount)) {
      Registry.Fact announcement = registry.findLastAnnouncement(settler.toString()).orElse(null);
      // A key that has not started may have replaced the announced one, and not reached its host.
      if (announcement != null
          && !isRetiredBeforeUse(announcement, settler, revocations)
          && trustFile.keys().stream()
              .filter(key -> key.signer().equals(settler))
              .noneMatch(
                  key ->
                      key.firstSeal() > signedSealNumber + 1
                          || isAnnouncementOf(announcement, settler, key.key().toBytes()))) {
        throw new IOException(
            "the trust file "
                + cluster.getTrustFile()
                + " lacks the newest key of "
                + settler
                + ", which dispatch entry "
                + announcement.index()
                + " announces. Use a cluster directory from after that rotate-key or add-settler. If none exists, follow 'Outdated trust file' in docs/restore.md");
      }
    }
    if (trustFile.getThreshold(Long.MAX_VALUE) > settlerCount) {
      throw new IOException(
          "the trust file "
              + cluster.getTrustFile()
              + " requires the signatures of "
              + trustFile.getThreshold(Long.MAX_VALUE)
              + " settlers, but [hosts] lists "
              + settlerCount
              + ". Add the others, and run 'rubicell cluster update'");
    }
    requireNoTrustInRetiredKeys(revocations);
  }

  /** Returns the names of the cluster directory's authorities that have been retired since. */
  List<String> listRetiredAuthorities(Registry registry) throws IOException {
    return new AuthorityRotation(cluster)
        .listAuthorities().stream()
            .flatMap(List::stream)
            .filter(
                authority ->
                    registry.getRevocationKeys().contains(authority.getSerialNumber().toString(16)))
            .map(AuthorityNames::getName)
            .toList();
  }

  /** Returns the api nodes whose signing key in the cluster directory has been replaced since. */
  List<String> listRetiredReceiptKeys(Registry registry) throws IOException {
    RevocationList revocations = createRevocationList(registry);
    var nodeNames = new ArrayList<String>();
    for (NodeId node : cluster.getTopology().getNodes(NodeRole.API)) {
      if (NodeSigningKeys.findReceiptKey(cluster, node)
          .filter(key -> revocations.getRetirementSeal(key) != Long.MAX_VALUE)
          .isPresent()) {
        nodeNames.add(node.toString());
      }
    }
    return nodeNames;
  }

  private static RevocationList createRevocationList(Registry registry) {
    var revocations = new RevocationList();
    registry.getRevocationKeys().forEach(revocations::addKey);
    return revocations;
  }

  /** Includes those that were added after this copy of the cluster directory was made. */
  private static List<NodeId> listSettlers(Registry registry, int configuredCount) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> NodeId.of(NodeRole.SETTLER, index))
        .takeWhile(
            settler ->
                settler.index() < configuredCount
                    || registry.findLastAnnouncement(settler.toString()).isPresent())
        .toList();
  }

  /** Settlers do not sign with a retired key, so the trust file must have its successor. */
  private void requireNoTrustInRetiredKeys(RevocationList revocations) throws IOException {
    for (TrustedKey key : trustFile.keys()) {
      long retirementSeal =
          revocations.getRetirementSeal(HexFormat.of().formatHex(key.key().toBytes()));
      if (key.signer().role() == NodeRole.SETTLER
          && retirementSeal != Long.MAX_VALUE
          && key.lastSeal() >= retirementSeal) {
        throw new IOException(
            "a key of "
                + key.signer()
                + " is retired from seal "
                + retirementSeal
                + ", but the trust file "
                + cluster.getTrustFile()
                + " still trusts it. Use a cluster directory from after that rotate-key. If none exists, follow 'Outdated trust file' in docs/restore.md");
      }
    }
  }

  /** A seal that is signed again may need keys that were deleted after their rotation. */
  void requireSigningKeys(long firstUnsignedSeal) throws IOException {
    List<NodeId> settlers = cluster.getTopology().getNodes(NodeRole.SETTLER);
    var keyRings = new ArrayList<KeyRing>();
    for (NodeId settler : settlers) {
      keyRings.add(
          new KeyDirectory(settler, cluster.getNodeDirectory(settler)).loadKeys(trustFile));
    }
    for (TrustedKey key : trustFile.keys()) {
      long sealNumber = Math.max(firstUnsignedSeal, key.firstSeal());
      List<KeyRing> signers =
          keyRings.stream()
              .filter(keyRing -> keyRing.isSignerOfSeal(keyRing.settler(), sealNumber))
              .toList();
      List<NodeId> settlersWithoutKey =
          signers.stream()
              .filter(keyRing -> lacksRetiredKey(keyRing, sealNumber))
              .map(KeyRing::settler)
              .toList();
      if (2 * settlersWithoutKey.size() >= signers.size()) {
        throw new IOException(
            "seal "
                + sealNumber
                + " must be signed after the restore, but the directories of "
                + settlersWithoutKey
                + " lack their retired keys for it. Put those signing-key*.pem files back. If they are deleted, lower the first-seal of each one's next key to "
                + sealNumber
                + " in "
                + cluster.getTrustFile()
                + ", and copy that file to each settler's directory and to the auditors");
      }
    }
  }

  private boolean lacksRetiredKey(KeyRing keyRing, long sealNumber) {
    return keyRing.findSigningKey(sealNumber).isEmpty()
        && trustFile.keys().stream()
            .anyMatch(
                key -> key.signer().equals(keyRing.settler()) && key.firstSeal() > sealNumber);
  }

  /**
   * A rotation removes such a key from the trust file, and a stopped settler announces no other.
   */
  private static boolean isRetiredBeforeUse(
      Registry.Fact announcement, NodeId settler, RevocationList revocations) {
    return revocations.listRetiredKeys(parseFirstSeal(announcement)).stream()
        .anyMatch(key -> isAnnouncementOf(announcement, settler, HexFormat.of().parseHex(key)));
  }

  /** The trust file may start {@code publicKey} earlier than it was announced to. */
  private static boolean isAnnouncementOf(
      Registry.Fact announcement, NodeId settler, byte[] publicKey) {
    var expected = new KeyAnnouncement(settler.toString(), publicKey, parseFirstSeal(announcement));
    return announcement.payloadHash().equals(Digest.compute(expected.encode()));
  }

  private static long parseFirstSeal(Registry.Fact announcement) {
    String subject = announcement.subject();
    return Long.parseLong(subject.substring(subject.lastIndexOf('/') + 1));
  }

  private IOException createArchiveError(String finding) {
    return new IOException(
        finding
            + ". Supply the archive: mount it, or copy each host's own into "
            + cluster.root().resolve("hosts/HOST")
            + ". If it is lost, pass --accept-gaps to restore without it");
  }

  /**
   * Returns {@code sources}, followed by each of {@code paths} that exists. All resume a failed
   * read.
   */
  private List<ListableSource> addDirectories(List<ListableSource> sources, Stream<Path> paths) {
    Stream<ListableSource> directories =
        paths.filter(directory -> !Files.notExists(directory)).map(DirectoryArchive::new);
    return Stream.concat(sources.stream(), directories)
        .map(RetryingFileSource::wrapSource)
        .distinct()
        .toList();
  }
}
