package com.rubicell.verifier;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rubicell.model.csv.CsvReader;
import com.rubicell.model.dispatch.Genesis;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.market.AcceptanceCsv;
import com.rubicell.settlement.market.AcceptanceCsv.Acceptance;
import com.rubicell.settlement.market.AcceptanceCsv.Point;
import com.rubicell.settlement.market.MarketCsv;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Settles the real GB acceptances of 1 and 2 January 2022 and compares the published bid volumes.
 */
class PublishedVolumesTest {
  private static final Path DATA_DIRECTORY = Path.of("../../shared/data/gb-2022-01-01");
  private static final String UNIT_COLUMN = "ngcBMUnitName";
  private static final long START_SECOND = Instant.parse("2022-01-01T00:00:00Z").getEpochSecond();
  private static final long FIRST_PERIOD = START_SECOND / 1800;
  private static final long END_PERIOD = FIRST_PERIOD + 96;
  private static final long JOULES_PER_KWH = 3_600_000;

  /** The published column is the mean power in MW over the half hour. */
  private static final BigDecimal JOULES_PER_PUBLISHED_UNIT = BigDecimal.valueOf(1_800_000_000);

  private record VolumeKey(String date, int settlementPeriod, String unit) {}

  private record PublishedVolume(VolumeKey key, long joules) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void reproducesPublishedBidVolumes(int algorithmVersion, @TempDir Path directory)
      throws IOException {
    assumeTrue(Files.isDirectory(DATA_DIRECTORY), "the GB market data is not available");
    List<Acceptance> acceptances =
        AcceptanceCsv.parseAcceptances(readFile("boal.csv"), readFile("fpn.csv"));
    var settler = new SyntheticSettler(directory.resolve("store"), 1);
    writeJournals(algorithmVersion, acceptances, settler);
    var bidJoulesByKey = new HashMap<VolumeKey, Long>();
    var verifier = BundleVerifier.forTrustFile(BundleSigner.writeTrustFile(directory), 1);
    for (SettledStatement settled : settler.settleNewSeals()) {
      Statement statement =
          verifier.verifyBundle(settler.writeBundle(settled, directory)).statement();
      assertFalse(statement.systemPrice().provisional());
      for (Statement.Region region : statement.regions()) {
        bidJoulesByKey.put(
            new VolumeKey(
                statement.settlementDate(), statement.settlementPeriod(), region.regionId()),
            region.gbBalancing().bidJ().longValueExact());
      }
    }

    Set<String> instructedUnits =
        acceptances.stream().map(Acceptance::regionId).collect(Collectors.toSet());
    List<PublishedVolume> comparable =
        readPublishedVolumes().stream()
            .filter(volume -> instructedUnits.contains(volume.key().unit()))
            .toList();
    long matchCount =
        comparable.stream()
            .filter(
                volume ->
                    Math.abs(bidJoulesByKey.get(volume.key()) - volume.joules()) <= JOULES_PER_KWH)
            .count();
    assertEquals(3236, comparable.size());
    assertEquals(3184, matchCount);
  }

  private static void writeJournals(
      int algorithmVersion, List<Acceptance> acceptances, SyntheticSettler settler)
      throws IOException {
    var units = new TreeSet<String>();
    for (String fileName : List.of("boal.csv", "fpn.csv", "bod.csv")) {
      units.addAll(
          CsvReader.read(
              DATA_DIRECTORY.resolve(fileName),
              List.of(UNIT_COLUMN),
              row -> row.getText(UNIT_COLUMN)));
    }
    List<String> regionIds = List.copyOf(units);
    var journals =
        new SyntheticJournals(
            new Genesis(BundleSigner.CLUSTER_ID, 1800, START_SECOND, 1),
            new Ruleset.GbBalancing(algorithmVersion, 0, 30),
            settler::appendEntry);
    regionIds.forEach(unit -> journals.enrolBatteries(unit, 0, 1, START_SECOND));
    var market = new MarketCsv(SyntheticJournals.CALLER, 1800, FIRST_PERIOD, regionIds);
    market.parseBaselines("fpn.csv", readFile("fpn.csv")).forEach(journals::appendEntry);
    market.parseBidOfferPrices("bod.csv", readFile("bod.csv")).forEach(journals::appendEntry);
    market
        .parseSystemPrices("sspsbpniv.csv", readFile("../gb-system-prices/sspsbpniv.csv"))
        .stream()
        .filter(price -> price.getHeaderPeriod() < END_PERIOD)
        .forEach(journals::appendEntry);
    int next = 0;
    for (long period = FIRST_PERIOD; period < END_PERIOD; period++) {
      while (next < acceptances.size() && acceptances.get(next).issuedSecond() / 1800 <= period) {
        Acceptance acceptance = acceptances.get(next++);
        List<Point> profile = acceptance.profile();
        long startSecond = profile.getFirst().second();
        journals.advanceTime(acceptance.issuedSecond() * 1000);
        journals.appendInstruction(
            acceptance.instructionId(),
            0,
            startSecond * 1000,
            profile.stream()
                .mapToInt(point -> (int) (point.second() - startSecond) * 1000)
                .toArray(),
            List.of(
                SyntheticJournals.splitLevels(
                    regionIds.indexOf(acceptance.regionId()),
                    profile.stream().mapToLong(Point::watts).toArray())));
      }
      journals.sealPeriods(period);
    }
  }

  private static List<PublishedVolume> readPublishedVolumes() throws IOException {
    return CsvReader.read(
        DATA_DIRECTORY.resolve("neso-published-volumes.csv"),
        List.of("Date", "Settlement_Period", "Generator_Name", "BOA_Volume"),
        row ->
            new PublishedVolume(
                new VolumeKey(
                    row.getDate("Date").toString(),
                    row.getInt("Settlement_Period"),
                    row.getText("Generator_Name")),
                row.getDecimal("BOA_Volume").multiply(JOULES_PER_PUBLISHED_UNIT).longValue()));
  }

  private static byte[] readFile(String name) throws IOException {
    return Files.readAllBytes(DATA_DIRECTORY.resolve(name));
  }
}
