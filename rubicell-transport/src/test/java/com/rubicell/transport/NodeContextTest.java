package com.rubicell.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.configuration.ClusterConfigurationTest;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.FormatVersion;
import com.rubicell.protocol.Lane;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import com.rubicell.security.Pem;
import com.rubicell.security.PrivateFiles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs nodes in this process and connects to them over loopback. */
@Timeout(120)
class NodeContextTest {
  @MessageId(30000)
  record Echo(byte[] payload) implements Message {}

  @MessageId(30001)
  record BulkEcho(int length) implements Message {
    @Override
    public Lane getLane() {
      return Lane.BULK;
    }
  }

  @MessageId(30002)
  record ReplicaOnly() implements Message {}

  private static final NodeId SERVER = NodeId.parse("api-0");
  private static final NodeId CLIENT = NodeId.parse("gateway-0");

  @TempDir Path directory;
  private final BlockingQueue<Object> received = new LinkedBlockingQueue<>();
  private final List<NodeContext> nodes = new ArrayList<>();
  private CertificateAuthority authority;
  private NodeContext server;

  @BeforeEach
  void startServer() throws Exception {
    long basePort = 9000 + ProcessHandle.current().pid() % 400 * 4;
    Files.writeString(
        directory.resolve("cluster.toml"),
        ClusterConfigurationTest.TOPOLOGY
            .replace("host.example", "127.0.0.1")
            .replace("#setting", "base_port = " + basePort));
    authority = CertificateAuthority.create(directory.resolve("authority"), "test");
    server =
        startNode(
            SERVER,
            context -> {
              Environment environment = context.getEnvironment();
              environment.registerHandler(Echo.class, Set.of(NodeRole.GATEWAY), environment::send);
              environment.registerHandler(
                  ReplicaOnly.class, Set.of(NodeRole.DISPATCH), environment::send);
            });
  }

  @AfterEach
  void stopNodes() throws IOException {
    for (NodeContext node : nodes) {
      node.close();
    }
  }

  @Test
  void writesTheDeclaredIdAndTheVersionInEachFrame() {
    ByteBuf frame = MessageRouter.encodeFrame(new BulkEcho(1), 2);
    assertEquals("00000008" + "7531" + "0002" + "01000000", ByteBufUtil.hexDump(frame));
    frame.release();
  }

  @Test
  void exchangesALargeMessage() throws Exception {
    byte[] payload = new byte[3 << 20];
    new Random(1).nextBytes(payload);
    startNode(
        CLIENT,
        context -> {
          context
              .getEnvironment()
              .registerHandler(Echo.class, Set.of(NodeRole.API), (_, echo) -> received.add(echo));
          context.getEnvironment().send(SERVER, new Echo(payload));
        });
    assertArrayEquals(payload, ((Echo) received.take()).payload());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, LinkThreads.FIRST_GATEWAY_INDEX})
  void servesBothLanesOfALargeClustersGatewayOnLinkThreads(int gatewayIndex) throws Exception {
    NodeId replica = NodeId.parse("dispatch-0");
    NodeId lastGateway = NodeId.of(NodeRole.GATEWAY, LinkThreads.FIRST_GATEWAY_INDEX);
    NodeId gateway = NodeId.of(NodeRole.GATEWAY, gatewayIndex);
    Path file = directory.resolve("cluster.toml");
    Files.writeString(
        file,
        Files.readString(file).replace("\"gateway-0\"", "\"gateway-0\", \"" + lastGateway + "\""));
    startNode(
        replica,
        context ->
            context
                .getEnvironment()
                .registerHandler(
                    Echo.class,
                    Set.of(NodeRole.GATEWAY),
                    (source, echo) ->
                        context
                            .getEnvironment()
                            .sendDeferred(source, () -> new BulkEcho(echo.payload().length))));
    Environment environment = startNode(gateway, _ -> {}).getEnvironment();
    environment.execute(
        () -> {
          environment.registerHandler(
              BulkEcho.class, Set.of(NodeRole.DISPATCH), (_, echo) -> received.add(echo));
          for (int length = 0; length < 50; length++) {
            environment.send(replica, new Echo(new byte[length]));
          }
        });
    // Both ends open the bulk link at once, so the first replies may be reordered.
    var lengths = new BitSet();
    for (int i = 0; i < 50; i++) {
      lengths.set(((BulkEcho) received.take()).length());
    }
    assertEquals(50, lengths.nextClearBit(0));
  }

  @Test
  void acceptsALinkOnlyFromTheNamedNode() throws Exception {
    for (AccessRole role : AccessRole.values()) {
      assertEquals(
          role == AccessRole.NODE,
          isAnswered(
              issueCredentials(role, CLIENT.toString()), createHello(), new Echo(new byte[0])),
          role.toString());
    }
    assertFalse(
        isAnswered(
            issueCredentials(AccessRole.NODE, "gateway-1"), createHello(), new Echo(new byte[0])));
    Credentials foreign =
        CertificateAuthority.create(directory.resolve("other"), "test")
            .issueCredentials(Identity.forNode(CLIENT), List.of("127.0.0.1"));
    assertFalse(
        isAnswered(
            new Credentials(
                authority.getCertificate(), foreign.certificate(), foreign.privateKey()),
            createHello(),
            new Echo(new byte[0])));
  }

  @Test
  void refusesOtherVersionsEpochsAndMessagesOfOtherRoles() throws Exception {
    Credentials credentials = issueCredentials(AccessRole.NODE, CLIENT.toString());
    assertFalse(isAnswered(credentials, createHello(), new ReplicaOnly()));
    assertFalse(
        isAnswered(
            credentials,
            new LinkHello(
                FormatVersion.LATEST + 1, 100, "test", 1, CLIENT, 1, SERVER, 0, Lane.CONTROL),
            new Echo(new byte[0])));
    assertFalse(
        isAnswered(
            credentials,
            new LinkHello(
                FormatVersion.COMMON,
                FormatVersion.LATEST,
                "test",
                2,
                CLIENT,
                1,
                SERVER,
                0,
                Lane.CONTROL),
            new Echo(new byte[0])));
    assertTrue(isAnswered(credentials, createHello(), new Echo(new byte[0])));
  }

  @ParameterizedTest(name = "isRevoked={0}")
  @ValueSource(booleans = {false, true})
  void closesEveryLinkOnceAReplicaAnswersWithALaterEpoch(boolean isRevoked) throws Exception {
    NodeId replica = NodeId.parse("dispatch-0");
    NodeContext restoredNode = startRestoredNode(replica);
    if (isRevoked) {
      restoredNode.getRevocations().revoke(Identity.forNode(SERVER) + "@" + Long.MAX_VALUE);
    }
    Credentials credentials = issueCredentials(AccessRole.NODE, CLIENT.toString());
    try (Socket socket = sendMessages(credentials, createHello(), new Echo(new byte[0]))) {
      assertTrue(readHelloAndAnswer(socket));

      Environment environment = server.getEnvironment();
      environment.execute(
          () ->
              environment.scheduleRepeating(
                  TimeUnit.MILLISECONDS.toNanos(100),
                  () -> environment.send(replica, new Echo(new byte[0]))));

      assertFalse(skipMessage(socket));
    }
    assertFalse(isAnswered(credentials, createHello(), new Echo(new byte[0])));
  }

  @ParameterizedTest(name = "isDiskBlank={0}")
  @ValueSource(booleans = {false, true})
  void answersAnEarlierEpochUnlessItsDiskIsBlank(boolean isDiskBlank) throws Exception {
    stopNodes();
    nodes.clear();
    startRestoredNode(SERVER).setDiskBlank(isDiskBlank);

    try (Socket socket =
        sendMessages(issueCredentials(AccessRole.NODE, CLIENT.toString()), createHello())) {
      assertEquals(isDiskBlank, socket.getInputStream().read() < 0);
    }
  }

  @ParameterizedTest(name = "epoch={0}")
  @ValueSource(ints = {1, 2})
  void remainsFencedAfterARestartUntilItHasTheRestoredEpoch(int epoch) throws Exception {
    closesEveryLinkOnceAReplicaAnswersWithALaterEpoch(/* isRevoked= */ false);
    stopNodes();
    nodes.clear();
    Path file = directory.resolve("cluster.toml");
    Files.writeString(
        file, Files.readString(file).replace("base_port", "epoch = " + epoch + "\nbase_port"));

    startNode(
        SERVER,
        context -> {
          Environment environment = context.getEnvironment();
          environment.registerHandler(Echo.class, Set.of(NodeRole.GATEWAY), environment::send);
        });

    var hello =
        new LinkHello(
            FormatVersion.COMMON,
            FormatVersion.LATEST,
            "test",
            epoch,
            CLIENT,
            1,
            SERVER,
            0,
            Lane.CONTROL);
    assertEquals(
        epoch == 2,
        isAnswered(
            issueCredentials(AccessRole.NODE, CLIENT.toString()), hello, new Echo(new byte[0])));
  }

  @Test
  void servesANewerReleaseAndSurvivesItsUnknownMessages() throws Exception {
    assertTrue(
        isAnswered(
            issueCredentials(AccessRole.NODE, CLIENT.toString()),
            new LinkHello(
                FormatVersion.COMMON,
                FormatVersion.LATEST + 1,
                "test",
                1,
                CLIENT,
                1,
                SERVER,
                0,
                Lane.CONTROL),
            new BulkEcho(1),
            new Echo(new byte[0])));
    assertEquals(1, server.getMeterRegistry().counter("rubicell.link.unknown.messages").count());
  }

  @Test
  void sendsHeartbeatsAndClosesALinkWhosePeerStopsSending() throws Exception {
    Credentials credentials = issueCredentials(AccessRole.NODE, CLIENT.toString());
    try (Socket socket = sendMessages(credentials, createHello(), new Echo(new byte[0]))) {
      assertTrue(readHelloAndAnswer(socket));

      int maxByteCount = 30 * Integer.BYTES;
      byte[] remainder = socket.getInputStream().readNBytes(maxByteCount);
      assertTrue(remainder.length > 0 && remainder.length < maxByteCount);
      assertArrayEquals(new byte[remainder.length], remainder);
    }
  }

  @Test
  void closesTheLinkOfARevokedCertificate() throws Exception {
    Credentials credentials = issueCredentials(AccessRole.NODE, CLIENT.toString());
    try (Socket socket = sendMessages(credentials, createHello(), new Echo(new byte[0]))) {
      assertTrue(readHelloAndAnswer(socket));
      server.getRevocations().revoke(credentials.certificate().getSerialNumber().toString(16));
      assertFalse(skipMessage(socket));
    }
    assertFalse(isAnswered(credentials, createHello(), new Echo(new byte[0])));
  }

  @Test
  void refusesRevokedCertificatesAfterARestart() throws Exception {
    Credentials administrator = issueCredentials(AccessRole.ADMINISTRATOR, "former");
    Credentials peer = issueCredentials(AccessRole.NODE, CLIENT.toString());
    server.getRevocations().revoke("administrator:former@" + Instant.now().getEpochSecond());
    server.getRevocations().revoke(peer.certificate().getSerialNumber().toString(16));
    nodes.removeFirst().close();
    Files.write(
        server.getNodeDirectory().resolve("revocations.txt"),
        new byte[] {'x', -1, '\n'},
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    server =
        startNode(
            SERVER,
            context -> {
              context.addAdminCommand("/resume", (_, _, _) -> Map.of());
              context
                  .getEnvironment()
                  .registerHandler(
                      Echo.class, Set.of(NodeRole.GATEWAY), context.getEnvironment()::send);
            });

    assertEquals(403, sendRequest(administrator, "PUT", "/resume?reason=test").statusCode());
    assertFalse(isAnswered(peer, createHello(), new Echo(new byte[0])));
    Credentials successor = issueCredentials(AccessRole.ADMINISTRATOR, "successor");
    assertEquals(200, sendRequest(successor, "PUT", "/resume?reason=test").statusCode());
    assertTrue(
        isAnswered(
            issueCredentials(AccessRole.NODE, CLIENT.toString()),
            createHello(),
            new Echo(new byte[0])));
  }

  @Test
  void ignoresTheStoredRevocationsOfAnotherAuthority() throws Exception {
    server.getRevocations().revoke("viewer:caller@" + Long.MAX_VALUE);
    nodes.removeFirst().close();
    Files.move(server.getDataDirectory(), directory.resolve("old-data"));
    authority = CertificateAuthority.createInMemory("test");
    server = startNode(SERVER, _ -> {});
    assertEquals(
        200,
        sendRequest(issueCredentials(AccessRole.VIEWER, "caller"), "GET", "/status").statusCode());
  }

  @Test
  void closesTheAdminConnectionOfARevokedCertificate() throws Exception {
    Credentials credentials = issueCredentials(AccessRole.VIEWER, "caller");
    try (Socket socket =
        credentials
            .createJdkContext()
            .getSocketFactory()
            .createSocket(
                InetAddress.getLoopbackAddress(),
                server.getConfiguration().getTopology().getAdminAddress(SERVER).getPort())) {
      socket.setSoTimeout(20_000);
      socket
          .getOutputStream()
          .write("GET /status HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      assertEquals(
          "HTTP/1.1 200",
          new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII));
      server.getRevocations().revoke(credentials.certificate().getSerialNumber().toString(16));
      assertDoesNotThrow(() -> socket.getInputStream().readAllBytes());
    }
  }

  @Test
  void refusesACertificateUnderAnIntermediateAuthority() throws Exception {
    KeyPair keys = CertificateAuthority.generateKeyPair();
    X509Certificate root = authority.getCertificate();
    X509Certificate intermediate =
        new JcaX509CertificateConverter()
            .getCertificate(
                new JcaX509v3CertificateBuilder(
                        root,
                        BigInteger.ONE,
                        root.getNotBefore(),
                        root.getNotAfter(),
                        new X500Principal("CN=factory"),
                        keys.getPublic())
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(true))
                    .build(
                        new JcaContentSignerBuilder("SHA256withECDSA")
                            .build(Pem.readPrivateKey(directory.resolve("authority/key.pem")))));
    new Credentials(intermediate, intermediate, keys.getPrivate())
        .save(directory.resolve("factory"));
    Credentials indirect =
        CertificateAuthority.load(directory.resolve("factory"))
            .issueCredentials(Identity.parse("viewer:caller"), List.of());

    assertEquals(
        403,
        sendRequest(createChainContext(indirect, intermediate), "GET", "/status").statusCode());
    Credentials direct = issueCredentials(AccessRole.VIEWER, "caller");
    assertEquals(200, sendRequest(createChainContext(direct, root), "GET", "/status").statusCode());
  }

  @Test
  void keepsItsAuthorityIfARenewalComesWithAnother() throws Exception {
    issueCredentials(AccessRole.NODE, SERVER.toString()).save(directory.resolve("renewed"));
    CertificateAuthority.createInMemory("test").saveCertificate(server.getNodeDirectory());
    for (String name : List.of("key.pem", "certificate.pem")) {
      Files.move(
          directory.resolve("renewed", name),
          server.getNodeDirectory().resolve(name),
          StandardCopyOption.ATOMIC_MOVE);
    }
    server.getTlsProvider().orElseThrow().reloadIfModified();
    assertEquals(
        200,
        sendRequest(issueCredentials(AccessRole.VIEWER, "caller"), "GET", "/status").statusCode());
  }

  @Test
  void closesALinkWhenItsCertificateExpires() throws Exception {
    KeyPair keys = CertificateAuthority.generateKeyPair();
    X509Certificate certificate =
        authority.issueCertificate(
            Identity.forNode(CLIENT),
            keys.getPublic(),
            List.of("127.0.0.1"),
            Duration.ofSeconds(5));
    var credentials = new Credentials(authority.getCertificate(), certificate, keys.getPrivate());
    try (Socket socket = sendMessages(credentials, createHello(), new Echo(new byte[0]))) {
      assertTrue(readHelloAndAnswer(socket));
      assertFalse(skipMessage(socket));
      assertFalse(Instant.now().isBefore(certificate.getNotAfter().toInstant()));
    }
  }

  @Test
  void refusesAReplacedInstallationAlsoAfterARestart() throws Exception {
    Credentials credentials = issueCredentials(AccessRole.NODE, CLIENT.toString());
    try (Socket oldLink = sendMessages(credentials, createHello(1), new Echo(new byte[0]))) {
      assertTrue(readHelloAndAnswer(oldLink));
      assertTrue(isAnswered(credentials, createHello(2), new Echo(new byte[0])));
      // One periodic frame of length 0 may precede the end of the stream.
      byte[] rest = oldLink.getInputStream().readNBytes(Integer.BYTES + 1);
      assertArrayEquals(new byte[rest.length == 0 ? 0 : Integer.BYTES], rest);
    }
    nodes.removeFirst().close();
    server =
        startNode(
            SERVER,
            context ->
                context
                    .getEnvironment()
                    .registerHandler(
                        Echo.class, Set.of(NodeRole.GATEWAY), context.getEnvironment()::send));
    assertFalse(isAnswered(credentials, createHello(1), new Echo(new byte[0])));
    assertTrue(isAnswered(credentials, createHello(2), new Echo(new byte[0])));
  }

  @Test
  void refusesTheDataDirectoryOfAnotherClusterWithTheSameId() throws Exception {
    nodes.removeFirst().close();
    authority = CertificateAuthority.createInMemory("test");
    assertTrue(
        assertThrows(IOException.class, () -> startNode(SERVER, _ -> {}))
            .getMessage()
            .contains("holds the data of another cluster"));
  }

  @Test
  void servesMonitoringOnlyToViewersAndAdministrators() throws Exception {
    for (AccessRole role : AccessRole.values()) {
      boolean isAllowed = role == AccessRole.VIEWER || role == AccessRole.ADMINISTRATOR;
      for (String path : List.of("/metrics", "/healthz", "/status", "/readyz")) {
        assertEquals(
            !isAllowed ? 403 : path.equals("/readyz") ? 503 : 200,
            sendRequest(issueCredentials(role, "caller"), "GET", path).statusCode(),
            role + path);
      }
      assertEquals(
          role == AccessRole.ADMINISTRATOR ? 404 : 403,
          sendRequest(issueCredentials(role, "caller"), "PUT", "/faults?partitioned").statusCode());
    }
  }

  @Test
  void tellsACallerWithoutACertificateOnlyWhetherItIsReady() throws Exception {
    KeyStore trustStore = KeyStore.getInstance("JKS");
    trustStore.load(null, null);
    trustStore.setCertificateEntry(
        "authority",
        issueCredentials(AccessRole.VIEWER, "caller").authorityCertificates().getFirst());
    var trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(trustStore);
    SSLContext anonymousContext = SSLContext.getInstance("TLSv1.3");
    anonymousContext.init(null, trustManagers.getTrustManagers(), null);
    server.setStatusSource(() -> new NodeStatus(true, Map.of("term", 7L)));

    HttpResponse<String> response = sendRequest(anonymousContext, "GET", "/readyz");
    assertEquals(200, response.statusCode());
    assertEquals("", response.body());
    for (String path : List.of("/metrics", "/healthz", "/status", "/")) {
      assertEquals(403, sendRequest(anonymousContext, "GET", path).statusCode(), path);
    }
    assertEquals(403, sendRequest(anonymousContext, "PUT", "/faults?partitioned").statusCode());
  }

  @Test
  void usesARenewedCertificateAndIgnoresAMismatchedOne() throws Exception {
    Credentials renewed = issueCredentials(AccessRole.NODE, SERVER.toString());
    renewed.save(directory.resolve("renewed"));
    // Like chown, this changes the files without changing their modification times.
    for (String name : List.of("key.pem", "certificate.pem")) {
      Path source = directory.resolve("renewed").resolve(name);
      Path target = server.getNodeDirectory().resolve(name);
      Files.setLastModifiedTime(source, Files.getLastModifiedTime(target));
      Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    }
    server.getTlsProvider().orElseThrow().reloadIfModified();
    PrivateFiles.write(
        server.getNodeDirectory().resolve("certificate.pem"),
        Pem.formatCertificate(issueCredentials(AccessRole.NODE, SERVER.toString()).certificate()));
    server.getTlsProvider().orElseThrow().reloadIfModified();
    var response = sendRequest(issueCredentials(AccessRole.VIEWER, "caller"), "GET", "/status");
    assertEquals(
        renewed.certificate(), Identity.getPeerCertificate(response.sslSession().orElseThrow()));
    assertEquals(
        "rw-------",
        PosixFilePermissions.toString(
            Files.getPosixFilePermissions(server.getNodeDirectory().resolve("key.pem"))));
  }

  @Test
  void dropsAnOversizedMessageAndKeepsRunning() throws Exception {
    startNode(
        CLIENT,
        context -> {
          Environment environment = context.getEnvironment();
          environment.registerHandler(
              Echo.class,
              Set.of(NodeRole.API),
              (_, echo) -> {
                if (echo.payload().length == 0) {
                  environment.send(SERVER, new Echo(new byte[Environment.MAX_MESSAGE_BYTES]));
                  environment.send(SERVER, new Echo(new byte[1]));
                } else {
                  received.add(echo.payload().length);
                }
              });
          environment.send(SERVER, new Echo(new byte[0]));
        });
    assertEquals(1, received.poll(30, TimeUnit.SECONDS));
  }

  @Test
  void reportsAnExceptionOnTheNodeThread() throws Exception {
    var failure = new IllegalStateException("violated invariant");
    server
        .getEnvironment()
        .execute(
            () -> {
              throw failure;
            });
    assertEquals(failure, received.take());
  }

  private NodeContext startNode(NodeId nodeId, NodeContext.RoleStarter starter) throws Exception {
    Path nodeDirectory = directory.resolve(nodeId.toString());
    issueCredentials(AccessRole.NODE, nodeId.toString()).save(nodeDirectory);
    var node = new NodeContext(nodeDirectory, received::add);
    nodes.add(node);
    node.start(starter);
    return node;
  }

  private NodeContext startRestoredNode(NodeId nodeId) throws Exception {
    Path nodeDirectory = directory.resolve("restored").resolve(nodeId.toString());
    issueCredentials(AccessRole.NODE, nodeId.toString()).save(nodeDirectory);
    Files.writeString(
        nodeDirectory.resolveSibling("cluster.toml"),
        Files.readString(directory.resolve("cluster.toml"))
            .replace("base_port", "epoch = 2\nbase_port"));
    var node = new NodeContext(nodeDirectory, received::add);
    nodes.add(node);
    node.start(_ -> {});
    return node;
  }

  private Credentials issueCredentials(AccessRole role, String name) {
    return authority.issueCredentials(
        new Identity(role, name), role == AccessRole.NODE ? List.of("127.0.0.1") : List.of());
  }

  /** Returns a context that presents {@code issuer} after the client's own certificate. */
  private SSLContext createChainContext(Credentials credentials, X509Certificate issuer)
      throws Exception {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setCertificateEntry("authority", authority.getCertificate());
    store.setKeyEntry(
        "client",
        credentials.privateKey(),
        new char[0],
        new X509Certificate[] {credentials.certificate(), issuer});
    var trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(store);
    var keyManagers = KeyManagerFactory.getInstance("SunX509");
    keyManagers.init(store, new char[0]);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
    return context;
  }

  private LinkHello createHello() {
    return createHello(1);
  }

  private static LinkHello createHello(long installationMillis) {
    return new LinkHello(
        FormatVersion.COMMON,
        FormatVersion.LATEST,
        "test",
        1,
        CLIENT,
        installationMillis,
        SERVER,
        0,
        Lane.CONTROL);
  }

  private Socket sendMessages(Credentials credentials, Message... messages) throws IOException {
    Socket socket =
        credentials
            .createJdkContext()
            .getSocketFactory()
            .createSocket(
                InetAddress.getLoopbackAddress(),
                server.getConfiguration().getTopology().getPeerAddress(SERVER).getPort());
    socket.setSoTimeout(60_000);
    for (Message message : messages) {
      ByteBuf frame = MessageRouter.encodeFrame(message);
      byte[] bytes = ByteBufUtil.getBytes(frame);
      frame.release();
      socket.getOutputStream().write(bytes);
    }
    return socket;
  }

  private boolean isAnswered(Credentials credentials, Message... messages) throws IOException {
    try (Socket socket = sendMessages(credentials, messages)) {
      return readHelloAndAnswer(socket);
    } catch (SSLException | SocketException e) {
      return false;
    }
  }

  private HttpResponse<String> sendRequest(Credentials credentials, String method, String path)
      throws Exception {
    return sendRequest(credentials.createJdkContext(), method, path);
  }

  private HttpResponse<String> sendRequest(SSLContext tlsContext, String method, String path)
      throws Exception {
    URI uri =
        URI.create(
            "https://127.0.0.1:"
                + server.getConfiguration().getTopology().getAdminAddress(SERVER).getPort()
                + path);
    try (HttpClient client = HttpClient.newBuilder().sslContext(tlsContext).build()) {
      return client.send(
          HttpRequest.newBuilder(uri).method(method, HttpRequest.BodyPublishers.noBody()).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private static boolean readHelloAndAnswer(Socket socket) throws IOException {
    boolean hasHello = skipMessage(socket);
    return hasHello && skipMessage(socket);
  }

  /**
   * Returns false at the end of the stream. Echoes heartbeats, so that the link cannot time out.
   */
  private static boolean skipMessage(Socket socket) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    try {
      for (int heartbeatCount = 0; heartbeatCount < 30; heartbeatCount++) {
        int length = input.readInt();
        if (length > 0) {
          input.skipNBytes(length);
          return true;
        }
        socket.getOutputStream().write(new byte[Integer.BYTES]);
      }
      throw new AssertionError("the link carried only heartbeats for a minute");
    } catch (EOFException e) {
      return false;
    }
  }
}
