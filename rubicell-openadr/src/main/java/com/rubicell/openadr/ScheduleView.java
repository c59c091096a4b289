package com.rubicell.openadr;

import com.rubicell.client.operator.OperatorClient;
import com.rubicell.client.operator.ScheduledSpan;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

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

  /**
   * Returns the issue time for a booking, or empty if the region has a new instruction whose id
   * does not start with {@code clientIdPrefix}.
   */
  Optional<Instant> fetchIssueTime(String clientIdPrefix) throws IOException {
    Instant now = Instant.now();
    if (now.isAfter(readTime.plus(MAX_AGE))) {
      if (client.fetchSchedule(regionId).stream()
          .map(ScheduledSpan::instructionId)
          .anyMatch(id -> !id.startsWith(clientIdPrefix) && !containsId(id))) {
        return Optional.empty();
      }
      readTime = now;
    }
    return Optional.of(readTime.truncatedTo(ChronoUnit.MILLIS));
  }
}
