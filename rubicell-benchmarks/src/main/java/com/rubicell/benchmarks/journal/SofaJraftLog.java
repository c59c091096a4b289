package com.rubicell.benchmarks.journal;

import com.alipay.remoting.rpc.RpcServer;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.rpc.impl.BoltRpcServer;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.nio.ByteBuffer;

/** SOFAJRaft with its default storage and transport, fsync of log and votes, and short timeouts. */
record SofaJraftLog(Node node) implements BenchmarkedLog {
  private static final int ELECTION_TIMEOUT_MILLIS = 150;

  static SofaJraftLog start(ClusterDirectory cluster, NodeId nodeId) {
    NodeOptions options = new NodeOptions();
    options.setElectionTimeoutMs(ELECTION_TIMEOUT_MILLIS);
    options.getRaftOptions().setMaxElectionDelayMs(ELECTION_TIMEOUT_MILLIS);
    options.getRaftOptions().setSync(true);
    options.getRaftOptions().setSyncMeta(true);
    options.setLogUri(cluster.getDataDirectory(nodeId).resolve("log").toString());
    options.setRaftMetaUri(cluster.getDataDirectory(nodeId).resolve("metadata").toString());
    options.setInitialConf(
        new Configuration(
            cluster.getTopology().getNodes(NodeRole.DISPATCH).stream()
                .map(peer -> createPeerId(cluster, peer))
                .toList()));
    options.setFsm(
        new StateMachineAdapter() {
          @Override
          public void onApply(Iterator entries) {
            for (; entries.hasNext(); entries.next()) {
              if (entries.done() != null) {
                entries.done().run(Status.OK());
              }
            }
          }
        });
    PeerId self = createPeerId(cluster, nodeId);
    // The default server listens on every interface.
    var server = new BoltRpcServer(new RpcServer(self.getIp(), self.getPort(), true));
    RaftRpcServerFactory.addRaftRequestProcessors(server);
    return new SofaJraftLog(new RaftGroupService("benchmark", self, options, server).start());
  }

  private static PeerId createPeerId(ClusterDirectory cluster, NodeId nodeId) {
    return new PeerId("127.0.0.1", cluster.getTopology().getPeerAddress(nodeId).getPort());
  }

  @Override
  public boolean isLeader() {
    return node.isLeader();
  }

  @Override
  public void appendEntry(byte[] payload, Runnable completion) {
    node.apply(
        new Task(
            ByteBuffer.wrap(payload),
            status -> {
              if (status.isOk()) {
                completion.run();
              }
            }));
  }
}
