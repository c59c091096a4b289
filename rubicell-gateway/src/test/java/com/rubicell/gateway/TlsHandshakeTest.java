package com.rubicell.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Identity;
import com.rubicell.security.TlsProvider;
import com.rubicell.transport.NettyTransport;
import io.netty.channel.EventLoopGroup;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TlsHandshakeTest {
  private final EventLoopGroup group = NettyTransport.createEventLoopGroup("node", 1);
  private final CountingSocket transport = new CountingSocket();
  private MqttListener listener;
  private SSLSocket socket;

  @BeforeEach
  void connectSocket(@TempDir Path directory) throws IOException {
    var authority = CertificateAuthority.create(directory, "test");
    var identity = new Identity(AccessRole.NODE, "gateway-0");
    Path nodeDirectory = directory.resolve("node");
    authority.issueCredentials(identity, List.of("localhost")).save(nodeDirectory);
    authority.writeRsaCredentials(identity, List.of("localhost"), nodeDirectory);
    var provider = new TlsProvider(nodeDirectory);
    listener =
        new MqttListener(
            new GatewayFixture().gateway,
            group.next(),
            Optional.of(provider::getDeviceContexts),
            new GatewayOptions(2, 1));
    transport.connect(
        listener.bindAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
    transport.setSoTimeout(20_000);
    socket =
        (SSLSocket)
            authority
                .issueCredentials(new Identity(AccessRole.BATTERY, "b1"), List.of())
                .createJdkContext()
                .getSocketFactory()
                .createSocket(transport, "localhost", transport.getPort(), true);
  }

  @AfterEach
  void closeSockets() throws Exception {
    socket.close();
    listener.close();
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
  }

  @Test
  void sendsNoLargeRecordBeforeTheFirstPacket() throws IOException {
    socket.startHandshake();
    assertEquals("TLSv1.3", socket.getSession().getProtocol());
    transport.receivedByteCount = 0;

    socket.getOutputStream().write(new byte[] {(byte) 0xC0, 0});

    assertEquals(0x20, socket.getInputStream().read());
    assertTrue(
        transport.receivedByteCount < 1024, "receivedByteCount=" + transport.receivedByteCount);
  }

  @Test
  @Timeout(60)
  void reportsADeviceWithoutASharedCipherSuite() throws InterruptedException {
    socket.setEnabledCipherSuites(new String[] {"TLS_ECDHE_RSA_WITH_AES_256_CBC_SHA384"});

    assertThrows(IOException.class, socket::startHandshake);

    while (listener.findLastHandshakeFailure().isEmpty()) {
      Thread.sleep(10);
    }
    String failure = listener.findLastHandshakeFailure().orElseThrow();
    assertTrue(
        failure.contains(":" + transport.getLocalPort()) && failure.contains("NO_SHARED_CIPHER"),
        failure);
  }

  @ParameterizedTest
  @CsvSource({
    "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256, RSA",
    "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256 TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, EC",
    "TLS_AES_256_GCM_SHA384, EC"
  })
  void presentsAnRsaCertificateOnlyToADeviceThatNeedsIt(String suites, String expectedAlgorithm)
      throws IOException {
    socket.setEnabledCipherSuites(suites.split(" "));

    socket.getOutputStream().write(new byte[] {(byte) 0xC0, 0});

    assertEquals(0x20, socket.getInputStream().read());
    assertEquals(
        expectedAlgorithm,
        socket.getSession().getPeerCertificates()[0].getPublicKey().getAlgorithm());
  }

  @ParameterizedTest
  @Timeout(60)
  @ValueSource(
      strings = {"", "160301", "100e00044d515454", "1603010006010000020303", "160301000401ffffff"})
  void releasesAConnectionWithoutAValidClientHello(String inputHex) throws Exception {
    while (listener.getConnectionCount() == 0) {
      Thread.sleep(10);
    }

    transport.getOutputStream().write(HexFormat.of().parseHex(inputHex));
    transport.close();

    while (listener.getConnectionCount() != 0) {
      Thread.sleep(10);
    }
    listener.close();
    assertEquals(0, listener.getConnectionCount());
  }

  private static final class CountingSocket extends Socket {
    int receivedByteCount;

    @Override
    public InputStream getInputStream() throws IOException {
      return new FilterInputStream(super.getInputStream()) {
        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
          int byteCount = super.read(bytes, offset, length);
          receivedByteCount += byteCount;
          return byteCount;
        }
      };
    }
  }
}
