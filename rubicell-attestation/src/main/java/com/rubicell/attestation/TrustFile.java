package com.rubicell.attestation;

import com.rubicell.protocol.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The content of {@code trusted-keys.pem}, the only source of trust: a key that appears in a bundle
 * or in the journal but not here counts for nothing.
 *
 * @param threshold the number of distinct settlers that must sign a statement or checkpoint
 * @param thresholdsByFirstSeal the higher thresholds that followed the addition of settlers
 */
public record TrustFile(
    String clusterId,
    int threshold,
    SortedMap<Long, Integer> thresholdsByFirstSeal,
    List<TrustedKey> keys) {
  public static final String FILE_NAME = "trusted-keys.pem";

  public TrustFile {
    keys = List.copyOf(keys);
    if (threshold < 1) {
      throw new AttestationException("threshold must be at least 1, but was " + threshold);
    }
    thresholdsByFirstSeal = Collections.unmodifiableSortedMap(new TreeMap<>(thresholdsByFirstSeal));
    int previousThreshold = threshold;
    for (int laterThreshold : thresholdsByFirstSeal.values()) {
      if (laterThreshold <= previousThreshold) {
        throw new AttestationException(
            "threshold-from must rise above " + previousThreshold + ", but has " + laterThreshold);
      }
      previousThreshold = laterThreshold;
    }
    // One signature would count twice if two signers shared a key.
    var signerByKey = new LinkedHashMap<VerificationKey, NodeId>();
    for (TrustedKey key : keys) {
      NodeId otherSigner = signerByKey.put(key.key(), key.signer());
      if (otherSigner != null && !otherSigner.equals(key.signer())) {
        throw new AttestationException(
            "key " + key.key() + " is listed for both " + otherSigner + " and " + key.signer());
      }
    }
  }

  public TrustFile(String clusterId, int threshold, List<TrustedKey> keys) {
    this(clusterId, threshold, Collections.emptySortedMap(), keys);
  }

  public int getThreshold(long sealNumber) {
    return thresholdsByFirstSeal.entrySet().stream()
        .filter(step -> step.getKey() <= sealNumber)
        .mapToInt(Map.Entry::getValue)
        .max()
        .orElse(threshold);
  }

  public TrustFile raiseThreshold(long firstSeal, int newThreshold) {
    var steps = new TreeMap<>(thresholdsByFirstSeal.headMap(firstSeal));
    steps.put(firstSeal, newThreshold);
    return new TrustFile(clusterId, threshold, steps, keys);
  }

  public TrustFile withKeys(List<TrustedKey> newKeys) {
    return new TrustFile(clusterId, threshold, thresholdsByFirstSeal, newKeys);
  }

  public static TrustFile parse(String text) {
    return new TrustFileParser().parseText(text);
  }

  /** Returns the text that {@link #parse} reads. */
  public String format() {
    var text = new StringBuilder("cluster: " + clusterId + "\nthreshold: " + threshold + "\n");
    if (!thresholdsByFirstSeal.isEmpty()) {
      text.append("threshold-from:");
      thresholdsByFirstSeal.forEach(
          (seal, count) -> text.append(' ').append(seal).append(':').append(count));
      text.append('\n');
    }
    for (TrustedKey key : keys) {
      text.append("\nsigner: ").append(key.signer()).append('\n');
      if (key.firstSeal() != 0) {
        text.append("first-seal: ").append(key.firstSeal()).append('\n');
      }
      if (key.lastSeal() != TrustedKey.UNBOUNDED) {
        text.append("last-seal: ").append(key.lastSeal()).append('\n');
      }
      text.append(key.key().toPem());
    }
    return text.toString();
  }

  /**
   * Returns a copy in which {@code newKey} replaces the keys of {@code signer} from {@code
   * firstSeal} onward. The replaced keys remain trusted for earlier seals, and one that would only
   * start at or after {@code firstSeal} is removed.
   */
  public TrustFile rotateKey(NodeId signer, VerificationKey newKey, long firstSeal) {
    var rotatedKeys = new ArrayList<TrustedKey>();
    for (TrustedKey key : keys) {
      if (!key.signer().equals(signer) || key.lastSeal() < firstSeal) {
        rotatedKeys.add(key);
      } else if (key.firstSeal() < firstSeal) {
        rotatedKeys.add(new TrustedKey(signer, key.key(), key.firstSeal(), firstSeal - 1));
      }
    }
    rotatedKeys.add(new TrustedKey(signer, newKey, firstSeal, TrustedKey.UNBOUNDED));
    return withKeys(rotatedKeys);
  }

  /**
   * Throws unless {@link #getThreshold} distinct settlers have a key that satisfies {@code
   * hasSigned}.
   */
  void requireQuorum(long sealNumber, Predicate<TrustedKey> hasSigned) {
    var signers = new TreeSet<NodeId>();
    for (TrustedKey key : keys) {
      if (key.isTrustedForSeal(sealNumber) && hasSigned.test(key)) {
        signers.add(key.signer());
      }
    }
    if (signers.size() < getThreshold(sealNumber)) {
      throw new AttestationException(
          "expected valid signatures of "
              + getThreshold(sealNumber)
              + " distinct settlers trusted for seal "
              + sealNumber
              + ", but found "
              + signers.size()
              + " "
              + signers);
    }
  }
}
