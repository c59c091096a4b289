package com.rubicell.simulation;

import com.rubicell.dispatch.delivery.message.GatewayUpdate;
import com.rubicell.dispatch.delivery.message.GrantRequest;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.NodeId;
import com.rubicell.testkit.SimulatedNetwork;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that a grant covers every entry committed before it was requested. The barrier depends on
 * this, but a stale grant causes a stale start only in rare schedules.
 */
final class GrantChecker implements SimulatedNetwork.MessageFilter {
  private record RequestKey(long incarnation, long requestMillis) {}

  private final CommittedJournals journals;
  private final Map<RequestKey, Integer> commitIndexByRequest = new HashMap<>();

  GrantChecker(CommittedJournals journals) {
    this.journals = journals;
  }

  @Override
  public boolean allowMessage(NodeId source, NodeId destination, Message message) {
    if (message instanceof GrantRequest request) {
      commitIndexByRequest.putIfAbsent(
          new RequestKey(request.barrierReport().incarnation(), request.requestMillis()),
          journals.getEntries(JournalIds.DISPATCH).size());
    } else if (message instanceof GatewayUpdate update && update.grant().isPresent()) {
      var key = new RequestKey(update.incarnation(), update.grant().orElseThrow().requestMillis());
      Integer commitIndex = commitIndexByRequest.get(key);
      Check.P2_GRANT.require(
          commitIndex != null && update.index() >= commitIndex,
          () ->
              source
                  + " granted index "
                  + update.index()
                  + " to "
                  + destination
                  + ", but the commit index at the request was "
                  + commitIndex);
    }
    return true;
  }
}
