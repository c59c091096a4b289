package com.rubicell.api.console;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Identity;
import com.rubicell.security.Revocations;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ConsoleSessionsTest {
  private static final Identity OPERATOR = new Identity(AccessRole.OPERATOR, "control-room");
  private static final CertificateSummary PRINCIPAL =
      new CertificateSummary(OPERATOR, BigInteger.TEN, 0, Long.MAX_VALUE);

  private Instant now = Instant.EPOCH;
  private final Revocations revocations = new Revocations();
  private final ConsoleSessions sessions = new ConsoleSessions(() -> now, revocations);

  @Test
  void expiresLinksAndSessions() {
    String link = sessions.createLinkToken(PRINCIPAL);
    String session = startSession(PRINCIPAL);
    now = Instant.EPOCH.plus(ConsoleSessions.LINK_LIFETIME);
    assertEquals(Optional.empty(), sessions.startSession(link));
    assertEquals(Optional.of(PRINCIPAL), sessions.findPrincipal(session));
    now = Instant.EPOCH.plus(ConsoleSessions.SESSION_LIFETIME);
    assertEquals(Optional.empty(), sessions.findPrincipal(session));
  }

  @Test
  void endsASessionWhenItsCertificateExpires() {
    String session = startSession(new CertificateSummary(OPERATOR, BigInteger.ONE, 0, 1));
    now = now.plusSeconds(1);
    assertEquals(Optional.empty(), sessions.findPrincipal(session));
  }

  @Test
  void refusesTheLinkOfARevokedCertificate() {
    String link = sessions.createLinkToken(PRINCIPAL);
    revocations.revoke("a");
    assertEquals(Optional.empty(), sessions.startSession(link));
  }

  @Test
  void distinguishesLinkTokensFromSessionTokens() {
    assertEquals(Optional.empty(), sessions.findPrincipal(sessions.createLinkToken(PRINCIPAL)));
    assertEquals(Optional.empty(), sessions.startSession(startSession(PRINCIPAL)));
  }

  @Test
  void evictsOnlyTheOldestSessionOfTheSameIdentity() {
    String operatorSession = startSession(PRINCIPAL);
    var viewer =
        new CertificateSummary(
            new Identity(AccessRole.VIEWER, "wall"), BigInteger.ONE, 0, Long.MAX_VALUE);
    List<String> viewerSessions =
        Stream.generate(() -> startSession(viewer))
            .limit(ConsoleSessions.MAX_TOKENS_PER_IDENTITY + 1)
            .toList();
    assertEquals(Optional.empty(), sessions.findPrincipal(viewerSessions.get(0)));
    assertEquals(Optional.of(viewer), sessions.findPrincipal(viewerSessions.get(1)));
    assertEquals(Optional.of(PRINCIPAL), sessions.findPrincipal(operatorSession));
  }

  private String startSession(CertificateSummary principal) {
    return sessions.startSession(sessions.createLinkToken(principal)).orElseThrow();
  }
}
