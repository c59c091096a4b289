package com.rubicell.api.console;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.rubicell.api.ApiException;
import com.rubicell.api.ApiRequest;
import com.rubicell.api.ApiRouter;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Identity;
import com.rubicell.transport.NodeContext;
import io.netty.util.NetUtil;
import io.vertx.core.http.Cookie;
import io.vertx.core.http.CookieSameSite;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.math.BigInteger;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Objects;

/**
 * Turns a client certificate into a login link, and the link into a session. Half of its token is a
 * cookie, which no script can read. The other half is a key that the page stores, because a browser
 * sends the cookie to every port of the host.
 */
public final class ConsoleLogin {
  public static final String LINK_PATH = "/v1/console-links";

  /**
   * Another origin cannot send a custom header without a CORS preflight, which is never granted.
   * SameSite alone would admit requests from other ports and sibling hosts.
   */
  private static final String CSRF_HEADER = "x-rubicell-console";

  private static final String LINK_HEADER = "x-rubicell-login";

  /** A header, or for a download link a query parameter. */
  private static final String KEY_NAME = "x-rubicell-key";

  /** The identity that the page shows. A login in another tab replaces the cookie. */
  private static final String IDENTITY_HEADER = "x-rubicell-identity";

  private final NodeContext node;
  private final ConsoleSessions sessions;
  private final String consoleUrl;
  private final String cookieName;

  ConsoleLogin(NodeContext node) {
    this.node = node;
    this.sessions = new ConsoleSessions(InstantSource.system(), node.getRevocations());
    int port = node.getConsoleAddress().getPort();
    this.consoleUrl =
        (node.getTlsProvider().isPresent() ? "https://" : "http://")
            + NetUtil.toSocketAddressString(
                node.getConfiguration().getTopology().getHost(node.getNodeId()), port)
            + "/";
    // Browsers share cookies among the ports of a host, which may run several api nodes.
    this.cookieName = "__Host-rubicell-" + port;
  }

  /** Registers the endpoint that issues links, on the port that requires a certificate. */
  void registerLinkRoute(ApiRouter apiRouter) {
    apiRouter.addPost(
        LINK_PATH,
        ApiRouter.READERS,
        0,
        request ->
            request.sendJson(
                200,
                JsonNodeFactory.instance
                    .objectNode()
                    .put("url", consoleUrl)
                    .put(
                        "login_url",
                        // A fragment reaches neither a proxy's log nor a Referer header.
                        consoleUrl + "#login=" + sessions.createLinkToken(getPrincipal(request)))
                    .put("expires_in_s", ConsoleSessions.LINK_LIFETIME.toSeconds())));
  }

  void registerSessionRoutes(ApiRouter router) {
    router.addAnonymous(HttpMethod.POST, "/login", this::handleLogin);
    router.addGet(
        "/session",
        ApiRouter.READERS,
        request ->
            request.sendJson(
                200,
                JsonNodeFactory.instance
                    .objectNode()
                    .put("role", request.getCaller().role().getLabel())
                    .put("name", request.getCaller().name())
                    .put("cluster_id", node.getSettings().clusterId())));
    router.addPost(
        "/logout",
        ApiRouter.READERS,
        0,
        request -> {
          sessions.endSession(getSessionToken(request.getRouting()));
          sendCookie(request.getRouting(), "", Duration.ZERO);
        });
  }

  /** Returns the identity of the request's session, or throws {@link ApiException}. */
  Identity authenticateCaller(RoutingContext routing) {
    checkCsrfHeader(routing);
    CertificateSummary principal =
        sessions
            .findPrincipal(getSessionToken(routing))
            .orElseThrow(() -> createLoginRequired("the session is missing, expired or revoked"));
    routing.queryParams().remove(KEY_NAME);
    ApiRequest.setCertificate(routing, principal);
    Identity identity = principal.identity();
    String shownIdentity =
        Objects.requireNonNullElse(routing.request().getHeader(IDENTITY_HEADER), "");
    if (!shownIdentity.isEmpty() && !shownIdentity.equals(identity.toString())) {
      throw new ApiException(
          409, "identity_changed", "this browser is now logged in as " + identity);
    }
    return identity;
  }

  private void handleLogin(RoutingContext routing) {
    checkCsrfHeader(routing);
    String sessionToken =
        sessions
            .startSession(Objects.requireNonNullElse(routing.request().getHeader(LINK_HEADER), ""))
            .orElseThrow(() -> createLoginRequired("the login link is unknown, used or expired"));
    int cookieLength = sessionToken.length() / 2;
    routing.response().putHeader(KEY_NAME, sessionToken.substring(cookieLength));
    sendCookie(routing, sessionToken.substring(0, cookieLength), ConsoleSessions.SESSION_LIFETIME);
  }

  private CertificateSummary getPrincipal(ApiRequest request) {
    if (node.getTlsProvider().isEmpty()) {
      return new CertificateSummary(request.getCaller(), BigInteger.ZERO, 0, Long.MAX_VALUE);
    }
    X509Certificate certificate =
        Identity.getPeerCertificate(request.getRouting().request().sslSession());
    return CertificateSummary.fromCertificate(certificate);
  }

  private String getSessionToken(RoutingContext routing) {
    Cookie cookie = routing.request().getCookie(cookieName);
    String key =
        Objects.requireNonNullElseGet(
            routing.request().getHeader(KEY_NAME),
            () -> String.join("", routing.queryParam(KEY_NAME)));
    return cookie == null ? "" : cookie.getValue() + key;
  }

  private void sendCookie(RoutingContext routing, String value, Duration lifetime) {
    routing
        .response()
        .addCookie(
            Cookie.cookie(cookieName, value)
                .setPath("/")
                .setMaxAge(lifetime.toSeconds())
                .setHttpOnly(true)
                .setSecure(true)
                .setSameSite(CookieSameSite.STRICT))
        .setStatusCode(204)
        .end();
  }

  private static void checkCsrfHeader(RoutingContext routing) {
    if (!routing.request().method().equals(HttpMethod.GET)
        && !ApiRequest.isHead(routing)
        && routing.request().getHeader(CSRF_HEADER) == null) {
      throw new ApiException(403, "forbidden", "a console POST needs the header " + CSRF_HEADER);
    }
  }

  private static ApiException createLoginRequired(String detail) {
    return new ApiException(403, "login_required", detail);
  }
}
