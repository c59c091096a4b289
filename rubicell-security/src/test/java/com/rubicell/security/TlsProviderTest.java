package com.rubicell.security;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsProviderTest {
  @Test
  void keepsItsRsaCredentialsUntilTheNewKeyArrives(@TempDir Path directory) throws IOException {
    var authority = CertificateAuthority.create(directory, "test");
    var identity = new Identity(AccessRole.NODE, "gateway-0");
    List<String> hosts = List.of("localhost");
    Path nodeDirectory = directory.resolve("node");
    Path issued = directory.resolve("issued");
    authority.issueCredentials(identity, hosts).save(nodeDirectory);
    authority.writeRsaCredentials(identity, hosts, nodeDirectory);
    authority.writeRsaCredentials(identity, hosts, issued);
    var provider = new TlsProvider(nodeDirectory);
    DeviceContexts original = provider.getDeviceContexts();

    Files.copy(
        issued.resolve("rsa/certificate.pem"),
        nodeDirectory.resolve("rsa/certificate.pem"),
        REPLACE_EXISTING);
    provider.reloadIfModified();
    assertSame(original, provider.getDeviceContexts());

    Files.copy(
        issued.resolve("rsa/key.pem"), nodeDirectory.resolve("rsa/key.pem"), REPLACE_EXISTING);
    provider.reloadIfModified();
    assertNotSame(original, provider.getDeviceContexts());
  }

  @Test
  void expiresWithTheEarlierOfAGatewaysCertificates(@TempDir Path directory) throws IOException {
    var authority = CertificateAuthority.create(directory, "test");
    var identity = new Identity(AccessRole.NODE, "gateway-0");
    List<String> hosts = List.of("localhost");
    Path nodeDirectory = directory.resolve("node");
    authority.writeRsaCredentials(identity, hosts, nodeDirectory);
    KeyPair keyPair = CertificateAuthority.generateKeyPair();
    X509Certificate renewed =
        authority.issueCertificate(identity, keyPair.getPublic(), hosts, Duration.ofDays(800));
    new Credentials(authority.getCertificate(), renewed, keyPair.getPrivate()).save(nodeDirectory);

    var provider = new TlsProvider(nodeDirectory);

    assertEquals(
        Credentials.load(nodeDirectory.resolve("rsa")).certificate().getNotAfter().toInstant(),
        provider.getExpiry());
  }
}
