package com.rubicell.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventsCommandTest {
  @ParameterizedTest
  @ValueSource(ints = {403, 200})
  void followsTheFeedThroughAnOutageUntilAnErrorOrARestore(int thirdStatus) throws IOException {
    List<Integer> statuses = List.of(200, 503, thirdStatus, 403);
    List<String> queries = new CopyOnWriteArrayList<>();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            queries.add(exchange.getRequestURI().getQuery());
            byte[] body =
                "{\"events\": [], \"next_after\": 9, \"epoch\": %d}"
                    .formatted(queries.size())
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(statuses.get(queries.size() - 1), body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    try {
      String[] arguments = {
        "dispatch",
        "events",
        "--api=http://localhost:" + server.getAddress().getPort(),
        "--after=5",
        "--follow"
      };
      assertEquals(1, Main.createCommandLine(arguments).execute(arguments));
      assertEquals(List.of("after=5", "after=9&wait_s=30", "after=9&wait_s=30"), queries);
    } finally {
      server.stop(0);
    }
  }
}
