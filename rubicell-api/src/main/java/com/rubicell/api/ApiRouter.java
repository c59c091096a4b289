package com.rubicell.api;

import com.rubicell.model.dispatch.Fields;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Identity;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.Route;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.BodyHandler;
import io.vertx.ext.web.handler.PlatformHandler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers endpoints. Each names the roles that may call it, which are checked before its body is
 * read. A path may end with the query parameters that it takes, as in {@code
 * /v1/events?after&limit}, and any other parameter is refused.
 */
public final class ApiRouter {
  /** The roles that may read. */
  public static final Set<AccessRole> READERS =
      Collections.unmodifiableSet(
          EnumSet.of(
              AccessRole.OPERATOR,
              AccessRole.ADMINISTRATOR,
              AccessRole.VIEWER,
              AccessRole.AUDITOR));

  public static final Set<AccessRole> ADMINISTRATORS = Set.of(AccessRole.ADMINISTRATOR);

  private static final Logger LOGGER = LoggerFactory.getLogger(ApiRouter.class);
  private static final String CALLER_KEY = "caller";

  /** Routes of this order or above follow every endpoint. */
  private static final int UNMATCHED_ORDER = Integer.MAX_VALUE / 2;

  /**
   * A registered endpoint. {@code path} has Vert.x's syntax, such as {@code /v1/instructions/:id}.
   */
  public record Endpoint(
      HttpMethod method, String path, List<String> queryParameters, Set<AccessRole> allowedRoles) {
    static Endpoint parseTemplate(
        HttpMethod method, String template, Set<AccessRole> allowedRoles) {
      List<String> parts = List.of(template.split("[?&]", -1));
      return new Endpoint(method, parts.getFirst(), parts.subList(1, parts.size()), allowedRoles);
    }
  }

  /** Identifies the sender of a request, or throws {@link ApiException}. */
  @FunctionalInterface
  public interface Authenticator {
    Identity authenticateCaller(RoutingContext routing, Endpoint endpoint);
  }

  private final Router router;
  private final Authenticator authenticator;
  private final List<Endpoint> endpoints = new ArrayList<>();

  public ApiRouter(Vertx vertx, Authenticator authenticator) {
    this.router = Router.router(vertx);
    this.authenticator = authenticator;
    router.errorHandler(
        400,
        routing ->
            sendProblem(
                routing, ApiException.createInvalid("the request line or a header is malformed")));
    router.errorHandler(404, ApiRouter::refuseUnmatchedRequest);
    router.route().last().handler(ApiRouter::refuseUnmatchedRequest);
  }

  /**
   * Adds a GET endpoint, which also answers HEAD. The handler runs on the HTTP thread and may throw
   * {@link ApiException}.
   */
  public void addGet(String path, Set<AccessRole> allowedRoles, Consumer<ApiRequest> handler) {
    addEndpoint(Endpoint.parseTemplate(HttpMethod.GET, path, allowedRoles), 0, handler);
  }

  public void addPost(
      String path, Set<AccessRole> allowedRoles, int maxBodyBytes, Consumer<ApiRequest> handler) {
    addEndpoint(Endpoint.parseTemplate(HttpMethod.POST, path, allowedRoles), maxBodyBytes, handler);
  }

  /** Adds a route that needs no identity. Its body is never read. */
  public void addAnonymous(HttpMethod method, String path, Consumer<RoutingContext> handler) {
    createRoute(method, path)
        .handler(handler::accept)
        .failureHandler(routing -> sendProblem(routing, describeFailure(routing, 0)));
  }

  public List<Endpoint> getEndpoints() {
    return List.copyOf(endpoints);
  }

  public Router getRouter() {
    return router;
  }

  private void addEndpoint(Endpoint endpoint, int maxBodyBytes, Consumer<ApiRequest> handler) {
    endpoints.add(endpoint);
    PlatformHandler authorization =
        routing -> {
          routing.put(CALLER_KEY, authorizeCaller(routing, endpoint));
          // curl labels a body as a form by default. Without the header, Vert.x does not decode it
          // as one.
          routing.request().headers().remove("content-type");
          routing.next();
        };
    createRoute(endpoint.method(), endpoint.path())
        .handler(authorization)
        .handler(BodyHandler.create(false).setBodyLimit(maxBodyBytes))
        .handler(
            routing -> {
              checkQueryParameters(routing, endpoint);
              handler.accept(new ApiRequest(routing, routing.get(CALLER_KEY)));
            })
        .failureHandler(routing -> sendProblem(routing, describeFailure(routing, maxBodyBytes)));
  }

  /** Adds a route, and a later one that records its methods for requests that no route takes. */
  private Route createRoute(HttpMethod method, String path) {
    List<HttpMethod> methods =
        method.equals(HttpMethod.GET) ? List.of(method, HttpMethod.HEAD) : List.of(method);
    Route route = router.route(path);
    methods.forEach(route::method);
    router
        .route(path)
        .order(UNMATCHED_ORDER + router.getRoutes().size())
        .handler(
            routing -> {
              methods.forEach(allowed -> routing.response().headers().add("allow", allowed.name()));
              routing.next();
            });
    return route;
  }

  private static void refuseUnmatchedRequest(RoutingContext routing) {
    String path = routing.request().path();
    String allowedMethods =
        String.join(", ", new TreeSet<>(routing.response().headers().getAll("allow")));
    if (allowedMethods.isEmpty()) {
      sendProblem(routing, new ApiException(404, "not_found", "there is no endpoint " + path));
      return;
    }
    routing.response().putHeader("allow", allowedMethods);
    sendProblem(
        routing,
        new ApiException(405, "invalid", path + " does not accept " + routing.request().method()));
  }

  private static void checkQueryParameters(RoutingContext routing, Endpoint endpoint) {
    if (routing.request().query() == null) {
      return;
    }
    for (String name : routing.queryParams().names()) {
      if (!endpoint.queryParameters().contains(name)) {
        throw ApiException.createInvalid(
            "unknown query parameter '"
                + Fields.abbreviateText(name)
                + "'; the parameters are "
                + endpoint.queryParameters());
      }
      if (routing.queryParam(name).size() > 1) {
        throw ApiException.createInvalid("the query parameter " + name + " is repeated");
      }
    }
  }

  private Identity authorizeCaller(RoutingContext routing, Endpoint endpoint) {
    Identity caller = authenticator.authenticateCaller(routing, endpoint);
    if (!endpoint.allowedRoles().contains(caller.role())) {
      throw new ApiException(
          403,
          "forbidden",
          endpoint.method()
              + " "
              + endpoint.path()
              + " needs a role in "
              + endpoint.allowedRoles().stream().sorted().map(AccessRole::getLabel).toList()
              + ", but the caller is "
              + caller);
    }
    return caller;
  }

  private static ApiException describeFailure(RoutingContext routing, int maxBodyBytes) {
    if (routing.failure() instanceof ApiException problem) {
      return problem;
    }
    if (routing.statusCode() == 413) {
      return new ApiException(
          413, "invalid", "the body exceeds the limit of " + maxBodyBytes + " bytes");
    }
    if (routing.failure() instanceof IllegalArgumentException invalid) {
      return ApiException.createInvalid(String.valueOf(invalid.getMessage()));
    }
    if (routing.statusCode() < 500) {
      return ApiException.createInvalid("the request is malformed or incomplete");
    }
    LOGGER.error(
        "{} {} failed", routing.request().method(), routing.request().path(), routing.failure());
    return new ApiException(500, "internal_error", "the api node failed; its log has the cause");
  }

  private static void sendProblem(RoutingContext routing, ApiException problem) {
    if (problem.getStatus() == 503
        && routing.request().method().equals(HttpMethod.GET)
        && EventStream.isResumption(routing)) {
      EventStream.requestRetry(routing);
      return;
    }
    ApiRequest.writeJson(routing, problem.getStatus(), problem.toProblem());
  }
}
