package com.rubicell.model.dispatch;

import java.util.List;

/**
 * An api node's record of requests that it refused without a journal entry. It decides no id.
 *
 * @param omittedCount further attempts that did not fit in the node's buffer
 */
public record RefusedAttempts(int apiIndex, List<Attempt> attempts, long omittedCount)
    implements DispatchEntry {
  /** One refused request. {@code instructionId} is empty if the request had no valid id. */
  public record Attempt(
      long timeMillis, String instructionId, String caller, RefusalReason reason) {}
}
