package com.rubicell.api.route;

import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.model.dispatch.RefusalReason;
import com.rubicell.model.dispatch.RefusedAttempts;
import com.rubicell.protocol.Environment;
import com.rubicell.security.Identity;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs requests that were refused without a journal entry, and journals a record of them once a
 * leader is reachable. Used on the node thread.
 */
final class RefusalRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(RefusalRecorder.class);
  private static final int MAX_ATTEMPT_COUNT = 5000;

  private final Environment environment;
  private final DispatchClient client;
  private final List<RefusedAttempts.Attempt> attempts = new ArrayList<>();
  private long omittedCount;
  private boolean isSending;

  RefusalRecorder(Environment environment, DispatchClient client) {
    this.environment = environment;
    this.client = client;
    environment.scheduleRepeating(TimeUnit.SECONDS.toNanos(1), this::sendAttempts);
  }

  void recordRefusal(String instructionId, Identity caller, RefusalReason reason) {
    if (attempts.size() >= MAX_ATTEMPT_COUNT) {
      omittedCount++;
      return;
    }
    LOGGER.info(
        "refused an attempt of {} for instruction '{}': {}",
        caller,
        instructionId,
        reason.getLabel());
    attempts.add(
        new RefusedAttempts.Attempt(
            environment.getWallClockMillis(), instructionId, caller.toString(), reason));
  }

  private void sendAttempts() {
    if (isSending || attempts.isEmpty()) {
      return;
    }
    isSending = true;
    var entry =
        new RefusedAttempts(environment.getNodeId().index(), List.copyOf(attempts), omittedCount);
    client.sendCommand(
        new DispatchRequest.Append(entry),
        result -> {
          isSending = false;
          if (result.isPresent()) {
            attempts.subList(0, entry.attempts().size()).clear();
            omittedCount -= entry.omittedCount();
          }
        });
  }
}
