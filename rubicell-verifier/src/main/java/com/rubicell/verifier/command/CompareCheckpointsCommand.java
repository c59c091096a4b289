package com.rubicell.verifier.command;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.Checkpoint;
import com.rubicell.verifier.trust.TrustInputs;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code compare} command, with which a third party checks the proof of a fork. */
@Command(
    name = "compare",
    description = "Checks whether two signed checkpoints of one seal prove a fork, offline.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {"0:they agree", "1:they prove a fork", "2:they prove nothing"})
public class CompareCheckpointsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Parameters(index = "0", paramLabel = "FIRST", description = "A checkpoint file.")
  private Path firstFile = Path.of("");

  @Parameters(index = "1", paramLabel = "SECOND", description = "Another one.")
  private Path secondFile = Path.of("");

  @Option(
      names = "--trust",
      required = true,
      paramLabel = "KEY_FILE",
      description = "The trust file with the settlers' keys.")
  private Path trustFile = Path.of("");

  @Override
  public Integer call() {
    Checkpoint first = readCheckpoint(firstFile);
    Checkpoint second = readCheckpoint(secondFile);
    if (first.sealNumber() != second.sealNumber()) {
      throw new ParameterException(
          spec.commandLine(),
          "the checkpoints must be of one seal, but are of %s and %s"
              .formatted(first.sealNumber(), second.sealNumber()));
    }
    boolean isFork = !first.equals(second);
    String subject = "seal " + first.sealNumber() + " of cluster " + first.clusterId();
    spec.commandLine()
        .getOut()
        .println(
            isFork
                ? "FORK: the settlers signed two histories for " + subject + "."
                : "The checkpoints agree on " + subject + ".");
    return isFork ? 1 : 0;
  }

  private Checkpoint readCheckpoint(Path file) {
    try {
      return TrustInputs.readCheckpoint(file, TrustInputs.readTrustFile(trustFile)).checkpoint();
    } catch (AttestationException e) {
      throw new ParameterException(spec.commandLine(), String.valueOf(e.getMessage()), e);
    }
  }
}
