package com.rubicell.verifier.command;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The top-level command of the auditor's distribution. */
@Command(
    name = "${sys:rubicell.commandName:-rubicell-verifier}",
    description = "Reproduces and explains Rubicell statements, offline.",
    footer = "To download and verify statements as they appear, see 'audit --help'.",
    mixinStandardHelpOptions = true,
    versionProvider = VersionProvider.class,
    scope = CommandLine.ScopeType.INHERIT,
    usageHelpWidth = 100,
    subcommands = {
      VerifyBundlesCommand.class,
      ExplainBundleCommand.class,
      DividePayoutCommand.class,
      CompareCheckpointsCommand.class,
      ListLogKeysCommand.class
    })
public final class VerifierCommand {
  private VerifierCommand() {}

  public static CommandLine createCommandLine() {
    return new CommandLine(new VerifierCommand()).setExpandAtFiles(false);
  }
}
