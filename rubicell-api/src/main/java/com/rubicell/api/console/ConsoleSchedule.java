package com.rubicell.api.console;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.api.route.ScheduleFormatter;
import com.rubicell.dispatch.request.DispatchReply.RegionSchedule;
import com.rubicell.dispatch.request.DispatchReply.ScheduledSpan;
import com.rubicell.dispatch.request.IdTable;
import com.rubicell.model.dispatch.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Merges the schedules of regions into the control room's list of bookings. */
final class ConsoleSchedule {
  /** Twice the half hours of the booking horizon. */
  private static final int MAX_LISTED_BOOKING_COUNT = 192;

  private record Key(long instructionIndex, Span span) {}

  /** One span of an instruction, summed over the regions that have it. */
  private static final class Booking {
    private final Key key;
    private final IdTable ids;
    private final List<String> regionIds = new ArrayList<>();
    private long peakWatts;
    private long missingWattHours;

    Booking(Key key, IdTable ids) {
      this.key = key;
      this.ids = ids;
    }

    void addRegion(String regionId, ScheduledSpan scheduled) {
      long regionPeakWatts = 0;
      for (long watts : scheduled.level().watts()) {
        regionPeakWatts = Math.abs(watts) > Math.abs(regionPeakWatts) ? watts : regionPeakWatts;
      }
      regionIds.add(regionId);
      peakWatts += regionPeakWatts;
      missingWattHours += scheduled.missingWattHours();
    }

    ObjectNode toJson() {
      ObjectNode json =
          ScheduleFormatter.putSpan(
                  ScheduleFormatter.formatReference(key.instructionIndex(), ids), key.span())
              .put("peak_power_w", peakWatts)
              .put("missing_wh", missingWattHours);
      regionIds.forEach(json.putArray("regions")::add);
      return json;
    }
  }

  private ConsoleSchedule() {}

  /** Lists the spans that lack energy, and then those that have not started. */
  static ObjectNode formatBookings(
      Map<String, RegionSchedule> schedules, Optional<String> selectedRegionId) {
    Map<Key, Booking> bookings = new LinkedHashMap<>();
    schedules.forEach(
        (regionId, schedule) -> {
          if (!selectedRegionId.orElse(regionId).equals(regionId)) {
            return;
          }
          for (ScheduledSpan scheduled : schedule.spans()) {
            if (scheduled.span().startMillis() > schedule.timeMillis()
                || scheduled.missingWattHours() > 0) {
              bookings
                  .computeIfAbsent(
                      new Key(scheduled.instructionIndex(), scheduled.span()),
                      key -> new Booking(key, schedule.ids()))
                  .addRegion(regionId, scheduled);
            }
          }
        });
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("booking_count", bookings.size());
    ArrayNode listed = json.putArray("bookings");
    bookings.values().stream()
        .sorted(
            Comparator.comparing((Booking booking) -> booking.missingWattHours == 0)
                .thenComparingLong(booking -> booking.key.span().startMillis()))
        .limit(MAX_LISTED_BOOKING_COUNT)
        .forEach(booking -> listed.add(booking.toJson()));
    return json;
  }
}
