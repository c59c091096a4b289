package com.rubicell.vectors;

import com.rubicell.settlement.Ruleset;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the signed bundles of a test vector, for comparing implementations of the specification.
 */
public final class VectorWriter {
  private VectorWriter() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length < 2) {
      System.err.println(
          "Usage: write-vectors OUTPUT_DIRECTORY pay-as-instructed[-2|-4]|gb-balancing[-2|-3]|peak-COUNT-SECONDS|[spans-|reversals-|baselines-|homes-|corrections-|rebalanced-|own-use-|revised-|offline-]SEED...");
      System.exit(2);
    }
    for (String name : List.of(arguments).subList(1, arguments.length)) {
      Path directory = Path.of(arguments[0], name);
      System.out.println(directory + ": " + writeVector(name, directory).size() + " bundles");
    }
  }

  /**
   * Writes {@code trusted-keys.pem}, {@code bundles/} and the settler's {@code store/} in {@code
   * directory}, and returns the bundles in the order of settlement.
   *
   * @param name one of those in docs/spec/vectors.md
   */
  public static List<Path> writeVector(String name, Path directory) throws IOException {
    var settler = new SyntheticSettler(directory.resolve("store"), 1);
    switch (name) {
      case "pay-as-instructed" -> WorkedExamples.writePayAsInstructed(settler::appendEntry);
      case "gb-balancing" -> WorkedExamples.writeGbBalancing(settler::appendEntry);
      case "pay-as-instructed-2" ->
          WorkedExamples.writeBookings(Ruleset.createDefault(2, 60), settler::appendEntry);
      case "gb-balancing-2" ->
          WorkedExamples.writeBookings(
              new Ruleset.GbBalancing(2, 10_000_000, 30), settler::appendEntry);
      case "pay-as-instructed-4" ->
          WorkedExamples.writeHomes(Ruleset.createDefault(4, 60), settler::appendEntry);
      case "gb-balancing-3" ->
          WorkedExamples.writeHomes(
              new Ruleset.GbBalancing(3, 10_000_000, 30), settler::appendEntry);
      case String _ when name.matches("peak-\\d+-\\d+") -> {
        String[] parts = name.split("-", -1);
        PeakJournals.writeJournals(
            Integer.parseInt(parts[1]), Integer.parseInt(parts[2]), settler::appendEntry);
      }
      case String _ when name.startsWith("spans-") ->
          RandomJournals.writeSpanJournals(
              Long.parseLong(name.substring("spans-".length())), settler::appendEntry);
      case String _ when name.startsWith("reversals-") ->
          RandomJournals.writeReversalJournals(
              Long.parseLong(name.substring("reversals-".length())), settler::appendEntry);
      case String _ when name.startsWith("baselines-") ->
          RandomJournals.writeBaselineJournals(
              Long.parseLong(name.substring("baselines-".length())), settler::appendEntry);
      case String _ when name.startsWith("rebalanced-") ->
          RandomJournals.writeRebalancedJournals(
              Long.parseLong(name.substring("rebalanced-".length())), settler::appendEntry);
      case String _ when name.startsWith("payout-") ->
          RandomJournals.writeHouseholdJournals(
              Long.parseLong(name.substring("payout-".length())), settler::appendEntry);
      case String _ when name.startsWith("homes-") ->
          HouseholdJournals.writeJournals(
              Long.parseLong(name.substring("homes-".length())),
              /* hasOwnUseRule= */ false,
              HouseholdJournals.Output.NEAR_LEVEL,
              HouseholdJournals.Arrival.IN_CORRECTIONS,
              settler::appendEntry);
      case String _ when name.startsWith("corrections-") ->
          HouseholdJournals.writeJournals(
              Long.parseLong(name.substring("corrections-".length())),
              /* hasOwnUseRule= */ false,
              HouseholdJournals.Output.NEAR_LEVEL,
              HouseholdJournals.Arrival.WITH_METER_CORRECTIONS,
              settler::appendEntry);
      case String _ when name.startsWith("own-use-") ->
          RandomJournals.writeOwnUseJournals(
              Long.parseLong(name.substring("own-use-".length())), settler::appendEntry);
      case String _ when name.startsWith("revised-") ->
          RandomJournals.writeRevisedJournals(
              Long.parseLong(name.substring("revised-".length())), settler::appendEntry);
      case String _ when name.startsWith("offline-") ->
          HouseholdJournals.writeJournals(
              Long.parseLong(name.substring("offline-".length())),
              /* hasOwnUseRule= */ true,
              HouseholdJournals.Output.NEAR_LEVEL,
              HouseholdJournals.Arrival.WITH_METER_CORRECTIONS,
              settler::appendEntry);
      default -> RandomJournals.writeJournals(Long.parseLong(name), settler::appendEntry);
    }
    BundleSigner.writeTrustFile(directory);
    var bundles = new ArrayList<Path>();
    for (SettledStatement statement : settler.settleNewSeals()) {
      bundles.add(settler.writeBundle(statement, directory.resolve("bundles")));
    }
    return bundles;
  }
}
