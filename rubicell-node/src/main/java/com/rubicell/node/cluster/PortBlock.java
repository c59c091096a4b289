package com.rubicell.node.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;

/**
 * A range of loopback ports for one temporary cluster. Listening on its first port reserves it
 * against other clusters, also while a node is down.
 */
record PortBlock(ServerSocket reservation) implements AutoCloseable {
  private static final int FIRST_PORT = 11_000;
  private static final int BLOCK_SIZE = 480;

  /** These end below 16384, from where some systems assign ports to outgoing connections. */
  private static final int PREFERRED_BLOCK_COUNT = 11;

  /** All end below 32768, from where Linux does by default. */
  private static final int BLOCK_COUNT = 45;

  static PortBlock reserve() throws IOException {
    int firstBlock = new Random().nextInt(PREFERRED_BLOCK_COUNT);
    var failure = new IOException("no block of " + BLOCK_SIZE + " loopback ports is free");
    for (int i = 0; i < BLOCK_COUNT; i++) {
      int block = i < PREFERRED_BLOCK_COUNT ? (firstBlock + i) % PREFERRED_BLOCK_COUNT : i;
      try {
        return new PortBlock(
            new ServerSocket(FIRST_PORT + block * BLOCK_SIZE, 1, InetAddress.getLoopbackAddress()));
      } catch (BindException e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }

  int getBasePort() {
    return reservation.getLocalPort() + 1;
  }

  @Override
  public void close() throws IOException {
    reservation.close();
  }
}
