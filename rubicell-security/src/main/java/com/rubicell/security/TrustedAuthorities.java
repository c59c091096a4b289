package com.rubicell.security;

import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The names of the authorities that a node trusts.
 *
 * @param outgoingNames those that have a successor, and are about to be retired
 */
public record TrustedAuthorities(Set<String> names, Set<String> outgoingNames) {
  /** Each list is the content of a {@code ca.pem}, oldest first. The second may be empty. */
  public static TrustedAuthorities fromCertificates(
      List<X509Certificate> cluster, List<X509Certificate> renewal) {
    return new TrustedAuthorities(
        collectNames(Stream.concat(cluster.stream(), renewal.stream())),
        collectNames(
            Stream.of(cluster, renewal).flatMap(each -> each.reversed().stream().skip(1))));
  }

  private static Set<String> collectNames(Stream<X509Certificate> authorities) {
    return authorities.map(AuthorityNames::getName).collect(Collectors.toUnmodifiableSet());
  }
}
