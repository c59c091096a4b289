package com.rubicell.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.ApiResponse;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Credentials;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Repeats a request for up to two minutes while its answer is not final, as when a busy machine
 * causes an election. A test that asserts availability, or its absence, uses a plain client.
 */
final class RetryingApiClient extends ApiClient {
  RetryingApiClient(LocalCluster cluster, AccessRole role) throws IOException {
    this(cluster, Credentials.load(cluster.getDirectory().getCredentialsDirectory(role)));
  }

  RetryingApiClient(LocalCluster cluster, Credentials credentials) {
    super(cluster.getDirectory().getApiEndpoints(), Optional.of(credentials));
  }

  @Override
  public ApiResponse send(String method, String path, String contentType, byte[] body)
      throws IOException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    ApiResponse response = super.send(method, path, contentType, body);
    while (isTemporary(response, path) && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
      response = super.send(method, path, contentType, body);
    }
    return response;
  }

  /** Returns whether an instruction's answer is an acceptance or a final refusal. */
  static boolean isFinal(JsonNode outcome) {
    return outcome.path("outcome").asText().equals("accepted") || outcome.path("final").asBoolean();
  }

  private static boolean isTemporary(ApiResponse response, String path) throws IOException {
    return response.status() == 503
        || response.status() == 504
        || (path.equals("/v1/instruction-batches")
            && !response
                .parseJson()
                .path("outcomes")
                .valueStream()
                .allMatch(RetryingApiClient::isFinal));
  }
}
