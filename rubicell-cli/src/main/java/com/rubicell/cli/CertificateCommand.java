package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.node.cluster.CertificateInventory;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.ClusterInitializer;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.RevocationList;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import com.rubicell.security.Pem;
import com.rubicell.security.PrivateFiles;
import com.rubicell.security.SigningRequests;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Issues, lists, renews and revokes certificates. */
@Command(
    name = "certificate",
    description = "Issue, list, renew and revoke certificates.",
    subcommands = {
      CertificateCommand.Issue.class,
      IssueBatchCommand.class,
      ListCertificatesCommand.class,
      CertificateCommand.Renew.class,
      CertificateCommand.EnableRenewal.class,
      CertificateCommand.Revoke.class
    })
public final class CertificateCommand {
  private CertificateCommand() {}

  private static void writeCertificate(
      CertificateAuthority authority, X509Certificate certificate, Path outputDirectory)
      throws IOException {
    authority.saveCertificate(outputDirectory);
    PrivateFiles.write(
        outputDirectory.resolve(Credentials.CERTIFICATE_FILE), Pem.formatCertificate(certificate));
    printCertificate(certificate, outputDirectory);
  }

  private static void printCertificate(X509Certificate certificate, Path outputDirectory) {
    System.out.println(
        "Issued "
            + Identity.fromCertificate(certificate)
            + ", serial "
            + certificate.getSerialNumber().toString(16)
            + ", valid until "
            + certificate.getNotAfter().toInstant()
            + ", in "
            + outputDirectory);
  }

  @Command(
      name = "enable-renewal",
      description = "Let batteries and hubs renew their own certificates by EST.")
  static final class EnableRenewal implements Callable<Integer> {
    @Mixin private ClusterOption cluster = new ClusterOption();

    @Override
    public Integer call() throws IOException {
      try (var _ = cluster.acquireLock()) {
        ClusterDirectory directory = cluster.open();
        List<NodeId> nodes = directory.getTopology().getRenewalNodes();
        if (nodes.isEmpty() || directory.configuration().isPlaintext()) {
          throw new IllegalArgumentException("renewal needs TLS, and api-0 or api-1 in [hosts]");
        }
        ClusterInitializer.enableRenewal(directory);
        System.out.println(
            "Copy each node's 'renewal' directory to its host. Restart the gateways, then "
                + nodes
                + ", which will serve:");
        nodes.forEach(
            node -> System.out.println(directory.getRenewalEndpoint(node) + "/.well-known/est"));
        return 0;
      }
    }
  }

  @Command(name = "issue", description = "Issue a certificate for a client, battery or hub.")
  static final class Issue implements Callable<Integer> {
    @Mixin private ClusterOption cluster = new ClusterOption();

    @Option(
        names = "--role",
        required = true,
        description = "operator, administrator, viewer, auditor, battery, hub or node.")
    private AccessRole role = AccessRole.VIEWER;

    @Option(
        names = "--name",
        required = true,
        description = "The holder's name; for a battery, hub or node, its id.")
    private String name = "";

    @Option(
        names = "--request",
        paramLabel = "FILE",
        description =
            "PKCS #10 signing request. Without it, a new key is written beside the certificate.")
    private @Nullable Path requestFile;

    @Mixin private ValidityOption validityOption = new ValidityOption();

    @Option(
        names = "--output",
        paramLabel = "DIR",
        required = true,
        description = "Directory for ca.pem and certificate.pem.")
    private Path outputDirectory = Path.of("");

    @Override
    public Integer call() throws IOException {
      Duration validity = validityOption.getValidity();
      ClusterDirectory directory = cluster.open();
      var authority = CertificateAuthority.load(directory.getAuthorityDirectory());
      var identity = new Identity(role, name);
      PublicKey publicKey =
          requestFile == null ? createKey() : SigningRequests.readPublicKey(requestFile);
      var inventory = new CertificateInventory(directory);
      List<String> hosts = inventory.listHosts(identity);
      X509Certificate certificate =
          authority.issueCertificate(identity, publicKey, hosts, validity);
      inventory.addCertificates(List.of(CertificateSummary.fromCertificate(certificate)));
      authority.writeRsaCredentials(identity, hosts, outputDirectory);
      writeCertificate(authority, certificate, outputDirectory);
      return 0;
    }

    private PublicKey createKey() throws IOException {
      Path keyFile = outputDirectory.resolve(Credentials.KEY_FILE);
      if (Files.exists(keyFile)) {
        throw new IllegalArgumentException(
            keyFile + " exists; use 'certificate renew' or another --output");
      }
      KeyPair keyPair = CertificateAuthority.generateKeyPair();
      PrivateFiles.write(keyFile, Pem.formatPrivateKey(keyPair.getPrivate()));
      return keyPair.getPublic();
    }
  }

  @Command(
      name = "renew",
      description =
          "Replace keys and certificates. A running node loads its new files within a second.")
  static final class Renew implements Callable<Integer> {
    @Mixin private ClusterOption cluster = new ClusterOption();

    @Parameters(
        paramLabel = "DIR",
        arity = "1..*",
        description = "Directories that hold certificate.pem and key.pem.")
    private List<Path> directories = new ArrayList<>();

    @Option(
        names = "--no-revocation-check",
        description = "Do not ask the cluster, and so renew a revoked certificate too.")
    private boolean skipsRevocationCheck;

    @Override
    public Integer call() throws IOException {
      try (var _ = cluster.acquireLock()) {
        ClusterDirectory clusterDirectory = cluster.open();
        var authority = CertificateAuthority.load(clusterDirectory.getAuthorityDirectory());
        RevocationList revocations =
            skipsRevocationCheck ? new RevocationList() : fetchRevocations(clusterDirectory);
        int exitStatus = 0;
        for (Path directory : directories) {
          X509Certificate previous =
              Pem.readCertificate(directory.resolve(Credentials.CERTIFICATE_FILE));
          if (!Identity.isSignedByAny(previous, authority.getCertificates())) {
            throw new IllegalArgumentException(
                "the certificate in " + directory + " is not from this cluster's authority");
          }
          Identity identity = Identity.fromCertificate(previous);
          if (!Files.exists(directory.resolve(Credentials.KEY_FILE))) {
            throw new IllegalArgumentException(
                directory
                    + " has no "
                    + Credentials.KEY_FILE
                    + "; get a new request from "
                    + identity
                    + " and use 'certificate issue --request'");
          }
          var summary = CertificateSummary.fromCertificate(previous);
          if (summary.isRevoked(revocations)) {
            System.err.println(
                "the certificate of "
                    + identity
                    + " in "
                    + directory
                    + " is revoked, and was not renewed; --no-revocation-check admits that identity again");
            exitStatus = 1;
            continue;
          }
          printCertificate(
              new CertificateInventory(clusterDirectory)
                  .renewCredentials(authority, summary, directory),
              directory);
        }
        return exitStatus;
      }
    }

    private static RevocationList fetchRevocations(ClusterDirectory directory) throws IOException {
      try {
        return new CertificateInventory(directory).fetchRevocations();
      } catch (IOException e) {
        throw new IOException(
            "cannot read the revocations, so nothing was renewed; if none of the certificates is revoked, pass --no-revocation-check: "
                + e.getMessage(),
            e);
      }
    }
  }

  @Command(
      name = "revoke",
      description = "Revoke one certificate, or all of an identity, and close their connections.")
  static final class Revoke implements Callable<Integer> {
    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Parameters(
        paramLabel = "ROLE:NAME|SERIAL|PATH",
        description = "An identity, or one certificate by its serial number, file or directory.")
    private String target = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
      Path path = Path.of(target);
      if (target.matches("\\p{XDigit}{32}")) {
        System.out.println("Revoked serial " + revokeSerialNumber(target));
        checkTarget(certificate -> certificate.serialNumber().equals(new BigInteger(target, 16)));
      } else if (target.contains(":") && !Files.exists(path)) {
        Identity identity = Identity.parse(target);
        revokeIdentity(identity);
        checkTarget(certificate -> certificate.identity().equals(identity));
      } else {
        X509Certificate certificate =
            Pem.readCertificate(
                Files.isDirectory(path) ? path.resolve(Credentials.CERTIFICATE_FILE) : path);
        Identity identity = Identity.fromCertificate(certificate);
        System.out.println(
            "Revoked serial " + revokeSerialNumber(certificate.getSerialNumber().toString(16)));
        System.out.println(
            "Any other certificate of "
                + identity
                + " stays valid; 'certificate revoke "
                + identity
                + "' revokes them all.");
      }
      return 0;
    }

    /** Runs after the revocation, because the inventory may lack a certificate that exists. */
    private void checkTarget(Predicate<CertificateSummary> isTarget) throws IOException {
      if (!connection.usesClusterDirectory()
          || !Files.isDirectory(connection.openClusterDirectory().getAuthorityDirectory())) {
        System.out.println(
            "Check the spelling of "
                + target
                + ": only the cluster directory with the authority records the certificates.");
      } else if (!new CertificateInventory(connection.openClusterDirectory())
          .hasCertificate(isTarget)) {
        throw new IOException(
            "no recorded certificate matches "
                + target
                + ", so its revocation may have no effect; compare it with 'certificate list'");
      }
    }

    private String revokeSerialNumber(String serialNumber) throws IOException {
      return postRevocation(
              JsonNodeFactory.instance.objectNode().put("serial_number", serialNumber))
          .path("serial_number")
          .asText();
    }

    /** Uses this machine's clock, which also dated the certificates. */
    private void revokeIdentity(Identity identity) throws IOException, InterruptedException {
      Instant issuedUntil = Instant.ofEpochSecond(Instant.now().getEpochSecond());
      postRevocation(
          JsonNodeFactory.instance
              .objectNode()
              .put("identity", identity.toString())
              .put("issued_until", issuedUntil.getEpochSecond()));
      // A replacement that the next command issues must have a later second.
      Thread.sleep(Duration.between(Instant.now(), issuedUntil.plusSeconds(1)));
      System.out.println(
          "Revoked every certificate of " + identity + " issued up to " + issuedUntil);
    }

    private JsonNode postRevocation(ObjectNode body) throws IOException {
      try (ApiClient client = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
        return client.postJson("/v1/revocations", body);
      }
    }
  }
}
