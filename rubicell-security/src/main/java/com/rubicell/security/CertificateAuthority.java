package com.rubicell.security;

import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.RevocationList;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.security.spec.ECGenParameterSpec;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1GeneralizedTime;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERTaggedObject;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.PrivateKeyUsagePeriod;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A cluster's certificate authority. Thread-safe. Only node certificates can authenticate a server.
 */
public final class CertificateAuthority {
  public static final Duration DEFAULT_VALIDITY = Duration.ofDays(397);

  /** The renewal authority's subdirectory in the authority's directory and in a node's. */
  public static final String RENEWAL_DIRECTORY = "renewal";

  /** The subdirectory of a gateway's directory with its credentials for RSA cipher suites. */
  public static final String RSA_DIRECTORY = "rsa";

  static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);

  /**
   * Client certificates start this far in the past, so that a peer with a slow clock accepts a new
   * one.
   */
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(2);

  /** The start of the certificates that a battery checks, whose clock may boot in 1970. */
  private static final Instant SERVER_CHAIN_START = Instant.EPOCH;

  private static final int RSA_KEY_BITS = 2048;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A self-signed certificate and its key. */
  record Signer(X509Certificate certificate, PrivateKey key) {}

  /** The old and the new certificate during a rotation; see {@link RotationStep}. */
  private final List<X509Certificate> certificates;

  private final Signer clientSigner;
  private final Signer nodeSigner;

  private CertificateAuthority(
      List<X509Certificate> certificates, Signer clientSigner, Signer nodeSigner) {
    this.certificates = certificates;
    this.clientSigner = clientSigner;
    this.nodeSigner = nodeSigner;
  }

  /** Creates an authority and stores it in {@code directory}. */
  public static CertificateAuthority create(Path directory, String clusterId) throws IOException {
    CertificateAuthority authority = createInMemory(clusterId);
    authority.save(directory);
    return authority;
  }

  /**
   * Creates the online authority that renews device certificates. It is self-signed, so that only
   * the ports that list it as a trust anchor accept its certificates.
   */
  public static CertificateAuthority createForRenewal() {
    return createFirst(Optional.empty());
  }

  /** Writes the key that signs clients, then the certificates, into {@code directory}. */
  public void save(Path directory) throws IOException {
    PrivateFiles.write(
        directory.resolve(Credentials.KEY_FILE), Pem.formatPrivateKey(clientSigner.key()));
    saveCertificate(directory);
  }

  public void saveCertificate(Path directory) throws IOException {
    PrivateFiles.write(
        directory.resolve(Credentials.AUTHORITY_FILE), Pem.formatCertificates(certificates));
  }

  /** Creates an authority whose key is never stored. */
  public static CertificateAuthority createInMemory(String clusterId) {
    return createFirst(Optional.of(clusterId));
  }

  private static CertificateAuthority createFirst(Optional<String> clusterId) {
    Signer signer =
        createSelfSigned(AuthorityNames.createFirstSubject(clusterId), generateKeyPair());
    return new CertificateAuthority(List.of(signer.certificate()), signer, signer);
  }

  static Signer createSuccessor(X509Certificate predecessor) {
    KeyPair keyPair = generateKeyPair();
    return createSelfSigned(
        AuthorityNames.createSuccessorSubject(predecessor, keyPair.getPublic()), keyPair);
  }

  private static Signer createSelfSigned(X500Principal subject, KeyPair keyPair) {
    X509Certificate certificate;
    try {
      certificate =
          signCertificate(
              createBuilder(
                      subject,
                      createSerialNumber(),
                      subject,
                      keyPair.getPublic(),
                      SERVER_CHAIN_START,
                      AUTHORITY_VALIDITY)
                  .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                  .addExtension(
                      Extension.subjectKeyIdentifier,
                      false,
                      new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keyPair.getPublic()))
                  .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
              keyPair.getPrivate());
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot create the authority certificate", e);
    }
    return new Signer(certificate, keyPair.getPrivate());
  }

  public static CertificateAuthority load(Path directory) throws IOException {
    List<X509Certificate> certificates =
        Pem.readCertificates(directory.resolve(Credentials.AUTHORITY_FILE));
    Signer clientSigner = loadSigner(directory.resolve(Credentials.KEY_FILE), certificates);
    Path nodeKeyFile = directory.resolve(RotationStep.NODE_KEY_FILE);
    return new CertificateAuthority(
        certificates,
        clientSigner,
        Files.exists(nodeKeyFile) ? loadSigner(nodeKeyFile, certificates) : clientSigner);
  }

  private static Signer loadSigner(Path keyFile, List<X509Certificate> certificates)
      throws IOException {
    PrivateKey key = Pem.readPrivateKey(keyFile);
    try {
      for (X509Certificate certificate : certificates) {
        if (Credentials.isKeyOf(certificate, key, SIGNATURE_ALGORITHM)) {
          return new Signer(certificate, key);
        }
      }
    } catch (GeneralSecurityException e) {
      throw new IOException(keyFile + " must be a key for " + SIGNATURE_ALGORITHM, e);
    }
    throw new IOException(keyFile + " belongs to no certificate in " + Credentials.AUTHORITY_FILE);
  }

  public static KeyPair generateKeyPair() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this Java runtime lacks the curve P-256", e);
    }
  }

  static Instant getIssueTime(X509Certificate certificate) {
    byte[] extension = certificate.getExtensionValue(Extension.privateKeyUsagePeriod.getId());
    if (extension == null) {
      return certificate.getNotBefore().toInstant().plus(CLOCK_TOLERANCE);
    }
    try {
      return PrivateKeyUsagePeriod.getInstance(JcaX509ExtensionUtils.parseExtensionValue(extension))
          .getNotBefore()
          .getDate()
          .toInstant();
    } catch (IOException | ParseException e) {
      throw new IllegalArgumentException("the certificate has an invalid privateKeyUsagePeriod", e);
    }
  }

  /** Returns the certificate under which clients' certificates are issued. */
  public X509Certificate getCertificate() {
    return clientSigner.certificate();
  }

  /** Returns the certificates to trust, oldest first. */
  public List<X509Certificate> getCertificates() {
    return certificates;
  }

  /** Returns the name of the authority that now signs the certificates of {@code identity}. */
  public String getIssuerName(Identity identity) {
    return AuthorityNames.getName(selectSigner(identity).certificate());
  }

  private Signer selectSigner(Identity identity) {
    return identity.role() == AccessRole.NODE ? nodeSigner : clientSigner;
  }

  /** Issues a certificate for a new key. */
  public Credentials issueCredentials(Identity identity, List<String> hosts) {
    KeyPair keyPair = generateKeyPair();
    return new Credentials(
        certificates, issueCertificate(identity, keyPair.getPublic(), hosts), keyPair.getPrivate());
  }

  /**
   * If {@code identity} is a gateway, stores credentials for RSA cipher suites below {@code
   * directory}. Their subject has no role, so they authenticate only a host name.
   */
  public void writeRsaCredentials(Identity identity, List<String> hosts, Path directory)
      throws IOException {
    if (identity.role() != AccessRole.NODE
        || NodeId.parse(identity.name()).role() != NodeRole.GATEWAY) {
      return;
    }
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
      generator.initialize(RSA_KEY_BITS, RANDOM);
      KeyPair keyPair = generator.generateKeyPair();
      X509v3CertificateBuilder builder =
          createBuilder(
                  nodeSigner.certificate().getSubjectX500Principal(),
                  createSerialNumber(),
                  new X500Principal("CN=" + identity.name() + ",O=Rubicell RSA server"),
                  keyPair.getPublic(),
                  SERVER_CHAIN_START,
                  DEFAULT_VALIDITY)
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(nodeSigner.certificate().getPublicKey()))
              .addExtension(
                  Extension.keyUsage,
                  true,
                  new KeyUsage(KeyUsage.digitalSignature | KeyUsage.keyEncipherment))
              .addExtension(
                  Extension.extendedKeyUsage,
                  false,
                  new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
              .addExtension(Extension.subjectAlternativeName, false, createHostNames(hosts));
      new Credentials(
              certificates, signCertificate(builder, nodeSigner.key()), keyPair.getPrivate())
          .save(directory.resolve(RSA_DIRECTORY));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot issue an RSA certificate for " + identity, e);
    }
  }

  public X509Certificate issueCertificate(
      Identity identity, PublicKey publicKey, List<String> hosts) {
    return issueCertificate(identity, publicKey, hosts, DEFAULT_VALIDITY);
  }

  /**
   * Issues a certificate. {@code hosts} are the names and addresses under which a node is reached.
   */
  public X509Certificate issueCertificate(
      Identity identity, PublicKey publicKey, List<String> hosts, Duration validity) {
    return buildCertificate(identity, publicKey, hosts, validity, Optional.empty());
  }

  /**
   * Issues the successor of {@code previous}. It keeps that certificate's time of issue, so a
   * revocation of the identity also covers a renewal that was signed concurrently. A revocation of
   * that certificate's serial number covers it too; see {@link RevocationList}.
   */
  public X509Certificate renewCertificate(CertificateSummary previous, PublicKey publicKey) {
    return buildCertificate(
        previous.identity(), publicKey, List.of(), DEFAULT_VALIDITY, Optional.of(previous));
  }

  private X509Certificate buildCertificate(
      Identity identity,
      PublicKey publicKey,
      List<String> hosts,
      Duration validity,
      Optional<CertificateSummary> predecessor) {
    Optional<Instant> originalIssueTime =
        predecessor.map(previous -> Instant.ofEpochSecond(previous.issueSecond()));
    boolean isNode = identity.role() == AccessRole.NODE;
    if (isNode == hosts.isEmpty()) {
      throw new IllegalArgumentException(
          "node certificates need hosts and others have none, but "
              + identity
              + " has hosts "
              + hosts);
    }
    if (isNode && !(publicKey instanceof ECPublicKey)) {
      throw new IllegalArgumentException(
          identity + " needs an elliptic-curve key, but has " + publicKey.getAlgorithm());
    }
    Signer signer = selectSigner(identity);
    Instant now = Instant.now();
    try {
      X509v3CertificateBuilder builder =
          createBuilder(
                  signer.certificate().getSubjectX500Principal(),
                  predecessor
                      .map(CertificateAuthority::createRenewalSerialNumber)
                      .orElseGet(CertificateAuthority::createSerialNumber),
                  identity.toSubject(),
                  publicKey,
                  isNode ? SERVER_CHAIN_START : now.minus(CLOCK_TOLERANCE),
                  validity)
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(signer.certificate().getPublicKey()))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(
                  Extension.extendedKeyUsage,
                  false,
                  isNode
                      ? new ExtendedKeyUsage(
                          new KeyPurposeId[] {
                            KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth
                          })
                      : new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth));
      if (isNode || originalIssueTime.isPresent()) {
        // Holds the time of issue, which the revocation of an identity needs.
        builder.addExtension(
            Extension.privateKeyUsagePeriod,
            false,
            new DERSequence(
                new DERTaggedObject(
                    false, 0, new ASN1GeneralizedTime(Date.from(originalIssueTime.orElse(now))))));
      }
      if (predecessor.isPresent()) {
        builder.addExtension(PredecessorExtension.createExtension(predecessor.get()));
      }
      if (isNode) {
        builder.addExtension(Extension.subjectAlternativeName, false, createHostNames(hosts));
      }
      return signCertificate(builder, signer.key());
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot issue a certificate for " + identity, e);
    }
  }

  private static GeneralNames createHostNames(List<String> hosts) {
    return new GeneralNames(
        hosts.stream()
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new));
  }

  /** The top bit gives every serial number 32 hexadecimal digits. */
  private static BigInteger createSerialNumber() {
    return new BigInteger(126, RANDOM).setBit(126);
  }

  private static BigInteger createRenewalSerialNumber(CertificateSummary previous) {
    int bitCount = RevocationList.RENEWAL_RANDOM_BIT_COUNT;
    return previous
        .serialNumber()
        .shiftRight(bitCount)
        .add(BigInteger.ONE)
        .shiftLeft(bitCount)
        .or(new BigInteger(bitCount, RANDOM));
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer,
      BigInteger serialNumber,
      X500Principal subject,
      PublicKey publicKey,
      Instant start,
      Duration validity) {
    return new JcaX509v3CertificateBuilder(
        issuer,
        serialNumber,
        Date.from(start),
        Date.from(Instant.now().plus(validity)),
        subject,
        publicKey);
  }

  private static X509Certificate signCertificate(
      X509v3CertificateBuilder builder, PrivateKey signingKey)
      throws GeneralSecurityException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(
            builder.build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(signingKey)));
  }
}
