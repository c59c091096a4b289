package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.rubicell.client.operator.HttpTransport.Target;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads a sample each second. If an api node fails or has none, it resumes on the next one, and
 * repeats no sample. One thread at a time may use it.
 */
public final class TelemetryStream implements AutoCloseable {
  /** A change of leader delays a sample by 1.5 s at most. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);

  private static final long RETRY_DELAY_MILLIS = 100;
  private static final String DATA_PREFIX = "data: ";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final ApiClient apiClient;
  private final HttpTransport transport;
  private final List<String> regionIds;
  private OptionalLong lastId;
  private int attemptCount;
  private @Nullable Connection connection;

  private record Connection(InputStream body, BufferedReader reader) {}

  @FunctionalInterface
  private interface BodyReader<T> {
    T readValue() throws IOException;
  }

  TelemetryStream(ApiClient apiClient, List<String> regionIds, OptionalLong afterId) {
    this.apiClient = apiClient;
    this.regionIds = List.copyOf(regionIds);
    transport = apiClient.createTransport();
    lastId = afterId;
  }

  /**
   * Blocks until the next sample. It may be called again after a failure.
   *
   * @throws IOException if no api node has sent one within {@code timeout}
   * @throws IllegalArgumentException if a node refuses the request
   */
  public TelemetrySample awaitSample(Duration timeout) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        if (apiClient.getCredentials().filter(transport::renewCredentials).isPresent()) {
          closeConnection();
        }
        if (connection == null) {
          connection = openConnection();
        }
        TelemetrySample sample = readSample(connection);
        lastId = OptionalLong.of(sample.getId());
        return sample;
      } catch (IOException e) {
        closeConnection();
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new IOException(
              "no api node sent a sample in "
                  + timeout.toMillis()
                  + " ms: "
                  + ApiClient.describeFailure(e),
              e);
        }
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  @Override
  public void close() {
    closeConnection();
    transport.close();
  }

  private Connection openConnection() throws IOException, InterruptedException {
    List<Target> targets =
        apiClient.getEndpoints().stream()
            .map(HttpTransport::listTargets)
            .flatMap(List::stream)
            .toList();
    Target target = targets.get(attemptCount++ % targets.size());
    List<String> parameters = new ArrayList<>();
    if (!regionIds.isEmpty()) {
      parameters.add("regions=" + String.join(",", regionIds));
    }
    lastId.ifPresent(id -> parameters.add("after=" + id));
    HttpResponse<InputStream> response =
        transport.openStream(
            target.resolve("/v1/telemetry?" + String.join("&", parameters)), SILENCE_TIMEOUT);
    if (response.statusCode() != 200) {
      try (InputStream body = response.body()) {
        new ApiResponse(response.statusCode(), readBeforeTimeout(body, body::readAllBytes))
            .requireSuccess();
      } catch (IOException e) {
        if (List.of(400, 403, 404).contains(response.statusCode())) {
          throw new IllegalArgumentException(e.getMessage(), e);
        }
        throw e;
      }
    }
    return new Connection(
        response.body(),
        new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8)));
  }

  /** The empty line after an event shows that it is whole. */
  private static TelemetrySample readSample(Connection connection) throws IOException {
    return readBeforeTimeout(
        connection.body(),
        () -> {
          String data = "";
          for (String line = connection.reader().readLine();
              line != null;
              line = connection.reader().readLine()) {
            if (line.startsWith(DATA_PREFIX)) {
              data = line.substring(DATA_PREFIX.length());
            } else if (line.isEmpty() && !data.isEmpty()) {
              return new TelemetrySample(MAPPER.readTree(data));
            }
          }
          throw new EOFException("the stream has ended");
        });
  }

  /** The JDK's client has no timeout for a body, but closing it ends a blocked read. */
  private static <T> T readBeforeTimeout(InputStream body, BodyReader<T> reader)
      throws IOException {
    var completion = new CompletableFuture<Boolean>();
    var _ =
        completion
            .completeOnTimeout(false, SILENCE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .thenAccept(
                isRead -> {
                  if (!isRead) {
                    closeBody(body);
                  }
                });
    try {
      return reader.readValue();
    } finally {
      completion.complete(true);
    }
  }

  private void closeConnection() {
    if (connection != null) {
      closeBody(connection.body());
      connection = null;
    }
  }

  private static void closeBody(InputStream body) {
    try {
      body.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
