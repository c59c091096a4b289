package com.rubicell.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Supplies a node's current credentials and TLS contexts, and picks up renewed certificates without
 * a restart. Thread-safe.
 */
public final class TlsProvider {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsProvider.class);

  private record Contexts(
      Credentials credentials,
      SslContext server,
      SslContext client,
      SslContext admin,
      DeviceContexts device,
      TrustedAuthorities authorities,
      Instant expiry) {}

  private final Path directory;
  private final List<Consumer<Credentials>> renewalListeners = new CopyOnWriteArrayList<>();
  private volatile Contexts contexts;
  private List<FileTime> changeTimes;

  public TlsProvider(Path directory) throws IOException {
    this.directory = directory;
    this.changeTimes = readChangeTimes(directory);
    this.contexts = loadContexts(directory);
  }

  public Credentials getCredentials() {
    return contexts.credentials();
  }

  public TrustedAuthorities getAuthorities() {
    return contexts.authorities();
  }

  /** Returns when the first of the node's certificates expires. */
  public Instant getExpiry() {
    return contexts.expiry();
  }

  /** Returns the context for the next accepted connection. It requires a client certificate. */
  public SslContext getServerContext() {
    return contexts.server();
  }

  /** Returns a server context that validates a client certificate, but does not require one. */
  public SslContext getAdminContext() {
    return contexts.admin();
  }

  /** As {@link #getServerContext}, but also trusts the renewal authority, if the node has one. */
  public DeviceContexts getDeviceContexts() {
    return contexts.device();
  }

  public SslContext getClientContext() {
    return contexts.client();
  }

  public void addRenewalListener(Consumer<Credentials> listener) {
    renewalListeners.add(listener);
  }

  /**
   * Loads the files again if they changed. Unusable files leave the previous credentials in use.
   */
  public synchronized void reloadIfModified() {
    try {
      List<FileTime> currentTimes = readChangeTimes(directory);
      if (currentTimes.equals(changeTimes)) {
        return;
      }
      changeTimes = currentTimes;
      Contexts renewed = loadContexts(directory);
      Credentials credentials = renewed.credentials();
      if (!credentials.getIdentity().equals(getCredentials().getIdentity())) {
        throw new IOException(
            "the certificate is for "
                + credentials.getIdentity()
                + ", not "
                + getCredentials().getIdentity());
      }
      credentials.certificate().checkValidity();
      if (!Stream.of(getCredentials(), credentials)
          .allMatch(
              trusting ->
                  Identity.isSignedByAny(
                      credentials.certificate(), trusting.authorityCertificates()))) {
        throw new IOException(
            "the certificate must be from an authority in both the previous and the new "
                + Credentials.AUTHORITY_FILE);
      }
      contexts = renewed;
      renewalListeners.forEach(listener -> listener.accept(credentials));
      LOGGER.info(
          "loaded a renewed certificate, valid until {}",
          credentials.certificate().getNotAfter().toInstant());
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      LOGGER.error(
          "keeping the previous certificate, because the credentials in {} are unusable: {}",
          directory,
          e.toString());
    }
  }

  private static Contexts loadContexts(Path directory) throws IOException {
    Credentials credentials = Credentials.load(directory);
    checkKeyMatchesCertificate(credentials, CertificateAuthority.SIGNATURE_ALGORITHM, directory);
    Path renewalFile =
        directory.resolve(CertificateAuthority.RENEWAL_DIRECTORY, Credentials.AUTHORITY_FILE);
    List<X509Certificate> renewalAuthorities =
        Files.exists(renewalFile) ? Pem.readCertificates(renewalFile) : List.of();
    List<X509Certificate> deviceAuthorities =
        Stream.concat(credentials.authorityCertificates().stream(), renewalAuthorities.stream())
            .toList();
    var ecdsa = new DeviceContext(credentials, deviceAuthorities);
    Path rsaDirectory = directory.resolve(CertificateAuthority.RSA_DIRECTORY);
    DeviceContext rsa = ecdsa;
    Instant expiry = credentials.certificate().getNotAfter().toInstant();
    if (Files.exists(rsaDirectory.resolve(Credentials.CERTIFICATE_FILE))) {
      Credentials rsaCredentials = Credentials.load(rsaDirectory);
      checkKeyMatchesCertificate(rsaCredentials, "SHA256withRSA", rsaDirectory);
      rsa = new DeviceContext(rsaCredentials, deviceAuthorities);
      expiry =
          Collections.min(List.of(expiry, rsaCredentials.certificate().getNotAfter().toInstant()));
    }
    return new Contexts(
        credentials,
        credentials.createServerContext(),
        credentials.createClientContext(),
        credentials.createServerBuilder().clientAuth(ClientAuth.OPTIONAL).build(),
        new DeviceContexts(ecdsa, rsa),
        TrustedAuthorities.fromCertificates(
            credentials.authorityCertificates(), renewalAuthorities),
        expiry);
  }

  private static void checkKeyMatchesCertificate(
      Credentials credentials, String algorithm, Path directory) throws IOException {
    try {
      if (!Credentials.isKeyOf(credentials.certificate(), credentials.privateKey(), algorithm)) {
        throw new IOException(
            Credentials.KEY_FILE
                + " does not belong to "
                + Credentials.CERTIFICATE_FILE
                + " in "
                + directory);
      }
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "the credentials in " + directory + " must use a key for " + algorithm, e);
    }
  }

  private static List<FileTime> readChangeTimes(Path directory) throws IOException {
    List<FileTime> times = new ArrayList<>();
    for (String name :
        List.of(Credentials.AUTHORITY_FILE, Credentials.CERTIFICATE_FILE, Credentials.KEY_FILE)) {
      times.add(PrivateFiles.readChangeTime(directory.resolve(name)));
      for (String subdirectory :
          List.of(CertificateAuthority.RSA_DIRECTORY, CertificateAuthority.RENEWAL_DIRECTORY)) {
        Path file = directory.resolve(subdirectory, name);
        if (Files.exists(file)) {
          times.add(PrivateFiles.readChangeTime(file));
        }
      }
    }
    return times;
  }
}
