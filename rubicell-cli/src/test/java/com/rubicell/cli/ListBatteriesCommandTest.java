package com.rubicell.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListBatteriesCommandTest {
  private static final byte[] PAGE =
      """
      {"batteries": [{"battery_id": "a", "availability": "offline", "excluded": true, "shard": 1}]}
      """
          .getBytes(UTF_8);

  @ParameterizedTest
  @CsvSource({
    "excluded=TRUE, 1",
    "excluded=false, 0",
    "availability=Offline, 1",
    "shard=01, 1",
    "battery_id=A, 0"
  })
  void matchesEverySpellingOfAValue(String filter, int expectedRowCount) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, PAGE.length);
            exchange.getResponseBody().write(PAGE);
          }
        });
    server.start();
    try {
      var output = new StringWriter();
      String[] arguments = {
        "fleet",
        "list",
        "--api=http://localhost:" + server.getAddress().getPort(),
        "--where=" + filter
      };
      assertEquals(
          0, Main.createCommandLine(arguments).setOut(new PrintWriter(output)).execute(arguments));
      assertEquals(expectedRowCount, output.toString().lines().count() - 1);
    } finally {
      server.stop(0);
    }
  }
}
