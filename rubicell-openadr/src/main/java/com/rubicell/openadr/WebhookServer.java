package com.rubicell.openadr;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the metrics at {@code /metrics}, and the webhook at every other path. */
final class WebhookServer implements AutoCloseable {
  private static final int MAX_BODY_BYTES = 1 << 20;

  private final HttpServer server;
  private final byte[] authorization;
  private final Consumer<JsonNode> eventListener;

  WebhookServer(
      InetSocketAddress address,
      String bearerToken,
      Consumer<JsonNode> eventListener,
      Supplier<String> metrics)
      throws IOException {
    authorization = ("Bearer " + bearerToken).getBytes(StandardCharsets.UTF_8);
    this.eventListener = eventListener;
    try {
      server = HttpServer.create(address, 0);
    } catch (IOException e) {
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/metrics", exchange -> sendResponse(exchange, 200, metrics.get()));
    server.createContext("/", this::handleCallback);
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleCallback(HttpExchange exchange) throws IOException {
    String query = Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
    Matcher echo = Pattern.compile("(?:^|&)echo=([^&]*)").matcher(query);
    String credentials =
        Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
    if (exchange.getRequestMethod().equals("GET") && echo.find()) {
      sendResponse(exchange, 200, URLDecoder.decode(echo.group(1), StandardCharsets.UTF_8));
    } else if (!MessageDigest.isEqual(
        authorization, credentials.getBytes(StandardCharsets.UTF_8))) {
      sendResponse(exchange, 401, "the request needs the subscription's bearer token\n");
    } else {
      try {
        eventListener.accept(
            VtnClient.MAPPER
                .readTree(exchange.getRequestBody().readNBytes(MAX_BODY_BYTES))
                .path("object"));
        sendResponse(exchange, 200, "");
      } catch (JacksonException _) {
        sendResponse(exchange, 400, "the body must be JSON of at most 1 MiB\n");
      }
    }
  }

  private static void sendResponse(HttpExchange exchange, int status, String text)
      throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
      exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
      exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
