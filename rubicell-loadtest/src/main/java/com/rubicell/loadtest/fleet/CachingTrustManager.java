package com.rubicell.loadtest.fleet;

import com.rubicell.security.Credentials;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Validates each gateway's certificate and host name once for the whole simulated fleet. Every
 * handshake still checks that the gateway holds the key. Thread-safe.
 */
final class CachingTrustManager extends X509ExtendedTrustManager {
  private static final String UNSUPPORTED = "only a client with an SSLEngine is supported";

  private record Server(String host, ByteBuffer encodedCertificate) {}

  private final X509ExtendedTrustManager delegate;
  private final Set<Server> validatedServers = ConcurrentHashMap.newKeySet();

  CachingTrustManager(List<X509Certificate> authorities) throws IOException {
    try {
      var factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(Credentials.createTrustStore(authorities));
      delegate = (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot trust " + authorities.getFirst().getSubjectX500Principal(), e);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    var server = new Server(engine.getPeerHost(), ByteBuffer.wrap(chain[0].getEncoded()));
    if (!validatedServers.contains(server)) {
      delegate.checkServerTrusted(chain, authType, engine);
      validatedServers.add(server);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    throw new CertificateException(UNSUPPORTED);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    throw new CertificateException(UNSUPPORTED);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    throw new CertificateException(UNSUPPORTED);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException(UNSUPPORTED);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException(UNSUPPORTED);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return delegate.getAcceptedIssuers();
  }
}
