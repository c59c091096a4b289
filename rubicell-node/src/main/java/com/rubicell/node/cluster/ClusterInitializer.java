package com.rubicell.node.cluster;

import com.rubicell.api.RenewalServer;
import com.rubicell.attestation.TrustFile;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.configuration.Topology;
import com.rubicell.journal.JournalIds;
import com.rubicell.node.storage.Replicas;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import com.rubicell.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Creates a cluster directory, and extends it when the topology gains nodes. */
public final class ClusterInitializer {
  private static final List<AccessRole> CLIENT_ROLES =
      List.of(AccessRole.OPERATOR, AccessRole.ADMINISTRATOR, AccessRole.VIEWER, AccessRole.AUDITOR);
  private static final String UNIT_FILE = "rubicell@.service";

  /**
   * Receives an outdated node directory, whose certificate may be revoked and whose disk is old.
   */
  static final String FORMER_NODES_DIRECTORY = "former-nodes";

  private ClusterInitializer() {}

  /** Creates the authority, credentials, signing keys and empty journals of a new cluster. */
  public static ClusterDirectory createCluster(Path root, ClusterConfiguration topologyFile)
      throws IOException {
    ConfigurationChecks.checkNewCluster(topologyFile);
    ClusterConfiguration configuration =
        topologyFile.edit(
            document -> {
              ClusterConfiguration.putSettings(document, topologyFile.getSettings());
              if (topologyFile.getTopology().isLoopbackOnly() && !document.has("archive")) {
                document
                    .putObject("archive")
                    .put(
                        "directory",
                        root.toAbsolutePath().normalize().resolve("archive").toString());
              }
            });
    var directory = new ClusterDirectory(root.toAbsolutePath().normalize(), configuration);
    if (Files.exists(directory.getAuthorityDirectory()) || Files.exists(root.resolve("hosts"))) {
      throw new IOException(root + " already holds a cluster; choose another directory");
    }
    ClusterSettings settings = configuration.getSettings();
    var authority =
        CertificateAuthority.create(directory.getAuthorityDirectory(), settings.clusterId());
    for (AccessRole role : CLIENT_ROLES) {
      authority
          .issueCredentials(new Identity(role, role.getLabel()), List.of())
          .save(directory.getCredentialsDirectory(role));
    }
    writeHostFiles(directory, List.of());
    ArchiveSetup.createOwnArchives(directory, settings.getSettlers(), directory.root());
    PrivateFiles.write(root.resolve(ClusterConfiguration.FILE_NAME), configuration.format());
    return directory;
  }

  /**
   * Writes each host's configuration, and a directory for each node that is new on its host or
   * lacks one. Returns those nodes. The configuration is written last, so a call that fails can be
   * repeated.
   *
   * <p>A journal is formatted only if it is new, or if the replica is one of {@code
   * unusedReplicas}. Any other replica that is added or moves gets an empty disk and recovers from
   * its peers.
   */
  public static List<NodeId> writeHostFiles(ClusterDirectory directory, List<NodeId> unusedReplicas)
      throws IOException {
    return writeHostFiles(directory, unusedReplicas, /* firstSettlerSeal= */ 0);
  }

  /** As above. The key of a new settler is trusted from {@code firstSettlerSeal}. */
  public static List<NodeId> writeHostFiles(
      ClusterDirectory directory, List<NodeId> unusedReplicas, long firstSettlerSeal)
      throws IOException {
    Optional<Topology> previous =
        directory.findAppliedConfiguration().map(ClusterConfiguration::getTopology);
    Path createdNodesFile = directory.getAuthorityDirectory().resolve("created-nodes.txt");
    Set<String> createdNodes =
        new TreeSet<>(
            Files.exists(createdNodesFile) ? Files.readAllLines(createdNodesFile) : List.of());
    previous.ifPresent(
        topology -> topology.getNodes().forEach(node -> createdNodes.add(node.toString())));
    List<NodeId> nodes = directory.getTopology().getNodes();
    var signingKeys = new NodeSigningKeys(directory, firstSettlerSeal);
    List<NodeId> movedNodes =
        nodes.stream()
            .filter(
                node ->
                    !JournalChanges.hasSameHost(
                        previous.orElse(directory.getTopology()), directory.getTopology(), node))
            .toList();
    boolean revertsEdit =
        returnsMajority(
            directory,
            movedNodes.stream().filter(node -> createdNodes.contains(node.toString())).toList());
    Set<Integer> createdJournals =
        createdNodes.stream()
            .map(NodeId::parse)
            .filter(node -> node.role().isReplica())
            .map(JournalIds::forReplica)
            .collect(Collectors.toSet());
    List<NodeId> newNodes = new ArrayList<>();
    for (NodeId node : nodes) {
      boolean isFirstDirectory = createdNodes.add(node.toString());
      if ((movedNodes.contains(node)
              && (!revertsEdit || isFirstDirectory || unusedReplicas.contains(node)))
          || !hasCredentials(directory, node)) {
        writeNodeDirectory(
            directory,
            node,
            previous,
            signingKeys,
            isFirstDirectory || unusedReplicas.contains(node),
            unusedReplicas.contains(node)
                || (node.role().isReplica()
                    && !createdJournals.contains(JournalIds.forReplica(node))));
        newNodes.add(node);
      } else if (movedNodes.contains(node)) {
        // While the node ran elsewhere, this certificate may have been revoked and its key rotated.
        writeSigningKeys(directory, node, previous, signingKeys);
        writeCredentials(
            directory, CertificateAuthority.load(directory.getAuthorityDirectory()), node);
      }
    }
    // A settler on a new host needs a new archive only if each host has its own.
    ArchiveSetup.createOwnArchives(
        directory,
        newNodes.stream().filter(node -> node.role() == NodeRole.SETTLER).toList(),
        directory.root().resolve("hosts"));
    String trustFile = Files.readString(directory.getTrustFile());
    for (NodeId node : nodes) {
      writeCpuWeight(directory.getHostDirectory(node), node);
      if (hasSigningKey(node)) {
        PrivateFiles.write(
            directory.getNodeDirectory(node).resolve(TrustFile.FILE_NAME), trustFile);
      }
    }
    for (Path hostDirectory : nodes.stream().map(directory::getHostDirectory).distinct().toList()) {
      PrivateFiles.write(
          hostDirectory.resolve(ClusterConfiguration.FILE_NAME),
          directory.configuration().format());
      try (var unit =
          Objects.requireNonNull(ClusterInitializer.class.getResourceAsStream(UNIT_FILE))) {
        Files.copy(unit, hostDirectory.resolve(UNIT_FILE), StandardCopyOption.REPLACE_EXISTING);
      }
    }
    // Only an unused shard can be removed, so it is formatted if it is added again.
    previous.map(Topology::getNodes).orElse(List.of()).stream()
        .filter(
            node ->
                node.role() == NodeRole.METERING
                    && nodes.stream()
                        .noneMatch(
                            other ->
                                other.role() == NodeRole.METERING && other.shard() == node.shard()))
        .forEach(node -> createdNodes.remove(node.toString()));
    PrivateFiles.write(createdNodesFile, String.join("\n", createdNodes) + "\n");
    if (directory.isRenewalEnabled()) {
      enableRenewal(directory);
    }
    return newNodes;
  }

  /**
   * Returns whether most replicas of a journal return to directories that they had. Emptying those
   * would end the journal, so the update reverts an edit, and each returning node keeps its
   * directory.
   */
  static boolean returnsMajority(ClusterDirectory directory, List<NodeId> movedNodes) {
    List<NodeId> returningReplicas =
        movedNodes.stream()
            .filter(node -> node.role().isReplica() && hasCredentials(directory, node))
            .toList();
    return returningReplicas.stream()
        .map(directory.getTopology()::getPeers)
        .anyMatch(
            group -> 2 * group.stream().filter(returningReplicas::contains).count() > group.size());
  }

  private static void writeNodeDirectory(
      ClusterDirectory directory,
      NodeId node,
      Optional<Topology> previous,
      NodeSigningKeys signingKeys,
      boolean isNewMember,
      boolean startsJournal)
      throws IOException {
    Path nodeDirectory = directory.getNodeDirectory(node);
    if (hasCredentials(directory, node) || (isNewMember && Files.exists(nodeDirectory))) {
      Path parent =
          Files.createTempDirectory(
              Files.createDirectories(directory.root().resolve(FORMER_NODES_DIRECTORY)),
              directory.getTopology().getHost(node) + "-");
      Files.move(nodeDirectory, parent.resolve(node.toString()));
    }
    Files.createDirectories(nodeDirectory);
    writeSigningKeys(directory, node, previous, signingKeys);
    boolean sharesFewCores =
        directory.getTopology().isLoopbackOnly() && JvmOptions.isSmallMachine();
    Files.write(
        nodeDirectory.resolve(JvmOptions.FILE_NAME),
        JvmOptions.createOptions(node.role(), sharesFewCores));
    if (startsJournal) {
      Replicas.format(
          directory.getDataDirectory(node), directory.configuration().getSettings(), node);
    }
    writeCredentials(directory, CertificateAuthority.load(directory.getAuthorityDirectory()), node);
  }

  private static void writeSigningKeys(
      ClusterDirectory directory,
      NodeId node,
      Optional<Topology> previous,
      NodeSigningKeys signingKeys)
      throws IOException {
    if (hasSigningKey(node)) {
      var formerDirectories = new ArrayList<Path>();
      previous
          .filter(topology -> topology.contains(node))
          .map(topology -> directory.getHostDirectory(node).resolveSibling(topology.getHost(node)))
          .ifPresent(host -> formerDirectories.add(host.resolve(node.toString())));
      // An api node may have been removed because its key leaked.
      if (node.role() == NodeRole.SETTLER
          || previous.map(topology -> topology.contains(node)).orElse(true)) {
        formerDirectories.addAll(directory.listHostFiles("hosts", node.toString()));
        formerDirectories.addAll(directory.listHostFiles(FORMER_NODES_DIRECTORY, node.toString()));
      }
      signingKeys.writeKeys(node, formerDirectories);
    }
  }

  private static boolean hasCredentials(ClusterDirectory directory, NodeId node) {
    return Files.exists(directory.getNodeDirectory(node).resolve(Credentials.AUTHORITY_FILE));
  }

  /**
   * Creates the renewal authority unless it exists, and writes its key for the renewal nodes and
   * its certificate for the gateways.
   */
  public static void enableRenewal(ClusterDirectory directory) throws IOException {
    if (!directory.isRenewalEnabled()) {
      CertificateAuthority.createForRenewal().save(directory.getRenewalDirectory());
    }
    var authority = CertificateAuthority.load(directory.getRenewalDirectory());
    for (NodeId node : directory.getTopology().getNodes()) {
      Path nodeDirectory = directory.getNodeDirectory(node);
      if (!Files.exists(nodeDirectory)) {
        throw new IOException(nodeDirectory + " does not exist; run 'rubicell cluster update'");
      }
      Path outputDirectory = nodeDirectory.resolve(CertificateAuthority.RENEWAL_DIRECTORY);
      if (node.role() == NodeRole.GATEWAY) {
        authority.saveCertificate(outputDirectory);
      } else if (directory.getTopology().getRenewalNodes().contains(node)) {
        Path renewableFile = directory.getRenewalDirectory().resolve(RenewalServer.RENEWABLE_FILE);
        if (Files.exists(renewableFile)) {
          PrivateFiles.write(
              outputDirectory.resolve(RenewalServer.RENEWABLE_FILE),
              Files.readString(renewableFile));
        }
        authority.save(outputDirectory);
      }
    }
  }

  /** Returns the host names that the certificate of {@code node} covers. */
  public static List<String> listCertificateHosts(ClusterDirectory directory, NodeId node) {
    Set<String> hosts =
        new LinkedHashSet<>(
            List.of(directory.getTopology().getHost(node), "localhost", "127.0.0.1"));
    if (node.role() == NodeRole.API || node.role() == NodeRole.GATEWAY) {
      hosts.addAll(directory.configuration().getServiceNames());
    }
    return List.copyOf(hosts);
  }

  /** Nice values have no effect between systemd services, so each node gets a drop-in file. */
  private static void writeCpuWeight(Path hostDirectory, NodeId node) throws IOException {
    int weight =
        switch (node.role()) {
          case API, DISPATCH -> 800;
          case GATEWAY, METERING -> 100;
          case SETTLER -> 20;
        };
    Path dropInDirectory = hostDirectory.resolve("rubicell@" + node + ".service.d");
    Files.writeString(
        Files.createDirectories(dropInDirectory).resolve("cpu-weight.conf"),
        "[Service]\nCPUWeight=" + weight + "\n");
  }

  private static boolean hasSigningKey(NodeId node) {
    return node.role() == NodeRole.SETTLER || node.role() == NodeRole.API;
  }

  private static void writeCredentials(
      ClusterDirectory directory, CertificateAuthority authority, NodeId node) throws IOException {
    Identity identity = Identity.forNode(node);
    List<String> hosts = listCertificateHosts(directory, node);
    Credentials credentials = authority.issueCredentials(identity, hosts);
    new CertificateInventory(directory)
        .addCertificates(List.of(CertificateSummary.fromCertificate(credentials.certificate())));
    authority.writeRsaCredentials(identity, hosts, directory.getNodeDirectory(node));
    credentials.save(directory.getNodeDirectory(node));
  }
}
