package com.rubicell.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.rubicell.client.operator.ApiClient;
import com.rubicell.security.AccessRole;
import com.rubicell.settlement.Ruleset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Publishes, lists and withdraws settlement rulesets. */
@Command(name = "ruleset", description = "Publish, list and withdraw settlement rulesets.")
public final class RulesetCommand {
  private static final String PATH = "/v1/rulesets";

  @Command(name = "list", description = "List the rulesets with their states and digests.")
  void listRulesets(
      @Mixin ConnectionOptions connection,
      @Option(names = "--json", description = "Print JSON.") boolean printsJson)
      throws IOException {
    try (ApiClient client = connection.createApiClient(AccessRole.VIEWER)) {
      JsonNode body = client.getJson(PATH);
      if (printsJson) {
        IO.println(body.toPrettyString());
        return;
      }
      for (JsonNode entry : body.path("rulesets")) {
        System.out.printf(
            "From %s (%s), published by %s%n  sha256 %s%n  %s%n",
            entry.path("effective_from").asText(),
            entry.path("state").asText().replace('_', ' '),
            entry.path("caller").asText(),
            entry.path("sha256").asText(),
            entry.path("ruleset"));
      }
    }
  }

  @Command(name = "publish", description = "Journal a ruleset for a period that has not begun.")
  void publishRuleset(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "FILE", description = "JSON with algorithm and parameters.")
          Path file,
      @Option(
              names = "--from",
              paramLabel = "TIME",
              description =
                  "A period boundary, such as 2027-01-31T17:30:00Z (default: the first possible one).")
          Optional<Instant> from)
      throws IOException {
    Ruleset ruleset = Ruleset.parse(Files.readAllBytes(file));
    try (ApiClient client = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
      int periodSeconds = client.getJson(PATH).path("period_s").asInt();
      String query =
          from.map(time -> "?effective_period=" + convertToPeriod(time, periodSeconds)).orElse("");
      JsonNode result =
          client
              .send("POST", PATH + query, "application/json", ruleset.toCanonicalJson())
              .requireSuccess()
              .parseJson();
      IO.println(
          ruleset.version()
              + " with sha256 "
              + ruleset.computeDigest().toHex()
              + " applies from "
              + Instant.ofEpochSecond(result.path("effective_period").asLong() * periodSeconds));
      printConsequences(result);
    }
  }

  @Command(name = "withdraw", description = "Withdraw a ruleset whose first period has not begun.")
  void withdrawRuleset(
      @Mixin ConnectionOptions connection,
      @Option(
              names = "--from",
              paramLabel = "TIME",
              required = true,
              description = "Its start, as 'ruleset list' prints it.")
          Instant from)
      throws IOException {
    try (ApiClient client = connection.createApiClient(AccessRole.ADMINISTRATOR)) {
      long period = convertToPeriod(from, client.getJson(PATH).path("period_s").asInt());
      JsonNode result =
          client
              .send("POST", PATH + "/" + period + "/withdraw", "application/json", new byte[0])
              .requireSuccess()
              .parseJson();
      IO.println("Withdrew the ruleset from " + from);
      printConsequences(result);
    }
  }

  private static void printConsequences(JsonNode result) {
    result.path("warnings").forEach(warning -> System.err.println("warning: " + warning.asText()));
    for (JsonNode entry : result.path("pending")) {
      if (entry.path("effective_period").asLong() != result.path("effective_period").asLong()) {
        System.out.printf(
            "Pending from %s: %s with sha256 %s%n",
            entry.path("effective_from").asText(),
            entry.at("/ruleset/algorithm").asText(),
            entry.path("sha256").asText());
        // The leader refuses the withdrawal of its own upgrade.
        if (!entry.path("caller").asText().startsWith("node:")) {
          System.out.println(
              "  To withdraw it: rubicell ruleset withdraw --from "
                  + entry.path("effective_from").asText());
        }
      }
    }
  }

  private static long convertToPeriod(Instant time, int periodSeconds) {
    if (time.getNano() != 0 || time.getEpochSecond() % periodSeconds != 0) {
      throw new IllegalArgumentException(
          "--from must be the start of a " + periodSeconds + " s period, but was " + time);
    }
    return time.getEpochSecond() / periodSeconds;
  }
}
