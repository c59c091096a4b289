package com.rubicell.verifier;

import com.rubicell.verifier.command.ExplainBundleCommand;
import com.rubicell.verifier.command.VerifyBundlesCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of the auditor's distribution. */
@Command(
    name = "rubicell-verifier",
    description = "Reproduces and explains Rubicell statements, offline.",
    mixinStandardHelpOptions = true,
    version = "rubicell-verifier 0.1.0",
    scope = CommandLine.ScopeType.INHERIT,
    usageHelpWidth = 100,
    subcommands = {VerifyBundlesCommand.class, ExplainBundleCommand.class})
public final class VerifierMain {
  private VerifierMain() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  public static CommandLine createCommandLine() {
    return new CommandLine(new VerifierMain()).setExpandAtFiles(false);
  }
}
