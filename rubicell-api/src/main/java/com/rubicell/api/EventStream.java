package com.rubicell.api;

import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * A response of server-sent events. It takes each event from its source only when the client can
 * receive it, so a slow client uses no memory.
 */
public final class EventStream {
  /** The client can then try a node that has events. */
  static final long MAX_SILENCE_MILLIS = 5_000;

  private static final String RETRY_FIELD = "retry: 500\n\n";

  private final RoutingContext routing;
  private final ApiRequest request;
  private final HttpServerResponse response;
  private final Supplier<Optional<Event>> source;
  private long timerId = -1;

  /** {@code json} has no line break. */
  public record Event(long id, String json) {}

  /** The open streams of one endpoint. */
  public static final class Group {
    private static final int MAX_STREAMS_PER_CALLER = 32;

    private final Set<EventStream> streams = ConcurrentHashMap.newKeySet();

    /**
     * Answers {@code request} with the events of {@code source}, which runs on the HTTP thread. An
     * {@link ApiException} from it ends the stream.
     */
    public void openStream(ApiRequest request, Supplier<Optional<Event>> source) {
      if (streams.stream()
              .filter(each -> each.request.getCaller().equals(request.getCaller()))
              .count()
          >= MAX_STREAMS_PER_CALLER) {
        throw new ApiException(
            429,
            "overloaded",
            request.getCaller() + " already has " + MAX_STREAMS_PER_CALLER + " streams");
      }
      var stream = new EventStream(request, source);
      streams.add(stream);
      request.getRouting().addEndHandler(_ -> streams.remove(stream));
      stream.start();
    }

    /** Makes each stream ask its source again. Thread-safe. */
    public void wakeStreams() {
      streams.forEach(stream -> stream.request.resume(stream::writeNextEvent));
    }
  }

  private EventStream(ApiRequest request, Supplier<Optional<Event>> source) {
    this.request = request;
    this.source = source;
    routing = request.getRouting();
    response = routing.response();
  }

  /** Returns whether a standard client is resuming its stream. Any error would stop it for good. */
  static boolean isResumption(RoutingContext routing) {
    return routing.request().headers().contains("last-event-id");
  }

  /** Answers with a stream that has no event, so that the client tries again. */
  static void requestRetry(RoutingContext routing) {
    putHeaders(routing.response());
    routing.response().end(RETRY_FIELD);
  }

  private static void putHeaders(HttpServerResponse response) {
    response
        .putHeader("content-type", "text/event-stream")
        .putHeader("cache-control", "no-store")
        .putHeader("x-accel-buffering", "no");
  }

  private void start() {
    putHeaders(response);
    if (ApiRequest.isHead(routing)) {
      response.end();
      return;
    }
    response.setChunked(true).drainHandler(_ -> writeNextEvent()).write(RETRY_FIELD);
    restartTimer();
    writeNextEvent();
  }

  private boolean isOpen() {
    return !response.ended() && !response.closed();
  }

  private void restartTimer() {
    routing.vertx().cancelTimer(timerId);
    timerId = routing.vertx().setTimer(MAX_SILENCE_MILLIS, _ -> endStream());
  }

  private void endStream() {
    if (isOpen()) {
      response.end();
    }
  }

  /** A backlog takes a task for each event, because the HTTP thread also carries instructions. */
  private void writeNextEvent() {
    try {
      if (isOpen() && !response.writeQueueFull()) {
        source
            .get()
            .ifPresent(
                event -> {
                  response.write("id: " + event.id() + "\ndata: " + event.json() + "\n\n");
                  restartTimer();
                  routing.vertx().setTimer(1, _ -> writeNextEvent());
                });
      }
    } catch (ApiException _) {
      endStream();
    }
  }
}
