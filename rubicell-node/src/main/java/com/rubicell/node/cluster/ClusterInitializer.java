package com.rubicell.node.cluster;

import com.rubicell.attestation.SigningKey;
import com.rubicell.attestation.TrustFile;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.node.storage.Replicas;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Identity;
import com.rubicell.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Creates a cluster directory, and extends it when the topology gains nodes. */
public final class ClusterInitializer {
  private static final List<AccessRole> CLIENT_ROLES =
      List.of(AccessRole.OPERATOR, AccessRole.ADMINISTRATOR, AccessRole.VIEWER, AccessRole.AUDITOR);
  private static final String UNIT_FILE = "rubicell@.service";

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
    writeHostFiles(directory);
    PrivateFiles.write(root.resolve(ClusterConfiguration.FILE_NAME), configuration.format());
    return directory;
  }

  /**
   * Writes each host's configuration, and a directory for each node that lacks one. Returns those
   * nodes.
   *
   * <p>A journal is formatted only when the first directory of any of its replicas is written. A
   * replica that moves to another host gets an empty disk and recovers from its peers.
   */
  public static List<NodeId> writeHostFiles(ClusterDirectory directory) throws IOException {
    ClusterSettings settings = directory.configuration().getSettings();
    var authority = CertificateAuthority.load(directory.getAuthorityDirectory());
    Path createdNodesFile = directory.getAuthorityDirectory().resolve("created-nodes.txt");
    Set<String> createdNodes =
        new TreeSet<>(
            Files.exists(createdNodesFile) ? Files.readAllLines(createdNodesFile) : List.of());
    List<TrustedKey> trustedKeys =
        new ArrayList<>(
            Files.exists(directory.getTrustFile())
                ? TrustFile.parse(Files.readString(directory.getTrustFile())).keys()
                : List.of());
    List<NodeId> nodes = directory.getTopology().getNodes();
    List<NodeId> newNodes =
        nodes.stream().filter(node -> !Files.exists(directory.getNodeDirectory(node))).toList();
    for (NodeId node : newNodes) {
      boolean isFirstDirectory = createdNodes.add(node.toString());
      if (hasSigningKey(node)) {
        writeSigningKey(directory, node, trustedKeys);
      }
      writeCredentials(directory, authority, node);
      boolean sharesFewCores =
          directory.getTopology().isLoopbackOnly() && JvmOptions.isSmallMachine();
      Files.write(
          directory.getNodeDirectory(node).resolve(JvmOptions.FILE_NAME),
          JvmOptions.createOptions(node.role(), sharesFewCores));
      if (isFirstDirectory
          && (node.role() == NodeRole.DISPATCH || node.role() == NodeRole.METERING)) {
        Replicas.format(directory.getDataDirectory(node), settings, node);
      }
    }
    PrivateFiles.write(createdNodesFile, String.join("\n", createdNodes) + "\n");
    String trustFile =
        new TrustFile(settings.clusterId(), settings.settlerCount() / 2 + 1, trustedKeys).format();
    Files.writeString(directory.getTrustFile(), trustFile);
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
    if (directory.isRenewalEnabled()) {
      enableRenewal(directory);
    }
    return newNodes;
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
    authority
        .issueCredentials(Identity.forNode(node), listCertificateHosts(directory, node))
        .save(directory.getNodeDirectory(node));
  }

  /** A node that moves keeps its key, so that auditors' trust files stay valid. */
  private static void writeSigningKey(
      ClusterDirectory directory, NodeId node, List<TrustedKey> trustedKeys) throws IOException {
    Optional<Path> previousFile =
        directory.findNewestHostFile(Path.of(node.toString(), SigningKey.FILE_NAME));
    Path keyFile = directory.getNodeDirectory(node).resolve(SigningKey.FILE_NAME);
    if (previousFile.isPresent()) {
      PrivateFiles.write(keyFile, Files.readString(previousFile.get()));
    } else {
      SigningKey key = SigningKey.generate(new SecureRandom());
      PrivateFiles.write(keyFile, key.toPem());
      trustedKeys.add(TrustedKey.createUnbounded(node, key.getVerificationKey()));
    }
  }
}
