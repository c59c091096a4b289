package com.rubicell.security;

import java.math.BigInteger;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The revocations that this node has learned from the dispatch journal, and the one check of a
 * certificate after its handshake. Thread-safe.
 */
public final class Revocations {
  private final Set<BigInteger> serialNumbers = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> issuedUntilSecondByIdentity = new ConcurrentHashMap<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  /**
   * Adds a revocation and, if it is new, calls the listeners on this thread.
   *
   * @param key a hexadecimal serial number, or {@code role:name@second} for every certificate that
   *     was issued to an identity up to a Unix second
   */
  public void revoke(String key) {
    if (addKey(key)) {
      listeners.forEach(Runnable::run);
    }
  }

  /** Returns why {@code certificate} is refused at Unix time {@code nowMillis}, if it is. */
  public Optional<String> findRefusal(CertificateSummary certificate, long nowMillis) {
    if (isRevoked(certificate)) {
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

  private boolean isRevoked(CertificateSummary certificate) {
    return serialNumbers.contains(certificate.serialNumber())
        || (!issuedUntilSecondByIdentity.isEmpty()
            && certificate.issueSecond()
                <= getIssuedUntilSecond(certificate.identity().toString()));
  }

  private long getIssuedUntilSecond(String identity) {
    return issuedUntilSecondByIdentity.getOrDefault(identity, Long.MIN_VALUE);
  }

  private synchronized boolean addKey(String key) {
    int separatorIndex = key.indexOf('@');
    if (separatorIndex < 0) {
      return serialNumbers.add(new BigInteger(key, 16));
    }
    String identity = key.substring(0, separatorIndex);
    long second = Long.parseLong(key.substring(separatorIndex + 1));
    if (second <= getIssuedUntilSecond(identity)) {
      return false;
    }
    issuedUntilSecondByIdentity.put(identity, second);
    return true;
  }
}
