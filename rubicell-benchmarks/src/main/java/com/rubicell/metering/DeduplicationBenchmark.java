package com.rubicell.metering;

import com.rubicell.journal.disk.Disk;
import com.rubicell.node.storage.FileDisk;
import com.rubicell.protocol.NodeId;
import com.rubicell.protocol.NodeRole;
import com.rubicell.protocol.VersionedCodec;
import com.rubicell.testkit.Simulation;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Fills one shard's deduplication state with a history of gaps, on real files, and then checks and
 * times its answers.
 */
@Command(name = "DeduplicationBenchmark", mixinStandardHelpOptions = true)
public final class DeduplicationBenchmark implements Callable<Integer> {
  private static final int DAY_SECONDS = 86_400;
  private static final long START_SECOND = 20_000L * DAY_SECONDS;
  private static final int MESSAGE_READING_COUNT = 2000;

  /** Each battery has one gap of up to {@link #MAX_GAP_SECONDS} in each window. */
  private static final int WINDOW_SECONDS = DAY_SECONDS / 3;

  private static final int MAX_GAP_SECONDS = 1200;

  @Option(names = "--batteries", defaultValue = "180000")
  private int batteryCount;

  @Option(names = "--days", defaultValue = "854")
  private int dayCount;

  @Option(names = "--shuffled-days", defaultValue = "21")
  private int shuffledDayCount;

  private final BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();
  private final FileDisk disk;
  private final IntervalStore store;
  private final CommittedReadings readings;
  private long entryIndex;

  private DeduplicationBenchmark(Path directory) {
    disk = new FileDisk(directory, completions::add);
    store =
        new IntervalStore(
            new Simulation(1).startNode(NodeId.of(NodeRole.METERING, 0)), List::of, disk);
    readings = new CommittedReadings(store, CommittedReadings.DEFAULT_MAX_GAP_COUNT);
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("rubicell-deduplication");
    var benchmark = new DeduplicationBenchmark(directory);
    int exitCode = new CommandLine(benchmark).execute(arguments);
    benchmark.disk.close();
    benchmark.disk.listFiles().forEach(benchmark.disk::delete);
    Files.delete(directory);
    System.exit(exitCode);
  }

  @Override
  public Integer call() throws InterruptedException {
    fillHistory();
    printSizes();
    for (int ageDays : new int[] {1, 21, dayCount}) {
      probeHistory(Math.min(ageDays, dayCount));
    }
    long[] keys =
        LongStream.range(0, (long) shuffledDayCount * DAY_SECONDS)
            .map(age -> ReadingKeys.createKey(batteryCount / 2, getEndSecond() + age))
            .toArray();
    uploadShuffledKeys("shuffled backlog", keys, keys.length);
    uploadShuffledKeys("the same again", keys, 0);
    printSizes();
    return 0;
  }

  private long getEndSecond() {
    return START_SECOND + (long) dayCount * DAY_SECONDS;
  }

  /** Returns the first second of a battery's gap in a window, and the second after it. */
  private static long[] computeGap(int batteryIndex, long window) {
    var random = new SplittableRandom(ReadingKeys.createKey(batteryIndex, window));
    long startSecond =
        window * WINDOW_SECONDS + random.nextInt(1, WINDOW_SECONDS - MAX_GAP_SECONDS);
    return new long[] {startSecond, startSecond + random.nextInt(1, MAX_GAP_SECONDS)};
  }

  /** Loads each day as a snapshot, because adding its 15 billion readings would take minutes. */
  private void fillHistory() throws InterruptedException {
    long[] openStartSeconds = new long[batteryCount];
    Arrays.fill(openStartSeconds, START_SECOND);
    long[] durationsNanos = new long[dayCount];
    long[] words = new long[11 * batteryCount];
    for (int day = 0; day < dayCount; day++) {
      long endSecond = START_SECOND + (day + 1L) * DAY_SECONDS;
      int position = 0;
      for (int batteryIndex = 0; batteryIndex < batteryCount; batteryIndex++) {
        words[position++] = batteryIndex;
        words[position++] = 10;
        words[position++] = openStartSeconds[batteryIndex];
        words[position++] = openStartSeconds[batteryIndex];
        for (long window = endSecond / WINDOW_SECONDS - 3;
            window < endSecond / WINDOW_SECONDS;
            window++) {
          System.arraycopy(computeGap(batteryIndex, window), 0, words, position, 2);
          position += 2;
        }
        openStartSeconds[batteryIndex] = words[position - 1];
        words[position++] = endSecond;
      }
      readings.restoreState(0, ReadingSet.decodeWords(words));
      long startNanos = System.nanoTime();
      readings.pageOutIfDue(++entryIndex, endSecond * 1000);
      durationsNanos[day] = System.nanoTime() - startNanos;
      this.<Boolean>waitForResult(
          callback -> disk.submit(Disk.Queue.BACKGROUND, () -> true, callback));
    }
    printDurations(3L * batteryCount * dayCount + " gaps; paging out a day", durationsNanos);
  }

  private void probeHistory(int ageDays) throws InterruptedException {
    var random = new SplittableRandom(ageDays);
    ReadingSet resident = readings.copyResidentSet();
    long window = (getEndSecond() - (long) ageDays * DAY_SECONDS) / WINDOW_SECONDS + 1;
    long[] durationsNanos = new long[500];
    for (int probe = 0; probe < durationsNanos.length; probe++) {
      int batteryIndex = random.nextInt(batteryCount);
      long firstKey =
          ReadingKeys.createKey(batteryIndex, computeGap(batteryIndex, window)[0] - 400);
      long[] keys =
          LongStream.range(firstKey, firstKey + MESSAGE_READING_COUNT)
              .filter(key -> !resident.isResident(batteryIndex, ReadingKeys.getSecond(key)))
              .toArray();
      long startNanos = System.nanoTime();
      BitSet foundPositions = searchKeys(keys);
      durationsNanos[probe] = System.nanoTime() - startNanos;
      for (int position = 0; position < keys.length; position++) {
        long second = ReadingKeys.getSecond(keys[position]);
        long[] gap = computeGap(batteryIndex, second / WINDOW_SECONDS);
        if (foundPositions.get(position) == (second >= gap[0] && second < gap[1])) {
          throw new IllegalStateException(
              "wrong answer for battery " + batteryIndex + ", second " + second);
        }
      }
    }
    printDurations("searching a message of age " + ageDays + " days", durationsNanos);
  }

  private void uploadShuffledKeys(String label, long[] keys, int expectedNewCount)
      throws InterruptedException {
    LongArrays.shuffle(keys, new Random(expectedNewCount));
    long[] durationsNanos = new long[Math.ceilDiv(keys.length, MESSAGE_READING_COUNT)];
    ReadingSet accepted = readings.copyResidentSet();
    int newCount = 0;
    for (int message = 0; message < durationsNanos.length; message++) {
      long startNanos = System.nanoTime();
      int start = message * MESSAGE_READING_COUNT;
      long[] messageKeys =
          Arrays.copyOfRange(keys, start, Math.min(keys.length, start + MESSAGE_READING_COUNT));
      Arrays.sort(messageKeys);
      BitSet foundPositions = searchKeys(messageKeys);
      for (int position = 0; position < messageKeys.length; position++) {
        int batteryIndex = ReadingKeys.getBatteryIndex(messageKeys[position]);
        long second = ReadingKeys.getSecond(messageKeys[position]);
        if (!foundPositions.get(position) && accepted.addReading(batteryIndex, second)) {
          readings.addReading(batteryIndex, second);
          newCount++;
        }
      }
      if (readings.pageOutIfDue(++entryIndex, getEndSecond() * 1000)) {
        accepted = readings.copyResidentSet();
      }
      durationsNanos[message] = System.nanoTime() - startNanos;
    }
    if (newCount != expectedNewCount) {
      throw new IllegalStateException(
          "expected " + expectedNewCount + " new readings, but found " + newCount);
    }
    printDurations(
        label + ", " + newCount + " of " + keys.length + " new; a message", durationsNanos);
  }

  private BitSet searchKeys(long[] keys) throws InterruptedException {
    return waitForResult(
        callback -> store.searchKeys(keys, 0, result -> callback.accept(result.orElseThrow())));
  }

  private <T> T waitForResult(Consumer<Consumer<T>> call) throws InterruptedException {
    List<T> results = new ArrayList<>();
    call.accept(results::add);
    while (results.isEmpty()) {
      completions.take().run();
    }
    return results.getFirst();
  }

  private void printSizes() {
    int snapshotBytes =
        VersionedCodec.of(MeteringStateMachine.Snapshot.class)
            .encode(
                new MeteringStateMachine.Snapshot(
                    readings.copyResidentSet().encode(),
                    new byte[0],
                    store.getFiles(),
                    List.of(),
                    new long[0],
List.of()))
            .length;
    System.gc();
    System.out.printf(
        "heap %d MB, snapshot %.1f MB, %d files of %d MB%n",
        (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) / 1_000_000,
        snapshotBytes / 1e6,
        store.getFiles().size(),
        store.getFiles().stream().mapToLong(IntervalFile::byteCount).sum() / 1_000_000);
  }

  private static void printDurations(String label, long[] durationsNanos) {
    Arrays.sort(durationsNanos);
    System.out.printf(
        "%s: p50 %.1f ms, maximum %.1f ms, total %.1f s%n",
        label,
        durationsNanos[durationsNanos.length / 2] / 1e6,
        durationsNanos[durationsNanos.length - 1] / 1e6,
        LongStream.of(durationsNanos).sum() / 1e9);
  }
}
