package com.rubicell.cli;

import com.rubicell.journal.JournalIds;
import com.rubicell.model.statement.StatementJson;
import com.rubicell.node.cluster.ArchiveSetup;
import com.rubicell.node.cluster.ClusterDirectory;
import com.rubicell.node.cluster.NodeProcesses;
import com.rubicell.node.restore.ClusterRestorer;
import com.rubicell.node.restore.RestoreReport;
import com.rubicell.protocol.NodeId;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code restore} command. */
@Command(
    description =
        "Rebuild a stopped cluster from its archive and surviving disks, under a new epoch.")
public final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Mixin private ClusterOption clusterOption = new ClusterOption();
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
      names = "--from-epoch",
      paramLabel = "NUMBER",
      description = "The epoch whose history to continue, if the archive has an abandoned restore.")
  private @Nullable Integer continuedEpoch;

  @Option(names = "--dry-run", description = "Check the journals and report, but change nothing.")
  private boolean isDryRun;

  @Option(
      names = "--accept-gaps",
      description = "Continue without committed entries of which no intact copy exists.")
  private boolean acceptsGaps;

  @Option(names = "--json", description = "Print the report as JSON.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException {
    try (var _ = isDryRun ? null : clusterOption.acquireLock()) {
      return runRestore();
    }
  }

  private int runRestore() throws IOException {
    ClusterDirectory cluster = clusterOption.open();
    ClusterRestorer restorer = createRestorer(cluster);
    if (isDryRun) {
      writeReport(restorer.checkRestore());
      return 0;
    }
    RestoreReport report = restorer.restoreCluster(this::writeReport);
    if (!printsJson) {
      spec.commandLine().getOut().println("Restored as epoch " + report.epoch() + ".");
    }
    if (restorer.hasEmptyArchive()) {
      ArchiveSetup.findRequiredStep(cluster).ifPresent(spec.commandLine().getErr()::println);
    }
    return 0;
  }

  private void writeReport(RestoreReport report) {
    PrintWriter output = spec.commandLine().getOut();
    try {
      if (printsJson) {
        output.println(new String(StatementJson.encodeValue(report), StandardCharsets.UTF_8));
      } else {
        printReport(report, output);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.flush();
  }

  private ClusterRestorer createRestorer(ClusterDirectory cluster) throws IOException {
    Optional<NodeId> runningNode = new NodeProcesses(cluster).findListeningNode();
    if (runningNode.isPresent()) {
      throw new IOException(
          runningNode.get()
              + " is running at "
              + cluster.getAdminEndpoint(runningNode.get())
              + "; stop every node before a restore");
    }
    return new ClusterRestorer(
        cluster,
        epoch == null ? cluster.configuration().getSettings().epoch() + 1 : epoch,
        continuedEpoch == null ? OptionalInt.empty() : OptionalInt.of(continuedEpoch),
        archive.openArchive(cluster),
        receiptsFile == null ? List.of() : TrustInputs.readReceipts(receiptsFile),
        acceptsGaps);
  }

  private void printReport(RestoreReport report, PrintWriter output) {
    output.printf(
        "%s %s as epoch %s.%nEvery instruction and booking ends at %s.%n",
        isDryRun ? "Would restore" : "Restoring",
        report.lastSeal() == 0
            ? "a cluster without statements"
            : "seals 1 to "
                + report.lastSeal()
                + ", with statements up to period "
                + report.lastPeriod()
                + ",",
        report.epoch(),
        report.idleFrom());
    var recovered = new ArrayList<String>();
    var uncertain = new ArrayList<String>();
    var lost = new ArrayList<String>();
    for (RestoreReport.Journal journal : report.journals()) {
      boolean isDispatch = journal.journalId() == JournalIds.DISPATCH;
      String name =
          isDispatch ? "the dispatch journal" : "metering shard " + (journal.journalId() - 1);
      String end =
          "entry "
              + journal.lastIndex()
              + (journal.lastTime().isEmpty() ? "" : " (" + journal.lastTime() + ")");
      recovered.add(
          name
              + (journal.complete() ? ", complete," : "")
              + " up to "
              + end
              + (journal.sources().isEmpty()
                  ? ""
                  : " from " + String.join(", ", journal.sources())));
      if (journal.commitIndex() < journal.lastIndex()) {
        uncertain.add(describeEntries(journal.commitIndex() + 1, journal.lastIndex(), name));
      }
      journal
          .gaps()
          .forEach(gap -> lost.add(describeEntries(gap.firstIndex(), gap.lastIndex(), name)));
      if (!journal.complete()) {
        lost.add(
            (isDispatch
                    ? "any instructions, fleet changes, inclusions, rulesets, prices, baselines, meter corrections and revision requests, and any exclusions, restrictions and revocations that no settler had archived,"
                    : "any readings of " + name)
                + " after "
                + end);
      }
      if (journal.discardedReadingCount() > 0) {
        lost.add(
            journal.discardedReadingCount()
                + " readings of "
                + name
                + " from batteries whose enrolment is lost");
      }
    }
    if (report.repeatedRestrictionCount() > 0) {
      recovered.add(
          report.repeatedRestrictionCount()
              + " later changes of exclusions, restrictions and revocations");
    }
    report.uncertainInstructionIds().forEach(id -> uncertain.add("instruction " + id));
    if (!lost.isEmpty()) {
      lost.add(
          "statements and checkpoints after seal "
              + report.lastSeal()
              + "; they will be issued again and may differ");
    }
    report
        .annulledSeals()
        .forEach(
            seal -> lost.add("seal " + seal + ", which covers lost readings or dispatch entries"));
    if (!report.missingSeals().isEmpty()) {
      lost.add(
          "the entries and statements of "
              + report.missingSeals().size()
              + " seals from "
              + report.missingSeals().getFirst()
              + " to "
              + report.missingSeals().getLast());
    }
    report
        .missingRestrictions()
        .forEach(path -> lost.add("the exclusion, restriction or revocation in " + path));
    report
        .discardedEntries()
        .forEach(
            entry ->
                lost.add(
                    "dispatch entry "
                        + entry.index()
                        + " ("
                        + entry.type()
                        + "), which depends on a lost one"));
    report
        .retiredAuthorities()
        .forEach(
            name ->
                lost.add(
                    "the retirement of the authority " + name + ", which the nodes trust again"));
    report
        .retiredReceiptKeys()
        .forEach(
            node -> lost.add("the new receipt key of " + node + ", which has its old one again"));
    report
        .damagedManifests()
        .forEach(
            seal ->
                lost.add("the manifest of seal " + seal + ", whose statements cannot be listed"));
    report.lostInstructionIds().forEach(id -> lost.add("acknowledged instruction " + id));
    printSection("Recovered", recovered, output);
    printSection("Kept, but not known to have been acknowledged", uncertain, output);
    printSection(
        "Instructions kept with another entry hash than in their receipts",
        report.rehashedInstructionIds(),
        output);
    printSection(
        "Instructions whose ruleset, prices or baseline may be lost; check their payments",
        report.instructionIdsAfterGap(),
        output);
    printSection("Not recovered", lost, output);
    printSection("Disks not used", report.ignoredDisks(), output);
  }

  private static String describeEntries(long firstIndex, long lastIndex, String journalName) {
    return "entries " + firstIndex + " to " + lastIndex + " of " + journalName;
  }

  private static void printSection(String title, List<String> lines, PrintWriter output) {
    if (!lines.isEmpty()) {
      output.println(title + ":");
      lines.forEach(line -> output.println("  " + line));
    }
  }
}
