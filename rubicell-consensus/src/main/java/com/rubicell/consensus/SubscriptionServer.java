package com.rubicell.consensus;

import com.rubicell.consensus.ClientMessages.SubscriptionEntries;
import com.rubicell.consensus.ClientMessages.SubscriptionPoll;
import com.rubicell.journal.Entry;
import com.rubicell.protocol.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The replica's end of {@link JournalSubscriber}. */
final class SubscriptionServer {
  /** The longest time that a poll waits for a commit. */
  static final long POLL_WAIT_NANOS = 100_000_000;

  private static final byte[] NO_PAYLOAD = new byte[0];

  private record WaitingPoll(NodeId subscriber, SubscriptionPoll poll, long deadlineNanos) {}

  private final ReplicaState state;
  private final BooleanSupplier isLagging;
  private List<WaitingPoll> waitingPolls = new ArrayList<>();

  SubscriptionServer(ReplicaState state, BooleanSupplier isLagging) {
    this.state = state;
    this.isLagging = isLagging;
    state.environment.registerHandler(
        SubscriptionPoll.class, ClientMessages.ALL_ROLES, this::handlePoll);
  }

  private void handlePoll(NodeId subscriber, SubscriptionPoll poll) {
    if (poll.journalId() == state.options.journalId()) {
      answerOrKeep(new WaitingPoll(subscriber, poll, state.getRunningNanos() + POLL_WAIT_NANOS));
    }
  }

  /** Answers the polls whose entries are committed or whose deadline has passed. */
  void answerWaitingPolls() {
    if (!waitingPolls.isEmpty()) {
      List<WaitingPoll> polls = waitingPolls;
      waitingPolls = new ArrayList<>();
      polls.forEach(this::answerOrKeep);
    }
  }

  private void answerOrKeep(WaitingPoll waiting) {
    long firstIndex = waiting.poll().firstIndex();
    if (state.getRole() == ReplicaRole.RECOVERING) {
      sendEntries(waiting, false, List.of());
    } else if (firstIndex <= state.log.getCommitIndex()) {
      state.log.readEntries(
          firstIndex,
          state.log.getCommitIndex(),
          state.options.batchBytes(),
          entries -> sendEntries(waiting, !entries.isEmpty() && !isDrained(entries), entries));
    } else if (state.getRunningNanos() >= waiting.deadlineNanos()) {
      boolean receivesEntries =
          state.findLeader(state.options.electionTimeoutNanos()).isPresent()
              && !state.log.isDiskExhausted()
              && !isLagging.getAsBoolean();
      sendEntries(
          waiting, receivesEntries && firstIndex == state.log.getCommitIndex() + 1, List.of());
    } else {
      waitingPolls.add(waiting);
    }
  }

  /** Returns whether {@code entries} are this replica's last, while others may have later ones. */
  private boolean isDrained(List<Entry> entries) {
    return isLagging.getAsBoolean()
        && entries.getLast().header().index() == state.log.getCommitIndex();
  }

  private void sendEntries(WaitingPoll waiting, boolean serving, List<Entry> entries) {
    SubscriptionPoll poll = waiting.poll();
    List<Entry> selectedEntries =
        poll.payloadTypes()
            .map(
                types ->
                    entries.stream()
                        .map(
                            entry ->
                                types.contains(entry.header().type())
                                    ? entry
                                    : new Entry(entry.header(), NO_PAYLOAD))
                        .toList())
            .orElse(entries);
    state.environment.send(
        waiting.subscriber(),
        new SubscriptionEntries(
            poll.subscriptionId(),
            poll.pollNumber(),
            serving,
            state.log.getFirstIndex(),
            selectedEntries));
  }
}
