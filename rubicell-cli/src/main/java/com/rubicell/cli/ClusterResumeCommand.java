package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lets restarted replicas count their own disks toward their recovery. See docs/sites.md. */
@Command(
    name = "resume",
    description =
        "Resume replicas that restarted while a site is lost. You assert that their disks are not old or damaged copies, and the journal records that.")
final class ClusterResumeCommand implements Callable<Integer> {
  private static final int MAX_REASON_LENGTH = 200;

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Parameters(
      paramLabel = "NODE",
      arity = "1..*",
      description = "The replicas that are recovering.")
  private List<String> nodeNames = new ArrayList<>();

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "Why their disks can be trusted.")
  private String reason = "";

  @Option(
      names = "--timeout-s",
      paramLabel = "SECONDS",
      description = "How long to wait for the journal entries (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 60;

  static void checkReason(String reason) {
    if (reason.isBlank() || reason.length() > MAX_REASON_LENGTH) {
      throw new IllegalArgumentException(
          "--reason must have 1 to " + MAX_REASON_LENGTH + " characters, but was '" + reason + "'");
    }
  }

  static NodeId parseReplica(String name) {
    NodeId node = NodeId.parse(name);
    if (!node.role().isReplica()) {
      throw new IllegalArgumentException(
          "NODE must be a dispatch or metering node, but was " + node);
    }
    return node;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkReason(reason);
    ClusterDirectory directory = cluster.open();
    Map<NodeId, String> pendingUrls = new TreeMap<>();
    for (String nodeName : nodeNames) {
      NodeId node = parseReplica(nodeName);
      pendingUrls.put(
          node,
          directory.getAdminEndpoint(node)
              + "/resume?reason="
              + URLEncoder.encode(reason, StandardCharsets.UTF_8));
    }
    int exitCode = 0;
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    try (ApiClient client = directory.createApiClient(AccessRole.ADMINISTRATOR)) {
      do {
        for (var pending : new TreeMap<>(pendingUrls).entrySet()) {
          NodeId node = pending.getKey();
          JsonNode answer =
              client.send("PUT", pending.getValue(), "", new byte[0]).requireSuccess().parseJson();
          if (answer.has("refusal")) {
            System.out.println(node + " was not resumed: " + answer.path("refusal").asText());
            pendingUrls.remove(node);
            exitCode = 1;
          } else if (answer.path("entry_index").asLong() > 0) {
            System.out.println(
                node
                    + " has resumed; entry "
                    + answer.path("entry_index")
                    + " of its journal records that");
            pendingUrls.remove(node);
          }
        }
        Thread.sleep(100);
      } while (!pendingUrls.isEmpty() && System.nanoTime() - deadlineNanos < 0);
    }
    if (!pendingUrls.isEmpty()) {
      System.out.println(
          pendingUrls.keySet()
              + " accepted the assertion, but no entry committed in "
              + timeoutSeconds
              + " s; 'cluster status' shows whether another replica is recovering");
      return 1;
    }
    return exitCode;
  }
}
