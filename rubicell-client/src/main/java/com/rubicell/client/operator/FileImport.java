package com.rubicell.client.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** One import of a fleet or market file, which is repeated if its api node fails. */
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

  /** The dispatch journal keeps the results of an import under its id. */
  JsonNode importFile() throws IOException {
    ApiResponse response = sendFile(appendParameter("import_id=" + UUID.randomUUID()));
    return refusesImportId(response) ? importWithoutId() : parseResult(response);
  }

  private JsonNode importWithoutId() throws IOException {
    return addInterruptionWarning(parseResult(sendFile(path)));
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

  /** An api node of an earlier release refuses the parameter, and imports nothing. */
  private static boolean refusesImportId(ApiResponse response) {
    return response.status() == 400
        && new String(response.body(), StandardCharsets.UTF_8)
            .contains("unknown query parameter 'import_id'");
  }

  private static ObjectNode parseResult(ApiResponse response) throws IOException {
    return (ObjectNode) response.requireSuccess().parseJson();
  }
}
