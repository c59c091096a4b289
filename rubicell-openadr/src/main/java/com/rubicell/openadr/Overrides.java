package com.rubicell.openadr;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.model.dispatch.Instruction;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;

/**
 * Reads from a booking's status when another caller took its place. A status names only the last
 * entry that cut the booking, so a cancellation that would hide that time has it in its id.
 */
record Overrides(String clientIdPrefix) {
  /** Returns the time from which another caller's entry removed the booking, if one did. */
  Optional<Instant> findStart(JsonNode status) {
    JsonNode span = status.at("/spans/0");
    String causeId =
        (span.has("cut_by") ? span.path("cut_by") : status.path("ended_by"))
            .path("instruction_id")
            .asText();
    if (causeId.startsWith(getRecordPrefix())) {
      return Optional.of(
          Instant.ofEpochMilli(
              Long.parseLong(
                  causeId.substring(getRecordPrefix().length(), causeId.lastIndexOf('-')))));
    }
    // A restore is no caller: it ceases every booking, and asks that each be made again.
    if (!(span.has("cut_by") || status.has("ended_by"))
        || causeId.startsWith(clientIdPrefix)
        || causeId.startsWith(Instruction.RESTORE_ID_PREFIX)) {
      return Optional.empty();
    }
    boolean hasLostEnd = span.has("end_at") && !span.path("end_at").equals(status.path("end_at"));
    return Optional.of(
        Instant.parse((hasLostEnd ? span.path("end_at") : status.path("start_at")).asText()));
  }

  /** Returns a new id for the cancellation of a booking that is overridden from {@code start}. */
  String createCancellationId(Optional<Instant> start) {
    return start
            .map(time -> getRecordPrefix() + time.toEpochMilli() + "-")
            .orElse(clientIdPrefix + "cancel-")
        + Ids.computeHash(UUID.randomUUID());
  }

  private String getRecordPrefix() {
    return clientIdPrefix + "cut-";
  }
}
