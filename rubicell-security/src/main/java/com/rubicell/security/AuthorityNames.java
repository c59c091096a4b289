package com.rubicell.security;

import com.rubicell.protocol.Digest;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/** The subjects of authorities. An authority's name is the common name in its subject. */
public final class AuthorityNames {
  /** The name of a cluster's first renewal authority. Its first authority has the cluster's id. */
  public static final String FIRST_RENEWAL_NAME = "devices";

  private static final String CLUSTER_SUFFIX = ",O=Rubicell certificate authority";
  private static final String RENEWAL_SUFFIX = ",O=Rubicell renewal authority";
  private static final Pattern FINGERPRINT = Pattern.compile(",OU=([0-9a-f]{64}),");

  private AuthorityNames() {}

  public static String getName(X509Certificate authority) {
    return parseName(authority.getSubjectX500Principal());
  }

  /** The result is interned, because a gateway keeps it for each connection. */
  public static String getIssuerName(X509Certificate certificate) {
    return parseName(certificate.getIssuerX500Principal()).intern();
  }

  /**
   * Returns the hexadecimal SHA-256 of the key of the cluster's first authority, which ties data
   * directories and archives to the cluster. Each successor repeats it in its subject.
   */
  public static String getClusterFingerprint(X509Certificate authority) {
    Matcher matcher = FINGERPRINT.matcher(authority.getSubjectX500Principal().getName());
    return matcher.find() ? matcher.group(1) : hashKey(authority.getPublicKey());
  }

  static boolean isRenewalAuthority(X500Principal subject) {
    return subject.getName().endsWith(RENEWAL_SUFFIX);
  }

  /** Returns the subject of a cluster's first authority, or without an id its first renewal one. */
  static X500Principal createFirstSubject(Optional<String> clusterId) {
    return new X500Principal(
        "CN="
            + clusterId.map(id -> id + CLUSTER_SUFFIX).orElse(FIRST_RENEWAL_NAME + RENEWAL_SUFFIX));
  }

  /** The subject differs from the predecessor's, because some TLS stacks select anchors by it. */
  static X500Principal createSuccessorSubject(X509Certificate predecessor, PublicKey key) {
    return new X500Principal(
        "CN="
            + hashKey(key).substring(0, 16)
            + (isRenewalAuthority(predecessor.getSubjectX500Principal())
                ? RENEWAL_SUFFIX
                : ",OU=" + getClusterFingerprint(predecessor) + CLUSTER_SUFFIX));
  }

  private static String parseName(X500Principal subject) {
    String text = subject.getName();
    int end = text.indexOf(',');
    return text.substring(text.indexOf('=') + 1, end < 0 ? text.length() : end);
  }

  private static String hashKey(PublicKey key) {
    return Digest.compute(key.getEncoded()).toHex();
  }
}
