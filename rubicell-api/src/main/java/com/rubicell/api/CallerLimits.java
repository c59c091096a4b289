package com.rubicell.api;

import com.rubicell.api.route.InstructionRoutes;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Identity;
import io.vertx.core.Vertx;
import io.vertx.ext.web.RoutingContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Limits each identity's connections and request rate, so that one client cannot slow the others.
 * Modified only on the HTTP thread.
 */
public final class CallerLimits {
  static final int MAX_CONNECTIONS = 256;
  static final int MAX_REQUESTS_PER_SECOND = 2000;

  private static final String REFUSAL_KEY = "rateRefusal";
  private static final Set<String> STOP_PATHS =
      Set.of(
          InstructionRoutes.SUBMISSION_PATH,
          InstructionRoutes.BATCH_PATH,
          InstructionRoutes.CONSOLE_CEASE_PATH);

  private final Map<Identity, Integer> connectionCounts = new ConcurrentHashMap<>();
  private final Map<Identity, Integer> requestCounts = new HashMap<>();

  public CallerLimits(Vertx vertx) {
    vertx.setPeriodic(1000, _ -> requestCounts.clear());
  }

  /** Counts a connection, and returns whether it is within the limit. */
  boolean addConnection(Identity caller) {
    return connectionCounts.merge(caller, 1, Integer::sum) <= MAX_CONNECTIONS;
  }

  void removeConnection(Identity caller) {
    connectionCounts.computeIfPresent(caller, (_, count) -> count == 1 ? null : count - 1);
  }

  List<String> listConnectedOperators() {
    return connectionCounts.keySet().stream()
        .filter(caller -> caller.role() == AccessRole.OPERATOR)
        .map(Identity::toString)
        .sorted()
        .toList();
  }

  /**
   * Counts a request, and throws if it exceeds the rate limit. If its body may hold a cease or
   * cancellation, that is left to {@link #checkDeferredRefusal}.
   */
  public void checkRequestRate(
      Identity caller, RoutingContext routing, ApiRouter.Endpoint endpoint) {
    if (requestCounts.merge(caller, 1, Integer::sum) > MAX_REQUESTS_PER_SECOND) {
      var refusal =
          new ApiException(
              429,
              "overloaded",
              caller + " sent more than " + MAX_REQUESTS_PER_SECOND + " requests in one second");
      if (!STOP_PATHS.contains(endpoint.path())) {
        throw refusal;
      }
      routing.put(REFUSAL_KEY, refusal);
    }
  }

  /** Throws if the request exceeded the rate limit. */
  public static void checkDeferredRefusal(RoutingContext routing) {
    ApiException refusal = routing.get(REFUSAL_KEY);
    if (refusal != null) {
      throw refusal;
    }
  }
}
