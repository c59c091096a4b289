package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** The option that prints a command's result as JSON. */
final class JsonOption {
  @Option(names = "--json", description = "Print JSON, one value per line.")
  private boolean printsJson;

  void print(JsonNode result, Consumer<JsonNode> textPrinter) {
    if (printsJson) {
      System.out.println(result);
    } else {
      textPrinter.accept(result);
    }
  }

  /** Prints a line for each field, or for each element of a field that is an array. */
  static void printFields(JsonNode object) {
    object.forEachEntry(
        (name, value) -> {
          for (JsonNode element : value.isArray() ? value : List.of(value)) {
            System.out.printf(
                "%-18s %s%n", name, element.isValueNode() ? element.asText() : element);
          }
        });
  }
}
