package com.rubicell.loadtest.fleet;

import com.rubicell.security.BulkCertificateIssuer;
import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import com.rubicell.security.Pem;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.PemPrivateKey;
import io.netty.handler.ssl.PemX509Certificate;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Gives each simulated connection its own certificate. Thread-safe.
 *
 * <p>The certificates share one key pair and one TLS context, which saves the simulator memory and
 * start-up time, and saves the gateway nothing: every handshake is a full one.
 */
public final class FleetCredentials {
  private final BulkCertificateIssuer issuer;
  private final PrivateKey privateKey;
  private final Map<String, X509Certificate> certificatesByAlias = new ConcurrentHashMap<>();
  private final Map<SSLEngine, String> aliasesByEngine = new ConcurrentHashMap<>();
  private final SslContext context;
  private final String authorityKey;

  public FleetCredentials(Path authorityDirectory) throws IOException {
    authorityKey = Files.readString(authorityDirectory.resolve(Credentials.KEY_FILE));
    CertificateAuthority authority = CertificateAuthority.load(authorityDirectory);
    KeyPair keyPair = CertificateAuthority.generateKeyPair();
    issuer = new BulkCertificateIssuer(authorityDirectory, keyPair.getPublic());
    privateKey =
        PemPrivateKey.valueOf(
            Pem.formatPrivateKey(keyPair.getPrivate()).getBytes(StandardCharsets.US_ASCII));
    context =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.OPENSSL)
            .keyManager(new EngineKeyManager())
            .trustManager(new CachingTrustManager(authority.getCertificates()))
            .option(OpenSslContextOption.USE_TASKS, false)
            .endpointIdentificationAlgorithm("HTTPS")
            .build();
    // A resumed session would carry the identity of another battery.
    ((OpenSslSessionContext) context.sessionContext()).setSessionCacheEnabled(false);
  }

  /**
   * Returns whether the authority still signs devices' certificates with the key that these use.
   */
  boolean hasKeyOf(Path authorityDirectory) throws IOException {
    return Files.readString(authorityDirectory.resolve(Credentials.KEY_FILE)).equals(authorityKey);
  }

  public SslHandler createHandler(Identity identity, InetSocketAddress gateway) {
    String alias = identity.toString();
    certificatesByAlias.computeIfAbsent(
        alias,
        _ ->
            PemX509Certificate.valueOf(
                issuer.issueCertificate(identity).getBytes(StandardCharsets.US_ASCII)));
    SslHandler handler =
        context.newHandler(ByteBufAllocator.DEFAULT, gateway.getHostString(), gateway.getPort());
    aliasesByEngine.put(handler.engine(), alias);
    handler.handshakeFuture().addListener(_ -> aliasesByEngine.remove(handler.engine()));
    return handler;
  }

  /** Selects the certificate by the engine that asks. Netty calls only the engine methods. */
  private final class EngineKeyManager extends X509ExtendedKeyManager {
    @Override
    public @Nullable String chooseEngineClientAlias(
        String[] keyTypes, Principal[] issuers, SSLEngine engine) {
      return aliasesByEngine.get(engine);
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return new X509Certificate[] {certificatesByAlias.get(alias)};
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return privateKey;
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
      return certificatesByAlias.keySet().toArray(String[]::new);
    }

    @Override
    public @Nullable String chooseClientAlias(
        String[] keyTypes, Principal[] issuers, Socket socket) {
      return null;
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
      return new String[0];
    }

    @Override
    public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
      return null;
    }
  }
}
