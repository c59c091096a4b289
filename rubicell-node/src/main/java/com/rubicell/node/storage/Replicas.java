package com.rubicell.node.storage;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.LogOrigin;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.consensus.ReplicaRole;
import com.rubicell.consensus.ReplicaStatus;
import com.rubicell.consensus.ResumeResult;
import com.rubicell.consensus.VoterChange;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.transport.ClusterMarker;
import com.rubicell.transport.NodeContext;
import com.rubicell.transport.NodeStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** Creates and opens journal replicas on real disks. */
public final class Replicas {
  /** The directory of a replica's files within its node's data directory. */
  public static final String JOURNAL_DIRECTORY = ClusterMarker.JOURNAL_DIRECTORY;

  private static final long METRICS_INTERVAL_NANOS = 500_000_000;
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 3;
  private static final Map<String, ToLongFunction<ReplicaStatus>> STATUS_FIELDS =
      Map.of(
          "term", ReplicaStatus::term,
          "first_index", ReplicaStatus::firstIndex,
          "last_index", ReplicaStatus::lastIndex,
          "commit_index", ReplicaStatus::commitIndex,
          "applied_index", ReplicaStatus::appliedIndex,
          "snapshot_index", ReplicaStatus::snapshotIndex,
          "election_count", ReplicaStatus::electionCount);

  private Replicas() {}

  /** Creates an empty member of a new cluster. A replacement machine needs no such call. */
  public static void format(Path dataDirectory, ClusterSettings settings, NodeId nodeId) {
    JournalReplica.format(openDisk(dataDirectory), settings, nodeId);
  }

  /**
   * Opens a replica's directory for blocking calls outside a node, creating it if necessary. Such
   * calls start no thread, so the disk needs no closing.
   */
  public static FileDisk openDisk(Path dataDirectory) {
    return new FileDisk(createJournalDirectory(dataDirectory), Runnable::run);
  }

  /**
   * Loads the node's replica and registers its status, its metrics and its leadership transfer at
   * shutdown. The caller must call {@link JournalReplica#start} before the current input ends.
   */
  public static JournalReplica open(NodeContext context) {
    ReplicaOptions options =
        context
            .getSection(JournalConfiguration.TABLE_NAME, JournalConfiguration.class)
            .applyTo(
                ReplicaOptions.createDefault(
                    context.getSettings(), JournalIds.forReplica(context.getNodeId())));
    Environment environment = context.getEnvironment();
    FileDisk disk =
        new FileDisk(createJournalDirectory(context.getDataDirectory()), environment::execute);
    JournalReplica replica = new JournalReplica(environment, context.getSettings(), options, disk);
    replica.setHostResolver(
        node -> {
          var topology = context.getConfiguration().getTopology();
          return topology.contains(node) ? topology.getHost(node) : "";
        });
    ClusterMarker marker = context.getClusterMarker();
    replica.verifyChain(
        findLogOrigin(marker),
        () -> {
          marker.writeFile();
          marker.getJournalMarker().writeFile();
        });
    context.setStatusSource(() -> describeStatus(replica.getStatus()));
    Runnable blankStateReporter = () -> context.setDiskBlank(replica.getStatus().isBlank());
    // Runs once the caller has started the replica, and before the node accepts a link.
    environment.execute(blankStateReporter);
    environment.scheduleRepeating(METRICS_INTERVAL_NANOS, blankStateReporter);
    context.addAdminCommand(
        "/voter", (caller, reason, parameters) -> changeVoter(replica, caller, reason, parameters));
    context.addAdminCommand(
        "/resume",
        (caller, reason, _) -> {
          ResumeResult result = replica.resumeFromDisk(caller, reason);
          return result.refusal().isPresent()
              ? Map.of("refusal", result.refusal().get())
              : Map.of("entry_index", result.entryIndex());
        });
    registerMetrics(environment, context.getMeterRegistry(), replica);
    context.addShutdownTask(
        () -> {
          CompletableFuture<Boolean> retired = new CompletableFuture<>();
          environment.execute(() -> replica.retire(() -> retired.complete(true)));
          retired.completeOnTimeout(false, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
        });
    return replica;
  }

  private static Map<String, Object> changeVoter(
      JournalReplica replica, String caller, String reason, UnaryOperator<String> parameters) {
    String votes = parameters.apply("votes");
    if (!votes.equals("true") && !votes.equals("false")) {
      throw new IllegalArgumentException("votes must be true or false, but was '" + votes + "'");
    }
    NodeId node = NodeId.parse(parameters.apply("replica"));
    return switch (replica.changeVoter(node, votes.equals("true"), caller, reason)) {
      case VoterChange.Completed _ -> Map.of("voters", listVoterNames(replica.getStatus()));
      case VoterChange.Pending pending -> Map.of("pending", pending.cause());
      case VoterChange.Refused refused -> Map.of("refusal", refused.cause());
    };
  }

  private static List<String> listVoterNames(ReplicaStatus status) {
    return status.voters().stream().map(NodeId::toString).toList();
  }

  /** Returns the node status of a replica. */
  public static NodeStatus describeStatus(ReplicaStatus status) {
    Map<String, Object> details = new TreeMap<>();
    details.put("role", status.role().name().toLowerCase(Locale.ROOT));
    status.leader().ifPresent(leader -> details.put("leader", leader.toString()));
    STATUS_FIELDS.forEach((name, field) -> details.put(name, field.applyAsLong(status)));
    details.put("voters", listVoterNames(status));
    details.put("lagging", status.isLagging());
    details.put("disk_low", status.isDiskLow());
    details.put("disk_exhausted", status.isDiskExhausted());
    details.put("empty_disk", status.isBlank());
    return new NodeStatus(status.isReady(), details);
  }

  private static LogOrigin findLogOrigin(ClusterMarker dataMarker) {
    if (dataMarker.getJournalMarker().isWritten()) {
      return LogOrigin.MARKED;
    }
    return dataMarker.isWritten() ? LogOrigin.PRESUMED : LogOrigin.UNKNOWN;
  }

  private static Path createJournalDirectory(Path dataDirectory) {
    Path directory = dataDirectory.resolve(JOURNAL_DIRECTORY);
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create " + directory, e);
    }
    for (Path parent : List.of(dataDirectory, dataDirectory.resolve(".."))) {
      try (FileDisk parentDisk = new FileDisk(parent, Runnable::run)) {
        parentDisk.syncDirectory();
      }
    }
    return directory;
  }

  static void registerMetrics(
      Environment environment, MeterRegistry registry, JournalReplica replica) {
    Map<String, ToDoubleFunction<ReplicaStatus>> fields = new TreeMap<>();
    STATUS_FIELDS.forEach((name, field) -> fields.put(name, field::applyAsLong));
    fields.put("is_leader", status -> status.role() == ReplicaRole.LEADER ? 1 : 0);
    fields.put("is_recovering", status -> status.role() == ReplicaRole.RECOVERING ? 1 : 0);
    fields.put("is_voter", status -> status.voters().contains(environment.getNodeId()) ? 1 : 0);
    fields.put("voters", status -> status.voters().size());
    fields.put("is_lagging", status -> status.isLagging() ? 1 : 0);
    fields.put("has_leader", status -> status.leader().isPresent() ? 1 : 0);
    fields.put("clock_offset_seconds", _ -> replica.getClockOffsetMillis() / 1000.0);
    fields.put("clock_steps", _ -> replica.getClockStepCount());
    Map<String, Double> values = new ConcurrentHashMap<>();
    fields
        .keySet()
        .forEach(
            name ->
                Gauge.builder(
                        "rubicell.journal." + name.replace('_', '.'),
                        () -> values.getOrDefault(name, 0.0))
                    .register(registry));
    Gauge.builder("rubicell.journal.replica", () -> 1)
        .tag("replica", environment.getNodeId().toString())
        .register(registry);
    environment.scheduleRepeating(
        METRICS_INTERVAL_NANOS,
        () -> {
          ReplicaStatus status = replica.getStatus();
          fields.forEach((name, field) -> values.put(name, field.applyAsDouble(status)));
        });
  }
}
