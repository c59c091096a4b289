package com.rubicell.protocol;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/**
 * Decides which certificates a set of revocations covers. Thread-safe.
 *
 * <p>A device's renewal has the serial number of its predecessor, incremented above the low {@link
 * #RENEWAL_RANDOM_BIT_COUNT} bits. So all that is renewed from one certificate lies in a narrow
 * range above its serial number.
 */
public final class RevocationList {
  public static final int RENEWAL_RANDOM_BIT_COUNT = 32;

  /** Holds 2^36 successive renewals, and an unrelated serial number with a probability of 2^-58. */
  private static final BigInteger RENEWAL_RANGE = BigInteger.ONE.shiftLeft(68);

  private final NavigableSet<BigInteger> serialNumbers = new ConcurrentSkipListSet<>();
  private final Map<String, Long> issuedUntilSecondByIdentity = new ConcurrentSkipListMap<>();

  /**
   * Adds a revocation, and returns whether it is new.
   *
   * @param key a hexadecimal serial number, or {@code role:name@second} for every certificate that
   *     was issued to an identity up to a Unix second
   * @throws NumberFormatException if {@code key} has neither form
   */
  public synchronized boolean addKey(String key) {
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

  /** Returns keys from which {@link #addKey} rebuilds this list. */
  public List<String> listKeys() {
    return Stream.concat(
            serialNumbers.stream().map(serialNumber -> serialNumber.toString(16)),
            issuedUntilSecondByIdentity.entrySet().stream()
                .map(entry -> entry.getKey() + "@" + entry.getValue()))
        .toList();
  }

  /** {@code identity} is the certificate's {@code role:name}. */
  public boolean isRevoked(String identity, BigInteger serialNumber, long issueSecond) {
    return serialNumbers.contains(serialNumber)
        || issueSecond <= getIssuedUntilSecond(identity)
        || hasRevokedPredecessor(serialNumber);
  }

  private boolean hasRevokedPredecessor(BigInteger serialNumber) {
    BigInteger nearest =
        serialNumbers.lower(
            serialNumber.shiftRight(RENEWAL_RANDOM_BIT_COUNT).shiftLeft(RENEWAL_RANDOM_BIT_COUNT));
    return nearest != null && serialNumber.subtract(nearest).compareTo(RENEWAL_RANGE) < 0;
  }

  private long getIssuedUntilSecond(String identity) {
    return issuedUntilSecondByIdentity.getOrDefault(identity, Long.MIN_VALUE);
  }
}
