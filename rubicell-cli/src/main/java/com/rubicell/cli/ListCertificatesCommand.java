package com.rubicell.cli;

import com.rubicell.node.cluster.CertificateInventory;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Identity;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code certificate list} command. */
@Command(
    name = "list",
    description = "Print each identity's newest certificate as CSV, in order of expiry.")
final class ListCertificatesCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(names = "--role", description = "Only this role.")
  private @Nullable AccessRole role;

  @Option(
      names = "--expiring-days",
      paramLabel = "DAYS",
      description =
          "Only those whose expiry is at most this far ahead or past. Exits with 1 if there is one.")
  private @Nullable Integer expiringDays;

  @Option(names = "--all", description = "Also each identity's earlier certificates.")
  private boolean listsAll;

  @Override
  public Integer call() throws IOException {
    if (expiringDays != null && expiringDays < 1) {
      throw new IllegalArgumentException(
          "--expiring-days must be at least 1, but was " + expiringDays);
    }
    ClusterDirectory directory = cluster.open();
    List<CertificateSummary> issuedCertificates =
        new CertificateInventory(directory).listCertificates();
    List<CertificateSummary> renewals = collectRenewals(directory);
    Map<Identity, CertificateSummary> newestByIdentity = selectNewest(issuedCertificates);
    // A renewal has the time of issue of the certificate that it replaces, and may expire earlier.
    selectNewest(renewals)
        .forEach(
            (identity, renewal) ->
                newestByIdentity.merge(
                    identity,
                    renewal,
                    (issued, _) ->
                        issued.issueSecond() > renewal.issueSecond() ? issued : renewal));
    long nowSecond = Instant.now().getEpochSecond();
    long windowSeconds =
        expiringDays == null ? Long.MAX_VALUE : Duration.ofDays(expiringDays).toSeconds();
    var certificateBySerialNumber = new HashMap<BigInteger, CertificateSummary>();
    (listsAll
            ? Stream.concat(issuedCertificates.stream(), renewals.stream())
            : newestByIdentity.values().stream())
        .forEach(
            certificate -> certificateBySerialNumber.put(certificate.serialNumber(), certificate));
    List<CertificateSummary> selected =
        certificateBySerialNumber.values().stream()
            .filter(certificate -> role == null || certificate.identity().role() == role)
            .filter(
                certificate -> Math.abs(certificate.expirySecond() - nowSecond) <= windowSeconds)
            .sorted(
                Comparator.comparingLong(CertificateSummary::expirySecond)
                    .thenComparing(certificate -> certificate.identity().name())
                    .thenComparing(CertificateSummary::serialNumber))
            .toList();
    spec.commandLine().getOut().append(CertificateInventory.formatCsv(selected)).flush();
    return expiringDays == null || selected.isEmpty() ? 0 : 1;
  }

  private static Map<Identity, CertificateSummary> selectNewest(
      List<CertificateSummary> certificates) {
    return certificates.stream()
        .collect(
            Collectors.toMap(
                CertificateSummary::identity,
                certificate -> certificate,
                BinaryOperator.maxBy(
                    Comparator.comparingLong(CertificateSummary::issueSecond)
                        .thenComparingLong(CertificateSummary::expirySecond)),
                HashMap::new));
  }

  /** Warns of each unreachable node, whose devices then appear with their previous certificates. */
  private List<CertificateSummary> collectRenewals(ClusterDirectory directory) {
    var inventory = new CertificateInventory(directory);
    var certificates = new ArrayList<CertificateSummary>();
    if (directory.isRenewalEnabled()) {
      for (NodeId node : directory.getTopology().getRenewalNodes()) {
        try {
          certificates.addAll(inventory.fetchRenewals(node));
        } catch (IOException e) {
          spec.commandLine()
              .getErr()
              .println("warning: the list lacks the renewals of " + node + ": " + e.getMessage());
        }
      }
    }
    return certificates;
  }
}
