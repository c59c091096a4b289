package com.rubicell.api;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.security.AccessRole;
import com.rubicell.security.AuthorityNames;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import com.rubicell.security.Pem;
import com.rubicell.security.Revocations;
import com.rubicell.security.SigningRequests;
import com.rubicell.security.TlsProvider;
import com.rubicell.transport.NodeContext;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renews the certificates of batteries and hubs by EST (RFC 7030). It has its own port and threads,
 * so the operator's port never trusts the renewal authority.
 */
public final class RenewalServer {
  public static final String RECORDS_PATH = "/renewals";

  /** Tells a renewal from the successors of a revoked sibling. Earlier releases' rows lack it. */
  public static final String PREDECESSORS_COLUMN = "predecessors";

  public static final String RECORDS_HEADER =
      CertificateSummary.CSV_HEADER + "," + PREDECESSORS_COLUMN;

  /** Holds the outgoing authorities whose keys have not leaked, by the administrator's word. */
  public static final String RENEWABLE_FILE = "renewable.pem";

  static final String REENROLL_PATH = "/.well-known/est/simplereenroll";
  private static final Logger LOGGER = LoggerFactory.getLogger(RenewalServer.class);
  private static final String CONTENT_TYPE = "application/pkcs7-mime; smime-type=certs-only";
  private static final int MAX_REQUEST_BYTES = 8 << 10;
  private static final int MAX_CONNECTION_COUNT = 4096;
  private static final long MAX_CONNECTION_AGE_MILLIS = 60_000;

  private final Path directory;
  private final TlsProvider tls;
  private final DispatchAccess access;
  private final Revocations revocations;
  private final RenewalRecords records;
  private final Vertx vertx = HttpListeners.createVertx();
  private final ApiServer authenticator;
  private volatile CertificateAuthority authority;
  private int connectionCount;

  private RenewalServer(
      NodeContext node,
      Path directory,
      DispatchAccess access,
      BooleanSupplier hasCurrentRevocations)
      throws IOException {
    this.directory = directory;
    this.access = access;
    tls = node.getTlsProvider().orElseThrow();
    authority = CertificateAuthority.load(directory);
    tls.addRenewalListener(_ -> reloadAuthority());
    revocations = node.getRevocations();
    records = new RenewalRecords(Files.createDirectories(directory.resolve("issued")));
    authenticator =
        new ApiServer(node, revocations, new CallerLimits(vertx), hasCurrentRevocations);
  }

  /**
   * Listens if the node has the renewal authority's key. It has none by default, because an online
   * key can impersonate any device. Run {@code certificate enable-renewal} when devices are to
   * renew without an administrator; see journal/bulk-certificates.md.
   */
  public static void startIfEnabled(
      NodeContext node, DispatchAccess access, BooleanSupplier hasCurrentRevocations)
      throws IOException, InterruptedException {
    Path directory = node.getNodeDirectory().resolve(CertificateAuthority.RENEWAL_DIRECTORY);
    if (node.getTlsProvider().isPresent() && Files.exists(directory)) {
      new RenewalServer(node, directory, access, hasCurrentRevocations).startListener(node);
    }
  }

  private void startListener(NodeContext node) throws IOException, InterruptedException {
    var router = new ApiRouter(vertx, this::authenticateCaller);
    router.addAnonymous(
        HttpMethod.GET,
        "/.well-known/est/cacerts",
        routing ->
            sendCertificates(
                routing,
                Pem.encodePkcs7(
                    Stream.concat(
                            tls.getCredentials().authorityCertificates().stream(),
                            authority.getCertificates().stream())
                        .toList())));
    // Unlike cacerts, this omits the renewal authority, which a device must not trust for servers.
    router.addAnonymous(
        HttpMethod.GET,
        "/" + Credentials.AUTHORITY_FILE,
        routing ->
            ApiRequest.writeBytes(
                routing,
                200,
                "application/x-pem-file",
                Pem.formatCertificates(tls.getCredentials().authorityCertificates())
                    .getBytes(StandardCharsets.US_ASCII)));
    router.addPost(
        REENROLL_PATH,
        Set.of(AccessRole.BATTERY, AccessRole.HUB),
        MAX_REQUEST_BYTES,
        this::handleRenewal);
    router.addGet(
        RECORDS_PATH,
        ApiRouter.READERS,
        request ->
            vertx
                .executeBlocking(records::readCsv, false)
                .onSuccess(csv -> request.sendBytes(200, "text/csv", csv))
                .onFailure(request.getRouting()::fail));
    HttpListeners.startListener(
        node,
        vertx,
        node.getRenewalAddress(),
        this::createOptions,
        this::addConnection,
        router.getRouter());
  }

  private void reloadAuthority() {
    try {
      authority = CertificateAuthority.load(directory);
    } catch (IOException e) {
      LOGGER.error("keeping the previous renewal authority: {}", e.toString());
    }
  }

  private HttpServerOptions createOptions(Optional<Credentials> credentials) {
    HttpServerOptions options = HttpListeners.createOptions(credentials, ClientAuth.REQUEST);
    ((PemTrustOptions) options.getTrustOptions())
        .addCertValue(Buffer.buffer(Pem.formatCertificates(authority.getCertificates())));
    return options;
  }

  private void addConnection(HttpConnection connection) {
    long timerId = vertx.setTimer(MAX_CONNECTION_AGE_MILLIS, _ -> connection.close());
    connection.closeHandler(
        _ -> {
          connectionCount--;
          vertx.cancelTimer(timerId);
        });
    if (++connectionCount > MAX_CONNECTION_COUNT) {
      connection.close();
    }
  }

  private Identity authenticateCaller(RoutingContext routing, ApiRouter.Endpoint endpoint) {
    try {
      return authenticator.authenticateCaller(routing, endpoint);
    } catch (IllegalArgumentException e) {
      throw new ApiException(403, "forbidden", String.valueOf(e.getMessage()));
    }
  }

  private void handleRenewal(ApiRequest request) {
    Identity caller = request.getCaller();
    // A hub is not enrolled, but the reply shows that this node reaches the source of revocations.
    access.fetchReply(
        request,
        new DispatchRequest.FindBatteries(List.of(caller.name())),
        DispatchReply.Batteries.class,
        reply -> {
          if (caller.role() == AccessRole.BATTERY
              && reply.batteries().stream().allMatch(DispatchReply.BatteryStatus::retired)) {
            throw new ApiException(403, "forbidden", caller + " is retired or not enrolled");
          }
          vertx
              .executeBlocking(() -> renewCertificate(request))
              .onSuccess(body -> sendCertificates(request.getRouting(), body))
              .onFailure(request.getRouting()::fail);
        });
  }

  /** RFC 7030 requires the header. RFC 8951 dropped it, but clients still decode by it. */
  private static void sendCertificates(RoutingContext routing, byte[] base64) {
    routing.response().putHeader("content-transfer-encoding", "base64");
    ApiRequest.writeBytes(routing, 200, CONTENT_TYPE, base64);
  }

  private byte[] renewCertificate(ApiRequest request) throws IOException {
    var previous =
        CertificateSummary.fromCertificate(
            Identity.getPeerCertificate(request.getRouting().request().sslSession()));
    X509Certificate renewed =
        issueRenewal(authority, revocations, previous, parsePublicKey(request));
    var summary = CertificateSummary.fromCertificate(renewed);
    if (!revocations.isOutgoing(summary)) {
      requireUnforgedIssuer(previous);
    }
    records.addCertificate(summary);
    return Pem.encodePkcs7(List.of(renewed));
  }

  /**
   * The thief of an outgoing authority's key can forge any device's certificate, and its renewal
   * would outlast that authority. The caller's connection may be older than the last step.
   */
  private void requireUnforgedIssuer(CertificateSummary previous) throws IOException {
    var issuers =
        new ArrayList<>(
            List.of(
                tls.getCredentials().authorityCertificates().getLast(),
                authority.getCertificates().getLast()));
    if (Files.exists(directory.resolve(RENEWABLE_FILE))) {
      issuers.addAll(Pem.readCertificates(directory.resolve(RENEWABLE_FILE)));
    }
    if (issuers.stream().map(AuthorityNames::getName).noneMatch(previous.issuerName()::equals)) {
      throw new ApiException(
          403,
          "forbidden",
          "the authority of this certificate is being replaced, and its key may have leaked; an administrator must issue a new certificate to "
              + previous.identity());
    }
  }

  /**
   * Throws instead of returning a revoked certificate, with which the device would replace its
   * valid one. A revoked serial number also covers renewals that no longer name their predecessor
   * of its generation.
   */
  static X509Certificate issueRenewal(
      CertificateAuthority authority,
      Revocations revocations,
      CertificateSummary previous,
      PublicKey publicKey) {
    X509Certificate renewed = authority.renewCertificate(previous, publicKey);
    if (revocations.findRefusal(renewed).isPresent()) {
      throw new ApiException(
          403,
          "forbidden",
          "a revocation covers the renewals of serial number "
              + previous.serialNumber().toString(16)
              + "; an administrator must issue a new certificate to "
              + previous.identity());
    }
    return renewed;
  }

  /** Accepts base64 with or without PEM's boundary lines. */
  private static PublicKey parsePublicKey(ApiRequest request) {
    String text =
        new String(request.getBody(), StandardCharsets.US_ASCII)
            .replaceAll("-----[A-Z ]+-----|\\s", "");
    try {
      return SigningRequests.decodeRenewalKey(
          Base64.getDecoder().decode(text), request.getCaller());
    } catch (IOException e) {
      throw ApiException.createInvalid(String.valueOf(e.getMessage()));
    } catch (IllegalArgumentException e) {
      throw ApiException.createInvalid(
          "the body must be a PKCS #10 request in base64: " + e.getMessage());
    }
  }
}
