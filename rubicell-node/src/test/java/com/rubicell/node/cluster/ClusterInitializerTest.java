package com.rubicell.node.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.configuration.ConfigurationException;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Credentials;
import com.rubicell.security.Pem;
import com.rubicell.settler.archive.Directories;
import com.rubicell.settler.archive.DirectoryArchive;
import com.rubicell.settler.signing.KeyDirectory;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterInitializerTest {
  private static final NodeId SETTLER = NodeId.parse("settler-2");
  private static final NodeId REPLICA = NodeId.parse("dispatch-2");

  private ClusterDirectory cluster;

  @BeforeEach
  void createCluster(@TempDir Path root) throws IOException {
    cluster =
        ClusterInitializer.createCluster(
            root, new ClusterConfiguration(LocalTopology.createDocument(1, 1, 1)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesASettlerWithItsRotatedKey(boolean deletesOldKey) throws IOException {
    String trustFile = getKeyDirectory().addKey(readTrustFile(), 10).format();
    Files.writeString(cluster.getTrustFile(), trustFile);
    if (deletesOldKey) {
      Files.delete(resolveKeyFile(SETTLER));
    }

    moveNodes("127.0.0.2", SETTLER);

    assertTrue(getKeyDirectory().loadKeys().findSigningKey(10).isPresent());
    assertEquals(deletesOldKey, getKeyDirectory().loadKeys().findSigningKey(9).isEmpty());
    assertEquals(trustFile, Files.readString(cluster.getTrustFile()));
  }

  @Test
  void movesTheCurrentKeyOfASettlerThatWasRotatedAfterTheEdit() throws IOException {
    Path newDirectory =
        Files.createDirectories(cluster.root().resolve("hosts/127.0.0.2/" + SETTLER));
    cluster.writeTrustFile(new KeyDirectory(SETTLER, newDirectory).addKey(readTrustFile(), 10));

    moveNodes("127.0.0.2", SETTLER);

    assertTrue(getKeyDirectory().loadKeys().findSigningKey(9).isPresent());
    assertTrue(getKeyDirectory().loadKeys().findSigningKey(10).isPresent());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesAnApiNodeWithItsCurrentAndItsNextKey(boolean hasNextKey) throws IOException {
    NodeId node = NodeId.parse("api-0");
    new NodeSigningKeys(cluster).addReceiptKey(node);
    moveNodes("127.0.0.2", node);
    new NodeSigningKeys(cluster).addReceiptKey(node);
    new NodeSigningKeys(cluster).activateReceiptKey(node);
    if (hasNextKey) {
      new NodeSigningKeys(cluster).addReceiptKey(node);
    }
    Map<String, String> expectedFiles = readKeyFiles(node);

    moveNodes("127.0.0.3", node);

    assertEquals(expectedFiles, readKeyFiles(node));
  }

  @Test
  void keepsAGatewaysCertificateUntilItsRsaCertificateIsRenewed() throws IOException {
    Path directory = cluster.getNodeDirectory(NodeId.parse("gateway-0"));
    Path certificateFile = directory.resolve(Credentials.CERTIFICATE_FILE);
    var previous = Pem.readCertificate(certificateFile);
    Path rsaDirectory = directory.resolve(CertificateAuthority.RSA_DIRECTORY);
    Files.move(rsaDirectory, directory.resolve("moved"));
    Files.createFile(rsaDirectory);
    var authority = CertificateAuthority.load(cluster.getAuthorityDirectory());

    assertThrows(
        IOException.class,
        () ->
            new CertificateInventory(cluster)
                .renewCredentials(
                    authority, CertificateSummary.fromCertificate(previous), directory));

    assertEquals(previous, Pem.readCertificate(certificateFile));
  }

  private Map<String, String> readKeyFiles(NodeId node) throws IOException {
    var files = new TreeMap<String, String>();
    KeyDirectory.readSigningKeys(cluster.getNodeDirectory(node))
        .forEach((name, key) -> files.put(name, key.toPem()));
    return files;
  }

  @Test
  void givesAnApiNodeThatIsAddedAgainANewReceiptKey() throws IOException {
    NodeId node = NodeId.parse("api-1");
    moveNodes("127.0.0.2", node);
    Map<String, String> formerFiles = readKeyFiles(node);
    moveNodes("", node);

    moveNodes("127.0.0.3", node);

    assertEquals(formerFiles.keySet(), readKeyFiles(node).keySet());
    assertNotEquals(formerFiles, readKeyFiles(node));
  }

  @Test
  void refusesToMoveASettlerWhoseKeyIsLost() throws IOException {
    Files.delete(resolveKeyFile(SETTLER));

    var error = assertThrows(IOException.class, () -> moveNodes("127.0.0.2", SETTLER));

    assertTrue(error.getMessage().contains("rotate-key"), error.getMessage());
  }

  @Test
  void givesANodeThatMovesBackANewCertificateAndAnEmptyDisk() throws IOException {
    Path certificateFile = cluster.getNodeDirectory(REPLICA).resolve("certificate.pem");
    String oldCertificate = Files.readString(certificateFile);

    moveNodes("127.0.0.2", REPLICA);
    moveNodes(LocalTopology.HOST, REPLICA);

    assertNotEquals(oldCertificate, Files.readString(certificateFile));
    assertFalse(Files.exists(cluster.getDataDirectory(REPLICA)));
  }

  @Test
  void keepsTheDirectoriesWhenAnEditOfAMajorityIsReverted() throws IOException {
    NodeId[] nodes = cluster.getTopology().getNodes().toArray(NodeId[]::new);
    Path dataFile = Files.createFile(cluster.getDataDirectory(REPLICA).resolve("entries"));

    moveNodes("127.0.0.2", nodes);
    moveNodes(LocalTopology.HOST, nodes);

    assertTrue(Files.exists(dataFile));
  }

  @Test
  void givesAReturningMajorityNewCertificatesAndItsCurrentKeys() throws Exception {
    NodeId[] nodes = cluster.getTopology().getNodes().toArray(NodeId[]::new);
    Path certificateFile = cluster.getNodeDirectory(REPLICA).resolve("certificate.pem");
    String oldCertificate = Files.readString(certificateFile);
    moveNodes("127.0.0.2", nodes);
    cluster.writeTrustFile(getKeyDirectory().addKey(readTrustFile(), 10));

    assignHost(LocalTopology.HOST, nodes);
    String warning =
        JournalChanges.computeChanges(cluster, OptionalInt::empty).warnings().getFirst();
    ClusterInitializer.writeHostFiles(cluster, List.of());

    assertNotEquals(oldCertificate, Files.readString(certificateFile));
    assertTrue(getKeyDirectory().loadKeys().findSigningKey(10).isPresent());
    assertFalse(warning.contains("empty disks"), warning);
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.2", "127.0.0.3"})
  void keepsTheFormattedDisksOfAShardThatIsAddedAgain(String secondHost) throws IOException {
    for (String host : List.of("127.0.0.2", "", secondHost)) {
      moveNodes(host, listAddedReplicas());
    }

    for (NodeId replica : listAddedReplicas()) {
      assertTrue(Files.exists(cluster.getDataDirectory(replica)));
    }
  }

  @Test
  void givesAReplicaThatJoinsAJournalAnEmptyDisk() throws IOException {
    NodeId added = NodeId.parse("dispatch-5");

    assignHost("127.0.0.2", added);
    ConfigurationChecks.checkUpdate(cluster);
    ClusterInitializer.writeHostFiles(cluster, List.of());

    assertTrue(Files.exists(cluster.getNodeDirectory(added)));
    assertFalse(Files.exists(cluster.getDataDirectory(added)));
  }

  @ParameterizedTest
  @CsvSource({
    "dispatch-4, '', 3 or 5 dispatch nodes",
    "dispatch-0, dispatch-1, does not list [dispatch-0",
    "metering-0-1, '', does not list [metering-0-1]"
  })
  void refusesANewClusterWithoutAllReplicas(String first, String second, String expectedText) {
    assignHost(
        "",
        Stream.of(first, second)
            .filter(name -> !name.isEmpty())
            .map(NodeId::parse)
            .toArray(NodeId[]::new));

    var error =
        assertThrows(
            ConfigurationException.class,
            () -> ConfigurationChecks.checkNewCluster(cluster.configuration()));

    assertTrue(error.getMessage().contains(expectedText), error.getMessage());
  }

  @Test
  void refusesANewShardWithTwoReplicas() {
    assignHost("127.0.0.2", NodeId.parse("metering-1-0"), NodeId.parse("metering-1-2"));

    assertEquals(
        "[hosts] does not list [metering-1-1]",
        assertThrows(ConfigurationException.class, () -> ConfigurationChecks.checkUpdate(cluster))
            .getMessage());
  }

  @Test
  void completesAnUpdateThatFailed() throws IOException {
    NodeId api = NodeId.parse("api-1");
    assignHost("127.0.0.2", api);
    assignHost("127.0.0.3", NodeId.parse("api-2"));
    Path conflictingFile = Files.createFile(cluster.root().resolve("hosts/127.0.0.3"));
    assertThrows(IOException.class, () -> ClusterInitializer.writeHostFiles(cluster, List.of()));
    Files.delete(conflictingFile);

    ClusterInitializer.writeHostFiles(cluster, List.of());

    SigningKey key = SigningKey.parsePem(Files.readString(resolveKeyFile(api)));
    assertTrue(
        readTrustFile().keys().contains(TrustedKey.createUnbounded(api, key.getVerificationKey())));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresTheFileOfAFormerHostWhateverItsModificationTime(boolean replacesEveryHost)
      throws IOException {
    moveNodes("127.0.0.2", REPLICA);
    Path formerFile = cluster.getHostDirectory(REPLICA).resolve(ClusterConfiguration.FILE_NAME);
    cluster =
        new ClusterDirectory(
            cluster.root(),
            cluster
                .configuration()
                .edit(document -> document.withObjectProperty("cluster").put("epoch", 2)));
    moveNodes(
        "127.0.0.3",
        (replacesEveryHost ? cluster.getTopology().getNodes() : List.of(REPLICA))
            .toArray(NodeId[]::new));
    Files.setLastModifiedTime(formerFile, FileTime.from(Instant.now().plusSeconds(60)));

    ConfigurationChecks.checkUpdate(cluster);

    assertEquals(List.of(), ClusterInitializer.writeHostFiles(cluster, List.of()));
  }

  @Test
  void removesOnlyAShardThatIsKnownNotToBeInService() throws Exception {
    moveNodes("127.0.0.2", listAddedReplicas());
    assignHost("", listAddedReplicas());

    assertEquals(
        List.of(), JournalChanges.computeChanges(cluster, () -> OptionalInt.of(1)).warnings());
    for (OptionalInt shardCount : List.of(OptionalInt.of(2), OptionalInt.empty())) {
      assertThrows(
          ConfigurationException.class,
          () -> JournalChanges.computeChanges(cluster, () -> shardCount));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formatsAMovedShardUnlessItIsInService(boolean isInService) throws Exception {
    moveNodes("127.0.0.2", listAddedReplicas());
    assignHost("127.0.0.3", listAddedReplicas());

    var changes = JournalChanges.computeChanges(cluster, () -> OptionalInt.of(isInService ? 2 : 1));
    ClusterInitializer.writeHostFiles(cluster, changes.unusedReplicas());

    assertEquals(isInService ? 1 : 0, changes.warnings().size());
    for (NodeId replica : listAddedReplicas()) {
      assertEquals(isInService, Files.notExists(cluster.getDataDirectory(replica)));
    }
  }

  @Test
  void formatsNoInitialJournalThatMovesBecauseItMayHaveRun() throws Exception {
    NodeId[] replicas = {NodeId.parse("dispatch-0"), NodeId.parse("dispatch-1"), REPLICA};
    assignHost("127.0.0.2", replicas);

    var changes = JournalChanges.computeChanges(cluster, OptionalInt::empty);
    List<NodeId> newNodes = ClusterInitializer.writeHostFiles(cluster, changes.unusedReplicas());

    assertEquals(List.of(replicas), newNodes);
    assertTrue(newNodes.stream().map(cluster::getDataDirectory).allMatch(Files::notExists));
    assertTrue(
        changes.warnings().getFirst().contains("'rubicell cluster init' in a new directory"));
  }

  @Test
  void doesNotCreateAnArchiveInAnEmptyMountPoint(@TempDir Path root, @TempDir Path mountPoint)
      throws IOException {
    ClusterInitializer.createCluster(
        root,
        new ClusterConfiguration(LocalTopology.createDocument(1, 1, 1))
            .edit(
                document -> document.putObject("archive").put("directory", mountPoint.toString())));

    ClusterDirectory created = ClusterDirectory.open(root);
    assertEquals(List.of(), List.of(mountPoint.toFile().list()));
    assertTrue(ArchiveSetup.findRequiredStep(created).orElseThrow().contains("archive init"));

    ArchiveSetup.markArchive(created, new DirectoryArchive(mountPoint));
    assertTrue(ArchiveSetup.findRequiredStep(created).isEmpty());
    var error =
        assertThrows(
            IOException.class,
            () -> ArchiveSetup.markArchive(cluster, new DirectoryArchive(mountPoint)));
    assertTrue(error.getMessage().contains("belongs to the cluster"), error.getMessage());
  }

  @Test
  void marksTheArchiveOfANewHostButNotASharedOneThatIsMissing(@TempDir Path root)
      throws IOException {
    ClusterDirectory withHostArchives =
        ClusterInitializer.createCluster(
            root,
            new ClusterConfiguration(LocalTopology.createDocument(1, 1, 1))
                .edit(document -> document.putObject("archive").put("directory", "own")));
    assertTrue(ArchiveSetup.findRequiredStep(withHostArchives).isEmpty());

    Directories.deleteRecursively(cluster.root().resolve("archive"));
    assignHost("127.0.0.2", NodeId.parse("settler-0"));
    ClusterInitializer.writeHostFiles(cluster, List.of());
    assertTrue(ArchiveSetup.findRequiredStep(cluster).isPresent());
  }

  @Test
  void recordsTheCertificateOfANodeThatHasMoved() throws IOException {
    NodeId node = NodeId.parse("gateway-0");
    Path formerDirectory = cluster.getNodeDirectory(node);
    BigInteger serialNumber = Credentials.load(formerDirectory).certificate().getSerialNumber();
    assignHost("127.0.0.2", node);
    ClusterInitializer.writeHostFiles(cluster, List.of());
    var inventory = new CertificateInventory(cluster);
    Predicate<CertificateSummary> isFormer = summary -> summary.serialNumber().equals(serialNumber);

    // Earlier releases made no record.
    Files.move(cluster.getAuthorityDirectory().resolve("issued"), cluster.root().resolve("issued"));
    assertTrue(inventory.hasCertificate(isFormer));
    Files.move(cluster.root().resolve("issued"), cluster.getAuthorityDirectory().resolve("issued"));
    Directories.deleteRecursively(formerDirectory);
    assertTrue(inventory.hasCertificate(isFormer));
  }

  private NodeId[] listAddedReplicas() {
    return cluster.configuration().getSettings().getMeteringReplicas(1).toArray(NodeId[]::new);
  }

  private void moveNodes(String host, NodeId... nodes) throws IOException {
    assignHost(host, nodes);
    ClusterInitializer.writeHostFiles(cluster, List.of());
  }

  /** An empty {@code host} removes the nodes. */
  private void assignHost(String host, NodeId... nodes) {
    var hostByNode = new TreeMap<NodeId, String>();
    cluster
        .getTopology()
        .getNodes()
        .forEach(node -> hostByNode.put(node, cluster.getTopology().getHost(node)));
    List.of(nodes).forEach(node -> hostByNode.put(node, host));
    hostByNode.values().removeIf(String::isEmpty);
    ClusterConfiguration configuration =
        cluster
            .configuration()
            .edit(
                document -> {
                  ObjectNode hosts = document.putObject("hosts");
                  hostByNode.forEach(
                      (node, name) -> hosts.withArrayProperty(name).add(node.toString()));
                });
    cluster = new ClusterDirectory(cluster.root(), configuration);
  }

  private KeyDirectory getKeyDirectory() {
    return new KeyDirectory(SETTLER, cluster.getNodeDirectory(SETTLER));
  }

  private Path resolveKeyFile(NodeId node) {
    return cluster.getNodeDirectory(node).resolve(SigningKey.FILE_NAME);
  }

  private TrustFile readTrustFile() throws IOException {
    return TrustFile.parse(Files.readString(cluster.getTrustFile()));
  }
}
