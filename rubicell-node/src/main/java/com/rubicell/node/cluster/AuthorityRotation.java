package com.rubicell.node.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.rubicell.api.RenewalServer;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.RevocationList;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import com.rubicell.security.Pem;
import com.rubicell.security.PrivateFiles;
import com.rubicell.security.RotationStep;
import com.rubicell.security.TrustedAuthorities;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Replaces a cluster's authorities step by step, and finds who would lose access by a step. */
public record AuthorityRotation(ClusterDirectory cluster) {
  /** After a crash between the two authorities, this is the earlier of their steps. */
  public RotationStep readLastStep() throws IOException {
    var steps = new ArrayList<RotationStep>();
    for (Path directory : listAuthorityDirectories()) {
      steps.add(RotationStep.readLastStep(directory));
    }
    return Collections.min(steps);
  }

  /** Returns false once the last step has been applied to every file, and before any rotation. */
  public boolean isInProgress() throws IOException {
    var directories = new ArrayList<>(listAuthorityDirectories());
    for (Path directory : listCredentialsDirectories()) {
      directories.add(directory);
      directories.add(directory.resolve(CertificateAuthority.RENEWAL_DIRECTORY));
    }
    for (Path directory : directories) {
      if (Files.exists(directory.resolve(Credentials.AUTHORITY_FILE))
          && readCertificates(directory).size() > 1) {
        return true;
      }
    }
    return false;
  }

  /**
   * Applies {@code step}, and updates the files of the nodes and of the stored clients. A
   * repetition only does the latter.
   *
   * @param revocations whose certificates are not issued again
   */
  public void applyStep(RotationStep step, boolean isRenewalOnly, RevocationList revocations)
      throws IOException {
    for (Path directory : listAuthorityDirectories()) {
      if (!isRenewalOnly || directory.equals(cluster.getRenewalDirectory())) {
        step.applyStep(directory);
      }
    }
    var authority = CertificateAuthority.load(cluster.getAuthorityDirectory());
    for (Path directory : listCredentialsDirectories()) {
      authority.saveCertificate(directory);
      var previous =
          CertificateSummary.fromCertificate(
              Pem.readCertificate(directory.resolve(Credentials.CERTIFICATE_FILE)));
      if (!previous.issuerName().equals(authority.getIssuerName(previous.identity()))
          && !previous.isRevoked(revocations)) {
        new CertificateInventory(cluster).renewCredentials(authority, previous, directory);
      }
    }
    if (cluster.isRenewalEnabled()) {
      ClusterInitializer.enableRenewal(cluster);
    }
  }

  /** Lets the renewal nodes renew the certificates of the outgoing authorities. */
  public void allowRenewalOfOldCertificates() throws IOException {
    if (cluster.isRenewalEnabled()) {
      var authorities = new ArrayList<>(readCertificates(cluster.getAuthorityDirectory()));
      authorities.addAll(readCertificates(cluster.getRenewalDirectory()));
      // The successors are left out, since their keys may leak before the next rotation.
      authorities.remove(readCertificates(cluster.getAuthorityDirectory()).getLast());
      authorities.remove(readCertificates(cluster.getRenewalDirectory()).getLast());
      PrivateFiles.write(
          cluster.getRenewalDirectory().resolve(RenewalServer.RENEWABLE_FILE),
          Pem.formatCertificates(authorities));
      ClusterInitializer.enableRenewal(cluster);
    }
  }

  /** Returns the cluster's authorities and then its renewal authorities, each oldest first. */
  public List<List<X509Certificate>> listAuthorities() throws IOException {
    var authorities = new ArrayList<List<X509Certificate>>();
    for (Path directory : listAuthorityDirectories().reversed()) {
      authorities.add(readCertificates(directory));
    }
    return authorities;
  }

  /** Journals the outgoing authorities as revoked, so that a restore recognizes an older backup. */
  public void revokeOutgoingAuthorities() throws IOException {
    try (ApiClient client = cluster.createApiClient(AccessRole.ADMINISTRATOR)) {
      for (List<X509Certificate> authorities : listAuthorities()) {
        for (X509Certificate outgoing : authorities.subList(0, authorities.size() - 1)) {
          client.postJson(
              "/v1/revocations",
              JsonNodeFactory.instance
                  .objectNode()
                  .put("serial_number", outgoing.getSerialNumber().toString(16)));
        }
      }
    }
  }

  /** Returns one line for each node, client or connection that is not ready for the next step. */
  public List<String> listObstacles() throws IOException {
    RotationStep nextStep = readLastStep().getNextStep();
    List<X509Certificate> clusterAuthorities = readCertificates(cluster.getAuthorityDirectory());
    List<X509Certificate> renewalAuthorities =
        cluster.isRenewalEnabled() ? readCertificates(cluster.getRenewalDirectory()) : List.of();
    var trusted = TrustedAuthorities.fromCertificates(clusterAuthorities, renewalAuthorities);
    ClusterStatus status;
    try (ApiClient client = cluster.createApiClient(AccessRole.VIEWER)) {
      status = ClusterStatus.fetchWithRetries(cluster, client);
    }
    var obstacles = new ArrayList<String>();
    if (nextStep == RotationStep.MOVE_NODES || nextStep == RotationStep.RETIRE) {
      listRemainingClients(trusted)
          .forEach(
              identity -> obstacles.add(identity + " has no certificate of the new authority"));
    }
    for (NodeId node : cluster.getTopology().getNodes()) {
      JsonNode report = status.getReport(node);
      Set<String> expectedNames =
          node.role() == NodeRole.GATEWAY || cluster.getTopology().getRenewalNodes().contains(node)
              ? trusted.names()
              : TrustedAuthorities.fromCertificates(clusterAuthorities, List.of()).names();
      if (report.isMissingNode()) {
        obstacles.add(node + " does not answer");
      } else if (!expectedNames.equals(collectTexts(report.path("authorities")))
          || (nextStep == RotationStep.RETIRE
              && trusted.outgoingNames().contains(report.path("certificate_issuer").asText()))) {
        obstacles.add(node + " has not loaded its new files");
      } else if (nextStep == RotationStep.MOVE_NODES || nextStep == RotationStep.RETIRE) {
        for (JsonNode holder : report.path("outgoing_certificates")) {
          if (nextStep == RotationStep.RETIRE
              || Identity.parse(holder.asText()).role() != AccessRole.NODE) {
            obstacles.add(holder.asText() + " uses its old certificate at " + node);
          }
        }
      }
    }
    return obstacles;
  }

  private List<String> listRemainingClients(TrustedAuthorities trusted) throws IOException {
    var inventory = new CertificateInventory(cluster);
    var renewals = new ArrayList<CertificateSummary>();
    if (cluster.isRenewalEnabled()) {
      for (NodeId node : cluster.getTopology().getRenewalNodes()) {
        renewals.addAll(inventory.fetchRenewals(node));
      }
    }
    RevocationList revocations = inventory.fetchRevocations();
    long nowSecond = Instant.now().getEpochSecond();
    return selectRemainingClients(
        inventory.listCertificates(),
        renewals,
        trusted,
        certificate ->
            certificate.expirySecond() > nowSecond && !certificate.isRevoked(revocations));
  }

  /**
   * Returns the clients and devices whose newest valid certificate is from an outgoing authority. A
   * renewal has the time of issue of the certificate that it replaces, and may expire earlier.
   */
  static List<String> selectRemainingClients(
      List<CertificateSummary> issued,
      List<CertificateSummary> renewals,
      TrustedAuthorities trusted,
      Predicate<CertificateSummary> isValid) {
    Set<String> renewalIssuers =
        renewals.stream().map(CertificateSummary::issuerName).collect(Collectors.toSet());
    Predicate<CertificateSummary> isOutgoing =
        certificate -> trusted.outgoingNames().contains(certificate.issuerName());
    Comparator<CertificateSummary> order =
        Comparator.comparingLong(CertificateSummary::issueSecond)
            .thenComparing(certificate -> renewalIssuers.contains(certificate.issuerName()))
            .thenComparing(isOutgoing.negate()::test);
    return Stream.concat(issued.stream(), renewals.stream())
        .filter(
            certificate ->
                certificate.identity().role() != AccessRole.NODE
                    && trusted.names().contains(certificate.issuerName())
                    && isValid.test(certificate))
        .collect(
            Collectors.toMap(
                CertificateSummary::identity,
                certificate -> certificate,
                BinaryOperator.maxBy(order)))
        .values()
        .stream()
        .filter(isOutgoing)
        .map(certificate -> certificate.identity().toString())
        .sorted()
        .toList();
  }

  /** The renewal authority comes first, so a crash never leaves only the other in rotation. */
  private List<Path> listAuthorityDirectories() {
    return cluster.isRenewalEnabled()
        ? List.of(cluster.getRenewalDirectory(), cluster.getAuthorityDirectory())
        : List.of(cluster.getAuthorityDirectory());
  }

  private List<Path> listCredentialsDirectories() {
    return Stream.concat(
            cluster.getTopology().getNodes().stream().map(cluster::getNodeDirectory),
            Stream.of(AccessRole.values()).map(cluster::getCredentialsDirectory))
        .filter(directory -> Files.exists(directory.resolve(Credentials.CERTIFICATE_FILE)))
        .toList();
  }

  private static List<X509Certificate> readCertificates(Path directory) throws IOException {
    return Pem.readCertificates(directory.resolve(Credentials.AUTHORITY_FILE));
  }

  private static Set<String> collectTexts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).collect(Collectors.toSet());
  }
}
