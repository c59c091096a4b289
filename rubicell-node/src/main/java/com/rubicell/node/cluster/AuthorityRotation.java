package com.rubicell.node.cluster;

import com.fasterxml.jackson.databind.JsonNode;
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
import com.rubicell.security.RotationStep;
import com.rubicell.security.TrustedAuthorities;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
      } else if (nextStep == RotationStep.RETIRE) {
        for (JsonNode holder : report.path("outgoing_certificates")) {
          obstacles.add(holder.asText() + " uses its old certificate at " + node);
        }
      }
    }
    if (nextStep == RotationStep.MOVE_NODES || nextStep == RotationStep.RETIRE) {
      listRemainingClients(trusted)
          .forEach(
              identity -> obstacles.add(identity + " has no certificate of the new authority"));
    }
    return obstacles;
  }

  /** Returns the clients and devices whose valid certificates are all from outgoing authorities. */
  private List<String> listRemainingClients(TrustedAuthorities trusted) throws IOException {
    var inventory = new CertificateInventory(cluster);
    var certificates = new ArrayList<>(inventory.listCertificates());
    if (cluster.isRenewalEnabled()) {
      for (NodeId node : cluster.getTopology().getRenewalNodes()) {
        certificates.addAll(inventory.fetchRenewals(node));
      }
    }
    RevocationList revocations = inventory.fetchRevocations();
    long nowSecond = Instant.now().getEpochSecond();
    var remaining = new HashSet<Identity>();
    var moved = new HashSet<Identity>();
    for (CertificateSummary certificate : certificates) {
      if (certificate.identity().role() != AccessRole.NODE
          && certificate.expirySecond() > nowSecond
          && trusted.names().contains(certificate.issuerName())
          && !certificate.isRevoked(revocations)) {
        (trusted.outgoingNames().contains(certificate.issuerName()) ? remaining : moved)
            .add(certificate.identity());
      }
    }
    remaining.removeAll(moved);
    return remaining.stream().map(Identity::toString).sorted().toList();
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
