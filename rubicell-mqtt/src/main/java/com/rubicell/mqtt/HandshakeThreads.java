package com.rubicell.mqtt;

import com.rubicell.security.NativeCrypto;
import com.rubicell.transport.NettyTransport;
import io.netty.channel.EventLoopGroup;

/** Creates the threads of a process that runs TLS handshakes by the thousand. */
public final class HandshakeThreads {

  private HandshakeThreads() {}

  /**
   * Returns event loops whose name selects a low priority. It also makes AWS-LC the process's first
   * security provider where its library loads, because the JDK's ECDSA costs more than the rest of
   * a handshake; see {@code journal/reconnect-storm.md}.
   */
  public static EventLoopGroup createGroup(int threadCount) {
    NativeCrypto.installProvider();
    return NettyTransport.createEventLoopGroup("handshake", threadCount);
  }
}
