package com.rubicell.verifier.command;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.Checkpoint;
import com.rubicell.attestation.ForkProof;
import com.rubicell.attestation.TrustFile;
import com.rubicell.verifier.trust.TrustInputs;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

  @Parameters(
      arity = "1..2",
      paramLabel = "FILE",
      description = "The proof that an audit wrote, or two checkpoint files.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--trust",
      required = true,
      paramLabel = "KEY_FILE",
      description = "The trust file with the settlers' keys.")
  private Path trustFile = Path.of("");

  @Override
  public Integer call() {
    ForkProof proof = readProof();
    Checkpoint first = proof.first().checkpoint();
    Checkpoint second = proof.second().checkpoint();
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

  private ForkProof readProof() {
    try {
      TrustFile trust = TrustInputs.readTrustFile(trustFile);
      if (files.size() == 2) {
        return new ForkProof(
            TrustInputs.readCheckpoint(files.getFirst(), trust),
            TrustInputs.readCheckpoint(files.getLast(), trust));
      }
      return TrustInputs.parseFile(
          files.getFirst(),
          text -> {
            ForkProof proof = ForkProof.parse(text);
            proof.first().verifyQuorum(trust);
            proof.second().verifyQuorum(trust);
            return proof;
          });
    } catch (AttestationException e) {
      throw new ParameterException(spec.commandLine(), String.valueOf(e.getMessage()), e);
    }
  }
}
