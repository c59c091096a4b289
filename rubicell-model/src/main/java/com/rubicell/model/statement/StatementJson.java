package com.rubicell.model.statement;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;

/** Binds listings and archive manifests to JSON with snake-case names. No member is optional. */
public final class StatementJson {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private StatementJson() {}

  public static byte[] encodeValue(Object value) throws IOException {
    return MAPPER.writeValueAsBytes(value);
  }

  public static <T> T decodeValue(byte[] json, Class<T> type) throws IOException {
    return MAPPER.readValue(json, type);
  }
}
