package com.rubicell.openadr;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventTest {
  /** Clocks in London go forward at 01:00 UTC on this day. */
  private static final Instant NOW = Instant.parse("2027-03-28T00:00:00Z");

  private static final String START = NOW.toString();
  private static final String SETPOINT = "DISPATCH_SETPOINT -4";
  private static final EventParser PARSER =
      new EventParser(List.of(Event.SETPOINT), Set.of(), List.of());

  @Test
  void truncatedIntervalKeepsItsSource() throws Exception {
    Segment whole =
        parseEvent("e", "", START, "PT20M", "[-4]").listSegments(Event.SETPOINT, NOW).getFirst();
    Segment truncated =
        parseEvent("e", "'duration': 'PT10M',", START, "PT20M", "[-4]")
            .listSegments(Event.SETPOINT, NOW)
            .getFirst();
    assertEquals(whole.withRange(new TimeRange(NOW, NOW.plusSeconds(600))), truncated);
  }

  @Test
  void overrideOfABookingThatLostBothEndsStartsAtItsNewEnd() throws Exception {
    JsonNode status =
        parseJson(
            "{'start_at': '%s', 'end_at': '%s', 'spans': [{'start_at': '%s', 'end_at': '%s', 'cut_by': {'instruction_id': 'cease'}}]}"
                .formatted(NOW, NOW.plusSeconds(1200), NOW.plusSeconds(60), NOW.plusSeconds(900)));
    assertEquals(Optional.of(NOW.plusSeconds(900)), new Overrides("oadr-").findStart(status));
  }

  @Test
  void warmUpReachesTheInstructionsOfItsExample() throws Exception {
    assertEquals(2, EventWarmUp.planBookings(Instant.now()).size());
  }

  @Test
  void resumesALowerPriority() throws Exception {
    assertEquals(
        List.of("0-30 3000", "30-60 -500", "60-120 3000"),
        formatSchedule(
            NOW,
            parseEvent("low", "", START, "PT2H", "[-3]"),
            parseEvent("high", "'priority': 7,", "2027-03-28T00:30:00Z", "PT30M", "[0.5]")));
  }

  @Test
  void dividesAnIntervalAmongItsValuesInDecimal() throws Exception {
    assertEquals(
        List.of("0-15 1005", "15-30 0", "30-60 2000"),
        formatSchedule(NOW, parseEvent("e", "", START, "PT30M", "[-1.005, 0]", "[-2]")));
  }

  @Test
  void keepsDurationsThroughAClockChange() throws Exception {
    assertEquals(
        List.of("60-1500 1000"),
        formatSchedule(NOW, parseEvent("e", "", "2027-03-28T02:00:00+01:00", "P1D", "[-1]")));
    assertEquals(
        List.of("0-1440 1000", "1440-1500 1000"),
        formatSchedule(NOW, parseEvent("e", "", START, "P1DT1H", "[-1]")));
  }

  @Test
  void repeatsAndTruncatesIntervals() throws Exception {
    Event event = parseEvent("e", "'duration': 'PT100M',", START, "PT30M", "[-1]", "[-2]");
    assertEquals(
        List.of("60-90 1000", "90-100 2000"), formatSchedule(NOW.plusSeconds(3700), event));
    assertEquals(List.of(), formatSchedule(NOW.plusSeconds(6000), event));
  }

  @Test
  void booksAnUnboundedImmediateEventInRollingBlocks() throws Exception {
    Event event = parseEvent("e", "", "0001-01-01T00:00:00Z", "P9999Y", "[-1]");
    assertEquals(
        List.of("90-120 1000", "120-150 1000"), formatSchedule(NOW.plusSeconds(6000), event));
  }

  @Test
  void readsAnImmediateZeroDurationAsACancellation() throws Exception {
    assertEquals(List.of(), formatSchedule(NOW, parseEvent("e", "", "0001-01-01", "PT0S", "[-1]")));
    assertEquals(
        List.of(),
        formatSchedule(NOW, parseEvent("e", "'duration': 'PT0S',", "0001-01-01", "PT1H", "[-1]")));
    String defaults = "'intervalPeriod': {'start': '" + START + "', 'duration': 'PT1H'},";
    assertEquals(
        List.of(),
        formatSchedule(
            NOW, parseEvent(PARSER, defaults + formatIntervals("0001-01-01", "PT0S", SETPOINT))));
  }

  @Test
  void shiftsARandomizedStartReproducibly() throws Exception {
    Set<Instant> starts = new HashSet<>();
    for (int i = 0; i < 20; i++) {
      String duration = "PT1H', 'randomizeStart': 'PT5M";
      Event event = parseEvent("e" + i, "", START, duration, "[-1]");
      assertEquals(event, parseEvent("e" + i, "", START, duration, "[-1]"));
      Instant start = event.intervals().getFirst().range().start();
      assertTrue(Duration.between(NOW, start).abs().toSeconds() <= 300);
      starts.add(start);
    }
    assertTrue(starts.size() > 10);
  }

  @Test
  void refusesWhatItCannotFollow() {
    assertEquals(
        "the member '/priority' has the wrong type: \"low\"",
        assertThrows(
                IllegalArgumentException.class,
                () -> parseEvent("e", "'priority': 'low',", START, "PT1H", "[5]"))
            .getMessage());
    assertThrows(
        IllegalArgumentException.class, () -> parseEvent("e", "", START, "PT1H", "[null]"));
    assertThrows(
        IllegalArgumentException.class,
        () -> parseEvent("e", "'reportDescriptors': [null],", START, "PT1H", "[5]"));
    String units =
        "'payloadDescriptors': [{'payloadType': 'DISPATCH_SETPOINT', 'units': 'PERCENT'}],";
    assertThrows(
        IllegalArgumentException.class, () -> parseEvent("e", units, START, "PT1H", "[5]"));
    assertThrows(IllegalArgumentException.class, () -> parseEvent("e", "", START, "PT1H", "['5']"));
    assertThrows(IllegalArgumentException.class, () -> parseEvent("e", "", START, "-PT1H", "[5]"));
    assertThrows(
        IllegalArgumentException.class,
        () -> parseEvent("e", "", "2027-03-28T00:00:00", "PT1H", "[5]"));
    assertThrows(
        IllegalArgumentException.class,
        () -> parseEvent("e", "'duration': 'P9999Y',", START, "PT1S", "[5]"));
  }

  @Test
  void takesTheFirstIntervalsStartAndDurationFromTheEvent() throws Exception {
    String defaults = "'intervalPeriod': {'start': '2027-03-28T02:00:00Z', 'duration': 'PT1H'},";
    assertEquals(
        List.of("120-150 4000"),
        formatSchedule(
            NOW, parseEvent(PARSER, defaults + formatIntervals("0001-01-01", "PT30M", SETPOINT))));
    assertEquals(
        List.of("120-180 4000"),
        formatSchedule(NOW, parseEvent(PARSER, defaults + formatIntervals("", "PT0S", SETPOINT))));
    assertEquals(
        List.of("0-30 4000"),
        formatSchedule(NOW, parseEvent(PARSER, formatIntervals("0001-01-01", "PT30M", SETPOINT))));
  }

  @Test
  void readsDefaultDurationsAsAbsent() throws Exception {
    Event event =
        parseEvent("e", "'duration': 'PT0S',", START, "PT1H', 'randomizeStart': 'P0S", "[-1]");
    assertEquals(List.of("0-60 1000"), formatSchedule(NOW, event));
    assertEquals(
        parseEvent("e", "", START, "PT1H', 'randomizeStart': 'PT5M", "[-1]"),
        parseEvent("e", "", START, "PT1H', 'randomizeStart': '-PT5M", "[-1]"));
  }

  @Test
  void takesUnitsFromTheProgramUnlessTheEventHasItsOwn() throws Exception {
    var amperes = new Model.PayloadDescriptor("", Event.SETPOINT, "AMPS", "");
    var parser = new EventParser(List.of(Event.SETPOINT), Set.of(), List.of(amperes));
    String intervals = formatIntervals(START, "PT1H", SETPOINT);
    String units = "'payloadDescriptors': [{'payloadType': 'DISPATCH_SETPOINT', 'units': 'KW'}],";

    assertThrows(IllegalArgumentException.class, () -> parseEvent(parser, intervals));
    assertEquals(List.of("0-60 4000"), formatSchedule(NOW, parseEvent(parser, units + intervals)));
  }

  @Test
  void dropsNoPayloadThatAsksForAnAction() throws Exception {
    String withLimit = formatIntervals(START, "PT1H", SETPOINT, "EXPORT_CAPACITY_LIMIT 1");
    assertThrows(IllegalArgumentException.class, () -> parseEvent(PARSER, withLimit));
    assertThrows(
        IllegalArgumentException.class,
        () -> parseEvent(PARSER, formatIntervals(START, "PT1H", SETPOINT, SETPOINT)));

    var besideZone =
        new EventParser(List.of(Event.SETPOINT), Set.of(Event.EXPORT_LIMIT), List.of());
    assertEquals(List.of("0-60 4000"), formatSchedule(NOW, parseEvent(besideZone, withLimit)));
    assertEquals(
        List.of("0-60 4000"),
        formatSchedule(
            NOW, parseEvent(PARSER, formatIntervals(START, "PT1H", SETPOINT, "PRICE 1"))));
  }

  @Test
  void refusesOverlapsOnlyWithinAPayloadType() throws Exception {
    List<String> types = List.of(Event.EXPORT_LIMIT, Event.IMPORT_LIMIT);
    var parser = new EventParser(types, Set.of(), List.of());
    String intervals =
        "'intervals': [%s, %s]"
            .formatted(
                formatInterval(START, "PT2H", "EXPORT_CAPACITY_LIMIT 1"),
                formatInterval(START, "PT1H", "IMPORT_CAPACITY_LIMIT 2"));

    Event event = parseEvent(parser, intervals);
    types.forEach(type -> assertEquals(1, event.listSegments(type, NOW).size()));
    assertThrows(
        IllegalArgumentException.class,
        () -> parseEvent(parser, intervals.replace("IMPORT", "EXPORT")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'startInterval': 1, 'numIntervals': 2, 'frequency': 2, 'repeat': 2|60 [0, 1];120 [2, 3]",
        "'numIntervals': 2, 'repeat': -1|60 [0, 1];120 [2, 3];140 [4]",
        "'frequency': 3, 'repeat': -1|90 [0, 1, 2];140 [3, 4]",
        "'readingType': 'MEAN'|140 [0, 1, 2, 3, 4]"
      })
  void reportsEveryIntervalUpToTheEventsEnd(String members, String expectedReports)
      throws Exception {
    Event event =
        parseEvent(
            "e", "'duration': 'PT140M',", START, "PT30M", "[1]", "[2]", "[3]", "[4]", "[5]", "[6]");
    assertEquals(
        expectedReports,
        String.join(";", formatReports(event, "{'payloadType': 'DEMAND', " + members + "}")));
  }

  @Test
  void refusesAReportOfPeaksOrWithoutIntervals() throws Exception {
    Event event = parseEvent("e", "", START, "PT30M", "[1]");
    assertThrows(
        IllegalArgumentException.class,
        () -> formatReports(event, "{'payloadType': 'DEMAND', 'readingType': 'PEAK'}"));
    Event emptyEvent = parseEvent("e", "", START, "PT30M");
    assertThrows(
        IllegalArgumentException.class,
        () -> formatReports(emptyEvent, "{'payloadType': 'DEMAND'}"));
  }

  @ParameterizedTest
  @CsvSource({"oadr-1-0, false", "rubicell-restore-epoch-2, false", "stop, true"})
  void takesOnlyAnotherCallersEntryForAnOverride(String id, boolean isOverridden) throws Exception {
    JsonNode status =
        parseJson("{'start_at': '" + NOW + "', 'ended_by': {'instruction_id': '" + id + "'}}");
    assertEquals(isOverridden, new Overrides("oadr-").findStart(status).isPresent());
  }

  @Test
  void schedulesReports() throws Exception {
    Event event = parseEvent("e", "", START, "PT30M", "[1]", "[2]", "[3]");
    assertEquals(List.of("90 [0, 1, 2]"), formatReports(event, "{'payloadType': 'USAGE'}"));
    assertEquals(
        List.of("30 [0]", "60 [1]", "90 [2]"),
        formatReports(event, "{'payloadType': 'DEMAND', 'numIntervals': 1, 'repeat': -1}"));
    assertEquals(
        List.of("0 [0, 1]", "30 [1, 2]"),
        formatReports(
            event,
            "{'payloadType': 'STORAGE_MAX_CHARGE_POWER', 'historical': false, 'numIntervals': 2, 'frequency': 1, 'repeat': 2}"));
    assertThrows(
        IllegalArgumentException.class,
        () -> formatReports(event, "{'payloadType': 'SIMPLE_LEVEL'}"));
  }

  private static List<String> formatReports(Event event, String descriptor) throws IOException {
    return ReportRequest.parse(
            event, Model.bind(parseJson(descriptor), Model.ReportDescriptor.class))
        .stream()
        .map(
            request ->
                getMinute(request.dueAt())
                    + " "
                    + request.intervals().stream().map(Event.Interval::id).toList())
        .toList();
  }

  private static List<String> formatSchedule(Instant now, Event... events) {
    return Segment.computeEffectiveSchedule(List.of(events), Event.SETPOINT, now).stream()
        .filter(segment -> segment.isDue(now))
        .map(
            segment ->
                getMinute(segment.range().start())
                    + "-"
                    + getMinute(segment.range().end())
                    + " "
                    + segment.watts())
        .toList();
  }

  private static long getMinute(Instant time) {
    return Duration.between(NOW, time).toMinutes();
  }

  private static Event parseEvent(
      String id, String members, String start, String duration, String... values)
      throws IOException {
    String intervals =
        IntStream.range(0, values.length)
            .mapToObj(
                i ->
                    "{'id': %d, 'payloads': [{'type': 'DISPATCH_SETPOINT', 'values': %s}]}"
                        .formatted(i, values[i]))
            .collect(Collectors.joining(","));
    return parseEvent(
        PARSER,
        "%s 'id': '%s', 'intervalPeriod': {'start': '%s', 'duration': '%s'}, 'intervals': [%s]"
            .formatted(members, id, start, duration, intervals));
  }

  private static Event parseEvent(EventParser parser, String members) throws IOException {
    String json =
        "{'createdDateTime': '%s', 'modificationDateTime': '%s', %s}".formatted(NOW, NOW, members);
    return parser.parseEvent(Model.bind(parseJson(json), Model.Event.class), NOW);
  }

  /** Each payload is a type and its value. */
  private static String formatIntervals(String start, String duration, String... payloads) {
    return "'intervals': [%s]".formatted(formatInterval(start, duration, payloads));
  }

  private static String formatInterval(String start, String duration, String... payloads) {
    return "{'id': 0, 'intervalPeriod': {'start': '%s', 'duration': '%s'}, 'payloads': [%s]}"
        .formatted(
            start,
            duration,
            Stream.of(payloads)
                .map(text -> "{'type': '" + text.replace(" ", "', 'values': [") + "]}")
                .collect(Collectors.joining(",")));
  }

  private static JsonNode parseJson(String text) throws IOException {
    return Model.MAPPER.readTree(text.replace('\'', '"'));
  }
}
