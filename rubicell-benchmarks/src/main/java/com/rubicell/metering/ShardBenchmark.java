package com.rubicell.metering;

import com.rubicell.consensus.JournalReplica;
import com.rubicell.consensus.LeaderTracker;
import com.rubicell.consensus.ReplicaOptions;
import com.rubicell.journal.JournalIds;
import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.testkit.SimulatedDisk;
import com.rubicell.testkit.SimulatedEnvironment;
import com.rubicell.testkit.Simulation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs one shard and its gateways' uploaders in simulated time, in which each task of a replica
 * takes its measured CPU time. That leaves out TLS, system calls and the decoding of messages.
 */
@Command(name = "ShardBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class ShardBenchmark implements Callable<Integer> {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int REGION_COUNT = 40;
  private static final int MESSAGE_READING_COUNT = 2000;
  private static final int BACKLOG_SECONDS = 1200;

  /** One of this many batteries sends early readings. */
  private static final int FAST_CLOCK_INTERVAL = 10_000;

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Option(names = "--batteries", defaultValue = "500000")
  private int batteryCount;

  @Option(names = "--gateways", defaultValue = "180")
  private int gatewayCount;

  @Option(names = "--slowdown", defaultValue = "1", description = "Multiplies CPU time.")
  private double slowdown;

  @Option(names = "--outage-s", defaultValue = "5", description = "Pauses all replicas.")
  private int outageSeconds;

  @Option(
      names = "--returning",
      defaultValue = "25000",
      description = "Batteries that return with 1,200 shuffled readings each, 10%% repeated.")
  private int returningCount;

  @Option(names = "--hubs", description = "Fills each backlog message with several batteries.")
  private boolean hasHubs;

  @Option(names = "--period-s", defaultValue = "1800")
  void setPeriod(int periodSeconds) {
    settings = createSettings(periodSeconds);
  }

  private ClusterSettings settings = createSettings(1800);

  private final Simulation simulation = new Simulation(1);
  private final Random random = new Random(1);
  private final List<SimulatedEnvironment> environments = new ArrayList<>();
  private final List<JournalReplica> replicas = new ArrayList<>();
  private final List<Gateway> gateways = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ShardBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() {
    settings.getMeteringReplicas(0).forEach(this::startReplica);
    simulation.runUntil(() -> replicas.stream().anyMatch(JournalReplica::isLeader), TIMEOUT);
    IntStream.range(0, gatewayCount).mapToObj(Gateway::new).forEach(gateways::add);
    for (int battery = 0; battery < batteryCount; battery++) {
      gateways.get(random.nextInt(gatewayCount)).batteryIndexes.add(battery);
    }
    simulation.runFor(Duration.ofSeconds(15));
    environments.forEach(
        environment ->
            environment.setComputationClock(
                () -> (long) (slowdown * THREADS.getCurrentThreadCpuTime())));
    measurePhase("live", () -> simulation.runFor(Duration.ofSeconds(10)));
    environments.forEach(SimulatedEnvironment::pause);
    simulation.runFor(Duration.ofSeconds(outageSeconds));
    environments.forEach(SimulatedEnvironment::resume);
    measurePhase("outage", this::runUntilDrained);
    for (int battery = 0; battery < returningCount; battery++) {
      int[] ages =
          IntArrays.shuffle(IntStream.range(0, BACKLOG_SECONDS * 11 / 10).toArray(), random);
      gateways
          .get(battery % gatewayCount)
          .backlogs
          .add(new Backlog(battery, IntArrayList.wrap(ages)));
    }
    measurePhase("backlog", this::runUntilDrained);
    System.out.printf(
        "%,d duplicates; the batteries repeated %,d readings%n",
        gateways.stream().mapToLong(gateway -> gateway.getStatistics().duplicateCount()).sum(),
        returningCount * BACKLOG_SECONDS / 10);
    return 0;
  }

  private static ClusterSettings createSettings(int periodSeconds) {
    return new ClusterSettings("benchmark", 1, 3, 1, 3, periodSeconds, 5, 5, 0, 250, 15, 60);
  }

  private void startReplica(NodeId nodeId) {
    SimulatedEnvironment environment = simulation.startNode(nodeId);
    var disk = new SimulatedDisk(simulation);
    JournalReplica.format(disk, settings, nodeId);
    disk.attach(environment);
    var options = ReplicaOptions.createDefault(settings, JournalIds.forReplica(nodeId));
    var replica = new JournalReplica(environment, settings, options, disk);
    replica.start(new MeteringStateMachine(environment, settings, replica));
    environments.add(environment);
    replicas.add(replica);
  }

  /** Ends once no gateway has backlog or over 1.5 s of live readings, or at the timeout. */
  private void runUntilDrained() {
    long endMillis = simulation.getTimeMillis() + TIMEOUT.toMillis();
    do {
      simulation.runFor(Duration.ofMillis(100));
    } while (simulation.getTimeMillis() < endMillis
        && !gateways.stream().allMatch(Gateway::isDrained));
  }

  private void measurePhase(String name, Runnable phase) {
    long startMillis = simulation.getTimeMillis();
    long startCount = countCommittedReadings();
    long startTerm = getTerm();
    long[] startNanos =
        environments.stream().mapToLong(SimulatedEnvironment::getBusyNanos).toArray();
    phase.run();
    long readingCount = countCommittedReadings() - startCount;
    System.out.printf(
        "%-8s %5.1f s, %,11d readings, %d elections; CPU ns for a reading by replica: %s%n",
        name,
        (simulation.getTimeMillis() - startMillis) / 1000.0,
        readingCount,
        getTerm() - startTerm,
        IntStream.range(0, startNanos.length)
            .mapToLong(index -> environments.get(index).getBusyNanos() - startNanos[index])
            .mapToObj(nanos -> Math.round(nanos / slowdown / readingCount))
            .toList());
  }

  private long getTerm() {
    return replicas.stream().mapToLong(replica -> replica.getStatus().term()).max().orElseThrow();
  }

  private long countCommittedReadings() {
    return gateways.stream().mapToLong(gateway -> gateway.getStatistics().committedCount()).sum();
  }

  private record Backlog(int battery, IntArrayList ages) {}

  private record Enrolment(int batteryIndex) implements ReadingEnrolment {
    @Override
    public int shard() {
      return 0;
    }

    @Override
    public long enrolmentSecond() {
      return 0;
    }

    @Override
    public long retirementSecond() {
      return Long.MAX_VALUE;
    }

    @Override
    public int getRatedWatts(long second, boolean isImport) {
      return 5000;
    }
  }

  /** Submits a fiftieth of its batteries' live readings in each tick, and backlog under credit. */
  private final class Gateway implements EnrolmentView, UploadListener {
    private static final int TICKS_PER_SECOND = 50;

    final IntArrayList batteryIndexes = new IntArrayList();
    final Queue<Backlog> backlogs = new ArrayDeque<>();
    private final ReadingUploader uploader;
    private final long firstSecond = simulation.getTimeMillis() / 1000;
    private long tickCount;

    Gateway(int index) {
      SimulatedEnvironment environment = simulation.startNode(NodeId.of(NodeRole.GATEWAY, index));
      uploader =
          new ReadingUploader(
              environment, settings, new LeaderTracker(environment, settings), this, this);
      environment.scheduleRepeating(TICK_NANOS, this::handleTick);
    }

    UploadStatistics getStatistics() {
      return uploader.getStatistics();
    }

    boolean isDrained() {
      return backlogs.isEmpty() && getStatistics().pendingCount() < 1.5 * batteryIndexes.size();
    }

    private void handleTick() {
      long second = firstSecond + tickCount / TICKS_PER_SECOND - 1;
      beginSubmission(/* backlog= */ false);
      for (int position = (int) (tickCount++ % TICKS_PER_SECOND);
          position < batteryIndexes.size();
          position += TICKS_PER_SECOND) {
        int battery = batteryIndexes.getInt(position);
        int region = (int) ((long) battery * REGION_COUNT / batteryCount);
        int leadSeconds = battery % FAST_CLOCK_INTERVAL == FAST_CLOCK_INTERVAL - 1 ? 5 : 0;
        addReading(battery, second + leadSeconds, second % 1000 * REGION_COUNT + region);
      }
      uploader.endSubmission();
      while (!backlogs.isEmpty() && uploader.getBacklogCredit(0) >= MESSAGE_READING_COUNT) {
        sendBacklogMessage();
      }
    }

    /** A battery whose backlog a message cuts waits for all others, which leaves the most gaps. */
    private void sendBacklogMessage() {
      beginSubmission(/* backlog= */ true);
      int room = MESSAGE_READING_COUNT;
      do {
        Backlog backlog = backlogs.remove();
        for (; room > 0 && !backlog.ages().isEmpty(); room--) {
          addReading(
              backlog.battery(), firstSecond - 2 - backlog.ages().popInt() % BACKLOG_SECONDS, 0);
        }
        if (!backlog.ages().isEmpty()) {
          backlogs.add(backlog);
        }
      } while (hasHubs && room > 0 && !backlogs.isEmpty());
      uploader.endSubmission();
    }

    private void beginSubmission(boolean backlog) {
      uploader.beginSubmission(
          0, backlog, /* defersOnStall= */ false, simulation.getTimeMillis() / 1000);
    }

    private void addReading(int battery, long second, long instructionIndex) {
      int joules = battery % 7 * 600 + random.nextInt(24);
      ReadingOutcome outcome =
          uploader.addReading(new Enrolment(battery), second, joules, instructionIndex);
      if (outcome == ReadingOutcome.SHARD_UNAVAILABLE) {
        throw new IllegalStateException("the gateway's queue is full");
      }
    }

    @Override
    public long getJournalTimeMillis() {
      return simulation.getTimeMillis();
    }

    @Override
    public long getConfirmedTimeMillis() {
      return simulation.getTimeMillis();
    }

    @Override
    public boolean isJournalTimeAdvancing() {
      return true;
    }

    @Override
    public ShardMap getShardMap() {
      return ShardMap.EMPTY;
    }

    @Override
    public boolean deferStalledReading(long token, boolean backlog) {
      return false;
    }

    @Override
    public void handleReadingRefused(
        long token, int batteryIndex, long second, ReadingRefusal reason) {
      throw new IllegalStateException("a reading was refused as " + reason);
    }

    @Override
    public void handleReadingsCommitted(long token) {}

    @Override
    public boolean isFirstTransmission(long token) {
      return true;
    }

    @Override
    public void handleReadingConflict(int batteryIndex) {}
  }
}
