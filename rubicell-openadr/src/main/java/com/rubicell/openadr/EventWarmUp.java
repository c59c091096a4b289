package com.rubicell.openadr;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Takes an example event through the code of a real one, without sending anything, so that the
 * first notification waits for no class loading.
 */
final class EventWarmUp {
  private static final int REPETITION_COUNT = 50;
  private static final String NOTIFICATION =
      """
      {"object": {"id": "example", "programID": "example", "targets": ["example"], "priority": 1,
        "createdDateTime": "NOW", "modificationDateTime": "NOW",
        "intervalPeriod": {"start": "0001-01-01T00:00:00Z", "duration": "PT30M"},
        "intervals": [{"id": 0, "payloads": [{"type": "DISPATCH_SETPOINT", "values": [-1.5, 2]}]}]}}
      """;

  private EventWarmUp() {}

  static void runWarmUp() {
    try {
      for (int i = 0; i < REPETITION_COUNT; i++) {
        planBookings(Instant.now());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the bodies of the example's instructions. */
  static List<String> planBookings(Instant now) throws IOException {
    String text = NOTIFICATION.replace("NOW", now.toString());
    var _ = Model.MAPPER.readValue(text, Model.Notification.class);
    Model.Event message = Model.bind(Model.MAPPER.readTree(text).path("object"), Model.Event.class);
    Event event =
        new EventParser(List.of(Event.SETPOINT), Set.of(), List.of()).parseEvent(message, now);
    String id = Ids.computeHash(event.id(), now);
    List<Segment> segments = Segment.computeEffectiveSchedule(List.of(event), Event.SETPOINT, now);
    return BookingPlan.compute(
            Map.of(id, segments), segments, List.of(), id, now, /* reliesOnDisplacement= */ true)
        .bookings()
        .stream()
        .map(
            segment ->
                segment.createInstruction(id, now, "example", BigDecimal.ONE).toJson().toString())
        .toList();
  }
}
