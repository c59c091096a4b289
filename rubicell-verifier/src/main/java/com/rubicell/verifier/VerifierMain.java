package com.rubicell.verifier;

import com.rubicell.verifier.command.ExplainBundleCommand;
import com.rubicell.verifier.command.Verification;
import com.rubicell.verifier.command.VerifyBundlesCommand;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of the auditor's distribution. */
@Command(
    name = "${sys:rubicell.commandName:-rubicell-verifier}",
    description = "Reproduces and explains Rubicell statements, offline.",
    mixinStandardHelpOptions = true,
    version = "rubicell-verifier 0.1.0",
    scope = CommandLine.ScopeType.INHERIT,
    usageHelpWidth = 100,
    subcommands = {VerifyBundlesCommand.class, ExplainBundleCommand.class})
public final class VerifierMain {
  private VerifierMain() {}

  public static void main(String[] arguments) throws IOException {
    Preloader.startPreloading();
    Optional<Verification> verification = Verification.matchArguments(List.of(arguments));
    System.exit(
        verification.isPresent()
            ? verification.get().verifyBundles(createWriter(System.out), createWriter(System.err))
            : createCommandLine().execute(arguments));
  }

  public static CommandLine createCommandLine() {
    return new CommandLine(new VerifierMain()).setExpandAtFiles(false);
  }

  private static PrintWriter createWriter(PrintStream stream) {
    return new PrintWriter(stream, true, stream.charset());
  }
}
