package com.rubicell.api.route;

import com.rubicell.protocol.Digest;
import com.rubicell.protocol.Since;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;

/**
 * This node's latest refusals as {@code id_conflict}. The journal has one outcome for each id, so
 * no event shows them. Thread-safe.
 */
public final class RecentIdConflicts {
  private static final int MAX_CONFLICT_COUNT = 20;

  /**
   * {@code entryIndex} is that of the entry which had decided the id. Copies of one request have
   * the same {@code requestDigest}. The region {@code *} is the whole fleet, and a cancellation has
   * none.
   */
  public record Conflict(
      long timeMillis,
      String instructionId,
      long entryIndex,
      String caller,
      @Since(7) Optional<Digest> requestDigest,
      @Since(7) List<String> regionIds) {}

  private final ArrayDeque<Conflict> conflicts = new ArrayDeque<>();

  synchronized void addConflict(Conflict conflict) {
    if (conflicts.size() == MAX_CONFLICT_COUNT) {
      conflicts.removeFirst();
    }
    conflicts.add(conflict);
  }

  public synchronized List<Conflict> listConflicts() {
    return List.copyOf(conflicts);
  }
}
