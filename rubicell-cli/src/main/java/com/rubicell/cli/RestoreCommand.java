package com.rubicell.cli;

import com.rubicell.journal.JournalIds;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.ClusterRestorer;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code restore} command. */
@Command(description = "Rebuild a stopped cluster from its archive, under a new epoch.")
public final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "DIR",
      description = "Cluster directory.")
  private Path clusterDirectory = Path.of("");

  @Mixin private ArchiveOption archive = new ArchiveOption();

  @Option(
      names = "--receipts",
      paramLabel = "FILE",
      description = "The operator's receipts, to name each lost instruction.")
  private @Nullable Path receiptsFile;

  @Option(
      names = "--epoch",
      paramLabel = "NUMBER",
      description = "The new epoch (default: the configured one plus 1).")
  private @Nullable Integer epoch;

  @Option(
      names = "--dry-run",
      description = "Check the archived journals and report, but change nothing.")
  private boolean isDryRun;

  @Option(names = "--json", description = "Print the report as JSON.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException {
    ClusterRestorer restorer = createRestorer(ClusterDirectory.open(clusterDirectory));
    ClusterRestorer.Report report = isDryRun ? restorer.checkArchive() : restorer.restoreCluster();
    PrintWriter output = spec.commandLine().getOut();
    if (printsJson) {
      output.println(new String(StatementJson.encodeValue(report), StandardCharsets.UTF_8));
    } else {
      printReport(report, output);
    }
    return 0;
  }

  private ClusterRestorer createRestorer(ClusterDirectory cluster) throws IOException {
    return new ClusterRestorer(
        cluster,
        epoch == null ? cluster.configuration().getSettings().epoch() + 1 : epoch,
        archive.openHistory(cluster),
        receiptsFile == null ? List.of() : TrustInputs.readReceipts(receiptsFile));
  }

  private void printReport(ClusterRestorer.Report report, PrintWriter output) {
    output.printf(
        "%s seals 1 to %s, with statements up to period %s, as epoch %s.%nNot recovered:%n",
        isDryRun ? "Would restore" : "Restored",
        report.lastSeal(),
        report.lastPeriod(),
        report.epoch());
    for (ClusterRestorer.JournalEnd end : report.journals()) {
      output.printf(
          "  %s after entry %s%s%n",
          end.journalId() == JournalIds.DISPATCH
              ? "instructions, fleet changes, rulesets, prices and revocations"
              : "readings of metering shard " + (end.journalId() - 1),
          end.lastIndex(),
          end.lastTime().isEmpty() ? "" : " (" + end.lastTime() + ")");
    }
    output.printf(
        "  statements and checkpoints after seal %s; they will be issued again and may differ%n",
        report.lastSeal());
    report.lostInstructionIds().forEach(id -> output.println("  acknowledged instruction " + id));
  }
}
