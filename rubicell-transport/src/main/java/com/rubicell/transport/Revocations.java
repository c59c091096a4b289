package com.rubicell.transport;

import java.math.BigInteger;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The serial numbers of revoked certificates, as this node has learned them from the dispatch
 * journal. Thread-safe.
 */
public final class Revocations {
  private final Set<BigInteger> serialNumbers = ConcurrentHashMap.newKeySet();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  /** Adds a hexadecimal serial number and, if it is new, calls the listeners on this thread. */
  public void revoke(String serialNumberHex) {
    if (serialNumbers.add(new BigInteger(serialNumberHex, 16))) {
      listeners.forEach(Runnable::run);
    }
  }

  public boolean isRevoked(X509Certificate certificate) {
    return isRevoked(certificate.getSerialNumber());
  }

  public boolean isRevoked(BigInteger serialNumber) {
    return serialNumbers.contains(serialNumber);
  }

  /** Registers a task that closes live connections whose certificates are now revoked. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }
}
