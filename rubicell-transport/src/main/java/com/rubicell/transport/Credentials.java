package com.rubicell.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;

/**
 * A certificate, its private key and the authority to trust, stored as three PEM files in one
 * directory.
 */
public record Credentials(
    X509Certificate authorityCertificate, X509Certificate certificate, PrivateKey privateKey) {
  public static final String AUTHORITY_FILE = "ca.pem";
  public static final String CERTIFICATE_FILE = "certificate.pem";
  public static final String KEY_FILE = "key.pem";

  public static Credentials load(Path directory) throws IOException {
    return new Credentials(
        Pem.readCertificate(directory.resolve(AUTHORITY_FILE)),
        Pem.readCertificate(directory.resolve(CERTIFICATE_FILE)),
        Pem.readPrivateKey(directory.resolve(KEY_FILE)));
  }

  public void save(Path directory) throws IOException {
    PrivateFiles.write(
        directory.resolve(AUTHORITY_FILE), Pem.formatCertificate(authorityCertificate));
    PrivateFiles.write(directory.resolve(KEY_FILE), Pem.formatPrivateKey(privateKey));
    PrivateFiles.write(directory.resolve(CERTIFICATE_FILE), Pem.formatCertificate(certificate));
  }

  public Identity getIdentity() {
    return Identity.fromCertificate(certificate);
  }

  /** Returns a builder for a server that requires a client certificate from the authority. */
  public SslContextBuilder createServerBuilder() {
    return SslContextBuilder.forServer(privateKey, certificate)
        .sslProvider(SslProvider.OPENSSL)
        .trustManager(authorityCertificate)
        .clientAuth(ClientAuth.REQUIRE);
  }

  /**
   * Returns a builder for a client that checks the server's host name, so handlers must be created
   * with the peer's host.
   */
  public SslContextBuilder createClientBuilder() {
    return SslContextBuilder.forClient()
        .sslProvider(SslProvider.OPENSSL)
        .keyManager(privateKey, certificate)
        .trustManager(authorityCertificate)
        .endpointIdentificationAlgorithm("HTTPS");
  }

  public SslContext createServerContext() throws SSLException {
    return createServerBuilder().build();
  }

  public SslContext createClientContext() throws SSLException {
    return createClientBuilder().build();
  }

  /** Names the identity only, so that logging an instance discloses no key. */
  @Override
  public String toString() {
    return "Credentials[" + getIdentity() + "]";
  }
}
