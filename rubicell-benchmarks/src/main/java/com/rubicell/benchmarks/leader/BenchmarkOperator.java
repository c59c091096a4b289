package com.rubicell.benchmarks.leader;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.journal.JournalIds;
import com.rubicell.loadtest.workload.ScheduledInstruction;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.transport.NodeContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Submits instructions as an api node does, and a fleet query each second as a console does. */
final class BenchmarkOperator {
  private static final int ANSWER_TIMEOUT_SECONDS = 10;

  private record Answer(long offsetMillis, String outcome, long ackMillis, long commitMillis) {}

  private final List<ScheduledInstruction> instructions;
  private final Consumer<NodeId> leaderListener;
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
  private final CountDownLatch pendingAnswers;
  private final AtomicInteger leaderChangeCount = new AtomicInteger();
  private volatile NodeId leader;

  BenchmarkOperator(
      NodeId firstLeader,
      List<ScheduledInstruction> instructions,
      Consumer<NodeId> leaderListener) {
    leader = firstLeader;
    this.leaderListener = leaderListener;
    this.instructions = instructions;
    pendingAnswers = new CountDownLatch(instructions.size());
  }

  void scheduleRequests(NodeContext context, long startNanos) {
    Environment environment = context.getEnvironment();
    var leaderTracker = new LeaderTracker(environment, context.getSettings());
    leaderTracker.track(
        JournalIds.DISPATCH,
        newLeader -> {
          leaderChangeCount.addAndGet(newLeader.equals(leader) ? 0 : 1);
          leader = newLeader;
          leaderListener.accept(newLeader);
        });
    var client = new DispatchClient(environment, context.getSettings(), leaderTracker);
    environment.scheduleRepeating(
        TimeUnit.SECONDS.toNanos(1),
        () ->
            client.sendQuery(
                new DispatchRequest.GetFleet(1800), DispatchReply.FleetStatus.class, _ -> {}));
    for (ScheduledInstruction instruction : instructions) {
      long dueNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(instruction.offsetMillis());
      environment.schedule(
          dueNanos - System.nanoTime(),
          () ->
              client.submitInstruction(
                  new DispatchRequest.Submit(
                      "benchmark",
                      instruction.createRequest(environment.getWallClockMillis()),
                      Optional.empty()),
                  outcome -> {
                    answers.add(createAnswer(instruction, outcome, dueNanos));
                    pendingAnswers.countDown();
                  }));
    }
  }

  NodeId getLeader() {
    return leader;
  }

  int getLeaderChangeCount() {
    return leaderChangeCount.get();
  }

  /** Returns the number of instructions that have no answer after a timeout. */
  int awaitAnswers() throws InterruptedException {
    return pendingAnswers.await(ANSWER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        ? 0
        : (int) pendingAnswers.getCount();
  }

  /** Describes the answers to the instructions that were due in a span of the workload. */
  String describeAnswers(int startSecond, int endSecond) {
    List<Answer> selected =
        answers.stream()
            .filter(answer -> answer.offsetMillis() / 1000 >= startSecond)
            .filter(answer -> answer.offsetMillis() / 1000 < endSecond)
            .toList();
    Map<String, Integer> countByOutcome = new TreeMap<>();
    selected.forEach(answer -> countByOutcome.merge(answer.outcome(), 1, Integer::sum));
    return "ack_ms="
        + formatPercentiles(selected, Answer::ackMillis)
        + " commit_ms="
        + formatPercentiles(selected, Answer::commitMillis)
        + " over_500="
        + selected.stream().filter(answer -> answer.ackMillis() > 500).count()
        + " "
        + countByOutcome;
  }

  private static Answer createAnswer(
      ScheduledInstruction instruction, DispatchReply.Outcome outcome, long dueNanos) {
    long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - dueNanos);
    return outcome instanceof DispatchReply.Accepted accepted
        ? new Answer(
            instruction.offsetMillis(),
            "accepted",
            millis,
            millis - accepted.barrierWaitMicros() / 1000)
        : new Answer(
            instruction.offsetMillis(),
            outcome.toString().replaceAll("(?s)(\\w+)\\[(?:.*?reason=(\\w+))?.*", "$1:$2"),
            millis,
            millis);
  }

  /** Formats the median, the 99th percentile and the maximum. */
  private static String formatPercentiles(List<Answer> answers, ToLongFunction<Answer> toMillis) {
    long[] sorted = answers.stream().mapToLong(toMillis).sorted().toArray();
    return sorted.length == 0
        ? "-"
        : sorted[sorted.length / 2]
            + "/"
            + sorted[sorted.length * 99 / 100]
            + "/"
            + sorted[sorted.length - 1];
  }
}
