package com.rubicell.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code rubicell} command. */
@Command(
    name = "rubicell",
    description = "Battery dispatch and reproducible settlement.",
    mixinStandardHelpOptions = true,
    version = "rubicell 0.1.0",
    scope = CommandLine.ScopeType.INHERIT,
    usageHelpWidth = 100)
public final class Main {
  /**
   * The command {@code foo} is the class {@code FooCommand}. Only the requested one is loaded,
   * which keeps start-up short.
   */
  private static final List<String> COMMAND_NAMES =
      List.of(
          "demo",
          "cluster",
          "node",
          "certificate",
          "console",
          "dispatch",
          "fleet",
          "ruleset",
          "market",
          "statement",
          "export",
          "verify",
          "explain",
          "journal",
          "restore",
          "simulate",
          "bench",
          "conformance");

  private Main() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine(arguments).execute(arguments));
  }

  /**
   * Returns a command line that can execute {@code arguments}. Bad input exits with 2, and any
   * other failure with 1.
   */
  public static CommandLine createCommandLine(String... arguments) {
    CommandLine commandLine = new CommandLine(new Main());
    for (String name :
        arguments.length > 0 && COMMAND_NAMES.contains(arguments[0])
            ? List.of(arguments[0])
            : COMMAND_NAMES) {
      try {
        commandLine.addSubcommand(
            name,
            Class.forName(
                "com.rubicell.cli."
                    + Character.toUpperCase(name.charAt(0))
                    + name.substring(1)
                    + "Command"));
      } catch (ClassNotFoundException e) {
        throw new IllegalStateException("this build lacks the command " + name, e);
      }
    }
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command));
  }

  private static int reportFailure(Exception failure, CommandLine command) throws Exception {
    Exception cause =
        failure instanceof UncheckedIOException unchecked
            ? Objects.requireNonNull(unchecked.getCause())
            : failure;
    String message =
        switch (cause) {
          case NoSuchFileException e -> e.getFile() + " does not exist";
          case AccessDeniedException e -> "permission denied for " + e.getFile();
          case IOException _, IllegalArgumentException _, TimeoutException _ ->
              Objects.requireNonNullElse(cause.getMessage(), cause.toString());
          default -> throw failure;
        };
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + message);
    return cause instanceof IllegalArgumentException || cause instanceof NoSuchFileException
        ? 2
        : 1;
  }
}
