package com.rubicell.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.dispatch.request.CallerCertificate;
import com.rubicell.security.CertificateSummary;
import com.rubicell.security.Identity;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/**
 * An authorized request whose body has arrived. Its {@code send} methods may be called from any
 * thread.
 */
public final class ApiRequest {
  private static final ObjectMapper MAPPER =
      new ObjectMapper(
              JsonFactory.builder()
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(16)
                          .maxNumberLength(40)
                          // All parsers share one table of up to 6,000 field names.
                          .maxNameLength(256)
                          .build())
                  .build())
          .enable(
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private static final String CERTIFICATE_KEY = "certificate";

  private final RoutingContext routing;
  private final Context context;
  private final Thread httpThread = Thread.currentThread();
  private final Identity caller;
  private final Optional<CallerCertificate> certificate;

  ApiRequest(RoutingContext routing, Identity caller) {
    this.routing = routing;
    this.context = routing.vertx().getOrCreateContext();
    this.caller = caller;
    this.certificate = Optional.ofNullable(routing.get(CERTIFICATE_KEY));
  }

  /** Records the certificate that authenticated a request, which the leader checks again. */
  public static void setCertificate(RoutingContext routing, CertificateSummary certificate) {
    routing.put(
        CERTIFICATE_KEY,
        new CallerCertificate(
            certificate.identity().toString(),
            certificate.serialNumber().toString(16),
            certificate.issueSecond(),
            certificate.predecessorSuffixes().stream().mapToInt(Integer::intValue).toArray()));
  }

  /** Returns the caller's certificate, which only a plaintext cluster lacks. */
  public Optional<CallerCertificate> findCertificate() {
    return certificate;
  }

  public Identity getCaller() {
    return caller;
  }

  public RoutingContext getRouting() {
    return routing;
  }

  public String getPathParameter(String name) {
    return routing.pathParam(name);
  }

  public Optional<String> findParameter(String name) {
    return Optional.ofNullable(routing.request().getParam(name));
  }

  /** Returns a path or query parameter as an integer within the given bounds. */
  public long getLongParameter(String name, long defaultValue, long minimum, long maximum) {
    return findParameter(name)
        .map(
            text -> {
              if (!text.matches("-?[0-9]{1,18}")
                  || Long.parseLong(text) < minimum
                  || Long.parseLong(text) > maximum) {
                throw ApiException.createInvalid(
                    name
                        + " must be an integer from "
                        + minimum
                        + " to "
                        + maximum
                        + ", but was '"
                        + text
                        + "'");
              }
              return Long.parseLong(text);
            })
        .orElse(defaultValue);
  }

  /** Returns a query parameter that is {@code true} or {@code false}, and false if it is absent. */
  public boolean getBooleanParameter(String name) {
    String text = findParameter(name).orElse("false");
    if (!text.equals("true") && !text.equals("false")) {
      throw ApiException.createInvalid(name + " must be true or false, but was '" + text + "'");
    }
    return Boolean.parseBoolean(text);
  }

  public byte[] getBody() {
    Buffer buffer = routing.body().buffer();
    return buffer == null ? new byte[0] : buffer.getBytes();
  }

  public JsonNode parseJsonBody() {
    try {
      return MAPPER.readTree(getBody());
    } catch (JsonProcessingException e) {
      String location =
          e.getLocation() == null
              ? ""
              : " at line "
                  + e.getLocation().getLineNr()
                  + ", column "
                  + e.getLocation().getColumnNr();
      throw ApiException.createInvalid(
          "the body is not valid JSON" + location + ": " + e.getOriginalMessage());
    } catch (IOException e) {
      throw ApiException.createInvalid("the body is not valid JSON: " + e.getMessage());
    }
  }

  /** Continues the handler on the HTTP thread, where an exception is answered as a problem. */
  public void resume(Runnable continuation) {
    if (Thread.currentThread().equals(httpThread)) {
      try {
        continuation.run();
      } catch (RuntimeException e) {
        routing.fail(e);
      }
    } else {
      context.runOnContext(_ -> resume(continuation));
    }
  }

  /**
   * Runs {@code continuation} unless the caller has abandoned this request. Over HTTP/2 that holds
   * however late the caller's bytes arrive, because its answer to a PING follows its stream reset.
   */
  void confirmCallerWaits(Runnable continuation) {
    Future<?> confirmation =
        routing.request().version() == HttpVersion.HTTP_2
            ? routing.request().connection().ping(Buffer.buffer(new byte[Long.BYTES]))
            : Future.succeededFuture();
    confirmation.onSuccess(
        _ -> {
          if (!routing.response().closed()) {
            resume(continuation);
          }
        });
  }

  /** Sends JSON, as a problem document if {@code status} is an error. */
  public void sendJson(int status, JsonNode body) {
    resume(() -> writeJson(routing, status, body));
  }

  public void sendBytes(int status, String contentType, byte[] body) {
    resume(() -> writeBytes(routing, status, contentType, body));
  }

  public void sendProblem(ApiException problem) {
    sendJson(problem.getStatus(), problem.toProblem());
  }

  public static boolean isHead(RoutingContext routing) {
    return routing.request().method().equals(HttpMethod.HEAD);
  }

  static void writeJson(RoutingContext routing, int status, JsonNode body) {
    writeBytes(
        routing,
        status,
        status >= 400 ? "application/problem+json" : "application/json",
        (body + "\n").getBytes(StandardCharsets.UTF_8));
  }

  public static void writeBytes(
      RoutingContext routing, int status, String contentType, byte[] body) {
    if (!routing.response().ended() && !routing.response().closed()) {
      routing
          .response()
          .setStatusCode(status)
          .putHeader("content-type", contentType)
          .putHeader("x-content-type-options", "nosniff")
          .putHeader("content-length", Integer.toString(body.length))
          .end(Buffer.buffer(isHead(routing) ? new byte[0] : body));
    }
  }
}
