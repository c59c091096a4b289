package com.rubicell.security;

import com.rubicell.protocol.RevocationList;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The revocations that this node has learned from the dispatch journal, and the one check of a
 * certificate after its handshake. Thread-safe.
 */
public final class Revocations {
  private static final int MAX_HOLDER_COUNT = 10;

  /** Every open connection is checked more often than this. */
  private static final long HOLDER_TIMEOUT_MILLIS = 7000;

  private final Map<Identity, Long> lastUseMillisByHolder = new HashMap<>();
  private volatile Optional<TrustedAuthorities> authorities = Optional.empty();
  private volatile boolean hasOutgoingAuthority;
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
    if (certificate.isRevoked(list)) {
      return Optional.of("the certificate of " + certificate.identity() + " is revoked");
    }
    if (nowMillis / 1000 >= certificate.expirySecond()) {
      return Optional.of(
          "the certificate of "
              + certificate.identity()
              + " expired at "
              + Instant.ofEpochSecond(certificate.expirySecond()));
    }
    if (authorities
        .filter(trusted -> !trusted.names().contains(certificate.issuerName()))
        .isPresent()) {
      return Optional.of(
          "the authority of the certificate of " + certificate.identity() + " is retired");
    }
    if (isOutgoing(certificate)) {
      recordHolder(certificate.identity(), nowMillis);
    }
    return Optional.empty();
  }

  /** Refuses the certificates of all other authorities, and calls the listeners after a change. */
  public void setAuthorities(TrustedAuthorities trusted) {
    if (!authorities.equals(Optional.of(trusted))) {
      authorities = Optional.of(trusted);
      hasOutgoingAuthority = !trusted.outgoingNames().isEmpty();
      listeners.forEach(Runnable::run);
    }
  }

  /** While this holds, {@link #findRefusal} must be called for each connection every 5 s. */
  public boolean hasOutgoingAuthority() {
    return hasOutgoingAuthority;
  }

  /** Returns whether the authority of {@code certificate} is about to be retired. */
  public boolean isOutgoing(CertificateSummary certificate) {
    return hasOutgoingAuthority
        && authorities.orElseThrow().outgoingNames().contains(certificate.issuerName());
  }

  /** Returns some of the identities that have just used a certificate that {@link #isOutgoing}. */
  public synchronized List<String> listOutgoingHolders(long nowMillis) {
    removeIdleHolders(nowMillis);
    return lastUseMillisByHolder.keySet().stream().map(Identity::toString).sorted().toList();
  }

  private synchronized void recordHolder(Identity holder, long nowMillis) {
    removeIdleHolders(nowMillis);
    // Nodes move last, and must not hide a client until then.
    boolean isNode = holder.role() == AccessRole.NODE;
    if (lastUseMillisByHolder.containsKey(holder)
        || lastUseMillisByHolder.keySet().stream()
                .filter(other -> (other.role() == AccessRole.NODE) == isNode)
                .count()
            < MAX_HOLDER_COUNT) {
      lastUseMillisByHolder.put(holder, nowMillis);
    }
  }

  private void removeIdleHolders(long nowMillis) {
    lastUseMillisByHolder.values().removeIf(millis -> nowMillis - millis > HOLDER_TIMEOUT_MILLIS);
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
