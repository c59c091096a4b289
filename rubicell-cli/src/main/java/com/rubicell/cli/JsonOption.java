package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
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

  static void printFields(JsonNode object) {
    object.forEachEntry((name, value) -> System.out.printf("%-18s %s%n", name, value.asText()));
  }
}
