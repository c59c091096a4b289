package com.rubicell.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.MarketImport;
import com.rubicell.dispatch.request.RestrictionsAdded;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.protocol.Environment;
import com.rubicell.transport.ApiHeaders;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Carries commands and queries from the HTTP thread to the dispatch leader, and answers the HTTP
 * request.
 */
public final class DispatchAccess {
  private static final int MAX_LISTED_ERRORS = 100;

  /**
   * Three quarters of the client's limit, which also covers commands and the node's own queries.
   */
  private static final int MAX_OPEN_QUERY_COUNT = 768;

  /** Bounds the resends of a command that conflicting ones keep overtaking. */
  private static final int MAX_TICKET_COUNT = 100;

  /** The key of a request's ticket in its routing context. All its commands use that ticket. */
  private static final String TICKET_KEY = "ticket";

  /** Set in the routing context once a command of the request has run. */
  private static final String HAS_BEGUN_KEY = "has_begun";

  private static final Pattern VERSION_PATTERN = Pattern.compile("([0-9]{1,18})\\.([0-9]{1,18})");

  private final Environment environment;
  private final DispatchClient client;

  /** By caller. Used only on the node thread, as is {@link #openQueryCount}. */
  private final Map<String, Integer> openQueryCounts = new HashMap<>();

  private int openQueryCount;

  public DispatchAccess(Environment environment, DispatchClient client) {
    this.environment = environment;
    this.client = client;
  }

  /**
   * Answers {@code request} with what {@code formatter} makes of the reply. The formatter runs on
   * the HTTP thread and may throw.
   */
  public <R extends DispatchReply> void sendQuery(
      ApiRequest request,
      DispatchRequest.Query query,
      Class<R> replyType,
      Function<R, JsonNode> formatter) {
    fetchReply(request, query, replyType, reply -> request.sendJson(200, formatter.apply(reply)));
  }

  /**
   * Passes the reply to {@code consumer}, which runs on the HTTP thread, must answer {@code
   * request} and may throw.
   */
  public <R extends DispatchReply> void fetchReply(
      ApiRequest request, DispatchRequest.Query query, Class<R> replyType, Consumer<R> consumer) {
    environment.execute(() -> forwardQuery(request, query, Optional.empty(), replyType, consumer));
  }

  /** Answers with a new ticket, which the leader issues for any call whose ticket is invalid. */
  public void sendChangeVersion(ApiRequest request) {
    environment.execute(
        () ->
            forwardQuery(
                request,
                new DispatchRequest.ListRulesets(),
                Optional.of(DispatchReply.Ticket.NONE),
                DispatchReply.Ticket.class,
                ticket ->
                    request.sendJson(
                        200,
                        JsonNodeFactory.instance
                            .objectNode()
                            .put("version", ticket.term() + "." + ticket.number()))));
  }

  /**
   * A caller may hold no more open queries than remain free, so however many callers saturate the
   * node, another is admitted.
   */
  private <R extends DispatchReply> void forwardQuery(
      ApiRequest request,
      DispatchRequest.Query query,
      Optional<DispatchReply.Ticket> ticket,
      Class<R> replyType,
      Consumer<R> consumer) {
    String caller = request.getCaller().toString();
    int callerCount = openQueryCounts.getOrDefault(caller, 0);
    if (callerCount >= MAX_OPEN_QUERY_COUNT - openQueryCount) {
      request.sendProblem(
          new ApiException(
              429, "overloaded", caller + " already has " + callerCount + " queries in progress"));
      return;
    }
    openQueryCount++;
    openQueryCounts.put(caller, callerCount + 1);
    client.sendRequest(
        caller,
        query,
        request.findCertificate(),
        ticket,
        reply -> {
          openQueryCount--;
          openQueryCounts.computeIfPresent(caller, (_, count) -> count == 1 ? null : count - 1);
          if (reply.orElse(null) instanceof DispatchReply.Revoked) {
            request.sendProblem(ApiException.createRevoked(request.getCaller()));
          } else if (reply.isPresent()) {
            request.resume(() -> consumer.accept(replyType.cast(reply.get())));
          } else if (client.hasQuorum()) {
            request.sendProblem(
                new ApiException(
                    503, "overloaded", "the dispatch leader did not answer the query in time"));
          } else {
            request.sendProblem(createNoQuorum());
          }
        });
  }

  /** Answers {@code request} with the result of {@code command}. */
  public void sendCommand(ApiRequest request, DispatchRequest.Command command) {
    sendCommands(request, List.of(command).iterator());
  }

  /** Sends each command once the one before it has committed, and answers with the last result. */
  void sendCommands(ApiRequest request, Iterator<? extends DispatchRequest.Command> commands) {
    sendCommands(
        request,
        commands,
        JsonNodeFactory.instance.objectNode(),
        rejected ->
            request.sendProblem(
                createRejection(
                    rejected.detail()
                        + rejected.batteryErrors().stream()
                            .limit(MAX_LISTED_ERRORS)
                            .map(
                                error ->
                                    "\nbattery "
                                        + Fields.abbreviateText(error.batteryId())
                                        + ": "
                                        + error.detail())
                            .collect(Collectors.joining()))));
  }

  /**
   * As {@link #sendCommands(ApiRequest, Iterator)}, but adds the result to {@code json}, and leaves
   * the answer to a rejection to {@code rejectionHandler}.
   */
  public void sendCommands(
      ApiRequest request,
      Iterator<? extends DispatchRequest.Command> commands,
      ObjectNode json,
      Consumer<DispatchReply.Rejected> rejectionHandler) {
    DispatchRequest.Command command = commands.next();
    Consumer<DispatchReply.CommandResult> resultHandler =
        result -> {
          switch (result) {
            case DispatchReply.Rejected rejected -> rejectionHandler.accept(rejected);
            case DispatchReply.Committed _ when commands.hasNext() ->
                sendCommands(request, commands, json, rejectionHandler);
            case DispatchReply.Committed committed -> {
              json.put("index", committed.index())
                  .put("effective_period", committed.effectivePeriod().orElse(null))
                  .removeNulls();
              if (command instanceof DispatchRequest.ChangeBatteries) {
                sendWithWarnings(request, json);
              } else {
                request.sendJson(200, json);
              }
            }
            case MarketImport _, RestrictionsAdded _ ->
                throw new IllegalStateException("market values and restrictions need fetchResult");
            case DispatchReply.Imported imported -> {
              int keptCount = imported.rowCount() - imported.enrolledCount();
              if (keptCount > 0 && request.findParameter("enrolled_from").isPresent()) {
                json.withArrayProperty("warnings")
                    .add(
                        "enrolled_from applies only to new batteries, so "
                            + keptCount
                            + " of the "
                            + imported.rowCount()
                            + " keep their earlier value");
              }
              sendWithWarnings(
                  request,
                  json.put("row_count", imported.rowCount())
                      .put("enrolled_count", imported.enrolledCount())
                      .put("changed_count", imported.changedCount())
                      .put("moved_count", imported.movedCount()));
            }
          }
        };
    fetchResult(request, command, resultHandler);
  }

  /**
   * Answers with {@code json} and the leader's warnings. The change is committed, so it is answered
   * even if they are unavailable.
   */
  public void sendWithWarnings(ApiRequest request, ObjectNode json) {
    Consumer<Optional<DispatchReply.Warnings>> responder =
        reply ->
            request.resume(
                () -> {
                  reply
                      .map(DispatchReply.Warnings::messages)
                      .orElse(
                          List.of(
                              "the dispatch leader did not check the effect on bookings and prices in time"))
                      .forEach(message -> json.withArrayProperty("warnings").add(message));
                  request.sendJson(200, json);
                });
    environment.execute(
        () ->
            client.sendQuery(
                request.getCaller().toString(),
                new DispatchRequest.ListWarnings(),
                DispatchReply.Warnings.class,
                responder));
  }

  /** Passes the result of {@code command} to {@code resultHandler}, as {@link #fetchReply} does. */
  public void fetchResult(
      ApiRequest request,
      DispatchRequest.Command command,
      Consumer<DispatchReply.CommandResult> resultHandler) {
    forwardCommand(request, command, 0, resultHandler);
  }

  /**
   * Uses no new ticket for a caller that has stopped waiting, because it may have made later
   * changes through another node.
   */
  private void forwardCommand(
      ApiRequest request,
      DispatchRequest.Command command,
      int ticketCount,
      Consumer<DispatchReply.CommandResult> resultHandler) {
    // A fleet import's later parts may take a new ticket, because any later import voids them.
    boolean hasBegun = request.getRouting().get(HAS_BEGUN_KEY, false);
    boolean isStaging = hasBegun && command.isStaged();
    Optional<DispatchReply.Ticket> expectedVersion =
        isStaging ? Optional.empty() : parseVersion(request);
    DispatchReply.Ticket ticket =
        expectedVersion.orElse(request.getRouting().get(TICKET_KEY, DispatchReply.Ticket.NONE));
    Consumer<DispatchReply> replyHandler =
        reply -> {
          switch (reply) {
            case DispatchReply.Revoked _ -> throw ApiException.createRevoked(request.getCaller());
            case DispatchReply.Ticket _ when expectedVersion.isPresent() ->
                throw new ApiException(
                    412,
                    "version_conflict",
                    "a conflicting change or a change of leader followed "
                        + ApiHeaders.EXPECTED_VERSION
                        + " "
                        + ticket.term()
                        + "."
                        + ticket.number()
                        + (hasBegun ? ", after a part of this change was applied" : "")
                        + "; if the change is still needed, repeat it with a new version");
            case DispatchReply.Ticket _ when hasBegun && !isStaging ->
                throw new ApiException(
                    503,
                    "overloaded",
                    "a conflicting change or a change of leader interrupted this one;"
                        + " if it is still needed, repeat the request");
            case DispatchReply.Ticket _ when ticketCount == MAX_TICKET_COUNT ->
                throw new ApiException(
                    503,
                    "overloaded",
                    "conflicting changes overtook this one "
                        + ticketCount
                        + " times; repeat the request");
            case DispatchReply.Ticket newTicket -> {
              request.getRouting().put(TICKET_KEY, newTicket);
              request.confirmCallerWaits(
                  () -> forwardCommand(request, command, ticketCount + 1, resultHandler));
            }
            default -> {
              request.getRouting().put(TICKET_KEY, ticket).put(HAS_BEGUN_KEY, true);
              resultHandler.accept((DispatchReply.CommandResult) reply);
            }
          }
        };
    environment.execute(
        () ->
            client.sendRequest(
                "",
                command,
                request.findCertificate(),
                Optional.of(ticket),
                reply -> {
                  if (reply.isPresent()) {
                    request.resume(() -> replyHandler.accept(reply.get()));
                  } else {
                    ApiException problem =
                        client.hasQuorum() ? createOverloaded() : createNoQuorum();
                    request.resume(
                        () -> {
                          throw problem;
                        });
                  }
                }));
  }

  private static Optional<DispatchReply.Ticket> parseVersion(ApiRequest request) {
    String text = request.getRouting().request().getHeader(ApiHeaders.EXPECTED_VERSION);
    if (text == null) {
      return Optional.empty();
    }
    Matcher matcher = VERSION_PATTERN.matcher(text);
    if (!matcher.matches()) {
      throw ApiException.createInvalid(
          ApiHeaders.EXPECTED_VERSION
              + " must be a version from GET /v1/change-version, but was '"
              + Fields.abbreviateText(text)
              + "'");
    }
    return Optional.of(
        new DispatchReply.Ticket(
            Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2))));
  }

  public long getWallClockMillis() {
    return environment.getWallClockMillis();
  }

  public static ApiException createRejection(String detail) {
    return new ApiException(422, "rejected", detail);
  }

  private static ApiException createOverloaded() {
    return new ApiException(
        503,
        "overloaded",
        "the dispatch leader did not admit or answer the change in time; it may still commit, and the request may be repeated");
  }

  private static ApiException createNoQuorum() {
    return new ApiException(
        503,
        "no_quorum",
        "no dispatch leader answered; a change may still commit, and the request may be repeated");
  }
}
