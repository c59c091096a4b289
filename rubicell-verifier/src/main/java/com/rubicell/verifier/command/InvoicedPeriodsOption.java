package com.rubicell.verifier.command;

import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The periods of an earlier invoice, which its checkpoint does not record. */
public final class InvoicedPeriodsOption {
  public static final String NAME = "--invoiced-periods";

  private static final Pattern FORMAT = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})");

  @Option(
      names = NAME,
      paramLabel = "FIRST-LAST",
      description = "The period indexes of the invoice that --checkpoint belongs to.")
  private @Nullable String value;

  /**
   * Returns a predicate that accepts the periods of the earlier invoice.
   *
   * @param printsInvoice whether the checkpoint can only be an earlier invoice's
   */
  public LongPredicate parsePeriods(
      CommandLine commandLine, boolean hasCheckpoint, boolean printsInvoice) {
    if (value == null) {
      if (hasCheckpoint && printsInvoice) {
        throw new ParameterException(
            commandLine,
            "an invoice with --checkpoint requires "
                + NAME
                + ", since a checkpoint does not record which periods were billed");
      }
      return _ -> false;
    }
    if (!hasCheckpoint) {
      throw new ParameterException(commandLine, NAME + " " + value + " requires --checkpoint");
    }
    Matcher matcher = FORMAT.matcher(value);
    if (matcher.matches()) {
      long firstPeriod = Long.parseLong(matcher.group(1));
      long lastPeriod = Long.parseLong(matcher.group(2));
      if (firstPeriod <= lastPeriod) {
        return period -> period >= firstPeriod && period <= lastPeriod;
      }
    }
    throw new ParameterException(
        commandLine,
        NAME + " must be ascending period indexes as FIRST-LAST, but was '" + value + "'");
  }
}
