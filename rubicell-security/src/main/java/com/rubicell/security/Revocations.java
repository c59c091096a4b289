package com.rubicell.security;

import com.rubicell.protocol.RevocationList;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The revocations that this node has learned from the dispatch journal, and the one check of a
 * certificate after its handshake. Thread-safe.
 */
public final class Revocations {
  private final RevocationList list = new RevocationList();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  /**
   * Adds a revocation and, if it is new, calls the listeners on this thread.
   *
   * @param key as for {@link RevocationList#addKey}
   */
  public void revoke(String key) {
    if (list.addKey(key)) {
      listeners.forEach(Runnable::run);
    }
  }

  /** Returns why {@code certificate} is refused at Unix time {@code nowMillis}, if it is. */
  public Optional<String> findRefusal(CertificateSummary certificate, long nowMillis) {
    if (list.isRevoked(
        certificate.identity().toString(),
        certificate.serialNumber(),
        certificate.issueSecond(),
        certificate.predecessorSuffixes())) {
      return Optional.of("the certificate of " + certificate.identity() + " is revoked");
    }
    if (nowMillis / 1000 >= certificate.expirySecond()) {
      return Optional.of(
          "the certificate of "
              + certificate.identity()
              + " expired at "
              + Instant.ofEpochSecond(certificate.expirySecond()));
    }
    return Optional.empty();
  }

  /** Returns why {@code certificate} is refused now, if it is. */
  public Optional<String> findRefusal(X509Certificate certificate) {
    return findRefusal(CertificateSummary.fromCertificate(certificate), System.currentTimeMillis());
  }

  /** Registers a task that closes live connections whose certificates are now revoked. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** See {@link RevocationList#getRetirementSeal}. */
  public long getRetirementSeal(String publicKey) {
    return list.getRetirementSeal(publicKey);
  }

  public List<String> listKeys() {
    return list.listKeys();
  }
}
