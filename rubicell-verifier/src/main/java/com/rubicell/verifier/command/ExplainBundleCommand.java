package com.rubicell.verifier.command;

import com.rubicell.verifier.bundle.SealedFileReader;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.BundleReplay;
import com.rubicell.verifier.replay.ReplayedBundle;
import com.rubicell.verifier.replay.StatementIdentity;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code explain} command. */
@Command(
    name = "explain",
    description = {
      "Traces a statement down to its instructions, batteries and readings.",
      "It replays the bundle first, but checks no signature. Without an id, it lists the regions."
    })
@SuppressWarnings("NullAway.Init")
public class ExplainBundleCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "BUNDLE",
      description = "One bundle. With --battery, also a directory of bundles.")
  private Path bundleDirectory;

  @Option(names = "--region", paramLabel = "ID", description = "List this region's lines.")
  private @Nullable String regionId;

  @Option(
      names = "--instruction",
      paramLabel = "ID",
      description = "List the batteries that followed this instruction.")
  private @Nullable String instructionId;

  @Option(names = "--battery", paramLabel = "ID", description = "List this battery's readings.")
  private @Nullable String batteryId;

  @Option(names = "--csv", description = "Print CSV.")
  private boolean printsCsv;

  @Override
  public Integer call() throws IOException {
    if (!Files.isDirectory(bundleDirectory)) {
      throw new ParameterException(
          spec.commandLine(), bundleDirectory + " is not a directory; unpack a zip file first");
    }
    List<Path> bundles = BundleDirectories.listBundles(List.of(bundleDirectory));
    if (bundles.size() > 1 && (batteryId == null || regionId != null || instructionId != null)) {
      throw new ParameterException(
          spec.commandLine(),
          bundleDirectory
              + " holds "
              + bundles.size()
              + " bundles; name one, such as "
              + bundles.getLast()
              + ", or give only --battery");
    }
    try {
      if (bundles.size() > 1) {
        printTable(listReadingsOfSpan(bundles));
        return 0;
      }
      var replay = new BundleReplay(bundles.getFirst(), Verification.getDefaultThreadCount());
      printExplanation(
          new StatementExplanation(
              replay, replay.replayStatement(), regionId, instructionId, batteryId));
      return 0;
    } catch (VerificationException e) {
      spec.commandLine().getErr().println("FAILED " + bundleDirectory + ": " + e.getMessage());
      return 1;
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }

  /** Takes each period's readings from its latest revision. */
  private Table listReadingsOfSpan(List<Path> bundles) {
    var latestByPeriod = new TreeMap<Long, Path>();
    var sealByPeriod = new HashMap<Long, Long>();
    for (Path directory : bundles) {
      StatementIdentity identity =
          StatementIdentity.readIdentity(new SealedFileReader(directory::resolve));
      if (sealByPeriod.merge(identity.period(), identity.seal().number(), Math::max)
          == identity.seal().number()) {
        latestByPeriod.put(identity.period(), directory);
      }
    }
    var tables = new ArrayList<Table>();
    for (Path directory : latestByPeriod.values()) {
      var replay = new BundleReplay(directory, Verification.getDefaultThreadCount());
      ReplayedBundle bundle = replay.replayStatement();
      if (bundle.inputs().fleet().batteryIds().contains(batteryId)) {
        tables.add(new StatementExplanation(replay, bundle, null, null, batteryId).listReadings());
      }
    }
    return tables.stream()
        .reduce(Table::addRows)
        .map(table -> table.removeUnusedColumns(StatementExplanation.CORRECTION_COLUMN_COUNT))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--battery: no bundle has the id '" + batteryId + "'"));
  }

  private void printExplanation(StatementExplanation explanation) {
    Table table = explanation.createTable();
    if (instructionId != null && !printsCsv) {
      printTable(explanation.describeInstruction());
      spec.commandLine().getOut().println();
    }
    if (!printsCsv) {
      Stream.of(explanation.describeAssessment(), explanation.describeMeterCorrections())
          .flatMap(Optional::stream)
          .forEach(
              description -> {
                printTable(description);
                spec.commandLine().getOut().println();
              });
    }
    printTable(table);
  }

  private void printTable(Table table) {
    PrintWriter output = spec.commandLine().getOut();
    if (printsCsv) {
      table.printCsv(output);
    } else {
      table.printAligned(output);
    }
  }
}
