package com.rubicell.benchmarks.leader;

import com.rubicell.consensus.LeaderTracker;
import com.rubicell.dispatch.request.DispatchClient;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest;
import com.rubicell.dispatch.request.InstructionTiming;
import com.rubicell.journal.JournalIds;
import com.rubicell.loadtest.workload.ScheduledInstruction;
import com.rubicell.loadtest.workload.Workload;
import com.rubicell.protocol.Environment;
import com.rubicell.protocol.NodeId;
import com.rubicell.transport.NodeContext;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Submits instructions as an api node does, and a fleet query each second as a console does. */
final class BenchmarkOperator {
  private static final int ANSWER_TIMEOUT_SECONDS = 10;

  private static final InstructionTiming NO_TIMING =
      new InstructionTiming(0, 0, 0, 0, Optional.empty());

  private record Answer(
      ScheduledInstruction instruction, String outcome, long ackMicros, InstructionTiming timing) {
    int getSecond() {
      return (int) (instruction.offsetMillis() / 1000);
    }
  }

  private final List<ScheduledInstruction> instructions;
  private final Consumer<NodeId> leaderListener;
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
  private final Map<String, Integer> extraCountByOutcome = new ConcurrentSkipListMap<>();
  private final CountDownLatch pendingAnswers;
  private final AtomicInteger leaderChangeCount = new AtomicInteger();
  private volatile NodeId leader;
  private @Nullable Environment environment;
  private @Nullable DispatchClient client;
  private int extraCount;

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
    this.environment = environment;
    var leaderTracker = new LeaderTracker(environment, context.getSettings());
    leaderTracker.track(
        JournalIds.DISPATCH,
        newLeader -> {
          leaderChangeCount.addAndGet(newLeader.equals(leader) ? 0 : 1);
          leader = newLeader;
          leaderListener.accept(newLeader);
        });
    var client = new DispatchClient(environment, context.getSettings(), leaderTracker);
    this.client = client;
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

  /** Starts {@code load}, which lasts until the process ends. Any thread may call it. */
  void startExtraLoad(ExtraLoad load, Workload workload) {
    List<String> regionIds = workload.listRegionIds();
    IntFunction<ScheduledInstruction> factory =
        number -> load.createInstruction(number, regionIds, workload.fleet().size());
    long intervalNanos = load.getIntervalNanos(regionIds.size());
    Environment node = Objects.requireNonNull(environment);
    if (intervalNanos > 0) {
      node.scheduleRepeating(intervalNanos, () -> submitExtra(factory, /* repeats= */ false));
    } else {
      for (int i = 0; i < ExtraLoad.FLOOD_REQUEST_COUNT; i++) {
        node.execute(() -> submitExtra(factory, /* repeats= */ true));
      }
    }
  }

  private void submitExtra(IntFunction<ScheduledInstruction> factory, boolean repeats) {
    Environment node = Objects.requireNonNull(environment);
    Objects.requireNonNull(client)
        .submitInstruction(
            new DispatchRequest.Submit(
                "extra",
                factory.apply(extraCount++).createRequest(node.getWallClockMillis()),
                Optional.empty()),
            outcome -> {
              extraCountByOutcome.merge(describeOutcome(outcome), 1, Integer::sum);
              if (repeats) {
                node.schedule(TimeUnit.MILLISECONDS.toNanos(1), () -> submitExtra(factory, true));
              }
            });
  }

  String describeExtraAnswers() {
    return extraCountByOutcome.toString();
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
            .filter(answer -> answer.getSecond() >= startSecond && answer.getSecond() < endSecond)
            .toList();
    Map<String, Integer> countByOutcome = new TreeMap<>();
    selected.forEach(answer -> countByOutcome.merge(answer.outcome(), 1, Integer::sum));
    return "ack_ms="
        + formatPercentiles(selected, Answer::ackMicros)
        + " fleet_wide_ack_ms="
        + formatPercentiles(
            selected.stream().filter(answer -> answer.instruction().regionIds().isEmpty()).toList(),
            Answer::ackMicros)
        + " outside_ms="
        + formatPercentiles(selected, answer -> answer.ackMicros() - answer.timing().sumMicros())
        + " queue_ms="
        + formatPercentiles(selected, answer -> answer.timing().queueMicros())
        + " split_ms="
        + formatPercentiles(selected, answer -> answer.timing().splitMicros())
        + " commit_ms="
        + formatPercentiles(selected, answer -> answer.timing().commitMicros())
        + " barrier_ms="
        + formatPercentiles(selected, answer -> answer.timing().barrierMicros())
        + " over_500="
        + selected.stream().filter(answer -> answer.ackMicros() > 500_000).count()
        + " "
        + countByOutcome;
  }

  private static Answer createAnswer(
      ScheduledInstruction instruction, DispatchReply.Outcome outcome, long dueNanos) {
    return new Answer(
        instruction,
        describeOutcome(outcome),
        TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - dueNanos),
        outcome instanceof DispatchReply.Accepted accepted ? accepted.timing() : NO_TIMING);
  }

  private static String describeOutcome(DispatchReply.Outcome outcome) {
    return outcome instanceof DispatchReply.Refused refused
        ? refused.reason().getLabel()
        : outcome.getClass().getSimpleName().toLowerCase(Locale.ROOT);
  }

  /** Formats the median, the 99th percentile and the maximum, in milliseconds. */
  private static String formatPercentiles(List<Answer> answers, ToLongFunction<Answer> toMicros) {
    long[] sorted = answers.stream().mapToLong(toMicros).sorted().toArray();
    return sorted.length == 0
        ? "-"
        : String.format(
            Locale.ROOT,
            "%.1f/%.1f/%.1f",
            sorted[sorted.length / 2] / 1e3,
            sorted[sorted.length * 99 / 100] / 1e3,
            sorted[sorted.length - 1] / 1e3);
  }
}
