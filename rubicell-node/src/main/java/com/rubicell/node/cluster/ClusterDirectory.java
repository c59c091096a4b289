package com.rubicell.node.cluster;

import com.rubicell.attestation.TrustFile;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.configuration.Topology;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Credentials;
import com.rubicell.security.PrivateFiles;
import com.rubicell.transport.NodeContext;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The directory that {@code cluster init} writes: the configuration, the certificate authority, one
 * set of credentials per client role, and under {@code hosts} everything that each host needs.
 */
public record ClusterDirectory(Path root, ClusterConfiguration configuration) {

  public static ClusterDirectory open(Path root) throws IOException {
    Path file = root.resolve(ClusterConfiguration.FILE_NAME);
    if (!Files.exists(file)) {
      throw new IOException(
          root
              + " has no "
              + ClusterConfiguration.FILE_NAME
              + "; create a cluster with 'rubicell cluster init'");
    }
    return new ClusterDirectory(root.toAbsolutePath().normalize(), ClusterConfiguration.read(file));
  }

  public Topology getTopology() {
    return configuration.getTopology();
  }

  public Path getAuthorityDirectory() {
    return root.resolve("authority");
  }

  public Path getRenewalDirectory() {
    return getAuthorityDirectory().resolve(CertificateAuthority.RENEWAL_DIRECTORY);
  }

  public boolean isRenewalEnabled() {
    return Files.exists(getRenewalDirectory().resolve(Credentials.AUTHORITY_FILE));
  }

  public URI getRenewalEndpoint(NodeId node) {
    return createUri(getTopology().getRenewalAddress(node));
  }

  public Path getTrustFile() {
    return root.resolve(TrustFile.FILE_NAME);
  }

  public Path getCredentialsDirectory(AccessRole role) {
    return root.resolve("credentials").resolve(role.getLabel());
  }

  public Path getHostDirectory(NodeId node) {
    return root.resolve("hosts").resolve(getTopology().getHost(node));
  }

  /** Replaces the trust file atomically. */
  public void writeTrustFile(TrustFile trustFile) throws IOException {
    PrivateFiles.write(getTrustFile(), trustFile.format());
    Files.setPosixFilePermissions(getTrustFile(), PosixFilePermissions.fromString("rw-r--r--"));
  }

  /**
   * Returns the configuration that was last written for the hosts. Former hosts keep older ones,
   * and a copy of this directory may have lost the modification times.
   */
  Optional<ClusterConfiguration> findAppliedConfiguration() throws IOException {
    var configurationByHost = new LinkedHashMap<String, ClusterConfiguration>();
    for (Path file : listHostFiles("hosts", ClusterConfiguration.FILE_NAME)) {
      configurationByHost.put(
          Objects.requireNonNull(file.getParent()).getFileName().toString(),
          ClusterConfiguration.read(file));
    }
    // After a restore to other hosts, the former ones agree with each other too.
    long epoch =
        configurationByHost.values().stream()
            .mapToLong(candidate -> candidate.getSettings().epoch())
            .max()
            .orElse(0);
    return configurationByHost.values().stream()
        .filter(candidate -> candidate.getSettings().epoch() == epoch)
        .filter(candidate -> isOnAllHosts(candidate.getTopology(), configurationByHost))
        .findFirst()
        .or(() -> configurationByHost.values().stream().findFirst());
  }

  private static boolean isOnAllHosts(
      Topology topology, Map<String, ClusterConfiguration> configurationByHost) {
    Map<NodeId, String> hostByNode = mapNodesToHosts(topology);
    return hostByNode.values().stream()
        .distinct()
        .flatMap(host -> Stream.ofNullable(configurationByHost.get(host)))
        .allMatch(other -> mapNodesToHosts(other.getTopology()).equals(hostByNode));
  }

  private static Map<NodeId, String> mapNodesToHosts(Topology topology) {
    return topology.getNodes().stream().collect(Collectors.toMap(node -> node, topology::getHost));
  }

  /**
   * Returns the data directory of each listed node, and of each other node that {@code hosts}
   * holds, as one that was added after this copy of the configuration was made.
   */
  public Map<NodeId, Path> listDataDirectories() throws IOException {
    var directoryByNode = new LinkedHashMap<NodeId, Path>();
    getTopology().getNodes().forEach(node -> directoryByNode.put(node, getDataDirectory(node)));
    for (Path hostDirectory : listHostFiles("hosts", "")) {
      for (String name : Objects.requireNonNullElse(hostDirectory.toFile().list(), new String[0])) {
        Path directory = hostDirectory.resolve(name).resolve(NodeContext.DATA_DIRECTORY);
        if (name.matches("(dispatch|settler|metering-[0-9]+)-[0-9]")
            && Files.isDirectory(directory)) {
          directoryByNode.putIfAbsent(NodeId.parse(name), directory);
        }
      }
    }
    return directoryByNode;
  }

  /** Returns each existing data directory of {@code node} other than that of its listed host. */
  public List<Path> listFormerDataDirectories(NodeId node) throws IOException {
    String name = node + "/" + NodeContext.DATA_DIRECTORY;
    Path current = listDataDirectories().get(node);
    return Stream.concat(
            listHostFiles("hosts", name).stream(),
            listHostFiles(ClusterInitializer.FORMER_NODES_DIRECTORY, name).stream())
        .filter(directory -> !directory.equals(current))
        .sorted()
        .toList();
  }

  /** Returns the directory of each host, including those that {@code [hosts]} no longer lists. */
  public List<Path> listHostDirectories() throws IOException {
    return listHostFiles("hosts", "").stream().sorted().toList();
  }

  /** Returns each existing path {@code parentName/ANY/fileName}, newest first. */
  List<Path> listHostFiles(String parentName, String fileName) throws IOException {
    if (Files.notExists(root.resolve(parentName))) {
      return List.of();
    }
    try (Stream<Path> hostDirectories = Files.list(root.resolve(parentName))) {
      return hostDirectories
          .map(host -> host.resolve(fileName))
          .filter(Files::exists)
          .sorted(Comparator.comparingLong(file -> -file.toFile().lastModified()))
          .toList();
    }
  }

  public Path getNodeDirectory(NodeId node) {
    return getHostDirectory(node).resolve(node.toString());
  }

  public Path getDataDirectory(NodeId node) {
    return getNodeDirectory(node).resolve(NodeContext.DATA_DIRECTORY);
  }

  public Path getLogFile(NodeId node) {
    return getNodeDirectory(node).resolve("node.log");
  }

  public List<URI> getApiEndpoints() {
    return getTopology().getNodes(NodeRole.API).stream()
        .map(node -> createUri(getTopology().getServiceAddress(node)))
        .toList();
  }

  public List<InetSocketAddress> getGatewayAddresses() {
    return getTopology().getNodes(NodeRole.GATEWAY).stream()
        .map(getTopology()::getServiceAddress)
        .toList();
  }

  public URI getAdminEndpoint(NodeId node) {
    return createUri(getTopology().getAdminAddress(node));
  }

  /** Creates a client of all api nodes with the stored credentials of {@code role}. */
  public ApiClient createApiClient(AccessRole role) throws IOException {
    return ApiClient.open(getApiEndpoints(), getCredentialsDirectory(role));
  }

  private URI createUri(InetSocketAddress address) {
    return URI.create(
        (configuration.isPlaintext() ? "http://" : "https://")
            + NetUtil.toSocketAddressString(address.getHostString(), address.getPort()));
  }
}
