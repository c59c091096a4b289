package com.rubicell.vectors;

import com.rubicell.journal.Entry;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.settlement.Ruleset;
import com.rubicell.verifier.VerifierMain;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Settles a day of a whole fleet with a ruleset change at midday, on two settlers that receive the
 * journals in different orders. Separate JVMs then reproduce each statement under other thread
 * counts, locales and time zones. Periods are generated and deleted one at a time.
 */
@Command(name = "replay-day", mixinStandardHelpOptions = true, showDefaultValues = true)
@SuppressWarnings("NullAway.Init")
public final class DayReplay implements Callable<Integer> {
  /** The first half hour of 2022-01-01. */
  private static final long START_SECOND = 1_640_995_200;

  private static final int BATTERIES_PER_SHARD = 90_000;
  private static final List<Platform> PLATFORMS =
      List.of(
          new Platform(1, "tr", "TR", "Pacific/Kiritimati"),
          new Platform(2, "ar", "EG", "America/St_Johns"),
          new Platform(5, "th", "TH", "Europe/London"),
          new Platform(7, "de", "DE", "Asia/Kathmandu"),
          new Platform(16, "fa", "IR", "UTC"));

  @Parameters(
      paramLabel = "DIRECTORY",
      description = "Where the last bundle and the trust file stay.")
  private Path directory;

  @Option(names = "--batteries")
  private int batteryCount = 180_000;

  @Option(names = "--periods")
  private int periodCount = 48;

  @Option(names = "--period-s")
  private int periodSeconds = 1800;

  @Option(names = "--algorithm-version")
  private int algorithmVersion = Ruleset.LATEST_ALGORITHM_VERSION;

  @Option(names = "--seed")
  private long seed = 1;

  @Option(names = "--java-home", description = "A JDK that verifies every statement. Repeatable.")
  private List<Path> javaHomes = List.of(Path.of(System.getProperty("java.home")));

  private int verificationCount;

  private record Platform(int threadCount, String language, String country, String timeZone) {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new DayReplay()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    long firstPeriod = START_SECOND / periodSeconds;
    var entries = new ArrayList<Entry>();
    int shardCount = Math.max(2, Math.ceilDiv(batteryCount, BATTERIES_PER_SHARD));
    var journals =
        new SyntheticJournals(
            new Genesis(BundleSigner.CLUSTER_ID, periodSeconds, START_SECOND, shardCount),
            Ruleset.createDefault(algorithmVersion, Math.min(60, periodSeconds)),
            entries::add);
    journals.appendRuleset(
        firstPeriod + Math.ceilDiv(periodCount, 2),
        new Ruleset.PayAsInstructed(algorithmVersion, periodSeconds, 50, 403_780_000, 5));
    var fleet = new SyntheticFleet(journals, periodSeconds, batteryCount, seed);
    Path trustFile = BundleSigner.writeTrustFile(directory);
    Path stores = Files.createDirectory(directory.resolve("stores"));
    var firstSettler = new SyntheticSettler(stores.resolve("0"), 8);
    var secondSettler = new SyntheticSettler(stores.resolve("1"), 3);
    long readingCount = 0;
    for (int sealNumber = 1; sealNumber <= periodCount; sealNumber++) {
      boolean hasLateReadings = sealNumber == periodCount / 2;
      writePeriod(journals, fleet, hasLateReadings);
      entries.forEach(firstSettler::appendEntry);
      long startNanos = System.nanoTime();
      List<SettledStatement> statements = firstSettler.settleNewSeals();
      long settleMillis = (System.nanoTime() - startNanos) / 1_000_000;
      entries.sort(Comparator.comparingInt(entry -> -entry.header().journalId()));
      entries.forEach(secondSettler::appendEntry);
      entries.clear();
      if (!secondSettler.settleNewSeals().stream()
          .map(SettledStatement::claim)
          .toList()
          .equals(statements.stream().map(SettledStatement::claim).toList())) {
        throw new IllegalStateException("the settlers disagree at seal " + sealNumber);
      }
      for (SettledStatement settled : statements) {
        Path bundle = firstSettler.writeBundle(settled, directory);
        verifyInOtherProcesses(bundle, trustFile);
        var correction = settled.statement().correction();
        readingCount +=
            correction == null
                ? settled.statement().readings().counted()
                : correction.readingsCounted();
        if (sealNumber < periodCount) {
          deleteFiles(bundle, _ -> true);
        }
      }
      System.out.println("Seal " + sealNumber + " was settled in " + settleMillis + " ms.");
      if (!hasLateReadings) {
        deleteFiles(stores, path -> path.getFileName().toString().matches("journal-.*payloads"));
      }
    }
    deleteFiles(stores, _ -> true);
    System.out.println(
        readingCount + " readings; " + verificationCount + " verifications gave identical bytes.");
    return readingCount == (long) batteryCount * periodCount * periodSeconds ? 0 : 1;
  }

  /** Late readings make a correction that must keep its ruleset across the change. */
  private static void writePeriod(
      SyntheticJournals journals, SyntheticFleet fleet, boolean hasLateReadings) {
    long period = journals.getNextOpenPeriod();
    List<SyntheticFleet.Batch> batches = fleet.simulatePeriod(period);
    int timelyCount = hasLateReadings ? batches.size() * 9 / 10 : batches.size();
    for (int i = 0; i < batches.size(); i++) {
      journals.appendReadings(batches.get(i).shard(), period, batches.get(i).payload());
      if (i + 1 == timelyCount) {
        journals.sealPeriods(period);
      }
    }
  }

  private void verifyInOtherProcesses(Path bundle, Path trustFile)
      throws IOException, InterruptedException {
    var processes = new ArrayList<Process>();
    for (Path javaHome : javaHomes) {
      Platform platform = PLATFORMS.get(verificationCount++ % PLATFORMS.size());
      Process process =
          new ProcessBuilder(
                  javaHome.resolve("bin/java").toString(),
                  "-Duser.language=" + platform.language(),
                  "-Duser.country=" + platform.country(),
                  "-Duser.timezone=" + platform.timeZone(),
                  "--class-path=" + System.getProperty("java.class.path"),
                  VerifierMain.class.getName(),
                  "verify",
                  bundle.toString(),
                  "--trust=" + trustFile,
                  "--threads=" + platform.threadCount())
              .redirectErrorStream(true)
              .start();
      processes.add(process);
    }
    var exitCodes = new ArrayList<Integer>();
    for (Process process : processes) {
      process.getInputStream().transferTo(System.out);
      exitCodes.add(process.waitFor());
    }
    if (exitCodes.stream().anyMatch(exitCode -> exitCode != 0)) {
      throw new IllegalStateException(
          bundle + " gave the exit codes " + exitCodes + " on " + javaHomes);
    }
  }

  private static void deleteFiles(Path root, Predicate<Path> condition) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.filter(condition).toList().reversed()) {
        Files.delete(path);
      }
    }
  }
}
