package com.rubicell.cli;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.SignedCheckpoint;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.statement.StatementClient;
import com.rubicell.model.statement.BundleListing;
import com.rubicell.model.statement.ListedStatement;
import com.rubicell.model.statement.StatementSummary;
import com.rubicell.security.AccessRole;
import com.rubicell.verifier.trust.TrustInputs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code export} command. */
@Command(
    description = "Download statement bundles. Run it again to resume an interrupted download.")
public final class ExportCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private ConnectionOptions connection = new ConnectionOptions();
  @Mixin private StatementSelection selection = new StatementSelection();

  @Option(names = "--all", description = "Every revision of every period.")
  private boolean exportsAll;

  @Option(
      names = "--entry",
      paramLabel = "INDEX",
      description = "The bundle that holds this dispatch entry, such as the index in a receipt.")
  private @Nullable Long entryIndex;

  @Option(
      names = "--skip-intermediate",
      description =
          "Only revision 0 and the latest of each period. Verifying the latest recomputes the others.")
  private boolean skipsIntermediate;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description =
          "The bundle directory for --period; otherwise the parent of one for each revision.")
  private Path outputDirectory = Path.of("");

  @Option(
      names = "--checkpoint",
      paramLabel = "FILE",
      description = "A stored checkpoint. Each bundle gets a proof that it shares that history.")
  private @Nullable Path checkpointFile;

  @Override
  public Integer call() throws IOException {
    if (Stream.of(exportsAll, entryIndex != null, selection.isSinglePeriod() || selection.isSpan())
            .filter(isGiven -> isGiven)
            .count()
        != 1) {
      throw new IllegalArgumentException(
          "give either --period, or --from and --to, or --all, or --entry");
    }
    if (entryIndex != null && entryIndex < 1) {
      throw new IllegalArgumentException("--entry must be at least 1, but was " + entryIndex);
    }
    Optional<Checkpoint> storedCheckpoint =
        Optional.ofNullable(checkpointFile).map(ExportCommand::readCheckpoint);
    var pendingPeriods = new TreeSet<Long>();
    try (ApiClient apiClient = connection.createApiClient(AccessRole.AUDITOR)) {
      var client = new StatementClient(apiClient);
      List<StatementSummary> statements =
          entryIndex != null
              ? List.of(client.getStatementOfEntry(entryIndex))
              : selection
                  .selectStatements(
                      client, (from, to) -> client.listStatementsUpToSeal(from, to, pendingPeriods))
                  .stream()
                  .filter(
                      listed ->
                          !skipsIntermediate
                              || !listed.superseded()
                              || listed.summary().revision() == 0)
                  .map(ListedStatement::summary)
                  .toList();
      if (statements.isEmpty()) {
        throw new IOException("no statement is published for the selected periods");
      }
      for (StatementSummary statement : statements) {
        Path bundleDirectory =
            selection.isSinglePeriod()
                ? outputDirectory
                : outputDirectory.resolve(statement.formatBundleName());
        downloadBundle(client, statement, bundleDirectory);
        if (storedCheckpoint.isPresent()) {
          client.exportConsistencyProof(bundleDirectory, storedCheckpoint.get());
        }
        spec.commandLine().getOut().println(bundleDirectory);
      }
    }
    // The bundles are written first, because they are the evidence if a correction is withheld.
    StatementClient.requireNoPendingPeriod(pendingPeriods);
    return 0;
  }

  private static void downloadBundle(
      StatementClient client, StatementSummary statement, Path bundleDirectory) throws IOException {
    BundleListing listing = client.getBundleListing(statement.period(), statement.revision());
    if (!Help.Ansi.AUTO.enabled()) {
      client.exportBundle(listing, bundleDirectory, _ -> {});
      return;
    }
    try (ProgressBar progressBar =
        ProgressBar.builder()
            .setTaskName(statement.formatBundleName())
            .setInitialMax(
                listing.files().stream().mapToLong(BundleListing.FileReference::sizeBytes).sum())
            .setUnit(" MB", 1_000_000)
            .setStyle(ProgressBarStyle.ASCII)
            .clearDisplayOnFinish()
            .build()) {
      client.exportBundle(listing, bundleDirectory, progressBar::stepBy);
    }
  }

  static Checkpoint readCheckpoint(Path file) {
    try {
      return TrustInputs.parseFile(file, SignedCheckpoint::parse).checkpoint();
    } catch (AttestationException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }
}
