package com.rubicell.benchmarks.journal;

import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Only the system calls of a replicated commit: a fixed leader sends each payload to its followers,
 * and every replica overwrites a part of a file and syncs it, with blocking calls on one thread. It
 * has no framing, checksum, heartbeat, election or recovery, and keeps no data.
 */
final class RooflineLog implements BenchmarkedLog {
  private static final int SLOT_COUNT = 800;

  private final FileChannel file;
  private final ByteBuffer buffer;
  private final List<SocketChannel> followers = new ArrayList<>();
  private final ArrayDeque<Runnable> completions = new ArrayDeque<>();
  private final long[] syncCountByReplica;
  private long writeCount;
  private long commitCount;

  private interface IoTask {
    void run() throws IOException;
  }

  private RooflineLog(FileChannel file, int payloadBytes, int replicaCount) {
    this.file = file;
    buffer = ByteBuffer.allocateDirect(payloadBytes);
    syncCountByReplica = new long[replicaCount];
  }

  static RooflineLog start(ClusterDirectory cluster, NodeId nodeId, int payloadBytes)
      throws IOException, InterruptedException {
    List<NodeId> replicas = cluster.getTopology().getNodes(NodeRole.DISPATCH);
    FileChannel file =
        FileChannel.open(
            cluster.getDataDirectory(nodeId).resolve("roofline"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    var log = new RooflineLog(file, payloadBytes, replicas.size());
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      log.writeBuffer();
    }
    file.force(true);
    var address =
        new InetSocketAddress(
            InetAddress.getLoopbackAddress(),
            cluster.getTopology().getPeerAddress(replicas.getFirst()).getPort());
    if (nodeId.equals(replicas.getFirst())) {
      log.acceptFollowers(address);
    } else {
      log.followLeader(connectToLeader(address));
    }
    return log;
  }

  @Override
  public boolean isLeader() {
    return !followers.isEmpty();
  }

  @Override
  public void appendEntry(byte[] payload, Runnable completion) {
    synchronized (this) {
      completions.add(completion);
    }
    try {
      buffer.put(0, payload);
      for (SocketChannel follower : followers) {
        follower.write(buffer.clear());
      }
      writeBuffer();
      file.force(false);
      recordSync(0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void acceptFollowers(InetSocketAddress address) throws IOException {
    try (ServerSocketChannel server = ServerSocketChannel.open().bind(address)) {
      while (followers.size() + 1 < syncCountByReplica.length) {
        SocketChannel follower = server.accept().setOption(StandardSocketOptions.TCP_NODELAY, true);
        followers.add(follower);
        int replica = followers.size();
        ByteBuffer acknowledgement = ByteBuffer.allocateDirect(1);
        startLoop(
            () -> {
              readFully(follower, acknowledgement);
              recordSync(replica);
            });
      }
    }
  }

  private static SocketChannel connectToLeader(InetSocketAddress address)
      throws IOException, InterruptedException {
    for (int attempt = 0; attempt < 100; attempt++) {
      try {
        return SocketChannel.open(address).setOption(StandardSocketOptions.TCP_NODELAY, true);
      } catch (ConnectException e) {
        Thread.sleep(100);
      }
    }
    throw new ConnectException("the leader does not listen on " + address);
  }

  private void followLeader(SocketChannel leader) {
    ByteBuffer acknowledgement = ByteBuffer.allocateDirect(1);
    startLoop(
        () -> {
          readFully(leader, buffer);
          writeBuffer();
          file.force(false);
          leader.write(acknowledgement.clear());
        });
  }

  private synchronized void recordSync(int replica) {
    syncCountByReplica[replica]++;
    if (Arrays.stream(syncCountByReplica).filter(count -> count > commitCount).count()
        > syncCountByReplica.length / 2) {
      commitCount++;
      completions.removeFirst().run();
    }
  }

  private void writeBuffer() throws IOException {
    long offset = (writeCount++ % SLOT_COUNT) * buffer.capacity();
    buffer.clear();
    while (buffer.hasRemaining()) {
      file.write(buffer, offset + buffer.position());
    }
  }

  private static void readFully(SocketChannel channel, ByteBuffer target) throws IOException {
    target.clear();
    while (target.hasRemaining()) {
      if (channel.read(target) < 0) {
        throw new EOFException("the peer closed the connection");
      }
    }
  }

  private static void startLoop(IoTask task) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                while (true) {
                  task.run();
                }
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }
}
