package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.rubicell.model.csv.FleetRow;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.protocol.NodeId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.temporal.TemporalAdjusters;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/**
 * Reads whole days of 30-minute periods, which a cluster settles after an outage over a weekend.
 */
final class ConsoleCalendarTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void showsPastDaysAcrossAClockChange(@TempDir Path directory) throws Exception {
    LocalDate sunday =
        LocalDate.now(ZoneOffset.UTC)
            .plusDays(3)
            .datesUntil(LocalDate.MAX)
            .filter(date -> date.getMonth() == Month.OCTOBER && date.equals(findLastSunday(date)))
            .findFirst()
            .orElseThrow();
    try (var browser = new Browser(directory);
        LocalCluster cluster =
            TestCluster.createCluster(
                directory,
                document ->
                    document
                        .withObjectProperty("cluster")
                        .put("period_s", 1800)
                        .put(
                            "settlement_start",
                            sunday.minusDays(2).atTime(22, 0).toEpochSecond(ZoneOffset.UTC)))) {
      startCluster(cluster, sunday.minusDays(2).atTime(22, 10));
      TestCluster.enrolFleet(
          cluster,
          List.of(new FleetRow("silent", "north", 5_000, 5_000, 13_500, 0, 0, Optional.empty())));
      cluster.getNodes().forEach(cluster::killNode);
      startCluster(cluster, sunday.plusDays(1).atTime(0, 40));

      browser.logIn(cluster, "viewer");
      browser.clickText("navigation", "Settlement");
      browser.waitForText("#periods", "^00:00\\s+£0.00.*\\n.*\\n00:30\\s+In progress");
      browser.clickText("settlement", "Earlier");
      browser.waitForText(
          "#day-metrics",
          "Published periods\\s+50\\s+of 50 .*\\s+Incomplete periods\\s+50\\s+0% of 90,000");
      browser.waitForText("#periods", "01:30 BST.*\\n.*\\n.*\\n01:00 GMT");

      browser.setViewport(1280, 720);
      String cell = "[title='" + sunday + ", period 5']";
      browser.findElement(cell).sendKeys("\n");
      browser.waitForText(
          "#statement", "Period 5 · " + sunday + " 01:00:00 GMT[\\s\\S]*Net amount");
      assertEquals(browser.findElement(cell), browser.driver.switchTo().activeElement());
      assertEquals(0L, browser.driver.executeScript("return scrollY"));
      browser.saveScreenshot("clock-change");
      browser.findElement(cell).sendKeys(Keys.TAB);
      assertEquals("Revision", browser.driver.switchTo().activeElement().getAccessibleName());

      browser.clickText("settlement", "Earlier");
      browser.waitForText("#day-metrics", "Published periods\\s+48\\s+of 48 ");
      assertFalse(browser.findElement("#statement").isDisplayed());
      long sundayPeriod = sunday.atTime(12, 0).toEpochSecond(ZoneOffset.UTC) / 1800;
      browser.openRoute("settlement?period=" + sundayPeriod);
      browser.waitForText("#statement", "Period 27 · " + sunday + "[\\s\\S]*Net amount");
      assertEquals(
          true,
          browser.driver.executeScript(
              "return arguments[0].getBoundingClientRect().bottom < innerHeight",
              browser.findElement("#statement h1")));
      browser.openRoute("settlement?date=" + findLastSunday(sunday.withMonth(3)));
      browser.waitForText("#period-range", "1–46 of 46");
      browser.waitForText("#periods", "00:30 GMT\\s+No statement\\s+02:00 BST");
    }
  }

  private static LocalDate findLastSunday(LocalDate date) {
    return date.with(TemporalAdjusters.lastInMonth(DayOfWeek.SUNDAY));
  }

  private static void startCluster(LocalCluster cluster, LocalDateTime utcTime) throws Exception {
    long offsetMillis =
        utcTime.toInstant(ZoneOffset.UTC).toEpochMilli() - System.currentTimeMillis();
    for (NodeId node : cluster.getNodes()) {
      Files.write(
          cluster.getDirectory().getNodeDirectory(node).resolve("jvm.options"),
          List.of("-Drubicell.initialClockOffsetMillis=" + offsetMillis),
          StandardOpenOption.APPEND);
    }
    cluster.start();
    cluster.waitUntilReady(TIMEOUT);
  }
}
