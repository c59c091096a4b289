package com.rubicell.loadtest.fleet;

import com.rubicell.configuration.Topology;
import com.rubicell.loadtest.field.FieldConditions;
import com.rubicell.model.csv.FleetRow;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The part of a fleet that one process simulates.
 *
 * @param batteries consecutive rows with the same hub id share a connection
 * @param firstRow the row number that the recorder gets for the first battery
 * @param gateways connection {@code k} prefers gateway {@code k % gateways.size()}
 * @param authorityDirectory the authority that issues each connection's certificate; empty for
 *     plaintext
 */
public record FleetOptions(
    List<FleetRow> batteries,
    int firstRow,
    List<FleetOptions.GatewayAddress> gateways,
    Optional<Path> authorityDirectory,
    FieldConditions conditions,
    int threadCount,
    long seed) {
  /** A gateway's address, and the name that it shares with the other gateways of its site. */
  public record GatewayAddress(String siteName, InetSocketAddress address) {
    /** Without {@code [sites]}, each host counts as a site. */
    public static List<GatewayAddress> listGateways(Topology topology) {
      return topology.getNodes(NodeRole.GATEWAY).stream()
          .map(
              node ->
                  new GatewayAddress(
                      topology.findSite(node).orElse(topology.getHost(node)),
                      topology.getServiceAddress(node)))
          .toList();
    }

    /** Returns the addresses of {@code gateways}, each of which counts as a site. */
    public static List<GatewayAddress> listAsSites(Topology topology, List<NodeId> gateways) {
      for (NodeId node : gateways) {
        if (!topology.getNodes(NodeRole.GATEWAY).contains(node)) {
          throw new IllegalArgumentException(node + " is not a gateway of this cluster");
        }
      }
      return gateways.stream()
          .map(node -> new GatewayAddress(node.toString(), topology.getServiceAddress(node)))
          .toList();
    }

    /** Returns the address as a battery knows it, under the DNS name of the site. */
    InetSocketAddress getSiteAddress() {
      return InetSocketAddress.createUnresolved(siteName, address.getPort());
    }
  }
}
