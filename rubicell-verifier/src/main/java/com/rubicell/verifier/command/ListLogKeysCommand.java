package com.rubicell.verifier.command;

import com.rubicell.attestation.AttestationException;
import com.rubicell.attestation.LogCheckpoint;
import com.rubicell.attestation.TrustedKey;
import com.rubicell.protocol.NodeRole;
import com.rubicell.verifier.trust.TrustInputs;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code log-keys} command. */
@Command(
    name = "log-keys",
    description = "Prints each settler key as the verifier key of a log, for a C2SP witness.")
public class ListLogKeysCommand implements Runnable {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--trust",
      required = true,
      paramLabel = "KEY_FILE",
      description = "The trust file with the settlers' keys.")
  private Path trustFile = Path.of("");

  @Override
  public void run() {
    try {
      for (TrustedKey key : TrustInputs.readTrustFile(trustFile).keys()) {
        if (key.signer().role() == NodeRole.SETTLER) {
          spec.commandLine().getOut().println(LogCheckpoint.createLogKey(key.key()));
        }
      }
    } catch (AttestationException e) {
      throw new ParameterException(spec.commandLine(), String.valueOf(e.getMessage()), e);
    }
  }
}
