package com.rubicell.cli;

import com.rubicell.attestation.AttestationException;
import com.rubicell.verifier.ProcessExit;
import com.rubicell.verifier.command.VersionProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code rubicell} command. */
@Command(
    name = "rubicell",
    description = "Battery dispatch and reproducible settlement.",
    mixinStandardHelpOptions = true,
    versionProvider = VersionProvider.class,
    scope = CommandLine.ScopeType.INHERIT,
    usageHelpWidth = 100)
public final class Main {
  /**
   * The command {@code foo-bar} is the class {@code FooBarCommand}. Only the requested one is
   * loaded, which keeps start-up short.
   */
  private static final List<String> COMMAND_NAMES =
      List.of(
          "demo",
          "cluster",
          "node",
          "certificate",
          "authority",
          "console",
          "dispatch",
          "fleet",
          "restriction",
          "openadr",
          "ruleset",
          "market",
          "reading",
          "statement",
          "invoice",
          "energy",
          "export",
          "verify",
          "explain",
          "payout",
          "audit",
          "compare",
          "log-keys",
          "journal",
          "archive",
          "restore",
          "simulate",
          "bench",
          "conformance");

  private static final Pattern WORD_START = Pattern.compile("(?:^|-)(.)");
  private static final String INTEGER_DESCRIPTION = "a whole number without a unit";

  private Main() {}

  public static void main(String[] arguments) {
    ProcessExit.exitProcess(createCommandLine(arguments).execute(arguments));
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
                    + WORD_START
                        .matcher(name)
                        .replaceAll(word -> word.group(1).toUpperCase(Locale.ROOT))
                    + "Command"));
      } catch (ClassNotFoundException e) {
        throw new IllegalStateException("this build lacks the command " + name, e);
      }
    }
    return commandLine
        .registerConverter(
            Instant.class,
            createConverter(
                text -> OffsetDateTime.parse(text.replace(' ', 'T')).toInstant(),
                "a time with a zone, such as 2027-01-31T17:30:00Z"))
        .registerConverter(
            URI.class, createConverter(URI::create, "a URL such as https://api.example:7002"))
        .registerConverter(
            BigDecimal.class,
            createConverter(BigDecimal::new, "a number without a unit, such as 160.5"))
        .registerConverter(Long.class, createConverter(Long::valueOf, INTEGER_DESCRIPTION))
        .registerConverter(Integer.class, createConverter(Integer::valueOf, INTEGER_DESCRIPTION))
        .setParameterExceptionHandler((failure, _) -> reportUsageError(failure))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command));
  }

  private static <T> CommandLine.ITypeConverter<T> createConverter(
      Function<String, T> parser, String expectedForm) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException | DateTimeException _) {
        throw new CommandLine.TypeConversionException(
            "expected " + expectedForm + ", but was '" + text + "'");
      }
    };
  }

  /**
   * Prints the whole usage text only where it lists subcommands, so that the error stays visible.
   */
  private static int reportUsageError(CommandLine.ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    command.getErr().println(failure.getMessage());
    if (!CommandLine.UnmatchedArgumentException.printSuggestions(failure, command.getErr())) {
      if (command.getSubcommands().isEmpty()) {
        command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
      } else {
        command.usage(command.getErr());
      }
    }
    return CommandLine.ExitCode.USAGE;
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
          case IOException _,
              IllegalArgumentException _,
              AttestationException _,
              TimeoutException _ ->
              Objects.requireNonNullElse(cause.getMessage(), cause.toString());
          default -> throw failure;
        };
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + message);
    return cause instanceof IllegalArgumentException
            || cause instanceof AttestationException
            || cause instanceof NoSuchFileException
        ? 2
        : 1;
  }
}
