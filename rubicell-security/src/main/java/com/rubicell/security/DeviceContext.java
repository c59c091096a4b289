package com.rubicell.security;

import io.netty.handler.ssl.OpenSsl;
import io.netty.internal.tcnative.CertificateVerifier;
import io.netty.internal.tcnative.SSL;
import io.netty.internal.tcnative.SSLContext;
import io.netty.internal.tcnative.SSLCredential;
import io.netty.util.concurrent.FastThreadLocal;
import java.lang.foreign.Arena;
import java.lang.ref.Cleaner;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertPathValidatorException.BasicReason;
import java.security.cert.PKIXReason;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLException;

/**
 * A BoringSSL server context whose sessions have no {@code SSLEngine}. It requires a client
 * certificate, and never resumes a session. Thread-safe. See journal/handshake-cost.md.
 */
public final class DeviceContext {
  /** For TLS 1.2, in order of preference. BoringSSL has fixed suites for TLS 1.3. */
  private static final String CIPHER_SUITES =
      "ECDHE-ECDSA-AES256-GCM-SHA384:ECDHE-ECDSA-AES128-GCM-SHA256:ECDHE-RSA-AES128-GCM-SHA256:"
          + "ECDHE-RSA-AES256-GCM-SHA384:ECDHE-RSA-AES128-SHA:ECDHE-RSA-AES256-SHA:"
          + "AES128-GCM-SHA256:AES128-SHA:AES256-SHA";

  private static final List<String> GROUPS =
      List.of("X25519MLKEM768", "X25519", "P-256", "P-384", "P-521");

  private static final int MAX_CHAIN_LENGTH = 10;
  private static final int MAX_CHAIN_BYTES = 32 * 1024;
  private static final Cleaner CLEANER = Cleaner.create();

  /** The validated certificate or the exception of this thread's last handshake step. */
  private static final FastThreadLocal<Object> VALIDATION_RESULT = new FastThreadLocal<>();

  /** It is freed once this object is unreachable, so each session must refer to this object. */
  private final long address;

  public DeviceContext(Credentials credentials, List<X509Certificate> authorities)
      throws SSLException {
    OpenSsl.ensureAvailability();
    try {
      long created = SSLContext.make(SSL.SSL_PROTOCOL_TLS, SSL.SSL_MODE_SERVER);
      address = created;
      CLEANER.register(this, () -> SSLContext.free(created));
      SSLContext.setCipherSuite(address, CIPHER_SUITES, false);
      if (!SSLContext.setCurvesList(address, GROUPS.toArray(String[]::new))) {
        throw new SSLException("the library lacks one of the groups " + GROUPS);
      }
      SSLContext.setOptions(
          address,
          SSL.SSL_OP_NO_TLSv1
              | SSL.SSL_OP_NO_TLSv1_1
              | SSL.SSL_OP_CIPHER_SERVER_PREFERENCE
              // Tickets follow the handshake in one record, which a small device cannot buffer.
              | SSL.SSL_OP_NO_TICKET);
      SSLContext.setSessionCacheMode(address, SSL.SSL_SESS_CACHE_OFF);
      SSLContext.setUseTasks(address, false);
      SSLContext.setMaxCertList(address, MAX_CHAIN_BYTES);
      SSLContext.setVerify(address, SSL.SSL_CVERIFY_REQUIRED, MAX_CHAIN_LENGTH);
      SSLContext.setCertVerifyCallback(
          address, new Callback(new DeviceCertificateValidator(authorities)));
      parsePem(
          Pem.formatCertificates(authorities),
          bio -> SSLContext.setCACertificateBio(address, bio) ? 1 : 0);
      addCredential(credentials);
    } catch (Exception e) {
      throw new SSLException("cannot create the TLS context for devices: " + e.getMessage(), e);
    }
  }

  /** Returns the address of a new {@code SSL} object, which the caller must free. */
  public long createSession() {
    return SSL.newSSL(address, true);
  }

  /**
   * Returns the certificate that this thread has validated since the last call, if any. Call it
   * after each {@code SSL_do_handshake}.
   *
   * @throws CertPathValidatorException if that step refused a certificate
   */
  public static Optional<X509Certificate> takePeerCertificate() throws CertPathValidatorException {
    Object result = VALIDATION_RESULT.getAndSet(null);
    if (result instanceof CertPathValidatorException failure) {
      throw failure;
    }
    return Optional.ofNullable((X509Certificate) result);
  }

  private void addCredential(Credentials credentials) throws Exception {
    long chain = parsePem(Pem.formatCertificate(credentials.certificate()), SSL::parseX509Chain);
    long key =
        parsePem(
            Pem.formatPrivateKey(credentials.privateKey()), bio -> SSL.parsePrivateKey(bio, null));
    long credential = SSLCredential.newX509();
    try {
      SSLCredential.setCertChain(credential, chain);
      SSLCredential.setPrivateKey(credential, key);
      SSLContext.addCredential(address, credential);
    } finally {
      SSLCredential.free(credential);
      SSL.freePrivateKey(key);
      SSL.freeX509Chain(chain);
    }
  }

  private interface BioParser {
    /** Returns 0 for a failure. */
    long parseBio(long bio) throws Exception;
  }

  private static long parsePem(String text, BioParser parser) throws Exception {
    long bio = SSL.newMemBIO();
    try (Arena arena = Arena.ofConfined()) {
      SSL.bioWrite(bio, arena.allocateFrom(text).address(), text.length());
      long result = parser.parseBio(bio);
      if (result == 0) {
        throw new SSLException(SSL.getLastError());
      }
      return result;
    } finally {
      SSL.freeBIO(bio);
    }
  }

  /** It must not refer to the context, because native code holds it until that is freed. */
  private static final class Callback extends CertificateVerifier {
    private final DeviceCertificateValidator validator;

    Callback(DeviceCertificateValidator validator) {
      this.validator = validator;
    }

    /** The result selects the alert that the client receives. */
    @Override
    public int verify(long session, byte[][] chain, String authenticationAlgorithm) {
      try {
        VALIDATION_RESULT.set(validator.validateCertificate(chain[0], Instant.now()));
        return X509_V_OK;
      } catch (CertPathValidatorException e) {
        VALIDATION_RESULT.set(e);
        return switch (e.getReason()) {
          case BasicReason.EXPIRED -> X509_V_ERR_CERT_HAS_EXPIRED;
          case BasicReason.NOT_YET_VALID -> X509_V_ERR_CERT_NOT_YET_VALID;
          case PKIXReason.NO_TRUST_ANCHOR -> X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY;
          default -> X509_V_ERR_CERT_REJECTED;
        };
      }
    }
  }
}
