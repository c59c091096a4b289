package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.node.cluster.LocalCluster;
import com.rubicell.security.AccessRole;
import com.rubicell.testkit.ExternalPrograms;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.openqa.selenium.By;
import org.openqa.selenium.ElementNotInteractableException;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium that can reach only the loopback address. */
final class Browser implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  final ChromeDriver driver;

  /** Skips the calling test if Chromium or its driver is not on the PATH. */
  Browser(Path downloadDirectory) {
    var options = new ChromeOptions();
    options
        .setBinary(requireProgram("chromium"))
        .addArguments(
            "--headless",
            "--no-sandbox",
            "--disable-dev-shm-usage",
            "--no-proxy-server",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--window-size=1440,1500")
        .setExperimentalOption(
            "prefs", Map.of("download.default_directory", downloadDirectory.toString()))
        .setAcceptInsecureCerts(true);
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(requireProgram("chromedriver"))
                .build(),
            options);
  }

  void logIn(LocalCluster cluster, String role) throws Exception {
    try (ApiClient client =
        cluster.getDirectory().createApiClient(AccessRole.valueOf(role.toUpperCase(Locale.ROOT)))) {
      openLoginLink(
          role,
          client
              .send("POST", "/v1/console-links", "", new byte[0])
              .requireSuccess()
              .parseJson()
              .get("login_url")
              .asText());
    }
  }

  void openLoginLink(String role, String link) throws Exception {
    driver.get("about:blank");
    drainErrors();
    driver.get(link);
    waitForText("#identity", role + ":");
  }

  /** Returns the status and reason of the answer to a request from the page. */
  String fetchProblem(String path, Map<String, ?> options) {
    return String.valueOf(
        driver.executeScript(
            """
            const [path, options] = arguments;
            const headers = {'x-rubicell-key': localStorage['x-rubicell-key'], ...options.headers};
            const response = await fetch(path, {...options, headers});
            return `${response.status} ${(await response.json()).reason}`;
            """,
            path,
            options));
  }

  void openRoute(String fragment) {
    driver.executeScript("location.hash = arguments[0]", fragment);
  }

  void clickDialogButton(String text) throws InterruptedException {
    clickElement(By.xpath("//dialog//button[.='" + text + "']"));
  }

  /** Confirms the open cease dialog, and retries for as long as the outcome is not known. */
  void submitCease() throws InterruptedException {
    clickDialogButton("Cease now");
    waitUntil(
        "the cease is accepted",
        () -> {
          String status = findElement("dialog [role=status]").getText();
          if (status.startsWith("Not confirmed")) {
            findElement("dialog button.danger").click();
          }
          return status.startsWith("Accepted");
        });
  }

  void setViewport(int widthPixels, int heightPixels) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of(
            "width", widthPixels, "height", heightPixels, "deviceScaleFactor", 1, "mobile", false));
  }

  void resetViewport() {
    driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
  }

  /** Asserts at the sizes of a laptop and a phone that nothing needs horizontal scrolling. */
  void assertFitsSmallViewports(String screenshotName, String focusSelector) throws IOException {
    try {
      for (int widthPixels : List.of(1280, 390)) {
        setViewport(widthPixels, 720);
        driver.executeScript("arguments[0].scrollIntoView()", findElement(focusSelector));
        saveScreenshot(screenshotName + "-" + widthPixels);
        assertEquals(
            List.of(),
            driver.executeScript(
                """
                return [...document.querySelectorAll('td, a, button, input, select, .metric')]
                  .filter(e => e.getBoundingClientRect().right > document.documentElement.clientWidth)
                  .map(e => e.textContent);
                """),
            "beyond " + widthPixels + " px");
      }
    } finally {
      resetViewport();
    }
  }

  WebElement findElement(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  void waitForText(String selector, String expectedPattern) throws InterruptedException {
    waitUntil(
        selector + " matches " + expectedPattern,
        () -> Pattern.compile(expectedPattern).matcher(findElement(selector).getText()).find());
  }

  /** Clicks the first button or link within the element {@code id} that contains {@code text}. */
  void clickText(String id, String text) throws InterruptedException {
    clickElement(
        By.xpath(
            "//*[@id='%s']//*[self::button or self::a][contains(., '%s')]".formatted(id, text)));
  }

  void clickElement(By locator) throws InterruptedException {
    waitUntil(
        locator + " is clickable",
        () -> {
          WebElement element = driver.findElement(locator);
          boolean isEnabled = element.isEnabled();
          if (isEnabled) {
            element.click();
          }
          return isEnabled;
        });
  }

  /** Returns the script errors, policy violations and failed requests since the last call. */
  List<String> drainErrors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .toList();
  }

  void saveScreenshot(String name) throws IOException {
    Files.write(
        Files.createDirectories(Path.of("target", "screenshots")).resolve(name + ".png"),
        driver.getScreenshotAs(OutputType.BYTES));
  }

  void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      try {
        if (condition.getAsBoolean()) {
          return;
        }
      } catch (NoSuchElementException
          | StaleElementReferenceException
          | ElementNotInteractableException _) {
        // The page has not rendered the element yet, or has just replaced it.
      }
      Thread.sleep(200);
    }
    fail(
        "timed out waiting until "
            + description
            + "; errors: "
            + drainErrors()
            + "; page:\n"
            + findElement("body").getText());
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static File requireProgram(String name) {
    return ExternalPrograms.findProgram(name)
        .map(Path::toFile)
        .orElseGet(() -> abort(name + " is not on the PATH"));
  }
}
