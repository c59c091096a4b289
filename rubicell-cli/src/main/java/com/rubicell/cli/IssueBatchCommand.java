package com.rubicell.cli;

import com.rubicell.node.cluster.CertificateInventory;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.security.AccessRole;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import com.rubicell.security.NativeCrypto;
import com.rubicell.security.Pem;
import com.rubicell.security.SigningRequests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code certificate issue-batch} command. */
@Command(
    name = "issue-batch",
    description =
        "Issue a certificate for every signing request in a directory, or for none if one is unusable.")
final class IssueBatchCommand implements Callable<Integer> {
  private static final int MAX_REPORTED_ERRORS = 20;

  private record IssuedCertificate(CertificateSummary summary, String pem) {}

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private ClusterOption cluster = new ClusterOption();
  @Mixin private ValidityOption validityOption = new ValidityOption();

  @Option(names = "--role", required = true, description = "Any role but node.")
  private AccessRole role = AccessRole.BATTERY;

  @Option(
      names = "--requests",
      required = true,
      paramLabel = "DIR",
      description =
          "Directory with a PKCS #10 request NAME.csr for each holder. Any extension will do.")
  private Path requestDirectory = Path.of("");

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "Directory for ca.pem and each NAME.crt.")
  private Path outputDirectory = Path.of("");

  @Override
  public Integer call() throws IOException {
    if (role == AccessRole.NODE) {
      throw new IllegalArgumentException("--role node needs 'certificate issue'");
    }
    Duration validity = validityOption.getValidity();
    List<Path> files = listRequests();
    ClusterDirectory directory = cluster.open();
    NativeCrypto.installProvider();
    var authority = CertificateAuthority.load(directory.getAuthorityDirectory());
    Collection<IssuedCertificate> certificates = signRequests(authority, files, validity);

    Files.createDirectories(outputDirectory);
    Files.writeString(
        outputDirectory.resolve(Credentials.AUTHORITY_FILE),
        Pem.formatCertificates(authority.getCertificates()));
    new CertificateInventory(directory)
        .addCertificates(certificates.stream().map(IssuedCertificate::summary).toList());
    for (IssuedCertificate certificate : certificates) {
      Files.writeString(
          outputDirectory.resolve(certificate.summary().identity().name() + ".crt"),
          certificate.pem());
    }
    spec.commandLine()
        .getOut()
        .println("Issued " + certificates.size() + " certificates in " + outputDirectory);
    return 0;
  }

  private List<Path> listRequests() throws IOException {
    if (!Files.isDirectory(requestDirectory)) {
      throw new IllegalArgumentException("--requests " + requestDirectory + " is not a directory");
    }
    try (Stream<Path> paths = Files.list(requestDirectory)) {
      List<Path> files =
          paths
              .filter(
                  path ->
                      !path.getFileName().toString().startsWith(".") && !Files.isDirectory(path))
              .toList();
      if (files.isEmpty()) {
        throw new IllegalArgumentException("--requests " + requestDirectory + " has no files");
      }
      return files;
    }
  }

  private Collection<IssuedCertificate> signRequests(
      CertificateAuthority authority, List<Path> files, Duration validity) {
    var certificateByName = new ConcurrentSkipListMap<String, IssuedCertificate>();
    var errors = new ConcurrentLinkedQueue<String>();
    files.parallelStream()
        .forEach(
            file -> {
              try {
                String name = file.getFileName().toString().replaceFirst("(\\.csr)?\\.[^.]*$", "");
                PublicKey publicKey = SigningRequests.readPublicKey(file);
                X509Certificate certificate =
                    authority.issueCertificate(
                        new Identity(role, name), publicKey, List.of(), validity);
                var issued =
                    new IssuedCertificate(
                        CertificateSummary.fromCertificate(certificate),
                        Pem.formatCertificate(certificate));
                if (certificateByName.put(name, issued) != null) {
                  errors.add("several requests have the name " + name);
                }
              } catch (IOException e) {
                errors.add(String.valueOf(e.getMessage()));
              } catch (IllegalArgumentException e) {
                errors.add(file + ": " + e.getMessage());
              }
            });
    if (!errors.isEmpty()) {
      throw new IllegalArgumentException(
          errors.size()
              + " of "
              + files.size()
              + " requests are unusable; nothing was issued\n"
              + errors.stream()
                  .sorted()
                  .limit(MAX_REPORTED_ERRORS)
                  .collect(Collectors.joining("\n")));
    }
    return certificateByName.values();
  }
}
