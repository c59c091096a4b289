package com.rubicell.protocol;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;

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
  private final Map<String, Long> retirementSealByPublicKey = new ConcurrentSkipListMap<>();

  /**
   * Adds a revocation, and returns whether it is new.
   *
   * @param key a hexadecimal serial number, or {@code role:name@second} for every certificate that
   *     was issued to an identity up to a Unix second, or {@code publicKey#firstSeal} for a signing
   *     key
   * @throws NumberFormatException if {@code key} has none of these forms
   */
  public synchronized boolean addKey(String key) {
    int sealIndex = key.indexOf('#');
    if (sealIndex >= 0) {
      return addRetirement(
          key.substring(0, sealIndex), Long.parseLong(key.substring(sealIndex + 1)));
    }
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
    var keys = new ArrayList<String>();
    serialNumbers.forEach(serialNumber -> keys.add(serialNumber.toString(16)));
    issuedUntilSecondByIdentity.forEach((identity, second) -> keys.add(identity + "@" + second));
    retirementSealByPublicKey.forEach((publicKey, seal) -> keys.add(publicKey + "#" + seal));
    return keys;
  }

  /** Returns the first seal that a hexadecimal key must not sign, or {@link Long#MAX_VALUE}. */
  public long getRetirementSeal(String publicKey) {
    return retirementSealByPublicKey.getOrDefault(publicKey, Long.MAX_VALUE);
  }

  /** Returns the hexadecimal keys that must not sign {@code sealNumber}. */
  public List<String> listRetiredKeys(long sealNumber) {
    return retirementSealByPublicKey.keySet().stream()
        .filter(publicKey -> getRetirementSeal(publicKey) <= sealNumber)
        .toList();
  }

  private boolean addRetirement(String publicKey, long firstSeal) {
    if (firstSeal >= getRetirementSeal(publicKey)) {
      return false;
    }
    retirementSealByPublicKey.put(publicKey, firstSeal);
    return true;
  }

  /**
   * Returns whether a revocation covers a certificate.
   *
   * @param identity the certificate's {@code role:name}
   * @param predecessorSuffixes the low 32 bits of its latest predecessors' serial numbers, newest
   *     first. Any revoked serial number of an earlier generation counts as a predecessor.
   */
  public boolean isRevoked(
      String identity,
      BigInteger serialNumber,
      long issueSecond,
      List<Integer> predecessorSuffixes) {
    return serialNumbers.contains(serialNumber)
        || issueSecond <= getIssuedUntilSecond(identity)
        || hasRevokedPredecessor(serialNumber, predecessorSuffixes);
  }

  private boolean hasRevokedPredecessor(BigInteger serialNumber, List<Integer> suffixes) {
    BigInteger generation = serialNumber.shiftRight(RENEWAL_RANDOM_BIT_COUNT);
    for (BigInteger revoked = serialNumbers.lower(generation.shiftLeft(RENEWAL_RANDOM_BIT_COUNT));
        revoked != null && serialNumber.subtract(revoked).compareTo(RENEWAL_RANGE) < 0;
        revoked = serialNumbers.lower(revoked)) {
      long distance =
          generation.subtract(revoked.shiftRight(RENEWAL_RANDOM_BIT_COUNT)).longValueExact();
      if (distance > suffixes.size() || suffixes.get((int) distance - 1) == revoked.intValue()) {
        return true;
      }
    }
    return false;
  }

  private long getIssuedUntilSecond(String identity) {
    return issuedUntilSecondByIdentity.getOrDefault(identity, Long.MIN_VALUE);
  }
}
