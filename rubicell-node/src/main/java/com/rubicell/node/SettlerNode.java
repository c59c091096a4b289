package com.rubicell.node;

import com.rubicell.consensus.JournalSubscriber;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.RevocationFollower;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import com.rubicell.settler.Settler;
import com.rubicell.transport.NodeContext;
import java.io.IOException;

/** Assembles the settler role. */
public final class SettlerNode {
  private SettlerNode() {}

  public static void start(NodeContext context) throws IOException {
    Environment environment = context.getEnvironment();
    ClusterSettings settings = context.getSettings();
    var leaderTracker = new LeaderTracker(environment, settings);
    var dispatchClient = new DispatchClient(environment, settings, leaderTracker);
    LinkHealthReporter.registerSource(context, leaderTracker::listLinkHealth);
    var revocations =
        new RevocationFollower(environment, leaderTracker, context.getRevocations()::revoke);
    Settler.startSettler(
        context,
        new JournalSubscriber(environment, settings),
        dispatchClient,
        () -> leaderTracker.listLinkHealth().getFirst().roundTripMillis().isPresent(),
        revocations::hasLoaded);
  }
}
