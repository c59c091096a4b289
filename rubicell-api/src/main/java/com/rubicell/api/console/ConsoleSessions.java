package com.rubicell.api.console;

import com.rubicell.protocol.Digest;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Revocations;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The console's login links and sessions. Both are random 256-bit tokens that stand for one
 * certificate, and end when it expires or is revoked. Only their digests are stored. Thread-safe.
 */
final class ConsoleSessions {
  static final Duration LINK_LIFETIME = Duration.ofMinutes(5);
  static final Duration SESSION_LIFETIME = Duration.ofHours(12);

  /** Applies to links and sessions separately. One more token evicts the identity's oldest. */
  static final int MAX_TOKENS_PER_IDENTITY = 32;

  private record Authorization(CertificateSummary principal, Instant expiry) {}

  private final InstantSource clock;
  private final Revocations revocations;
  private final SecureRandom random = new SecureRandom();
  private final Map<Digest, Authorization> links = new LinkedHashMap<>();
  private final Map<Digest, Authorization> sessions = new LinkedHashMap<>();

  ConsoleSessions(InstantSource clock, Revocations revocations) {
    this.clock = clock;
    this.revocations = revocations;
  }

  synchronized String createLinkToken(CertificateSummary principal) {
    return addToken(links, principal, LINK_LIFETIME);
  }

  /** Consumes {@code linkToken} and returns a session token, if the link was valid. */
  synchronized Optional<String> startSession(String linkToken) {
    return Optional.ofNullable(links.remove(hashToken(linkToken)))
        .filter(this::isValid)
        .map(link -> addToken(sessions, link.principal(), SESSION_LIFETIME));
  }

  synchronized Optional<CertificateSummary> findPrincipal(String sessionToken) {
    return Optional.ofNullable(sessions.get(hashToken(sessionToken)))
        .filter(this::isValid)
        .map(Authorization::principal);
  }

  synchronized void endSession(String sessionToken) {
    sessions.remove(hashToken(sessionToken));
  }

  private String addToken(
      Map<Digest, Authorization> tokens, CertificateSummary principal, Duration lifetime) {
    tokens.values().removeIf(authorization -> !isValid(authorization));
    List<Digest> ownTokens =
        tokens.entrySet().stream()
            .filter(entry -> entry.getValue().principal().identity().equals(principal.identity()))
            .map(Map.Entry::getKey)
            .toList();
    if (ownTokens.size() >= MAX_TOKENS_PER_IDENTITY) {
      tokens.remove(ownTokens.getFirst());
    }
    byte[] bytes = new byte[32];
    random.nextBytes(bytes);
    String token = Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    tokens.put(hashToken(token), new Authorization(principal, clock.instant().plus(lifetime)));
    return token;
  }

  private boolean isValid(Authorization authorization) {
    Instant now = clock.instant();
    return now.isBefore(authorization.expiry())
        && revocations.findRefusal(authorization.principal(), now.toEpochMilli()).isEmpty();
  }

  private static Digest hashToken(String token) {
    return Digest.compute(token.getBytes(StandardCharsets.UTF_8));
  }
}
