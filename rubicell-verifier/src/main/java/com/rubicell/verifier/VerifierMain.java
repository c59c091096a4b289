package com.rubicell.verifier;

import com.rubicell.verifier.command.Verification;
import com.rubicell.verifier.command.VerifierCommand;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;

/**
 * The entry point of the auditor's distribution. No signature names picocli, because the JVM would
 * load it before {@link #main}.
 */
public final class VerifierMain {
  private VerifierMain() {}

  public static void main(String[] arguments) throws IOException {
    Preloader.startPreloading();
    Optional<Verification> verification = Verification.matchArguments(List.of(arguments));
    ProcessExit.exitProcess(
        verification.isPresent()
            ? verification.get().verifyBundles(createWriter(System.out), createWriter(System.err))
            : VerifierCommand.createCommandLine().execute(arguments));
  }

  private static PrintWriter createWriter(PrintStream stream) {
    return new PrintWriter(stream, true, stream.charset());
  }
}
