package com.rubicell.openadr;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.JsonSchemaFactory;
import com.networknt.schema.SchemaValidatorsConfig;
import com.networknt.schema.SpecVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Checks messages against the OpenAPI document of OpenADR 3.1, which is not in the repository. */
final class Contract {
  private final JsonNode document;

  private Contract(JsonNode document) {
    this.document = document;
  }

  /** Looks for shared/data beside the working directory and its parents. */
  static Optional<Contract> findContract() throws IOException {
    for (Path parent = Path.of("").toAbsolutePath(); parent != null; parent = parent.getParent()) {
      Path file = parent.resolve("shared/data/openadr-3.1/openadr3.yaml");
      if (Files.exists(file)) {
        return Optional.of(new Contract(new YAMLMapper().readTree(file.toFile())));
      }
    }
    return Optional.empty();
  }

  /** Returns what is wrong with the path, method, parameters or body of a request. */
  List<String> checkRequest(String method, String path, Map<String, String> query, JsonNode body) {
    JsonNode item =
        document
            .path("paths")
            .propertyStream()
            .filter(entry -> path.matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]+")))
            .map(Map.Entry::getValue)
            .findFirst()
            .orElse(document.path("absent"));
    JsonNode operation = item.path(method.toLowerCase(Locale.ROOT));
    if (operation.isMissingNode()) {
      return List.of("there is no operation " + method + " " + path);
    }
    List<String> violations = new ArrayList<>();
    query.forEach((name, text) -> violations.addAll(checkParameter(operation, name, text)));
    JsonNode schema = operation.at("/requestBody/content/application~1json/schema");
    if (!schema.isMissingNode()) {
      violations.addAll(checkValue(schema, body));
    }
    return violations;
  }

  List<String> checkObject(String schemaName, JsonNode value) {
    return checkValue(document.at("/components/schemas/" + schemaName), value);
  }

  private List<String> checkParameter(JsonNode operation, String name, String text) {
    for (JsonNode parameter : operation.path("parameters")) {
      if (parameter.path("name").asText().equals(name)) {
        JsonNodeFactory factory = JsonNodeFactory.instance;
        return checkValue(
            parameter.path("schema"),
            switch (parameter.at("/schema/type").asText()) {
              case "integer" -> factory.numberNode(Long.parseLong(text));
              case "array" -> factory.arrayNode().add(text);
              default -> factory.textNode(text);
            });
      }
    }
    return List.of("there is no parameter " + name);
  }

  private List<String> checkValue(JsonNode schema, JsonNode value) {
    ObjectNode root = schema.deepCopy();
    root.set("components", document.get("components"));
    return JsonSchemaFactory.getInstance(SpecVersion.VersionFlag.V202012)
        .getSchema(
            root,
            SchemaValidatorsConfig.builder()
                .nullableKeywordEnabled(true)
                .formatAssertionsEnabled(true)
                .build())
        .validate(value)
        .stream()
        .map(Object::toString)
        .toList();
  }
}
