package com.rubicell.settler.archive;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Conditional writes against a server on loopback whose first answers are 409. */
class S3ConflictTest {
  private final AtomicInteger conflictCount = new AtomicInteger();
  private final AtomicInteger storedCount = new AtomicInteger();
  private HttpServer server;
  private Archive archive;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            if (conflictCount.getAndDecrement() > 0) {
              byte[] body =
                  "<Error><Code>ConditionalRequestConflict</Code><Message>conflict</Message></Error>"
                      .getBytes(StandardCharsets.UTF_8);
              exchange.getResponseHeaders().add("Content-Type", "application/xml");
              exchange.sendResponseHeaders(409, body.length);
              exchange.getResponseBody().write(body);
            } else {
              storedCount.incrementAndGet();
              exchange.getResponseHeaders().add("ETag", "\"0\"");
              exchange.sendResponseHeaders(200, -1);
            }
          }
        });
    server.start();
    Path credentials =
        Files.writeString(
            directory.resolve("credentials"),
            "[default]\naws_access_key_id = test\naws_secret_access_key = test\n");
    archive =
        new S3Archive(
            "http://127.0.0.1:" + server.getAddress().getPort(), "test", "bucket", "", credentials);
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void repeatsAnUploadAfterAConflict() throws IOException {
    conflictCount.set(1);

    assertTrue(archive.createFile("object", new byte[] {1}));
    assertEquals(1, storedCount.get());
  }

  @Test
  void failsIfTheConflictPersists() {
    conflictCount.set(Integer.MAX_VALUE);

    assertThrows(IOException.class, () -> archive.createFile("object", new byte[] {1}));
  }
}
