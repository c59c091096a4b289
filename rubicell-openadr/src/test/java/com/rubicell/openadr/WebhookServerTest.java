package com.rubicell.openadr;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.security.CertificateAuthority;
import com.rubicell.security.Credentials;
import com.rubicell.security.Identity;
import com.rubicell.security.Pem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WebhookServerTest {
  private static final String NOTIFICATION =
      "{\"object\": {\"id\": \"e\", \"targets\": [\"north\"]}}";

  private final List<Model.EventHeader> events = new CopyOnWriteArrayList<>();
  private final WebhookServer server = new WebhookServer("token");
  @TempDir Path directory;
  private Credentials credentials;
  private URI url;

  @BeforeEach
  void startServer() throws IOException {
    credentials = writeCertificate();
    InetSocketAddress address;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new InetSocketAddress(socket.getInetAddress(), socket.getLocalPort());
    }
    url = URI.create("https://127.0.0.1:" + address.getPort() + "/hook");
    var files =
        new AdapterConfiguration.TlsFiles(
            directory.resolve("certificate.pem"), directory.resolve("key.pem"));
    server.serveWebhook(
        new AdapterConfiguration(
            url,
            "",
            "",
            directory,
            Duration.ofMillis(20),
            Optional.of(address),
            Optional.of(url),
            Optional.of(files),
            Optional.empty(),
            Map.of(),
            List.of()),
        address,
        events::add);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void passesOnOnlyAnAuthorizedNotification() throws Exception {
    assertEquals(401, postBody("other", NOTIFICATION));
    assertEquals(400, postBody("token", "{"));
    assertEquals(400, postBody("token", ""));
    assertEquals(400, postBody("token", " ".repeat(2 << 20) + NOTIFICATION));
    assertEquals(200, postBody("token", NOTIFICATION));
    assertEquals(List.of(new Model.EventHeader("e", "", List.of("north"))), events);
  }

  @Test
  @Timeout(60)
  void keepsItsCertificateWhileTheFilesAreInvalidAndThenPresentsTheNewOne() throws Exception {
    Files.writeString(directory.resolve("certificate.pem"), "truncated");
    Thread.sleep(200);
    assertEquals(200, postBody("token", NOTIFICATION));
    credentials = writeCertificate();
    while (events.size() < 2) {
      try {
        postBody("token", NOTIFICATION);
      } catch (SSLHandshakeException _) {
        Thread.sleep(20);
      }
    }
  }

  private Credentials writeCertificate() throws IOException {
    Credentials issued =
        CertificateAuthority.createInMemory("test")
            .issueCredentials(Identity.parse("node:api-0"), List.of("127.0.0.1"));
    Files.writeString(
        directory.resolve("certificate.pem"), Pem.formatCertificate(issued.certificate()));
    Files.writeString(directory.resolve("key.pem"), Pem.formatPrivateKey(issued.privateKey()));
    return issued;
  }

  private int postBody(String token, String body) throws IOException, InterruptedException {
    try (HttpClient client =
        HttpClient.newBuilder().sslContext(credentials.createJdkContext()).build()) {
      return client
          .send(
              HttpRequest.newBuilder(url)
                  .header("Authorization", "Bearer " + token)
                  .POST(HttpRequest.BodyPublishers.ofString(body))
                  .build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }
}
