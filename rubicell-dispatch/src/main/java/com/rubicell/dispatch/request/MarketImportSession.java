package com.rubicell.dispatch.request;

import com.rubicell.dispatch.request.MarketImport.Result;
import com.rubicell.dispatch.request.MarketImport.Value;
import com.rubicell.model.dispatch.DispatchEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An api node's side of the import of one market entry. It learns the previous values from a
 * preview before anything is journaled, because a leader's reply can be lost, and the next leader
 * compares the resent entry with its own effect.
 */
public final class MarketImportSession {
  private final DispatchEntry proposal;

  /** The changes that a former leader may have journaled. */
  private final Map<Integer, Value> unconfirmedByRegion = new HashMap<>();

  private List<Value> expectedValues = List.of();
  private long previewTerm;

  public MarketImportSession(DispatchEntry proposal) {
    this.proposal = proposal;
  }

  public DispatchRequest.Command createCommand() {
    return new DispatchRequest.ImportMarketValues(proposal, expectedValues);
  }

  /**
   * Takes the reply of the leader of {@code term}. Returns the result, or empty if another command
   * must follow.
   */
  public Optional<MarketImport> handleReply(MarketImport reply, long term) {
    for (Value value : expectedValues) {
      if (term != previewTerm
          && (value.result() == Result.ADDED || value.result() == Result.CHANGED)) {
        unconfirmedByRegion.put(value.regionIndex(), value);
      }
    }
    if (reply.isPreview()) {
      expectedValues = reply.values();
      previewTerm = term;
      return Optional.empty();
    }
    return Optional.of(
        new MarketImport(
            reply.index(),
            reply.period(),
            reply.values().stream().map(this::resolveValue).toList()));
  }

  private Value resolveValue(Value value) {
    return value.result() == Result.UNCHANGED
        ? unconfirmedByRegion.getOrDefault(value.regionIndex(), value)
        : value;
  }
}
