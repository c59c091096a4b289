package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.client.operator.ApiResponse;
import com.rubicell.protocol.NodeId;
import com.rubicell.security.AccessRole;
import com.rubicell.security.Credentials;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Cookie;

/** Uses the console of a real cluster through headless Chromium. */
@SuppressWarnings("NullAway.Init")
final class ConsoleTest {
  @TempDir static Path directory;
  private static Browser browser;
  private static SettlingCluster fixture;

  @BeforeAll
  static void startBrowserAndCluster() throws Exception {
    browser = new Browser(directory);
    fixture = new SettlingCluster(directory);
    fixture.startFleet(
        """
        first,north,5000,5000,13500,9000,0
        second,north,5000,5000,13500,9000,0
        third,south,5000,5000,13500,9000,0
        """);
  }

  @AfterAll
  static void stopBrowserAndCluster() throws Exception {
    for (AutoCloseable resource : Arrays.asList(fixture, browser)) {
      if (resource != null) {
        resource.close();
      }
    }
  }

  @Test
  void showsLivePowerAndCeasesOnlyAfterConfirmation() throws Exception {
    browser.logIn(fixture.cluster, "operator");
    fixture.dispatchInstruction();
    browser.waitForText("#metrics", "Available batteries\\s+3\\s");
    assertEquals(200, submitInstruction("evening-peak", 6000));
    assertEquals(422, submitInstruction("too-large", 900_000));
    browser.waitForText(
        "#metrics",
        "Instructed\\s+6 kW[\\s\\S]*Metered\\s+(5.9.|6|6.0.) kW[\\s\\S]*p99\\s+. \\d+ ms");
    browser.waitForText("#regions", "north\\s+6 kW\\s+(5.9.|6|6.0.) kW\\s");
    browser.waitForText("#instructions", "evening-peak north 6 kW 0 W active\\s+100% confirmed");
    browser.waitForText("#instructions", "too-large north\\s+insufficient capacity");
    browser.saveScreenshot("control-room");
    browser.clickElement(By.id("pause-list"));

    browser.clickText("control-room", "Cease fleet");
    browser.clickDialogButton("Cancel");
    assertEquals(6000, fetchInstructedWatts());
    browser.clickText("regions", "north");
    browser.clickText("control-room", "Cease north");
    browser.saveScreenshot("cease");
    browser.submitCease();
    browser.waitForText("dialog .success", "Accepted as journal entry \\d+. 2 of 2 batteries");
    assertEquals(0, fetchInstructedWatts());
    browser.waitForText("#metrics", "Metered\\s+0 W");
    browser.waitForText("#instructions tbody", "^\\S+ too-large");

    browser.clickDialogButton("Close");
    browser.clickElement(By.id("pause-list"));
    for (int i = 0; i < 100; i++) {
      assertEquals(200, submitInstruction("idle-" + i, 0));
    }
    browser.waitForText("#instructions", "idle-99");
    browser.clickElement(By.id("refusals-only"));
    browser.waitForText("#instructions", "too-large");
    browser.clickText("regions", "south");
    browser.waitForText("#instructions", "No rows");
    browser.findElement("#instruction-search").sendKeys("evening-peak\n");
    browser.waitForText("#instructions", "evening-peak north.* superseded[\\s\\S]*ended by cease-");
    assertEquals(List.of(), browser.drainErrors());
  }

  @Test
  void showsSilenceAndAnUndeliveredCeaseWithoutAGateway() throws Exception {
    browser.logIn(fixture.cluster, "operator");
    browser.waitForText("#metrics", "Available batteries\\s+3\\s");
    submitAcceptedInstruction("stop-north", "north", "\"cease\": true");
    submitAcceptedInstruction("charge", "south", "\"power_w\": -4000, \"duration_s\": 600");
    browser.waitForText("#metrics", "Metered\\s+-(3.9.|4|4.0.) kW.*\\n.*3 of 3 reporting");
    NodeId gateway = NodeId.parse("gateway-0");
    fixture.cluster.pauseNode(gateway);
    try {
      browser.waitForText("#nodes", "gateway\\s+0 unreachable");
      browser.waitForText("#metrics", "Unavailable batteries\\s+3\\s+3 silent");
      browser.waitForText(
          "#metrics", "Metered\\s+No readings[\\s\\S]*Export headroom\\s+0 W\\s+0 W import");
      browser.waitForText("#alarms", "No battery in the fleet is reporting");
      browser.waitForText("#power-chart", "Metered:?\\s*–");
      browser.waitForText("#regions tbody", "^south -4 kW no readings\\s+4 kW 0 W 0 W");
      browser.waitForText(
          "#region-warnings", "Shortfall\\s+south\\s+Over 10% unavailable\\s+north\\s+south");
      browser.clickText("regions", "south");
      browser.clickText("control-room", "Cease south");
      browser.submitCease();
      browser.waitForText("dialog .error", "Accepted.* 0 of 1 batteries have confirmed the stop");
      browser.waitForText("#notices", "cease-\\S+ ended without reaching any battery");
      browser.waitForText("#instructions", "cease-\\S+ south.* never sent");
      browser.saveScreenshot("no-gateway");
    } finally {
      fixture.cluster.resumeNode(gateway);
    }
    browser.waitForText("#alarms", "^$");
  }

  @Test
  void keepsTheResultsOfTwoCeasesApart() throws Exception {
    browser.logIn(fixture.cluster, "operator");
    browser.waitForText("#metrics", "Available batteries\\s+3\\s");
    submitAcceptedInstruction("north-export", "north", "\"power_w\": 1000, \"duration_s\": 600");
    submitAcceptedInstruction("south-export", "south", "\"power_w\": 2000, \"duration_s\": 600");
    browser.clickText("regions", "north");
    NodeId api = NodeId.parse("api-0");
    fixture.cluster.pauseNode(api);
    try {
      browser.clickText("control-room", "Cease north");
      browser.clickDialogButton("Cease now");
      browser.clickDialogButton("Close");
      browser.clickText("regions", "south");
      browser.clickText("control-room", "Cease south");
    } finally {
      fixture.cluster.resumeNode(api);
    }
    browser.waitForText("#cease-banners", "Cease region north: (Accepted|Refused|Not confirmed)");
    browser.waitForText("dialog h1", "Cease region south");
    browser.waitForText("dialog [role=status]", "^$");
    if (!browser.findElement("#cease-banners").getText().contains("Accepted")) {
      // The cease expires if the clicks during the pause take over 5 s.
      submitAcceptedInstruction("north-cease", "north", "\"cease\": true");
    }
    browser.waitForText("#metrics", "Instructed\\s+2 kW");
    browser.saveScreenshot("two-ceases");
    browser.submitCease();
    browser.waitForText("dialog .success", "1 of 1 batteries");
    browser.waitForText("#metrics", "Instructed\\s+0 W");
  }

  @Test
  void ceasesWhileTheApiNodesClockIsWrong() throws Exception {
    browser.logIn(fixture.cluster, "operator");
    NodeId api = NodeId.parse("api-0");
    fixture.cluster.offsetWallClock(api, 10_000);
    try {
      browser.waitUntil(
          "the api node has sampled journal time",
          () ->
              Objects.equals(
                  true,
                  browser.driver.executeScript(
                      "return import('/api.js').then(api => api.fetchJson('/overview')).then(o => o.now_ms - o.journal_time_ms > 9000)")));
      browser.driver.navigate().refresh();
      browser.waitForText("#sample-time", "Updated");
      browser.clickText("control-room", "Cease fleet");
      browser.submitCease();
    } finally {
      fixture.cluster.healNode(api);
    }
  }

  @Test
  void findsTheRestrictionsOfABattery() throws Exception {
    String end = "--end=" + Instant.now().plusSeconds(400_000);
    String start = "--start=" + Instant.now().plusSeconds(300_000);
    for (String batteryId : List.of("first", "third")) {
      TestCluster.runCommand(
              fixture.cluster,
              "restriction",
              "add",
              "--id=away-" + batteryId,
              "--battery=" + batteryId,
              start,
              end,
              "--max-export-w=0",
              "--max-import-w=0")
          .requireSuccess();
    }
    browser.logIn(fixture.cluster, "viewer");
    browser.waitForText("#restrictions", "(?s)away-first first opted out.*away-third");
    browser.findElement("#restriction-search").sendKeys("third\n");
    browser.waitForText("#restriction-summary", "1 scheduled or in force for third");
    assertFalse(browser.findElement("#restrictions").getText().contains("away-first"));
    browser.openRoute("control-room?restricted=away-first");
    browser.waitForText("#restriction-summary", "1 scheduled or in force for away-first");
  }

  @Test
  void showsBookingsWithTheirRisksAndChanges() throws Exception {
    browser.logIn(fixture.cluster, "operator");
    browser.waitForText("#metrics", "Available batteries\\s+3\\s");
    submitAcceptedInstruction("stop-south", "south", "\"cease\": true");
    String booking =
        "\"duration_s\": %d, \"power_w\": %d, \"start_at\": \""
            + Instant.now().plusSeconds(14_400)
            + "\"";
    submitAcceptedInstruction("evening", "south", booking.formatted(7200, 2500));
    try {
      browser.waitForText("#schedule", "evening south.* 2.5 kW none");
      browser.waitForText("#instructions", "evening south.* scheduled starts \\d");
      submitAcceptedInstruction("amendment", "south", booking.formatted(60, 2000));
      browser.waitForText("#notices", "amendment displaced the booking evening in south");
      submitAcceptedInstruction("stress", "south", "\"power_w\": 3000, \"duration_s\": 7200");
      browser.waitForText("#schedule tbody", "^evening south.* lacks [\\d.]+ kWh");
      browser.waitForText("#alarms", "lack the energy for evening");
      browser.waitForText("#notices", "stress left the booking evening short of");
      browser.waitForText("#instructions", "puts at risk evening");
      browser.saveScreenshot("bookings");
      browser.assertFitsSmallViewports("bookings", "#schedule");
      postInstruction(
              "{\"instruction_id\": \"undo\", \"issued_at\": \"%s\", \"cancel\": \"evening\"}"
                  .formatted(Instant.now()))
          .requireSuccess();
      browser.waitForText(
          "#instructions",
          "cancels evening[\\s\\S]*evening south.* cancelled never in force · ended by undo");
      browser.waitForText("#schedule tbody", "^amendment.*$");
      browser.waitForText("#alarms", "^$");
    } finally {
      submitAcceptedInstruction("end-bookings", "south", "\"cease\": true");
    }
  }

  @Test
  void keepsTheRegionThroughReloadHistoryAndARestartOfTheApiNode() throws Exception {
    browser.logIn(fixture.cluster, "operator");
    browser.clickText("regions", "north");
    browser.clickText("regions", "south");
    browser.driver.navigate().refresh();
    browser.waitForText("#cease", "Cease south");
    browser.driver.navigate().back();
    browser.waitForText("#cease", "Cease north");
    browser.waitForText("#metrics", "of 2 · 0 excluded");

    NodeId api = NodeId.parse("api-0");
    fixture.cluster.killNode(api);
    try {
      browser.waitForText("#alarms", "out of date: the api node cannot be reached");
    } finally {
      fixture.cluster.startNode(api);
      fixture.cluster.waitUntilReady(Duration.ofMinutes(2));
    }
    browser.waitForText("#login", "Not logged in");
    browser.logIn(fixture.cluster, "operator");
    browser.waitForText("#cease", "Cease north");
    browser.waitForText("#metrics", "of 2 · 0 excluded");
  }

  @Test
  void warnsWithoutAMajorityAndRetriesACease() throws Exception {
    browser.logIn(fixture.cluster, "operator");
    browser.waitForText("#nodes", "dispatch[^/]*leader[^/]*5/5");
    NodeId slowNode = NodeId.parse("settler-1");
    fixture.cluster.delayNode(slowNode, 70);
    try {
      browser.waitForText("#link-warnings", "settler-1 on 127.0.0.1 is slow");
      browser.saveScreenshot("slow-host");
    } finally {
      fixture.cluster.healNode(slowNode);
    }
    List<NodeId> majority = fixture.cluster.getSettings().getDispatchReplicas().subList(0, 3);
    try {
      for (NodeId node : majority) {
        fixture.cluster.pauseNode(node);
      }
      browser.waitForText("#alarms", "No quorum");
      browser.waitForText("#instructions", "Not known without a quorum");
      browser.waitForText("#nodes", "0 unreachable\\s+1 unreachable\\s+2 unreachable");
      browser.waitForText("#metrics", "Instructed\\s+–");
      browser.setViewport(1280, 720);
      browser.driver.executeScript("scrollTo(0, document.body.scrollHeight)");
      assertEquals(
          0L,
          browser.driver.executeScript(
              "return arguments[0].getBoundingClientRect().top", browser.findElement("#alarms")));
      assertEquals(
          "cease",
          browser.driver.executeScript(
              "const box = arguments[0].getBoundingClientRect(); return document.elementFromPoint(box.x + 9, box.y + 9)?.id",
              browser.findElement("#cease")));
      browser.saveScreenshot("no-quorum");
      browser.resetViewport();
      assertEquals(
          "503 no_quorum",
          postWithHeader("/cease", createInstruction("without-quorum", "\"cease\": true")));
      browser.clickText("control-room", "Cease fleet");
      browser.clickDialogButton("Cease now");
      browser.waitForText("dialog [role=status]", "Not confirmed");
      browser.saveScreenshot("cease-not-confirmed");
      // An instruction expires 5 s after it was issued.
      Thread.sleep(Duration.ofSeconds(6));
    } finally {
      for (NodeId node : majority) {
        fixture.cluster.resumeNode(node);
      }
      fixture.cluster.waitUntilReady(Duration.ofMinutes(1));
    }
    browser.waitForText("#quorum", "Leader elected");
    browser.waitForText("#alarms", "^$");
    browser.clickDialogButton("Retry");
    browser.waitForText("dialog [role=status]", "Accepted as journal entry");
  }

  @Test
  void marksFiguresAsOutOfDateWhileTheApiNodeIsPaused() throws Exception {
    browser.logIn(fixture.cluster, "viewer");
    NodeId api = NodeId.parse("api-0");
    fixture.cluster.pauseNode(api);
    try {
      browser.waitForText("#alarms", "does not answer");
    } finally {
      fixture.cluster.resumeNode(api);
    }
    browser.waitForText("#alarms", "^$");
  }

  @Test
  void acceptsALinkOnceAndEndsTheSessionAtLogout() throws Exception {
    String link =
        TestCluster.runCommand(fixture.cluster, "console", "--role=viewer")
            .requireSuccess()
            .strip();
    browser.openLoginLink("viewer", link);
    assertEquals(
        link.substring(0, link.indexOf('#')) + "#control-room", browser.driver.getCurrentUrl());
    Cookie cookie = browser.driver.manage().getCookies().iterator().next();
    assertTrue(cookie.isHttpOnly() && cookie.isSecure(), cookie::toString);
    assertEquals("Strict", cookie.getSameSite());

    browser.clickText("navigation", "Log out");
    browser.waitForText("#login", "session is missing");
    browser
        .driver
        .manage()
        .addCookie(new Cookie.Builder(cookie.getName(), cookie.getValue()).isSecure(true).build());
    for (String path : List.of("/overview", "/day", "/v1/statements", "/explanations/1/0")) {
      assertEquals("403 login_required", browser.fetchProblem(path, Map.of()), path);
    }
    browser.driver.get(link);
    browser.waitForText("#login", "link is unknown, used or expired");
  }

  @Test
  void endsTheSessionOfARevokedCertificate() throws Exception {
    browser.logIn(fixture.cluster, "auditor");
    Path credentials = fixture.cluster.getDirectory().getCredentialsDirectory(AccessRole.AUDITOR);
    TestCluster.runCommand(
            fixture.cluster,
            "certificate",
            "revoke",
            credentials.resolve(Credentials.CERTIFICATE_FILE))
        .requireSuccess();
    browser.waitForText("#login", "revoked");
  }

  @Test
  void submitsOnlyAnOperatorsCeaseWithTheCsrfHeader() throws Exception {
    String cease = createInstruction("refused", "\"cease\": true");
    browser.logIn(fixture.cluster, "administrator");
    assertFalse(browser.findElement("#cease").isDisplayed());
    assertEquals("403 forbidden", postWithHeader("/cease", cease));

    browser.logIn(fixture.cluster, "operator");
    assertEquals(
        "403 forbidden", browser.fetchProblem("/cease", Map.of("method", "POST", "body", cease)));
    String export = createInstruction("refused", "\"power_w\": 1, \"duration_s\": 1");
    assertEquals("400 invalid", postWithHeader("/cease", export));
    assertEquals("404 not_found", postWithHeader("/v1/instructions", export));
    assertEquals("404 not_found", postWithHeader("/v1/console-links", ""));
    assertEquals(404, fixture.apiClient.get("/v1/instructions/refused").status());
  }

  @Test
  void forbidsParsingTextAsHtml() throws Exception {
    browser.logIn(fixture.cluster, "viewer");
    assertEquals(
        "TypeError",
        browser.driver.executeScript(
            "try { document.body.innerHTML = '<b>text</b>'; } catch (error) { return error.name; }"));
  }

  private static String postWithHeader(String path, String body) {
    return browser.fetchProblem(
        path, Map.of("method", "POST", "body", body, "headers", Map.of("x-rubicell-console", "1")));
  }

  private static long fetchInstructedWatts() throws Exception {
    return fixture.apiClient.getJson("/v1/regions").requiredAt("/regions/0/instructed_w").asLong();
  }

  private static int submitInstruction(String instructionId, int watts) throws Exception {
    String body = createInstruction(instructionId, "\"duration_s\": 600, \"power_w\": " + watts);
    return postInstruction(body).status();
  }

  private static void submitAcceptedInstruction(
      String instructionId, String regionId, String members) throws Exception {
    postInstruction(createInstruction(instructionId, regionId, members)).requireSuccess();
  }

  private static ApiResponse postInstruction(String body) throws Exception {
    return fixture.apiClient.send(
        "POST", "/v1/instructions", "", body.getBytes(StandardCharsets.UTF_8));
  }

  private static String createInstruction(String instructionId, String members) {
    return createInstruction(instructionId, "north", members);
  }

  private static String createInstruction(String instructionId, String regionId, String members) {
    return """
        {"instruction_id": "%s", "issued_at": "%s", "regions": ["%s"], "price_per_mwh": 4000, %s}"""
        .formatted(instructionId, Instant.now(), regionId, members);
  }
}
