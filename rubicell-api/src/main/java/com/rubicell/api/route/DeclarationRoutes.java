package com.rubicell.api.route;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.api.ApiException;
import com.rubicell.api.ApiRequest;
import com.rubicell.api.ApiRouter;
import com.rubicell.api.DispatchAccess;
import com.rubicell.dispatch.request.Declarations;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.csv.CsvWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The regions' baselines and limits for the next 48 hours. */
public final class DeclarationRoutes {
  /** A new leader needs some seconds for hundreds of regions with full schedules. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(45);

  private static final List<String> COLUMNS =
      List.of(
          "region_id",
          "start_at",
          "end_at",
          "baseline_w",
          "export_limit_w",
          "import_limit_w",
          "required_w",
          "computed_at");

  private final DispatchAccess access;

  public DeclarationRoutes(DispatchAccess access) {
    this.access = access;
  }

  public void register(ApiRouter router) {
    addRoute(router, "/v1/declarations?regions", "application/json", DeclarationRoutes::formatJson);
    addRoute(router, "/v1/declarations.csv?regions", "text/csv", DeclarationRoutes::formatCsv);
  }

  private void addRoute(
      ApiRouter router, String path, String contentType, Function<Declarations, String> formatter) {
    router.addGet(
        path,
        ApiRouter.READERS,
        request ->
            fetchDeclarations(
                request,
                System.nanoTime() + MAX_WAIT_NANOS,
                // The HTTP thread also carries instructions.
                reply ->
                    Thread.startVirtualThread(
                        () ->
                            request.sendBytes(
                                200,
                                contentType,
                                formatter.apply(reply).getBytes(StandardCharsets.UTF_8)))));
  }

  private void fetchDeclarations(
      ApiRequest request, long deadlineNanos, Consumer<Declarations> consumer) {
    access.fetchReply(
        request,
        new DispatchRequest.GetDeclarations(TelemetryRoutes.parseRegionIds(request)),
        Declarations.class,
        reply -> {
          if (!reply.unknownRegionIds().isEmpty()) {
            throw new ApiException(
                404,
                "not_found",
                "there is no region '" + reply.unknownRegionIds().getFirst() + "'");
          }
          if (reply.pendingCount() == 0) {
            consumer.accept(reply);
          } else if (System.nanoTime() - deadlineNanos < 0
              && !request.getRouting().response().closed()) {
            fetchDeclarations(request, deadlineNanos, consumer);
          } else {
            throw new ApiException(
                503,
                "overloaded",
                "the dispatch leader is still computing "
                    + reply.pendingCount()
                    + " regions; repeat the request");
          }
        });
  }

  private static String formatJson(Declarations reply) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("start_at", OutcomeFormatter.formatTime(reply.startMillis()))
            .put("interval_s", Declarations.INTERVAL_MILLIS / 1000);
    ArrayNode regions = json.putArray("regions");
    for (Declarations.Region region : reply.regions()) {
      ObjectNode element =
          regions
              .addObject()
              .put("region_id", region.regionId())
              .put("computed_at", OutcomeFormatter.formatTime(region.computedMillis()));
      Arrays.stream(region.baselineWatts()).forEach(element.putArray("baseline_w")::add);
      Arrays.stream(region.exportLimitWatts()).forEach(element.putArray("export_limit_w")::add);
      Arrays.stream(region.importLimitWatts()).forEach(element.putArray("import_limit_w")::add);
      Arrays.stream(region.requiredWatts()).forEach(element.putArray("required_w")::add);
    }
    return json + "\n";
  }

  private static String formatCsv(Declarations reply) {
    List<String> times =
        IntStream.rangeClosed(0, Declarations.INTERVAL_COUNT)
            .mapToObj(
                i ->
                    OutcomeFormatter.formatTime(
                        reply.startMillis() + i * Declarations.INTERVAL_MILLIS))
            .toList();
    var text = new StringBuilder();
    var writer = new CsvWriter(text, COLUMNS);
    for (Declarations.Region region : reply.regions()) {
      String computedAt = OutcomeFormatter.formatTime(region.computedMillis());
      for (int i = 0; i < Declarations.INTERVAL_COUNT; i++) {
        writer.writeRow(
            region.regionId(),
            times.get(i),
            times.get(i + 1),
            region.baselineWatts()[i],
            region.exportLimitWatts()[i],
            region.importLimitWatts()[i],
            region.requiredWatts()[i],
            computedAt);
      }
    }
    return text.toString();
  }
}
