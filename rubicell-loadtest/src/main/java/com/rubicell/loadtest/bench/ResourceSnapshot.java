package com.rubicell.loadtest.bench;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import java.io.File;
import java.util.Arrays;

/** Measures the resources that must stay flat in a long run. */
final class ResourceSnapshot {
  private ResourceSnapshot() {}

  /** Returns the memory, open files and disk use of the running nodes, summed by role. */
  static ObjectNode measureResources(LocalCluster cluster) {
    ObjectNode snapshot = JsonNodeFactory.instance.objectNode();
    cluster
        .getProcesses()
        .forEach(
            (node, process) -> {
              addValue(snapshot, "rss_mb", node, ResourceMonitor.readResidentMegabytes(process));
              addValue(snapshot, "open_files", node, countOpenFiles(process));
              addValue(
                  snapshot,
                  "disk_mb",
                  node,
                  sumFileSizes(cluster.getDirectory().getDataDirectory(node).toFile()) >> 20);
            });
    return snapshot;
  }

  private static void addValue(ObjectNode snapshot, String key, NodeId node, long value) {
    ObjectNode valuesByRole = snapshot.withObjectProperty(key);
    String role = node.role().getLabel();
    valuesByRole.put(role, valuesByRole.path(role).asLong() + value);
  }

  private static int countOpenFiles(ProcessHandle process) {
    String[] descriptors = new File("/proc/" + process.pid() + "/fd").list();
    return descriptors == null ? 0 : descriptors.length;
  }

  /** A file that the node deletes during the traversal counts as empty. */
  private static long sumFileSizes(File root) {
    File[] children = root.listFiles();
    return children == null
        ? root.length()
        : Arrays.stream(children).mapToLong(ResourceSnapshot::sumFileSizes).sum();
  }
}
