package com.rubicell.transport.mqtt;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.rubicell.transport.NettyTransport;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the threads of a process that runs TLS handshakes by the thousand. */
public final class HandshakeThreads {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandshakeThreads.class);

  /** At 10, safepoints on a busy machine waited up to 186 ms for a handshake thread. */
  private static final int NICE_INCREMENT = 3;

  private HandshakeThreads() {}

  /**
   * Returns event loops that yield their cores to other threads. It also makes AWS-LC the process's
   * first security provider where its library loads, because the JDK's ECDSA costs more than the
   * rest of a handshake; see {@code journal/reconnect-storm.md}.
   */
  public static EventLoopGroup createGroup(int threadCount) {
    if (AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError() == null) {
      AmazonCorrettoCryptoProvider.install();
    }
    EventLoopGroup group = NettyTransport.createEventLoopGroup("handshake", threadCount);
    if (Epoll.isAvailable()) {
      group.forEach(eventLoop -> eventLoop.execute(HandshakeThreads::lowerPriority));
    }
    return group;
  }

  /**
   * Only on Linux does {@code nice} apply to one thread. There the JVM ignores thread priorities.
   */
  @SuppressWarnings("restricted")
  private static void lowerPriority() {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("nice"),
              FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT))
          .invoke(NICE_INCREMENT);
    } catch (Throwable e) {
      LOGGER.warn("handshakes run at normal priority", e);
    }
  }
}
