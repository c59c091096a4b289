package com.rubicell.openadr;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.rubicell.model.dispatch.Fields;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The members of OpenADR 3.1's objects that this client uses, under the contract's names. An absent
 * list or string is read as empty, and an empty one is not written.
 */
final class Model {
  static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(
              DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
              DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .withConfigOverride(
              List.class,
              override ->
                  override.setSetterInfo(
                      JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY, Nulls.FAIL)))
          .withConfigOverride(
              String.class,
              override -> override.setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY)))
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(
                  JsonInclude.Include.NON_EMPTY, JsonInclude.Include.ALWAYS))
          .build();

  /** What an event is filed under, which can be read even if the rest is invalid. */
  record EventHeader(String id, String programID, List<String> targets) {}

  record Event(
      String id,
      String programID,
      String createdDateTime,
      String modificationDateTime,
      @Nullable Long priority,
      String duration,
      @Nullable IntervalPeriod intervalPeriod,
      List<Interval> intervals,
      List<PayloadDescriptor> payloadDescriptors,
      List<ReportDescriptor> reportDescriptors) {}

  record Notification(@Nullable EventHeader object) {}

  record IntervalPeriod(String start, String duration, String randomizeStart) {
    static final IntervalPeriod EMPTY = new IntervalPeriod("", "", "");
  }

  record Interval(int id, @Nullable IntervalPeriod intervalPeriod, List<Payload> payloads) {}

  record Payload(String type, List<Object> values) {}

  record Program(List<PayloadDescriptor> payloadDescriptors) {}

  record PayloadDescriptor(
      String objectType, String payloadType, String units, String readingType) {
    static final String REPORT_TYPE = "REPORT_PAYLOAD_DESCRIPTOR";

    @JsonIgnore
    boolean isForReports() {
      return objectType.equals(REPORT_TYPE);
    }
  }

  record ReportDescriptor(
      String payloadType,
      String units,
      String readingType,
      List<String> targets,
      boolean aggregate,
      @Nullable Integer startInterval,
      int numIntervals,
      @Nullable Boolean historical,
      int frequency,
      @Nullable Integer repeat) {}

  /** The server sets {@code id} and {@code createdDateTime}. */
  record Report(
      String id,
      String createdDateTime,
      String eventID,
      String clientName,
      String reportName,
      List<PayloadDescriptor> payloadDescriptors,
      List<Resource> resources) {}

  record Resource(String resourceName, List<Interval> intervals) {}

  record Subscription(
      String id, String clientName, List<String> targets, List<ObjectOperation> objectOperations) {}

  record ObjectOperation(
      List<String> objects, List<String> operations, String callbackUrl, String bearerToken) {}

  record AuthServer(String tokenURL) {}

  private Model() {}

  /** Throws an {@link IllegalArgumentException} that names the member of the wrong type. */
  static <T> T bind(JsonNode json, Class<T> type) {
    try {
      return MAPPER.treeToValue(json, type);
    } catch (JsonProcessingException e) {
      String pointer =
          e instanceof JsonMappingException failure
              ? failure.getPath().stream()
                  .map(
                      step ->
                          "/" + Objects.requireNonNullElse(step.getFieldName(), step.getIndex()))
                  .collect(Collectors.joining())
              : "";
      throw new IllegalArgumentException(
          "the member '"
              + pointer
              + "' has the wrong type: "
              + Fields.abbreviateText(json.at(pointer).toString()),
          e);
    }
  }
}
