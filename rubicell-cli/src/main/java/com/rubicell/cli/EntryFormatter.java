package com.rubicell.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.consensus.DiskAssertion;
import com.rubicell.consensus.VoterChange;
import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.metering.EarlyReadingChange;
import com.rubicell.metering.quarantine.QuarantineChange;
import com.rubicell.model.dispatch.DispatchEntry;
import com.rubicell.model.dispatch.DispatchEntryType;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.Digest;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;

/**
 * Formats journal entries for inspection. The JSON mirrors the payload records and is not a stable
 * format.
 */
final class EntryFormatter {
  private static final String ROW_FORMAT = "%12s %6s  %-24s %-20s %10s %9s  %s";

  static final String HEADER_ROW =
      ROW_FORMAT.formatted("index", "term", "time", "type", "period", "bytes", "hash");

  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .addModule(
              new SimpleModule()
                  .addSerializer(Digest.class, createSerializer(Digest::toHex))
                  .addSerializer(
                      Optional.class,
                      createSerializer((Object value) -> ((Optional<?>) value).stream().toList())))
          .build();

  private EntryFormatter() {}

  static String formatRow(Entry entry) {
    EntryHeader header = entry.header();
    return ROW_FORMAT.formatted(
        header.index(),
        header.term(),
        Instant.ofEpochMilli(header.timeMillis()),
        getTypeName(header),
        header.period() == EntryHeader.NO_PERIOD ? "-" : Long.toString(header.period()),
        header.payloadLength(),
        header.computeHash().toHex());
  }

  /** Includes the decoded payload of a dispatch entry. */
  static String formatJson(Entry entry) {
    EntryHeader header = entry.header();
    ObjectNode json =
        MAPPER
            .createObjectNode()
            .put("index", header.index())
            .put("term", header.term())
            .put("time", Instant.ofEpochMilli(header.timeMillis()).toString())
            .put("type", getTypeName(header))
            .put("bytes", header.payloadLength())
            .put("hash", header.computeHash().toHex());
    if (header.period() != EntryHeader.NO_PERIOD) {
      json.put("period", header.period());
    }
    if (header.type() == VoterChange.ENTRY_TYPE) {
      json.set("payload", MAPPER.valueToTree(VoterChange.decodePayload(entry.payload())));
    } else if (header.type() == DiskAssertion.ENTRY_TYPE) {
      json.set("payload", MAPPER.valueToTree(DiskAssertion.decodePayload(entry.payload())));
    } else if (header.journalId() == JournalIds.DISPATCH) {
      DispatchEntry.decode(entry)
          .ifPresent(
              payload ->
                  json.set(
                      "payload",
                      MAPPER.<ObjectNode>valueToTree(payload).retain(listFieldNames(payload))));
    }
    return json.toString();
  }

  /** Leaves out what Jackson derives from getters. */
  private static List<String> listFieldNames(DispatchEntry payload) {
    return Arrays.stream(payload.getClass().getRecordComponents())
        .map(
            component ->
                PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(component.getName()))
        .toList();
  }

  private static String getTypeName(EntryHeader header) {
    return switch (header.type()) {
      case 0 -> "term_start";
      case DiskAssertion.ENTRY_TYPE -> "disk_assertion";
      case VoterChange.ENTRY_TYPE -> "voter_change";
      case QuarantineChange.ENTRY_TYPE -> "quarantine_change";
      case EarlyReadingChange.ENTRY_TYPE -> "early_reading_change";
      case ReadingBatch.ENTRY_TYPE -> "reading_batch";
      default ->
          DispatchEntryType.findByNumber(header.type())
              .map(type -> type.name().toLowerCase(Locale.ROOT))
              .orElse(Integer.toString(header.type()));
    };
  }

  private static <T> JsonSerializer<T> createSerializer(Function<T, Object> converter) {
    return new JsonSerializer<>() {
      @Override
      public void serialize(T value, JsonGenerator generator, SerializerProvider provider)
          throws IOException {
        provider.defaultSerializeValue(converter.apply(value), generator);
      }
    };
  }
}
