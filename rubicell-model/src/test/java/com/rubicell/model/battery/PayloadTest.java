package com.rubicell.model.battery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.protocol.FormatException;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class PayloadTest {
  private final List<String> calls = new ArrayList<>();

  /** A parser that canonicalizes names keeps their interned strings in a table that all share. */
  @Test
  void retainsNoFieldNameOfARejectedPayload() {
    WeakReference<String> name = decodeUnknownField("unknown".repeat(9).intern());

    System.gc();

    assertNull(name.get());
  }

  private static WeakReference<String> decodeUnknownField(String name) {
    byte[] payload = ("{\"" + name + "\":0}").getBytes(UTF_8);
    assertThrows(
        FormatException.class, () -> new JsonFieldReader(payload, 0, payload.length).beginRecord());
    return new WeakReference<>(name);
  }

  @ParameterizedTest
  @EnumSource(PayloadFormat.class)
  void decodesEveryReportRecord(PayloadFormat format) {
    var writer = new ReportWriter(format);
    writer.writeStatus(16_383, Long.MIN_VALUE, 5, 7000);
    writer.writeStatus(4, 1, 6, 7001, new StatusExtension(1800, 0, 3));
    writer.writeReading(1, 4_000_000_000L, -3000, 1L << 40);
    writer.writeConfirmation(2, -1, 9, -4, ConfirmationResult.STALE);
    writer.writeCreditRequest(1200);
    writer.writeAttach(3, "battery_3");
    writer.writeDetach(3);

    PayloadDecoder.decodeReports(
        format, writer.getBytes(), 0, writer.getLength(), createHandler(ReportHandler.class));

    assertEquals(
        List.of(
            "handleStatus[16383, -9223372036854775808, 5, 7000, " + StatusExtension.NONE + "]",
            "handleStatus[4, 1, 6, 7001, " + new StatusExtension(1800, 0, 3) + "]",
            "handleReading[1, 4000000000, -3000, 1099511627776]",
            "handleConfirmation[2, -1, 9, -4, STALE]",
            "handleCreditRequest[1200]",
            "handleAttach[3, battery_3]",
            "handleDetach[3]"),
        calls);
  }

  @Test
  void frequentReportsDecodeAsTheirFieldsDoWithAnyChangedByteOrEnd() {
    var writer = new ReportWriter(PayloadFormat.BINARY);
    writer.writeStatus(1, -2, 3, 4);
    writer.writeStatus(5, 6, 7, 8, new StatusExtension(9, 10, 11));
    writer.writeStatus(5, 6, 7, 8, StatusExtension.ALL_FEATURES);
    writer.writeReading(12, 13, -14, 15);
    writer.writeNamedReading("b-16".getBytes(UTF_8), 0, 4, 17, 18, 19);
    writer.writeConfirmation(20, 21, 22, 23, ConfirmationResult.STALE);
    for (int position = 0; position < writer.getLength(); position++) {
      byte[] payload = Arrays.copyOf(writer.getBytes(), writer.getLength());
      assertSameDecoding(payload, position);
      for (int value : new int[] {0, 1, 2, 3, 14, 17, 0x1F, 0x20, 0x3F, 0x40, 0x7F, 0x80, 0xFF}) {
        payload[position] = (byte) value;
        assertSameDecoding(payload, payload.length);
      }
    }
  }

  private void assertSameDecoding(byte[] payload, int length) {
    ReportHandler handler = createHandler(ReportHandler.class);
    assertEquals(
        listCalls(
            () -> PayloadDecoder.decodeReports(new BinaryFieldReader(payload, 0, length), handler)),
        listCalls(
            () -> PayloadDecoder.decodeReports(PayloadFormat.BINARY, payload, 0, length, handler)));
  }

  private List<String> listCalls(Runnable decoder) {
    calls.clear();
    try {
      decoder.run();
    } catch (FormatException e) {
      calls.add(e.getMessage());
    }
    return List.copyOf(calls);
  }

  @ParameterizedTest
  @EnumSource(PayloadFormat.class)
  void decodesEveryCommandRecord(PayloadFormat format) {
    var renewal = new LeaseRenewal(-7, 2, 42, 9000);
    CommandWriter writer = encodeSetpoint(format, createDocumentedSetpoint());
    writer.writeRenewal(1, renewal);
    writer.writeContinuation(5, new Continuation(renewal, 44, 43, 70_000));
    writer.writeTime(1_800_000_000_123L);
    writer.writeCredit(2000);
    writer.writeFailover();
    writer.writeAttached(2);
    writer.writeDetached(2, "retired");
    writer.writeReadingRefused(3, 17, "in_future");
    writer.writeNamedReadingRefused("b3", 17, "in_future");
    writer.writeError("\"£\"");
    var decoded = new MutableSetpoint();

    PayloadDecoder.decodeCommands(
        format,
        writer.getBytes(),
        0,
        writer.getLength(),
        decoded,
        createHandler(CommandHandler.class));

    assertEquals(
        List.of(
            "handleRenewal[1, " + renewal + "]",
            "handleContinuation[5, " + new Continuation(renewal, 44, 43, 70_000) + "]",
            "handleTime[1800000000123]",
            "handleCredit[2000]",
            "handleFailover[]",
            "handleAttached[2]",
            "handleDetached[2, retired]",
            "handleReadingRefused[3, 17, in_future]",
            "handleNamedReadingRefused[b3, 17, in_future]",
            "handleError[\"£\"]"),
        calls.subList(1, calls.size()));
    assertEquals(formatHex(createDocumentedSetpoint()), formatHex(decoded));
  }

  @Test
  void encodesANamedReadingAsDocumented() {
    byte[] text = "xb2x".getBytes(UTF_8);
    var binary = new ReportWriter(PayloadFormat.BINARY);
    var json = new ReportWriter(PayloadFormat.JSON);

    binary.writeNamedReading(text, 1, 2, 5, -1, 42);
    json.writeNamedReading(text, 1, 2, 5, -1, 42);

    assertEquals(
        "11 0200 6232 05000000 ffffffff 2a00000000000000".replace(" ", ""),
        HexFormat.of().formatHex(binary.getBytes(), 0, binary.getLength()));
    assertEquals(
        "[{'type':'reading','battery_id':'b2','second':5,'energy_j':-1,'instruction_index':42}]",
        new String(json.getBytes(), 0, json.getLength(), UTF_8).replace('"', '\''));
  }

  @Test
  void matchesTheExamplesInTheSpecification() throws IOException {
    String specification =
        Files.readString(
            Path.of(System.getProperty("rubicell.root"), "docs", "battery-protocol.md"));
    CommandWriter json = encodeSetpoint(PayloadFormat.JSON, createDocumentedSetpoint());

    assertTrue(specification.contains(new String(json.getBytes(), 0, json.getLength(), UTF_8)));
    assertTrue(
        specification
            .replaceAll("\\s", "")
            .contains("```hex" + formatHex(createDocumentedSetpoint()) + "```"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"type":                                          | the payload is not valid JSON
          {"type":"detach"} {}                              | Trailing token
          {"type":"detach","slot":1,"slot":2}               | Duplicate field 'slot'
          [[[[[[[[[[[[]]]]]]]]]]]]                          | nesting depth
          ''                                                | a record must be an object, but was empty
          [{"type":"detach"},7]                             | record 2: a record must be an object, but was 7
          {"type":"telemetry"}                              | unknown type "telemetry"
          {"type":"time","unix_ms":1}                       | only a gateway sends type time
          {"type":"detach","battery_id":"b2"}               | unknown field battery_id
          {"type":"detach","slot":16384}                    | slot must be an integer from 0 to 16383, but was 16384
          {"type":"attach","battery_id":"a b"}              | battery_id must match
          {"type":"reading","battery_id":""}                | battery_id must match
          {"type":"reading","battery_id":"é"}               | but was é
          {"type":"named_reading","battery_id":"b2"}        | unknown type "named_reading"
          {"type":"reading","second":1,"energy_wh":1}       | energy_j is missing; the remaining fields are {"energy_wh":1}
          {"type":"reading","second":1,"energy_j":1.5}      | to 2147483647, but was 1.5
          {"type":"reading","second":1800000000000}         | second must be an integer from 0 to 4294967295
          """)
  void namesTheCauseOfInvalidJson(String payload, String expectedMessage) {
    byte[] bytes = payload.getBytes(UTF_8);
    ReportHandler handler = createHandler(ReportHandler.class);

    var failure =
        assertThrows(
            FormatException.class,
            () ->
                PayloadDecoder.decodeReports(PayloadFormat.JSON, bytes, 0, bytes.length, handler));

    assertTrue(failure.getMessage().contains(expectedMessage), failure.getMessage());
  }

  @Test
  void neverHandlesATruncatedBinaryRecord() {
    var writer = new ReportWriter(PayloadFormat.BINARY);
    writer.writeReading(0, 1, 2, 3);
    ReportHandler handler = createHandler(ReportHandler.class);

    for (int length = 1; length < writer.getLength(); length++) {
      int truncatedLength = length;
      assertThrows(
          FormatException.class,
          () ->
              PayloadDecoder.decodeReports(
                  PayloadFormat.BINARY, writer.getBytes(), 0, truncatedLength, handler));
    }

    assertEquals(List.of(), calls);
  }

  private <T> T createHandler(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                calls.add(
                    method.getName()
                        + Arrays.toString(arguments == null ? new Object[0] : arguments))));
  }

  private static MutableSetpoint createDocumentedSetpoint() {
    var setpoint = new MutableSetpoint();
    setpoint.setSource(1, 42, 42);
    setpoint.setTimes(81_723, 9990, 10_200, 24_000);
    setpoint.setPoint(0, 0, 3000);
    setpoint.setPoint(1, 60_000, 3000);
    return setpoint;
  }

  private static CommandWriter encodeSetpoint(PayloadFormat format, SetpointView setpoint) {
    var writer = new CommandWriter(format);
    writer.writeSetpoint(0, setpoint);
    return writer;
  }

  private static String formatHex(SetpointView setpoint) {
    CommandWriter writer = encodeSetpoint(PayloadFormat.BINARY, setpoint);
    return HexFormat.of().formatHex(writer.getBytes(), 0, writer.getLength());
  }
}
