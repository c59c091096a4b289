package com.rubicell.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ceases a region without homes, in which some inverters have always exported a fixed power. */
final class ConsoleStuckInverterTest {

  @Test
  void warnsAfterACeaseWhileStuckInvertersExport(@TempDir Path directory) throws Exception {
    try (var browser = new Browser(directory);
        var fixture = new SettlingCluster(directory)) {
      fixture.startFleet(
          IntStream.range(0, 50)
              .mapToObj(number -> "home-%d,north,1,7000,13500,9000,0\n".formatted(number))
              .collect(Collectors.joining()),
          "--battery-model=field",
          "--battery-parameters=stuck_percent=20");
      browser.logIn(fixture.cluster, "operator");
      browser.waitForText("#metrics", "Available batteries\\s+50\\s");
      browser.openRoute("control-room?region=north");
      String body =
          """
          {"instruction_id": "level", "issued_at": "%s", "regions": ["north"],
           "price_per_mwh": 100, "power_w": 280000, "duration_s": 600}"""
              .formatted(Instant.now());
      assertEquals(
          200,
          fixture.apiClient.send("POST", "/v1/instructions", "", body.getBytes(UTF_8)).status());
      // A battery becomes not_delivering only after 49 s.
      Thread.sleep(Duration.ofSeconds(25));

      browser.clickText("control-room", "Cease north");
      browser.submitCease();
      // By then the other inverters have stopped, and every lease has ended.
      Thread.sleep(Duration.ofSeconds(30));

      browser.waitForText("dialog .warning", "confirmed the stop.* kW is still metered in north");
      JsonNode region = fixture.apiClient.getJson("/v1/regions").requiredAt("/regions/0");
      assertTrue(
          2 * region.required("unresponsive_w").asLong() > region.required("metered_w").asLong(),
          region::toString);
    }
  }
}
