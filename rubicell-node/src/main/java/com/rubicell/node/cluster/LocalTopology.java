package com.rubicell.node.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.configuration.ClusterConfiguration;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/** Describes a cluster whose nodes all listen on this machine's loopback address. */
public final class LocalTopology {
  public static final String HOST = "127.0.0.1";

  public static final List<String> SITES = List.of("a", "b", "c");

  private LocalTopology() {}

  /**
   * Returns a topology document with five dispatch replicas, three settlers and default settings.
   *
   * <p>On a small machine a node can wait longer for a core than the default election timeout, so
   * the timeout is raised there.
   */
  public static ObjectNode createDocument(int shardCount, int gatewayCount, int apiCount) {
    ObjectNode document = createDocument(5, shardCount, 3, gatewayCount, apiCount);
    ObjectNode cluster =
        document
            .withObjectProperty("cluster")
            .put("id", "local-" + HexFormat.of().toHexDigits(new SecureRandom().nextInt()));
    if (JvmOptions.isSmallMachine()) {
      cluster.put("election_timeout_ms", 150);
    }
    return document;
  }

  public static ObjectNode createDocument(
      ClusterSettings settings, int gatewayCount, int apiCount) {
    ObjectNode document =
        createDocument(
            settings.dispatchReplicaCount(),
            settings.meteringShardCount(),
            settings.settlerCount(),
            gatewayCount,
            apiCount);
    ClusterConfiguration.putSettings(document, settings);
    return document;
  }

  /**
   * Distributes the nodes of {@code document} by index over the sites a, b and c, at 127.0.0.1 to
   * 127.0.0.3.
   */
  public static void distributeOverSites(ObjectNode document) {
    JsonNode nodes = document.path("hosts").path(HOST);
    ObjectNode hosts = document.putObject("hosts");
    ObjectNode sites = document.putObject("sites");
    for (JsonNode node : nodes) {
      int siteIndex = NodeId.parse(node.asText()).index() % SITES.size();
      String host = "127.0.0." + (siteIndex + 1);
      hosts.withArrayProperty(host).add(node);
      sites.putArray(SITES.get(siteIndex)).add(host);
    }
  }

  private static ObjectNode createDocument(
      int dispatchCount, int shardCount, int settlerCount, int gatewayCount, int apiCount) {
    ObjectNode document = JsonNodeFactory.instance.objectNode();
    ArrayNode nodes = document.putObject("hosts").putArray(HOST);
    addNodes(nodes, NodeRole.API, 0, apiCount);
    addNodes(nodes, NodeRole.DISPATCH, 0, dispatchCount);
    for (int shard = 0; shard < shardCount; shard++) {
      addNodes(nodes, NodeRole.METERING, shard, ClusterSettings.METERING_REPLICA_COUNT);
    }
    addNodes(nodes, NodeRole.GATEWAY, 0, gatewayCount);
    addNodes(nodes, NodeRole.SETTLER, 0, settlerCount);
    return document;
  }

  private static void addNodes(ArrayNode nodes, NodeRole role, int shard, int nodeCount) {
    IntStream.range(0, nodeCount)
        .forEach(index -> nodes.add(new NodeId(role, shard, index).toString()));
  }
}
