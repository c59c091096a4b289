package com.rubicell.configuration;

import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Maps nodes to sites, hosts and ports. A node's three ports follow from its id and {@code
 * base_port}, so adding or removing a node changes no other node's address.
 */
public final class Topology {
  static final Pattern HOST = Pattern.compile("[A-Za-z0-9:][A-Za-z0-9.:-]{0,252}");
  private static final Pattern SITE = Pattern.compile("[A-Za-z0-9_-]{1,64}");
  private static final int PORTS_PER_NODE = 3;

  /**
   * The first port slot of api, dispatch, settler, metering and gateway nodes, then the end of the
   * last range.
   */
  private static final int[] FIRST_SLOTS = {0, 10, 17, 24, 120, 1120};

  private static final List<NodeRole> SLOT_ORDER =
      List.of(
          NodeRole.API, NodeRole.DISPATCH, NodeRole.SETTLER, NodeRole.METERING, NodeRole.GATEWAY);

  /** The console ports occupy the api slots above this count. */
  private static final int MAX_API_NODE_COUNT = 7;

  /** The ports that remain in the api slots after the console ports. */
  private static final int RENEWAL_PORT_COUNT = 2;

  private final NavigableMap<NodeId, String> hostsByNode = new TreeMap<>();
  private final Map<String, String> sitesByHost = new TreeMap<>();
  private final int basePort;

  Topology(ConfigurationTable hosts, Optional<ConfigurationTable> sites, int basePort) {
    this.basePort = basePort;
    for (String host : hosts.listKeys()) {
      if (hosts.isTable(host)) {
        throw new ConfigurationException(
            "hosts." + host + ": a host name with dots must be in quotes");
      }
      List<String> nodeNames = hosts.getTexts(host, Pattern.compile(".+"));
      try {
        if (!HOST.matcher(host).matches()
            || (host.contains(":") && !NetUtil.isValidIpV6Address(host))) {
          throw new IllegalArgumentException(
              "the key must be a host name or an IP address, without a port");
        }
        nodeNames.forEach(nodeName -> addNode(NodeId.parse(nodeName), host));
      } catch (IllegalArgumentException e) {
        throw new ConfigurationException("hosts." + host + ": " + e.getMessage(), e);
      }
    }
    sites.ifPresent(this::addSites);
  }

  /**
   * Returns the sorted names of the sites that have a node. Without {@code [sites]}, it is empty.
   */
  public List<String> getSites() {
    return getNodes().stream()
        .flatMap(node -> findSite(node).stream())
        .distinct()
        .sorted()
        .toList();
  }

  public Optional<String> findSite(NodeId node) {
    return Optional.ofNullable(sitesByHost.get(getHost(node)));
  }

  public List<NodeId> getSiteNodes(String site) {
    List<NodeId> nodes =
        getNodes().stream().filter(node -> site.equals(sitesByHost.get(getHost(node)))).toList();
    if (nodes.isEmpty()) {
      throw new ConfigurationException(
          "no node is in site " + site + "; [sites] has " + getSites());
    }
    return nodes;
  }

  public List<NodeId> getNodes() {
    return List.copyOf(hostsByNode.keySet());
  }

  public List<NodeId> getNodes(NodeRole role) {
    return hostsByNode.keySet().stream().filter(node -> node.role() == role).toList();
  }

  /** Returns the listed replicas of a journal, whether or not they vote. */
  public List<NodeId> getReplicas(int journalId) {
    return getPeers(
        journalId == JournalIds.DISPATCH
            ? NodeId.of(NodeRole.DISPATCH, 0)
            : new NodeId(NodeRole.METERING, journalId - 1, 0));
  }

  /** Returns the listed nodes with the role and shard of {@code node}. */
  public List<NodeId> getPeers(NodeId node) {
    return List.copyOf(
        hostsByNode
            .subMap(
                new NodeId(node.role(), node.shard(), 0),
                new NodeId(node.role(), node.shard(), Integer.MAX_VALUE))
            .keySet());
  }

  /**
   * Returns a text that is equal in two topologies if they have the same replicas on the same
   * hosts.
   */
  public String computeReplicaDigest() {
    var checksum = new CRC32C();
    hostsByNode.forEach(
        (node, host) -> {
          if (node.role().isReplica()) {
            checksum.update((node + "=" + host + "\n").getBytes(StandardCharsets.UTF_8));
          }
        });
    return Long.toHexString(checksum.getValue());
  }

  public boolean contains(NodeId node) {
    return hostsByNode.containsKey(node);
  }

  /** Throws {@link ConfigurationException} unless all {@code nodes} are listed. */
  public void requireNodes(List<NodeId> nodes) {
    List<NodeId> missingNodes = nodes.stream().filter(node -> !contains(node)).toList();
    if (!missingNodes.isEmpty()) {
      throw new ConfigurationException("[hosts] does not list " + missingNodes);
    }
  }

  public String getHost(NodeId node) {
    String host = hostsByNode.get(node);
    if (host == null) {
      throw new ConfigurationException("[hosts] does not list " + node);
    }
    return host;
  }

  /** Returns the unresolved address of the node's port for other nodes. */
  public InetSocketAddress getPeerAddress(NodeId node) {
    return InetSocketAddress.createUnresolved(getHost(node), computePort(node));
  }

  /** Returns the unresolved address of a dispatch node's link threads. */
  public InetSocketAddress getLinkThreadAddress(NodeId node) {
    return InetSocketAddress.createUnresolved(getHost(node), computePort(node) + 2);
  }

  /** Returns the address of the node's metrics, health and status endpoints. */
  public InetSocketAddress getAdminAddress(NodeId node) {
    return new InetSocketAddress(getHost(node), computePort(node) + 1);
  }

  /** Returns the address of an api node's HTTP port or a gateway's MQTT port. */
  public InetSocketAddress getServiceAddress(NodeId node) {
    return new InetSocketAddress(getHost(node), computePort(node) + 2);
  }

  /** Returns the address of an api node's web console. */
  public InetSocketAddress getConsoleAddress(NodeId node) {
    return new InetSocketAddress(
        getHost(node), basePort + PORTS_PER_NODE * MAX_API_NODE_COUNT + node.index());
  }

  /** Returns the api nodes that hold the renewal authority's key once renewal is enabled. */
  public List<NodeId> getRenewalNodes() {
    return getNodes(NodeRole.API).stream()
        .filter(node -> node.index() < RENEWAL_PORT_COUNT)
        .toList();
  }

  /** Returns the EST address of one of {@link #getRenewalNodes}. */
  public InetSocketAddress getRenewalAddress(NodeId node) {
    return new InetSocketAddress(
        getHost(node), getConsoleAddress(node).getPort() + MAX_API_NODE_COUNT);
  }

  public boolean isLoopbackOnly() {
    return hostsByNode.values().stream().allMatch(Topology::isLoopback);
  }

  /** Tests a host without a DNS look-up. */
  public static boolean isLoopback(String host) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address == null ? host.equals("localhost") : address.isLoopbackAddress();
  }

  private void addSites(ConfigurationTable sites) {
    for (String site : sites.listKeys()) {
      if (!SITE.matcher(site).matches()) {
        throw new ConfigurationException("sites." + site + ": the key must match " + SITE);
      }
      for (String host : sites.getTexts(site, HOST)) {
        String previousSite = sitesByHost.put(host, site);
        if (previousSite != null) {
          throw new ConfigurationException(
              "sites." + site + ": " + host + " is already in site " + previousSite);
        }
      }
    }
    List<String> missingHosts =
        hostsByNode.values().stream()
            .distinct()
            .filter(host -> !sitesByHost.containsKey(host))
            .toList();
    if (!missingHosts.isEmpty()) {
      throw new ConfigurationException("[sites] must list every host, but lacks " + missingHosts);
    }
  }

  private void addNode(NodeId node, String host) {
    int roleIndex = SLOT_ORDER.indexOf(node.role());
    if (node.role() == NodeRole.METERING
        && node.index() >= ClusterSettings.METERING_REPLICA_COUNT) {
      throw new IllegalArgumentException("a metering shard has replicas 0 to 2, but got " + node);
    }
    int endSlot = node.role() == NodeRole.API ? MAX_API_NODE_COUNT : FIRST_SLOTS[roleIndex + 1];
    if (computeSlot(node) >= endSlot) {
      throw new IllegalArgumentException(
          node
              + " exceeds the limit of "
              + (endSlot - FIRST_SLOTS[roleIndex])
              + " "
              + node.role().getLabel()
              + " nodes");
    }
    if (hostsByNode.put(node, host) != null) {
      throw new IllegalArgumentException(node + " is listed twice");
    }
  }

  private int computePort(NodeId node) {
    return basePort + PORTS_PER_NODE * computeSlot(node);
  }

  private static int computeSlot(NodeId node) {
    return FIRST_SLOTS[SLOT_ORDER.indexOf(node.role())]
        + node.shard() * ClusterSettings.METERING_REPLICA_COUNT
        + node.index();
  }
}
