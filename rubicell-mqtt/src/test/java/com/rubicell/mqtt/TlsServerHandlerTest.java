package com.rubicell.mqtt;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Credentials;
import com.rubicell.security.DeviceContext;
import com.rubicell.security.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Promise;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Random;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TlsServerHandlerTest {
  private static final Identity BATTERY = Identity.parse("battery:b1");

  private final CertificateAuthority authority = CertificateAuthority.createInMemory("test");
  private final EmbeddedChannel server = new EmbeddedChannel();
  private final EmbeddedChannel client = new EmbeddedChannel();
  private final Promise<X509Certificate> handshake = server.eventLoop().newPromise();

  @BeforeEach
  void addServerHandler() throws IOException {
    Credentials credentials =
        authority.issueCredentials(Identity.parse("node:gateway-0"), List.of("localhost"));
    server
        .pipeline()
        .addLast(
            new TlsServerHandler(
                new DeviceContext(credentials, authority.getCertificates()), handshake));
  }

  @AfterEach
  void closeChannels() {
    var _ = server.close();
    var _ = client.close();
  }

  @ParameterizedTest
  @CsvSource({"TLSv1.3, 1", "TLSv1.3, 100000", "TLSv1.2, 7", "TLSv1.2, 100000"})
  void carriesDataInSegmentsOfAnySize(String protocol, int segmentBytes) throws SSLException {
    Credentials credentials = authority.issueCredentials(BATTERY, List.of());
    byte[] expected = new byte[40_000];
    new Random(1).nextBytes(expected);
    SslHandler handler = connectClient(credentials.createClientBuilder().protocols(protocol));

    var _ = client.writeAndFlush(Unpooled.wrappedBuffer(expected));
    exchangeBytes(segmentBytes);
    assertEquals(credentials.certificate(), handshake.getNow());
    assertArrayEquals(expected, readInput(server));

    var _ = server.writeAndFlush(Unpooled.wrappedBuffer(expected));
    var _ = server.pipeline().close();
    for (ByteBuf output; (output = server.readOutbound()) != null; ) {
      client.writeInbound(output);
    }
    assertArrayEquals(expected, readInput(client));
    assertTrue(handler.sslCloseFuture().isSuccess());
  }

  @ParameterizedTest
  @CsvSource({
    "TLSv1.3, none, PEER_DID_NOT_RETURN_A_CERTIFICATE",
    "TLSv1.2, none, PEER_DID_NOT_RETURN_A_CERTIFICATE",
    "TLSv1.3, foreign, signed directly by a trusted authority",
    "TLSv1.2, foreign, signed directly by a trusted authority"
  })
  void refusesAClientWithoutATrustedCertificate(String protocol, String kind, String expectedText)
      throws SSLException {
    SslContextBuilder builder =
        SslContextBuilder.forClient().trustManager(authority.getCertificates()).protocols(protocol);
    if (kind.equals("foreign")) {
      Credentials foreign =
          CertificateAuthority.createInMemory("test").issueCredentials(BATTERY, List.of());
      builder.keyManager(foreign.privateKey(), foreign.certificate());
    }
    connectClient(builder);

    var _ = client.writeAndFlush(Unpooled.wrappedBuffer(new byte[10]));
    exchangeBytes(100_000);

    String message = assertInstanceOf(SSLException.class, handshake.cause()).getMessage();
    assertTrue(message.contains(expectedText), message);
    assertNull(server.readInbound());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsTheHandshakeOfAClosedChannel(boolean hasClientHello) throws SSLException {
    if (hasClientHello) {
      connectClient(authority.issueCredentials(BATTERY, List.of()).createClientBuilder());
      server.writeInbound(client.<ByteBuf>readOutbound());
    }
    assertFalse(handshake.isDone());

    var _ = server.close();

    assertInstanceOf(IOException.class, handshake.cause());
  }

  private SslHandler connectClient(SslContextBuilder builder) throws SSLException {
    SslHandler handler = builder.build().newHandler(ByteBufAllocator.DEFAULT, "localhost", 1);
    client.pipeline().addLast(handler);
    return handler;
  }

  /** It stops at a failed handshake, because the client would throw at the alert. */
  private void exchangeBytes(int segmentBytes) {
    for (ByteBuf input; (input = client.readOutbound()) != null; ) {
      while (input.isReadable()) {
        server.writeInbound(input.readRetainedSlice(Math.min(segmentBytes, input.readableBytes())));
      }
      input.release();
      for (ByteBuf output;
          handshake.cause() == null && (output = server.readOutbound()) != null; ) {
        client.writeInbound(output);
      }
    }
  }

  private static byte[] readInput(EmbeddedChannel channel) {
    var bytes = new ByteArrayOutputStream();
    for (ByteBuf input; (input = channel.readInbound()) != null; input.release()) {
      bytes.writeBytes(ByteBufUtil.getBytes(input));
    }
    return bytes.toByteArray();
  }
}
