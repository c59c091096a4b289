package com.rubicell.openadr;

import com.rubicell.client.operator.RestrictionClient;
import com.rubicell.model.dispatch.Restriction;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a zone's restrictions equal to its effective import and export limits. */
final class ZoneReconciler implements Reconciler {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneReconciler.class);

  private final RestrictionClient client;
  private final String zoneId;
  private final String clientIdPrefix;

  ZoneReconciler(RestrictionClient client, String zoneId, String clientIdPrefix) {
    this.client = client;
    this.zoneId = zoneId;
    this.clientIdPrefix = clientIdPrefix;
  }

  /** Adds before it ends, so that a changed limit never leaves the zone without one. */
  @Override
  public List<Refusal> reconcile(EventSource source, Runnable acceptanceListener)
      throws IOException, InterruptedException {
    Set<String> obsoleteIds = new TreeSet<>();
    for (RestrictionClient.Status status : client.listRestrictions(Map.of("zone_id", zoneId))) {
      if (status.restrictionId().startsWith(clientIdPrefix)) {
        obsoleteIds.add(status.restrictionId());
      }
    }
    List<Event> events = source.fetchEvents();
    Instant now = Instant.now();
    for (String type : List.of(Event.EXPORT_LIMIT, Event.IMPORT_LIMIT)) {
      for (Segment segment : Segment.computeEffectiveSchedule(events, type, now)) {
        String idPrefix =
            clientIdPrefix
                + Ids.computeHash(
                    segment.eventId(), zoneId, type, segment.range().end(), segment.watts())
                + "-";
        if (!retainRestriction(obsoleteIds, idPrefix, segment, now) && segment.isDue(now)) {
          addRestriction(idPrefix + segment.range().start().toEpochMilli(), type, segment);
          acceptanceListener.run();
        }
      }
    }
    if (!obsoleteIds.isEmpty()) {
      client.endRestrictions(List.copyOf(obsoleteIds));
      acceptanceListener.run();
      LOG.info("ended restrictions {} of {}", obsoleteIds, zoneId);
    }
    return List.of();
  }

  /**
   * Removes from {@code ids} those that equal {@code segment} from now on. An id ends in its start.
   */
  private static boolean retainRestriction(
      Set<String> ids, String idPrefix, Segment segment, Instant now) {
    return ids.removeIf(
        id ->
            id.startsWith(idPrefix)
                && new TimeRange(
                        Instant.ofEpochMilli(Long.parseLong(id.substring(idPrefix.length()))),
                        segment.range().end())
                    .dropBefore(now)
                    .equals(segment.range().dropBefore(now)));
  }

  private void addRestriction(String id, String type, Segment segment) throws IOException {
    Optional<Integer> watts = Optional.of(Math.toIntExact(segment.watts()));
    client.addRestriction(
        new Restriction(
            id,
            zoneId,
            List.of(),
            Optional.of(Math.max(0, segment.range().start().toEpochMilli())),
            segment.range().end().toEpochMilli(),
            type.equals(Event.EXPORT_LIMIT) ? watts : Optional.empty(),
            type.equals(Event.IMPORT_LIMIT) ? watts : Optional.empty(),
            Optional.empty()));
    LOG.info(
        "event {}: {} of {} W on {} from {} to {} as {}",
        segment.eventId(),
        type,
        segment.watts(),
        zoneId,
        segment.range().start(),
        segment.range().end(),
        id);
  }
}
