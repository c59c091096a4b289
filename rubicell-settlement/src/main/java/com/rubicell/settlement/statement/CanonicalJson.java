package com.rubicell.settlement.statement;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.Ruleset;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Binds records to JSON in the canonical form of RFC 8785. Names are in snake case, a {@code long}
 * is a decimal string, a {@link Digest} is lowercase hexadecimal, and null components are omitted.
 */
public final class CanonicalJson {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.SORT_PROPERTIES_ALPHABETICALLY)
          .disable(MapperFeature.SORT_CREATOR_PROPERTIES_FIRST)
          .disable(JsonWriteFeature.WRITE_HEX_UPPER_CASE)
          .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .addModule(
              new SimpleModule()
                  .addSerializer(long.class, ToStringSerializer.instance)
                  .addSerializer(Digest.class, ToStringSerializer.instance)
                  .addSerializer(PayAsInstructedResult.Line.class, new LineSerializer())
                  .addDeserializer(Digest.class, new DigestDeserializer()))
          .build();

  private static final String EMPTY_REGIONS = "\"regions\":[]";

  private CanonicalJson() {}

  /** Builds the serializers of a statement and a ruleset ahead of their first use. */
  public static void preloadSerializers() {
    var _ = Ruleset.parse(Ruleset.createDefault(1).toCanonicalJson());
    var _ = MAPPER.writerFor(Statement.class);
    var _ = MAPPER.writerFor(Statement.Region.class);
  }

  public static byte[] encodeValue(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Encodes {@code statement} with {@code encodedRegions} as the elements of its regions. */
  static byte[] encodeStatement(Statement statement, List<byte[]> encodedRegions) {
    String frame = new String(encodeValue(statement.removeRegions()), StandardCharsets.UTF_8);
    // Quotes in strings are escaped, and the statement's own regions follow those of a correction.
    int position = frame.lastIndexOf(EMPTY_REGIONS) + EMPTY_REGIONS.length() - 1;
    byte[] head = frame.substring(0, position).getBytes(StandardCharsets.UTF_8);
    byte[] tail = frame.substring(position).getBytes(StandardCharsets.UTF_8);
    long regionBytes = encodedRegions.stream().mapToLong(json -> json.length + 1L).sum();
    ByteBuffer output =
        ByteBuffer.allocate(
                Math.toIntExact(head.length + Math.max(0, regionBytes - 1) + tail.length))
            .put(head);
    for (byte[] json : encodedRegions) {
      if (output.position() > head.length) {
        output.put((byte) ',');
      }
      output.put(json);
    }
    return output.put(tail).array();
  }

  /** Throws an {@link IllegalArgumentException} if {@code json} is not a value of {@code type}. */
  public static <T> T decodeValue(byte[] json, Class<T> type) {
    try {
      return MAPPER.readValue(json, type);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("malformed JSON: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new IllegalArgumentException("malformed JSON: " + e.getMessage(), e);
    }
  }

  /** Lines are nearly all of a statement. An identifier and a number need no escapes. */
  private static final class LineSerializer extends JsonSerializer<PayAsInstructedResult.Line> {
    @Override
    public void serialize(
        PayAsInstructedResult.Line line, JsonGenerator output, SerializerProvider provider)
        throws IOException {
      output.writeRawValue(
          "{\"amount_pence\":\""
              + line.amountPence()
              + "\",\"delivered_j\":\""
              + line.deliveredJ()
              + "\",\"entry_index\":\""
              + line.entryIndex()
              + "\",\"instructed_j\":\""
              + line.instructedJ()
              + "\",\"instruction_id\":\""
              + line.instructionId()
              + "\",\"price\":\""
              + line.price()
              + "\"}");
    }
  }

  private static final class DigestDeserializer extends JsonDeserializer<Digest> {
    @Override
    public Digest deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return Digest.parseHex(parser.getText());
    }
  }
}
