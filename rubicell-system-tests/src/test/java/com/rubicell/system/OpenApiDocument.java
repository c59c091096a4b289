package com.rubicell.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.JsonSchemaFactory;
import com.networknt.schema.SpecVersion;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Checks JSON against the OpenAPI document. It is stricter than the document: a member that is not
 * listed fails.
 */
final class OpenApiDocument {
  private final JsonNode document;

  OpenApiDocument(byte[] yaml) throws IOException {
    document = new YAMLMapper().readTree(yaml);
    document
        .findParents("properties")
        .forEach(schema -> ((ObjectNode) schema).put("additionalProperties", false));
    document
        .findValuesAsText("$ref")
        .forEach(
            reference ->
                assertFalse(document.at(reference.substring(1)).isMissingNode(), reference));
  }

  /** Returns the sorted roles of each operation, keyed like {@code GET /v1/batteries/{id}}. */
  Map<String, List<String>> getRolesByOperation() {
    Map<String, List<String>> roles = new TreeMap<>();
    document
        .get("paths")
        .forEachEntry(
            (path, item) ->
                item.forEachEntry(
                    (method, operation) ->
                        roles.put(
                            method.toUpperCase(Locale.ROOT) + " " + path,
                            operation
                                .get("x-roles")
                                .valueStream()
                                .map(JsonNode::asText)
                                .sorted()
                                .toList())));
    return roles;
  }

  /** Returns the names of an operation's query parameters. */
  Set<String> getQueryParameters(String method, String target) {
    return findOperation(method, target)
        .path("parameters")
        .valueStream()
        .filter(parameter -> parameter.path("in").asText().equals("query"))
        .map(parameter -> parameter.path("name").asText())
        .collect(Collectors.toSet());
  }

  void assertValidRequest(String method, String target, JsonNode body) {
    assertValidContent(findOperation(method, target).path("requestBody"), body);
  }

  void assertValidResponse(String method, String target, int status, JsonNode body) {
    JsonNode responses = findOperation(method, target).get("responses");
    assertValidContent(
        responses.path(
            responses.has(Integer.toString(status)) ? Integer.toString(status) : "default"),
        body);
  }

  private JsonNode findOperation(String method, String target) {
    String path = URI.create(target).getPath();
    return document
        .get("paths")
        .propertyStream()
        .filter(item -> path.matches(item.getKey().replaceAll("\\{\\w+}", "[^/]+")))
        .findFirst()
        .orElseThrow()
        .getValue()
        .get(method.toLowerCase(Locale.ROOT));
  }

  private void assertValidContent(JsonNode holder, JsonNode body) {
    JsonNode resolved =
        holder.has("$ref") ? document.at(holder.get("$ref").asText().substring(1)) : holder;
    assertValid(resolved.get("content").elements().next().get("schema").deepCopy(), body);
  }

  void assertValidSchema(String name, JsonNode body) {
    assertValid(document.at("/components/schemas/" + name).deepCopy(), body);
  }

  private void assertValid(ObjectNode schema, JsonNode body) {
    schema.set("components", document.get("components"));
    assertEquals(
        Set.of(),
        JsonSchemaFactory.getInstance(SpecVersion.VersionFlag.V202012)
            .getSchema(schema)
            .validate(body),
        body::toString);
  }
}
