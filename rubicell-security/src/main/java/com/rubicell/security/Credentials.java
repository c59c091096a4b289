package com.rubicell.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;

/**
 * A certificate, its private key and the authorities to trust, stored as three PEM files in one
 * directory.
 *
 * @param authorityCertificates one, or the old and the new one during a rotation
 */
public record Credentials(
    List<X509Certificate> authorityCertificates,
    X509Certificate certificate,
    PrivateKey privateKey) {
  public static final String AUTHORITY_FILE = "ca.pem";
  public static final String CERTIFICATE_FILE = "certificate.pem";
  public static final String KEY_FILE = "key.pem";

  /** The store exists only in memory. The default type would run PBKDF2 on every start. */
  private static final String KEY_STORE_TYPE = "JKS";

  /** Netty's default, zlib, costs 7% of a handshake to shorten one certificate of 500 bytes. */
  private static final OpenSslCertificateCompressionConfig NO_COMPRESSION =
      OpenSslCertificateCompressionConfig.newBuilder().build();

  public Credentials(
      X509Certificate authorityCertificate, X509Certificate certificate, PrivateKey privateKey) {
    this(List.of(authorityCertificate), certificate, privateKey);
  }

  public static Credentials load(Path directory) throws IOException {
    return new Credentials(
        Pem.readCertificates(directory.resolve(AUTHORITY_FILE)),
        Pem.readCertificate(directory.resolve(CERTIFICATE_FILE)),
        Pem.readPrivateKey(directory.resolve(KEY_FILE)));
  }

  public void save(Path directory) throws IOException {
    PrivateFiles.write(
        directory.resolve(AUTHORITY_FILE), Pem.formatCertificates(authorityCertificates));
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
        .keyStoreType(KEY_STORE_TYPE)
        .trustManager(authorityCertificates)
        .clientAuth(ClientAuth.REQUIRE)
        .option(OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS, NO_COMPRESSION);
  }

  /**
   * Returns a builder for a client that checks the server's host name, so handlers must be created
   * with the peer's host.
   */
  public SslContextBuilder createClientBuilder() {
    return SslContextBuilder.forClient()
        .sslProvider(SslProvider.OPENSSL)
        .keyStoreType(KEY_STORE_TYPE)
        .keyManager(privateKey, certificate)
        .trustManager(authorityCertificates)
        .endpointIdentificationAlgorithm("HTTPS");
  }

  public SslContext createServerContext() throws SSLException {
    return createServerBuilder().build();
  }

  public SslContext createClientContext() throws SSLException {
    return createClientBuilder().build();
  }

  /** Returns a context for the JDK's HTTP client. */
  public SSLContext createJdkContext() {
    try {
      KeyStore keyStore = createTrustStore(authorityCertificates);
      var trustManagers = TrustManagerFactory.getInstance("PKIX");
      trustManagers.init(keyStore);
      keyStore.setKeyEntry("client", privateKey, new char[0], new X509Certificate[] {certificate});
      var keyManagers = KeyManagerFactory.getInstance("SunX509");
      keyManagers.init(keyStore, new char[0]);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a TLS context for " + getIdentity(), e);
    }
  }

  public static KeyStore createTrustStore(List<X509Certificate> authorities)
      throws IOException, GeneralSecurityException {
    KeyStore keyStore = KeyStore.getInstance(KEY_STORE_TYPE);
    keyStore.load(null, null);
    for (X509Certificate authority : authorities) {
      keyStore.setCertificateEntry("authority-" + keyStore.size(), authority);
    }
    return keyStore;
  }

  /** Throws unless these are usable, and have the identity of {@code previous}. */
  public void requireRenewalOf(Credentials previous) throws IOException {
    if (!getIdentity().equals(previous.getIdentity())) {
      throw new IOException(
          "the certificate is for " + getIdentity() + ", not " + previous.getIdentity());
    }
    try {
      certificate.checkValidity();
    } catch (GeneralSecurityException e) {
      throw new IOException(e.toString(), e);
    }
    if (!hasMatchingKey()) {
      throw new IOException(KEY_FILE + " does not belong to " + CERTIFICATE_FILE);
    }
  }

  public boolean hasMatchingKey() throws IOException {
    String algorithm =
        privateKey.getAlgorithm().equals("RSA")
            ? "SHA256withRSA"
            : CertificateAuthority.SIGNATURE_ALGORITHM;
    try {
      return isKeyOf(certificate, privateKey, algorithm);
    } catch (GeneralSecurityException e) {
      throw new IOException(e.toString(), e);
    }
  }

  /** Returns whether {@code key} is the private key of {@code certificate}. */
  static boolean isKeyOf(X509Certificate certificate, PrivateKey key, String algorithm)
      throws GeneralSecurityException {
    var signature = Signature.getInstance(algorithm);
    signature.initSign(key);
    byte[] proof = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    return signature.verify(proof);
  }

  /** Names the identity only, so that logging an instance discloses no key. */
  @Override
  public String toString() {
    return "Credentials[" + getIdentity() + "]";
  }
}
