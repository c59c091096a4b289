package com.rubicell.cli;

import com.rubicell.client.operator.ApiClient;
import com.rubicell.client.operator.InstructionResult;
import com.rubicell.client.operator.OperatorClient;
import com.rubicell.model.dispatch.ClientSequence;
import com.rubicell.security.AccessRole;
import java.io.IOException;
import java.time.Instant;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and exit status that an instruction and a cancellation share. */
final class SubmissionOptions {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();
  @Mixin private JsonOption output = new JsonOption();

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The id of this request (default: random).")
  private String instructionId = UUID.randomUUID().toString();

  @Option(
      names = "--issued-at",
      paramLabel = "TIME",
      description = "The original issue time, when repeating an id (default: now).")
  private @Nullable Instant issuedAt;

  @ArgGroup(exclusive = false)
  private @Nullable SequenceOptions sequenceOptions;

  private static final class SequenceOptions {
    @Option(
        names = "--client-id",
        paramLabel = "ID",
        required = true,
        description = "With --sequence, orders a script's requests that have equal issue times.")
    private String clientId = "";

    @Option(
        names = "--sequence",
        paramLabel = "N",
        required = true,
        description = "The position among that client's requests. Keep it when repeating an id.")
    private long sequence;
  }

  /** Starts a submission under the given id and issue time. */
  @FunctionalInterface
  interface Submitter {
    CompletableFuture<InstructionResult> startSubmission(
        OperatorClient client, String instructionId, Instant issuedAt, ClientSequence sequence);
  }

  /** Submits a request, prints its outcome and returns the exit status. */
  int submitRequest(Submitter submitter) throws IOException {
    ClientSequence sequence =
        sequenceOptions == null
            ? new ClientSequence(UUID.randomUUID().toString(), 0)
            : new ClientSequence(sequenceOptions.clientId, sequenceOptions.sequence);
    try (ApiClient apiClient = connection.createApiClient(AccessRole.OPERATOR)) {
      var client = new OperatorClient(apiClient);
      client.connect();
      Instant issueTime = Objects.requireNonNullElseGet(issuedAt, Instant::now);
      InstructionResult result =
          submitter.startSubmission(client, instructionId, issueTime, sequence).join();
      if (issuedAt != null) {
        result = result.assumeEarlierSubmission();
      }
      output.print(result.body(), DispatchPrinter::printOutcome);
      return switch (result.status()) {
        case ACCEPTED -> 0;
        case REFUSED -> 1;
        case UNRESOLVED -> {
          System.err.println(
              "The instruction may take effect. To find out, repeat the command with --id "
                  + instructionId
                  + " --issued-at "
                  + issueTime
                  + (sequenceOptions == null ? "" : ", and the same --client-id and --sequence"));
          yield 3;
        }
      };
    }
  }
}
