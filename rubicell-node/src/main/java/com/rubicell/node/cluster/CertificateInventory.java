package com.rubicell.node.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.api.RenewalServer;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.csv.CsvRow;
import com.rubicell.model.csv.CsvWriter;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.RevocationList;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import com.rubicell.security.Pem;
import com.rubicell.security.PredecessorExtension;
import com.rubicell.security.PrivateFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The record of issued certificates: one CSV file for each command, beside the authority's key. */
public record CertificateInventory(ClusterDirectory cluster) {
  private static final List<String> COLUMNS = List.of(CertificateSummary.CSV_HEADER.split(",", -1));

  /** The files of earlier releases lack the issuer, which was the cluster's first authority. */
  private static final List<String> REQUIRED_COLUMNS = COLUMNS.subList(0, COLUMNS.size() - 1);

  public static String formatCsv(List<CertificateSummary> certificates) {
    var text = new StringBuilder();
    var writer = new CsvWriter(text, COLUMNS);
    for (CertificateSummary certificate : certificates) {
      writer.writeRow(certificate.formatFields().toArray());
    }
    return text.toString();
  }

  /** Call it before the certificates are written, so that none exists without a record. */
  public void addCertificates(List<CertificateSummary> certificates) throws IOException {
    PrivateFiles.write(
        getDirectory().resolve(certificates.getFirst().serialNumber().toString(16) + ".csv"),
        formatCsv(certificates));
  }

  /**
   * Replaces the files of {@code previous} in {@code directory}. The key is new too, because
   * renewing the old one would undo a revocation.
   */
  public X509Certificate renewCredentials(
      CertificateAuthority authority, CertificateSummary previous, Path directory)
      throws IOException {
    List<String> hosts = listHosts(previous.identity());
    Credentials renewed = authority.issueCredentials(previous.identity(), hosts);
    // The only record of a certificate of cluster init is the file that is replaced here.
    addCertificates(List.of(CertificateSummary.fromCertificate(renewed.certificate()), previous));
    // A repetition skips a directory whose own certificate is new, so that is written last.
    authority.writeRsaCredentials(previous.identity(), hosts, directory);
    renewed.save(directory);
    return renewed.certificate();
  }

  /** Returns the host names that a certificate of {@code identity} covers. */
  public List<String> listHosts(Identity identity) {
    return identity.role() == AccessRole.NODE
        ? ClusterInitializer.listCertificateHosts(cluster, NodeId.parse(identity.name()))
        : List.of();
  }

  /**
   * Returns the recorded certificates, and those in the cluster directory, of which earlier
   * releases made no record.
   */
  public List<CertificateSummary> listCertificates() throws IOException {
    var certificates = new ArrayList<CertificateSummary>();
    if (Files.isDirectory(getDirectory())) {
      try (var files = Files.newDirectoryStream(getDirectory(), "*.csv")) {
        for (Path file : files) {
          certificates.addAll(CsvReader.read(file, REQUIRED_COLUMNS, this::parseRow));
        }
      }
    }
    for (String name : List.of("credentials", "hosts", ClusterInitializer.FORMER_NODES_DIRECTORY)) {
      Path parent = cluster.root().resolve(name);
      if (Files.isDirectory(parent)) {
        try (Stream<Path> paths = Files.walk(parent, 2, FileVisitOption.FOLLOW_LINKS)) {
          for (Path file :
              paths
                  .map(path -> path.resolve(Credentials.CERTIFICATE_FILE))
                  .filter(Files::exists)
                  .toList()) {
            certificates.add(CertificateSummary.fromCertificate(Pem.readCertificate(file)));
          }
        }
      }
    }
    return certificates;
  }

  /** Returns the certificates that devices have renewed at {@code node}. */
  public List<CertificateSummary> fetchRenewals(NodeId node) throws IOException {
    var credentials = Credentials.load(cluster.getCredentialsDirectory(AccessRole.VIEWER));
    try (var client =
        new ApiClient(List.of(cluster.getRenewalEndpoint(node)), Optional.of(credentials))) {
      byte[] csv = client.get(RenewalServer.RECORDS_PATH).requireSuccess().body();
      boolean hasRows = csv.length > RenewalServer.RECORDS_HEADER.length() + 1;
      return hasRows ? CsvReader.parse(node.toString(), csv, COLUMNS, this::parseRow) : List.of();
    }
  }

  /** Returns every revocation that the dispatch leader has acknowledged. */
  public RevocationList fetchRevocations() throws IOException {
    // An interrupted renewal leaves one directory with a new key beside its old certificate.
    boolean isViewerUsable =
        Credentials.load(cluster.getCredentialsDirectory(AccessRole.VIEWER)).hasMatchingKey();
    try (ApiClient client =
        cluster.createApiClient(isViewerUsable ? AccessRole.VIEWER : AccessRole.AUDITOR)) {
      return fetchRevocations(client);
    }
  }

  public static RevocationList fetchRevocations(ApiClient client) throws IOException {
    var revocations = new RevocationList();
    int offset = 0;
    JsonNode page;
    do {
      page = client.getJson("/v1/revocations?offset=" + offset).required("revocations");
      page.forEach(key -> revocations.addKey(key.asText()));
      offset += page.size();
    } while (!page.isEmpty());
    return revocations;
  }

  /** Returns whether an issued or renewed certificate satisfies {@code condition}. */
  public boolean hasCertificate(Predicate<CertificateSummary> condition) throws IOException {
    if (listCertificates().stream().anyMatch(condition)) {
      return true;
    }
    for (NodeId node : cluster.getTopology().getRenewalNodes()) {
      if (cluster.isRenewalEnabled() && fetchRenewals(node).stream().anyMatch(condition)) {
        return true;
      }
    }
    return false;
  }

  private CertificateSummary parseRow(CsvRow row) {
    return new CertificateSummary(
        Identity.parse(row.getText("identity")),
        new BigInteger(row.getText("serial_number"), 16),
        row.getInstant("issued_at").getEpochSecond(),
        row.getInstant("expires_at").getEpochSecond(),
        row.hasValue(RenewalServer.PREDECESSORS_COLUMN)
            ? PredecessorExtension.parseSuffixes(row.getText(RenewalServer.PREDECESSORS_COLUMN))
            : List.of(),
        row.hasColumn("issuer")
            ? row.getText("issuer")
            : cluster.configuration().getSettings().clusterId());
  }

  private Path getDirectory() {
    return cluster.getAuthorityDirectory().resolve("issued");
  }
}
