package com.rubicell.client.operator;

import com.rubicell.model.dispatch.ClientSequence;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** Gives each request of one client a sequence once, which its repetitions keep. */
final class SequenceAssigner {
  /** Far more than the 6 s for which the leader accepts one issue time. */
  static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Request(String instructionId, Instant issuedAt) {}

  private record Assignment(long sequence, long timeNanos) {}

  private final String clientId = UUID.randomUUID().toString();
  private final LinkedHashMap<Request, Assignment> assignments = new LinkedHashMap<>();
  private long nextSequence;

  ClientSequence assignSequence(String instructionId, Instant issuedAt, long nowNanos) {
    while (!assignments.isEmpty()
        && nowNanos - assignments.firstEntry().getValue().timeNanos() > RETENTION_NANOS) {
      assignments.pollFirstEntry();
    }
    Assignment assignment =
        assignments.computeIfAbsent(
            new Request(instructionId, issuedAt), _ -> new Assignment(nextSequence++, nowNanos));
    return new ClientSequence(clientId, assignment.sequence());
  }
}
