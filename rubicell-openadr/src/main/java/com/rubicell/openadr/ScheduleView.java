package com.rubicell.openadr;

import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.ScheduledSpan;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A region's spans, and the time from which they are known. A booking with that time as its {@code
 * issued_at} is out of order if another caller has issued an instruction since.
 */
final class ScheduleView {
  /** An older issue time would lose to most bookings of another instance, and then expire. */
  private static final Duration MAX_AGE = Duration.ofMillis(250);

  private final OperatorClient client;
  private final String regionId;
  private final List<ScheduledSpan> spans;
  private final Set<String> bookedIds = new HashSet<>();
  private List<TimeRange> newRanges = List.of();
  private Instant readTime = Instant.now();

  ScheduleView(OperatorClient client, String regionId) throws IOException {
    this.client = client;
    this.regionId = regionId;
    spans = client.fetchSchedule(regionId);
  }

  List<ScheduledSpan> getSpans() {
    return spans;
  }

  boolean containsId(String instructionId) {
    return spans.stream().anyMatch(span -> span.instructionId().equals(instructionId));
  }

  /** Records a booking that was made from this view. */
  void addBooking(String instructionId) {
    bookedIds.add(instructionId);
  }

  /** Makes the next booking read the schedule again, as after a refusal for its issue time. */
  void expireReadTime() {
    readTime = Instant.EPOCH;
  }

  /**
   * Returns the issue time for a booking of {@code range}, or empty if a new instruction overlaps
   * it, or a span that it would cut.
   */
  Optional<Instant> fetchIssueTime(TimeRange range) throws IOException {
    Instant now = Instant.now();
    if (now.isAfter(readTime.plus(MAX_AGE))) {
      newRanges =
          client.fetchSchedule(regionId).stream()
              .filter(
                  span ->
                      !containsId(span.instructionId())
                          && !bookedIds.contains(span.instructionId()))
              .map(ScheduleView::getRange)
              .toList();
      readTime = now;
    }
    if (Stream.concat(
            Stream.of(range), spans.stream().map(ScheduleView::getRange).filter(range::overlaps))
        .anyMatch(affected -> newRanges.stream().anyMatch(affected::overlaps))) {
      return Optional.empty();
    }
    return Optional.of(readTime.truncatedTo(ChronoUnit.MILLIS));
  }

  static TimeRange getRange(ScheduledSpan span) {
    return new TimeRange(span.startAt(), span.endAt());
  }
}
