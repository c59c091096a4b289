package com.rubicell.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.protocol.Environment;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Carries commands and queries from the HTTP thread to the dispatch leader, and answers the HTTP
 * request.
 */
public final class DispatchAccess {
  private final Environment environment;
  private final DispatchClient client;

  public DispatchAccess(Environment environment, DispatchClient client) {
    this.environment = environment;
    this.client = client;
  }

  /**
   * Answers {@code request} with what {@code formatter} makes of the reply. The formatter runs on
   * the HTTP thread and may throw.
   */
  <R extends DispatchReply> void sendQuery(
      ApiRequest request,
      DispatchRequest.Query query,
      Class<R> replyType,
      Function<R, JsonNode> formatter) {
    environment.execute(
        () ->
            client.sendQuery(
                query,
                replyType,
                reply ->
                    request.resume(
                        () ->
                            request.sendJson(
                                200,
                                formatter.apply(
                                    reply.orElseThrow(DispatchAccess::createNoQuorum))))));
  }

  /** Answers {@code request} with the result of {@code command}. */
  void sendCommand(ApiRequest request, DispatchRequest.Command command) {
    sendCommands(request, List.of(command).iterator());
  }

  /** Sends each command once the one before it has committed, and answers with the last result. */
  void sendCommands(ApiRequest request, Iterator<? extends DispatchRequest.Command> commands) {
    DispatchRequest.Command command = commands.next();
    environment.execute(
        () ->
            client.sendCommand(
                command,
                result ->
                    request.resume(
                        () -> {
                          JsonNode answer =
                              formatResult(result.orElseThrow(DispatchAccess::createNoQuorum));
                          if (commands.hasNext()) {
                            sendCommands(request, commands);
                          } else {
                            request.sendJson(200, answer);
                          }
                        })));
  }

  private static JsonNode formatResult(DispatchReply.CommandResult result) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    return switch (result) {
      case DispatchReply.Committed committed ->
          json.put("index", committed.index())
              .put("effective_period", committed.effectivePeriod().orElse(null))
              .removeNulls();
      case DispatchReply.Imported imported ->
          json.put("row_count", imported.rowCount())
              .put("enrolled_count", imported.enrolledCount())
              .put("changed_count", imported.changedCount())
              .put("moved_count", imported.movedCount());
      case DispatchReply.Rejected rejected ->
          throw new ApiException(
              422,
              "rejected",
              rejected.detail()
                  + rejected.batteryErrors().stream()
                      .map(error -> "\nbattery " + error.batteryId() + ": " + error.detail())
                      .collect(Collectors.joining()));
    };
  }

  private static ApiException createNoQuorum() {
    return new ApiException(
        503,
        "no_quorum",
        "no dispatch leader answered; a change may still commit, and the request may be repeated");
  }
}
