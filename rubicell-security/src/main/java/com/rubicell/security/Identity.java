package com.rubicell.security;

import com.rubicell.protocol.NodeId;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;

/** The role and name in a certificate whose subject is {@code CN=name,OU=role}. */
public record Identity(AccessRole role, String name) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_-]{1,64}");
  private static final Pattern SUBJECT = Pattern.compile("CN=([^,]+),OU=([a-z]+)");

  public Identity {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("name must match " + NAME + ", but was '" + name + "'");
    }
  }

  /** Parses {@code role:name}. */
  public static Identity parse(String text) {
    String[] parts = text.split(":", 2);
    if (parts.length < 2) {
      throw new IllegalArgumentException("identity must be ROLE:NAME, but was '" + text + "'");
    }
    return new Identity(AccessRole.parse(parts[0]), parts[1]);
  }

  public static Identity forNode(NodeId nodeId) {
    return new Identity(AccessRole.NODE, nodeId.toString());
  }

  /** Reads the identity of a certificate that the caller has already validated. */
  public static Identity fromCertificate(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName();
    Matcher matcher = SUBJECT.matcher(subject);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "certificate subject must be CN=name,OU=role, but was '" + subject + "'");
    }
    var identity = new Identity(AccessRole.parse(matcher.group(2)), matcher.group(1));
    if (!identity.role.isDevice()
        && AuthorityNames.isRenewalAuthority(certificate.getIssuerX500Principal())) {
      throw new IllegalArgumentException(
          "the renewal authority certifies only batteries and hubs, but signed " + identity);
    }
    return identity;
  }

  /**
   * Returns the certificate that the peer of a completed handshake presented.
   *
   * @throws IllegalArgumentException if there is none, or if an intermediate authority signed it.
   *     The handshake accepts that, because path validation ignores a trust anchor's path length.
   */
  public static X509Certificate getPeerCertificate(SSLSession session) {
    try {
      Certificate[] chain = session.getPeerCertificates();
      for (int i = 1; i < chain.length; i++) {
        // A peer may append the trust anchor, which is self-signed.
        if (isSignedBy(chain[0], chain[i]) && !isSignedBy(chain[i], chain[i])) {
          throw new IllegalArgumentException(
              "the cluster's authority must sign the peer's certificate, but an intermediate authority did");
        }
      }
      return (X509Certificate) chain[0];
    } catch (SSLPeerUnverifiedException e) {
      throw new IllegalArgumentException("the peer presented no certificate", e);
    }
  }

  public static boolean isSignedByAny(Certificate certificate, List<X509Certificate> authorities) {
    return authorities.stream().anyMatch(authority -> isSignedBy(certificate, authority));
  }

  private static boolean isSignedBy(Certificate certificate, Certificate issuer) {
    return isSignedBy(certificate, issuer.getPublicKey());
  }

  static boolean isSignedBy(Certificate certificate, PublicKey issuerKey) {
    try {
      certificate.verify(issuerKey);
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  X500Principal toSubject() {
    return new X500Principal("CN=" + name + ",OU=" + role.getLabel());
  }

  @Override
  public String toString() {
    return role.getLabel() + ":" + name;
  }
}
