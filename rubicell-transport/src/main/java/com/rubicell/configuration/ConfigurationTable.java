package com.rubicell.configuration;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Typed, range-checked access to one TOML table. It remembers which keys were read, so that
 * misspelt keys are refused.
 */
final class ConfigurationTable {
  private final String name;
  private final JsonNode table;
  private final Set<String> knownKeys = new TreeSet<>();

  ConfigurationTable(JsonNode document, String name) {
    this.name = name;
    this.table = document.path(name);
    if (!table.isObject()) {
      throw new ConfigurationException("the table [" + name + "] is missing");
    }
  }

  int getInt(String key, int defaultValue, int minimum, int maximum) {
    return (int) getLong(key, defaultValue, minimum, maximum);
  }

  long getLong(String key, long defaultValue, long minimum, long maximum) {
    return findValue(
            key,
            value ->
                value.isIntegralNumber()
                    && value.canConvertToLong()
                    && value.asLong() >= minimum
                    && value.asLong() <= maximum,
            "an integer from " + minimum + " to " + maximum)
        .asLong(defaultValue);
  }

  boolean getFlag(String key) {
    return findValue(key, JsonNode::isBoolean, "true or false").asBoolean(false);
  }

  String getText(String key, Pattern format) {
    JsonNode text =
        findValue(key, value -> isText(value, format), "a string that matches " + format);
    if (text.isMissingNode()) {
      throw new ConfigurationException(name + "." + key + " is missing");
    }
    return text.asText();
  }

  List<String> getTexts(String key, Pattern format) {
    return findValue(
            key,
            value ->
                value.isArray() && value.valueStream().allMatch(element -> isText(element, format)),
            "a list of strings that match " + format)
        .valueStream()
        .map(JsonNode::asText)
        .toList();
  }

  boolean isTable(String key) {
    return table.path(key).isObject();
  }

  List<String> listKeys() {
    return table.propertyStream().map(Map.Entry::getKey).toList();
  }

  void refuseUnknownKeys() {
    for (String key : listKeys()) {
      if (!knownKeys.contains(key)) {
        throw new ConfigurationException(
            name + "." + key + " is not a known key; the keys are " + knownKeys);
      }
    }
  }

  private JsonNode findValue(String key, Predicate<JsonNode> isValid, String expected) {
    knownKeys.add(key);
    JsonNode value = table.path(key);
    if (!value.isMissingNode() && !isValid.test(value)) {
      throw new ConfigurationException(
          name + "." + key + " must be " + expected + ", but was " + value);
    }
    return value;
  }

  private static boolean isText(JsonNode value, Pattern format) {
    return value.isTextual() && format.matcher(value.asText()).matches();
  }
}
