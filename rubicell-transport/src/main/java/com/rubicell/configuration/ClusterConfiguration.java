package com.rubicell.configuration;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * The validated content of {@code cluster.toml}. A topology file has the same format, with defaults
 * left out.
 */
public final class ClusterConfiguration {
  public static final String FILE_NAME = "cluster.toml";
  private static final int FORMAT_VERSION = 1;
  private static final List<String> TABLES =
      List.of("cluster", "sites", "hosts", "archive", "gateway", "journal", "settler");
  private static final TomlMapper MAPPER =
      TomlMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private final ObjectNode document;
  private final Topology topology;
  private final ClusterSettings settings;
  private final List<String> serviceNames;
  private final int plannedConnectionCount;
  private final int feedEpoch;
  private final List<String> epochFirstSeals;
  private final boolean isPlaintext;
  private final boolean allowsFaultInjection;

  public ClusterConfiguration(ObjectNode document) {
    this.document = document.deepCopy();
    var cluster = new ConfigurationTable(document, "cluster");
    cluster.getInt("format_version", FORMAT_VERSION, FORMAT_VERSION, FORMAT_VERSION);
    document
        .fieldNames()
        .forEachRemaining(
            name -> {
              if (!TABLES.contains(name)) {
                throw new ConfigurationException(
                    name + " is not a known table; the tables are " + TABLES);
              }
            });
    topology =
        new Topology(
            new ConfigurationTable(document, "hosts"),
            document.optional("sites").map(_ -> new ConfigurationTable(document, "sites")),
            cluster.getInt("base_port", 7000, 1024, 62000));
    settings = parseSettings(cluster, topology);
    serviceNames = cluster.getTexts("service_names", Topology.HOST);
    plannedConnectionCount = cluster.getInt("planned_connections", 0, 1, Integer.MAX_VALUE);
    feedEpoch = cluster.getInt("feed_epoch", 1, 1, settings.epoch());
    epochFirstSeals =
        cluster.getTexts("epoch_first_seals", Pattern.compile("[0-9]{1,5}:[0-9]{1,18}"));
    isPlaintext = parseLoopbackFlag(cluster, "plaintext", topology);
    allowsFaultInjection = parseLoopbackFlag(cluster, "fault_injection", topology);
    cluster.refuseUnknownKeys();
    checkMembership(topology, settings);
  }

  public static ClusterConfiguration read(Path file) throws IOException {
    try {
      return new ClusterConfiguration(
          MAPPER.readValue(Files.readString(file).replace("\uFEFF", ""), ObjectNode.class));
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      throw new ConfigurationException(
          file
              + (location == null ? "" : ", line " + location.getLineNr())
              + ": "
              + e.getOriginalMessage(),
          e);
    } catch (ConfigurationException e) {
      throw new ConfigurationException(file + ": " + e.getMessage(), e);
    }
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public Topology getTopology() {
    return topology;
  }

  /**
   * Returns the further host names, such as a load balancer's, in the certificates of api nodes and
   * gateways.
   */
  public List<String> getServiceNames() {
    return serviceNames;
  }

  /** Returns the connections that the gateways must serve without any one site, or 0 if unset. */
  public int getPlannedConnectionCount() {
    return plannedConnectionCount;
  }

  /** Returns the epoch of the last restore that may have reused an event's index, or 1. */
  public int getFeedEpoch() {
    return feedEpoch;
  }

  /** Returns {@code EPOCH:SEAL} for each restore whose seals belong to this epoch's history. */
  public List<String> getEpochFirstSeals() {
    return epochFirstSeals;
  }

  public boolean isPlaintext() {
    return isPlaintext;
  }

  public boolean allowsFaultInjection() {
    return allowsFaultInjection;
  }

  /**
   * Binds the table {@code name} to a record with snake-case keys. An absent key is null, zero or
   * false.
   */
  public <T> T getSection(String name, Class<T> type) {
    try {
      return MAPPER.treeToValue(
          document.has(name) ? document.get(name) : MAPPER.createObjectNode(), type);
    } catch (UnrecognizedPropertyException e) {
      throw new ConfigurationException(
          name
              + "."
              + e.getPropertyName()
              + " is not a known key; the keys are "
              + e.getKnownPropertyIds(),
          e);
    } catch (JsonProcessingException e) {
      String key =
          e instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()
              ? "." + mapping.getPath().getFirst().getFieldName()
              : "";
      throw new ConfigurationException(
          name
              + key
              + ": "
              + (e.getCause() instanceof IllegalArgumentException cause
                  ? cause.getMessage()
                  : e.getOriginalMessage()),
          e);
    }
  }

  /** Returns a validated copy whose document {@code editor} has changed. */
  public ClusterConfiguration edit(Consumer<ObjectNode> editor) {
    ObjectNode copy = document.deepCopy();
    editor.accept(copy);
    return new ClusterConfiguration(copy);
  }

  public ClusterConfiguration withHostsOf(ClusterConfiguration other) {
    return edit(
        copy ->
            copy.remove(List.of("sites"))
                .setAll(other.document.deepCopy().retain("hosts", "sites")));
  }

  /**
   * Writes every setting into {@code document}, so that a later change of a default cannot alter an
   * existing cluster.
   */
  public static void putSettings(ObjectNode document, ClusterSettings settings) {
    document
        .withObjectProperty("cluster")
        .put("format_version", FORMAT_VERSION)
        .put("id", settings.clusterId())
        .put("epoch", settings.epoch())
        .put("initial_shard_count", settings.meteringShardCount())
        .put("period_s", settings.periodSeconds())
        .put("close_grace_s", settings.closeGraceSeconds())
        .put("assessment_window_s", settings.assessmentWindowSeconds())
        .put("settlement_start", settings.settlementStartSecond())
        .put("delivery_window_ms", settings.deliveryWindowMillis())
        .put("hold_timeout_s", settings.holdTimeoutSeconds())
        .put("election_timeout_ms", settings.electionTimeoutMillis());
  }

  /** Returns the configuration as TOML with one header per table. */
  public String format() throws JsonProcessingException {
    List<String> tables = new ArrayList<>();
    for (String name : TABLES) {
      if (document.has(name)) {
        tables.add("[" + name + "]\n" + MAPPER.writeValueAsString(document.get(name)));
      }
    }
    return String.join("\n", tables);
  }

  private static ClusterSettings parseSettings(ConfigurationTable cluster, Topology topology) {
    int periodSeconds = cluster.getInt("period_s", 1800, 1, 1800);
    int windowSeconds =
        cluster.getInt(
            "assessment_window_s",
            BigInteger.valueOf(periodSeconds).gcd(BigInteger.valueOf(60)).intValue(),
            1,
            1800);
    long startSecond =
        cluster.getLong(
            "settlement_start",
            Instant.now().getEpochSecond() / periodSeconds * periodSeconds,
            0,
            1L << 34);
    checkDivisor("period_s", periodSeconds, "half an hour", 1800);
    checkDivisor("assessment_window_s", windowSeconds, "cluster.period_s", periodSeconds);
    checkDivisor("period_s", periodSeconds, "cluster.settlement_start", startSecond);
    int listedShardCount =
        topology.getNodes(NodeRole.METERING).stream().mapToInt(NodeId::shard).max().orElse(0) + 1;
    return new ClusterSettings(
        cluster.getText("id", Pattern.compile("[A-Za-z0-9_-]{1,64}")),
        cluster.getInt("epoch", 1, 1, 65535),
        topology.getNodes(NodeRole.DISPATCH).size(),
        cluster.getInt("initial_shard_count", listedShardCount, 1, listedShardCount),
        topology.getNodes(NodeRole.SETTLER).size(),
        periodSeconds,
        cluster.getInt("close_grace_s", Math.clamp(periodSeconds / 6, 1, 60), 0, 1800),
        windowSeconds,
        startSecond,
        cluster.getInt("delivery_window_ms", 250, 60, 10_000),
        cluster.getInt("hold_timeout_s", 15, 2, 3600),
        cluster.getInt("election_timeout_ms", 60, 20, 10_000));
  }

  private static void checkDivisor(String key, long divisor, String dividendName, long dividend) {
    if (dividend % divisor != 0) {
      throw new ConfigurationException(
          "cluster."
              + key
              + " must divide "
              + dividendName
              + " ("
              + dividend
              + "), but was "
              + divisor);
    }
  }

  private static boolean parseLoopbackFlag(
      ConfigurationTable cluster, String key, Topology topology) {
    boolean isSet = cluster.getFlag(key);
    if (isSet && !topology.isLoopbackOnly()) {
      throw new ConfigurationException(
          "cluster." + key + " is allowed only when every host is a loopback address");
    }
    return isSet;
  }

  private static void checkMembership(Topology topology, ClusterSettings settings) {
    for (NodeRole role : NodeRole.values()) {
      if (topology.getNodes(role).isEmpty()) {
        throw new ConfigurationException(
            "[hosts] must list at least one " + role.getLabel() + " node");
      }
    }
    int lastJournalId = JournalIds.forReplica(topology.getNodes(NodeRole.METERING).getLast());
    for (int journalId = JournalIds.DISPATCH; journalId <= lastJournalId; journalId++) {
      if (topology.getReplicas(journalId).size() < ClusterSettings.MIN_VOTER_COUNT) {
        throw new ConfigurationException(
            "[hosts] must list at least "
                + ClusterSettings.MIN_VOTER_COUNT
                + " of "
                + JournalIds.listPossibleReplicas(settings, journalId)
                + ", but lists "
                + topology.getReplicas(journalId));
      }
    }
    topology.requireNodes(settings.getSettlers());
  }
}
