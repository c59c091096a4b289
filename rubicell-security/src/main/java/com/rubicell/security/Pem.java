package com.rubicell.security;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.openssl.PEMException;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.util.encoders.DecoderException;

/** Reads and writes certificates and PKCS #8 keys in the RFC 7468 text encoding. */
public final class Pem {
  private Pem() {}

  public static String format(String label, byte[] der) {
    return "-----BEGIN "
        + label
        + "-----\n"
        + Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der)
        + "\n-----END "
        + label
        + "-----\n";
  }

  public static String formatCertificate(X509Certificate certificate) {
    try {
      return format("CERTIFICATE", certificate.getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "cannot encode the certificate of " + certificate.getSubjectX500Principal(), e);
    }
  }

  public static String formatCertificates(List<X509Certificate> certificates) {
    return certificates.stream().map(Pem::formatCertificate).collect(Collectors.joining());
  }

  /** Returns a certs-only PKCS #7 message in base64 without boundary lines, as EST sends it. */
  public static byte[] encodePkcs7(List<X509Certificate> certificates) {
    try {
      return Base64.getMimeEncoder(64, new byte[] {'\n'})
          .encode(
              CertificateFactory.getInstance("X.509")
                  .generateCertPath(certificates)
                  .getEncoded("PKCS7"));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot encode the certificates as PKCS #7", e);
    }
  }

  public static String formatPrivateKey(PrivateKey key) {
    return format("PRIVATE KEY", key.getEncoded());
  }

  /** Returns the content of the first block with {@code label}, which keytool prefixes with NEW. */
  public static byte[] readBlock(Path file, String label) throws IOException {
    return readBlocks(file, label).getFirst();
  }

  private static List<byte[]> readBlocks(Path file, String label) throws IOException {
    List<byte[]> blocks =
        Pattern.compile("-----BEGIN (?:NEW )?" + label + "-----([^-]+)-----END ")
            .matcher(Files.readString(file, StandardCharsets.ISO_8859_1))
            .results()
            .map(match -> Base64.getMimeDecoder().decode(match.group(1)))
            .toList();
    if (blocks.isEmpty()) {
      throw new IOException(file + " has no PEM block labelled " + label);
    }
    return blocks;
  }

  public static X509Certificate readCertificate(Path file) throws IOException {
    return readCertificates(file).getFirst();
  }

  /** Returns at least one certificate. */
  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    try {
      var certificates = new ArrayList<X509Certificate>();
      for (byte[] block : readBlocks(file, "CERTIFICATE")) {
        certificates.add(
            (X509Certificate)
                CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(block)));
      }
      return List.copyOf(certificates);
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " is not an X.509 certificate: " + e.getMessage(), e);
    }
  }

  public static PrivateKey readPrivateKey(Path file) throws IOException {
    try {
      return KeyFactory.getInstance("EC")
          .generatePrivate(new PKCS8EncodedKeySpec(readBlock(file, "PRIVATE KEY")));
    } catch (GeneralSecurityException | IOException _) {
      return OtherKeyFormats.readPrivateKey(file);
    }
  }

  /**
   * A separate class, so that a command with a key of the usual format does not load Bouncy Castle.
   */
  private static final class OtherKeyFormats {
    static PrivateKey readPrivateKey(Path file) throws IOException {
      try (var parser = new PEMParser(Files.newBufferedReader(file, StandardCharsets.ISO_8859_1))) {
        for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
          Object key = block instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : block;
          if (key instanceof PrivateKeyInfo keyInfo) {
            return KeyFactory.getInstance(
                    keyInfo
                            .getPrivateKeyAlgorithm()
                            .getAlgorithm()
                            .equals(X9ObjectIdentifiers.id_ecPublicKey)
                        ? "EC"
                        : "RSA")
                .generatePrivate(new PKCS8EncodedKeySpec(keyInfo.getEncoded()));
          }
        }
      } catch (GeneralSecurityException | PEMException | DecoderException e) {
        throw new IOException(file + " is not a valid elliptic-curve or RSA private key", e);
      }
      throw new IOException(file + " has no unencrypted private key in PEM");
    }
  }
}
