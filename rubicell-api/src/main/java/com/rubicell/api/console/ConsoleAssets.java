package com.rubicell.api.console;

import com.rubicell.api.ApiRequest;
import com.rubicell.api.ApiRouter;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.MimeMapping;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;

/** Serves the console's fixed files. They hold no cluster data, so they need no session. */
final class ConsoleAssets {
  private static final String UPLOT_DIRECTORY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
  private static final List<String> UPLOT_FILES = List.of("uPlot.iife.min.js", "uPlot.min.css");
  private static final List<String> CONSOLE_FILES =
      List.of(
          "console.css",
          "icon.svg",
          "api.js",
          "cease.js",
          "cease-progress.js",
          "event-history.js",
          "cluster.js",
          "control-room.js",
          "correction.js",
          "csv.js",
          "day-totals.js",
          "delivery.js",
          "dom.js",
          "drill-down.js",
          "format.js",
          "instructions.js",
          "main.js",
          "power-chart.js",
          "provisional.js",
          "regions.js",
          "restrictions.js",
          "route.js",
          "schedule.js",
          "settlement.js",
          "statement.js",
          "table.js");

  private ConsoleAssets() {}

  static void register(ApiRouter router) {
    addAsset(router, "/", "index.html");
    CONSOLE_FILES.forEach(name -> addAsset(router, "/" + name, name));
    UPLOT_FILES.forEach(name -> addAsset(router, "/" + name, UPLOT_DIRECTORY + name));
  }

  private static void addAsset(ApiRouter router, String path, String resourceName) {
    try (InputStream input = ConsoleAssets.class.getResourceAsStream(resourceName)) {
      byte[] content = Objects.requireNonNull(input, resourceName).readAllBytes();
      String contentType = MimeMapping.mimeTypeForFilename(resourceName) + "; charset=utf-8";
      router.addAnonymous(
          HttpMethod.GET,
          path,
          routing -> ApiRequest.writeBytes(routing, 200, contentType, content));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the resource " + resourceName, e);
    }
  }
}
