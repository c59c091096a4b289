package com.rubicell.cli;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.VoterChanger;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Changes the voters of journals, one at a time. See docs/replicas.md. */
abstract class ClusterVoterCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Parameters(paramLabel = "NODE", description = "Dispatch or metering nodes.")
  private List<String> nodeNames = new ArrayList<>();

  @Option(
      names = "--site",
      paramLabel = "SITE",
      description = "Every dispatch and metering node of this site in [sites].")
  private @Nullable String site;

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "Recorded in the journal with your identity.")
  private String reason = "";

  @Option(
      names = "--timeout-s",
      paramLabel = "SECONDS",
      description = "How long to wait for each node (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 300;

  private final boolean isVoter;

  ClusterVoterCommand(boolean isVoter) {
    this.isVoter = isVoter;
  }

  @Command(
      name = "add-voter",
      description = "Let running replicas vote in their journal, once they have caught up.")
  static final class Add extends ClusterVoterCommand {
    Add() {
      super(/* isVoter= */ true);
    }
  }

  @Command(
      name = "remove-voter",
      description = "Take replicas out of their journal's majority, as after the loss of a site.")
  static final class Remove extends ClusterVoterCommand {
    Remove() {
      super(/* isVoter= */ false);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterResumeCommand.checkReason(reason);
    ClusterDirectory directory = cluster.open();
    List<NodeId> nodes = new ArrayList<>();
    nodeNames.forEach(name -> nodes.add(ClusterResumeCommand.parseReplica(name)));
    if (site != null) {
      directory.getTopology().getSiteNodes(site).stream()
          .filter(node -> node.role().isReplica())
          .forEach(nodes::add);
    }
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException(
          "give a NODE, or a --site that has a dispatch or metering node");
    }
    try (ApiClient client = directory.createApiClient(AccessRole.ADMINISTRATOR)) {
      new VoterChanger(directory, client, Duration.ofSeconds(timeoutSeconds), System.out::println)
          .changeVoters(nodes.stream().distinct().toList(), isVoter, reason);
    }
    return 0;
  }
}
