package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** One import of a fleet or market file, whose answer covers all of its attempts. */
final class FileImport {
  private final ApiClient client;
  private final String path;
  private final byte[] content;
  private final List<URI> interruptedEndpoints = new ArrayList<>();

  FileImport(ApiClient client, String path, byte[] content) {
    this.client = client;
    this.path = path;
    this.content = content;
  }

  JsonNode importFile() throws IOException {
    return path.startsWith("/v1/market/") ? importMarketFile() : importFleetFile();
  }

  /** The dispatch journal keeps the counts of an import under its id. */
  private JsonNode importFleetFile() throws IOException {
    ApiResponse response = sendFile(appendParameter("import_id=" + UUID.randomUUID()));
    return refusesParameter(response, "import_id")
        ? addInterruptionWarning(parseResult(sendFile(path)))
        : parseResult(response);
  }

  /** The journaled state has only the latest values, so a dry run reads the previous ones first. */
  private JsonNode importMarketFile() throws IOException {
    Optional<ObjectNode> preview = Optional.empty();
    if (client.getEndpoints().size() > 1) {
      ApiResponse response =
          client.sendToAnyNode(
              "POST", appendParameter("dry_run=true"), "text/csv", content, _ -> {});
      if (!refusesParameter(response, "dry_run")) {
        preview = Optional.of(parseResult(response));
      }
    }
    ObjectNode result = parseResult(sendFile(path));
    // A period that began or became fixed after the dry run did not get its value.
    if (!interruptedEndpoints.isEmpty()
        && preview.isPresent()
        && preview.get().path("refused_count").equals(result.path("refused_count"))) {
      return result.setAll(
          preview.get().retain("added_count", "changed_count", "changed", "unchanged_count"));
    }
    return addInterruptionWarning(result);
  }

  private ApiResponse sendFile(String pathWithQuery) throws IOException {
    return client.sendToAnyNode(
        "POST", pathWithQuery, "text/csv", content, interruptedEndpoints::add);
  }

  private String appendParameter(String parameter) {
    return path + (path.contains("?") ? "&" : "?") + parameter;
  }

  private ObjectNode addInterruptionWarning(ObjectNode result) {
    if (!interruptedEndpoints.isEmpty()) {
      result
          .withArrayProperty("warnings")
          .add(
              "the import was interrupted at "
                  + interruptedEndpoints.getFirst()
                  + " and repeated; what the first attempt added or changed is counted as unchanged");
    }
    return result;
  }

  /** An api node of format version 4 or earlier refuses the parameter, and imports nothing. */
  private static boolean refusesParameter(ApiResponse response, String name) {
    return response.status() == 400
        && new String(response.body(), StandardCharsets.UTF_8)
            .contains("unknown query parameter '" + name + "'");
  }

  private static ObjectNode parseResult(ApiResponse response) throws IOException {
    return (ObjectNode) response.requireSuccess().parseJson();
  }
}
