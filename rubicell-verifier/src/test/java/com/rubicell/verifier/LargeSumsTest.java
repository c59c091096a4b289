package com.rubicell.verifier;

import static com.rubicell.vectors.SyntheticJournals.CALLER;
import static com.rubicell.vectors.WorkedExamples.PERIOD;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.model.dispatch.Baseline;
import com.rubicell.model.dispatch.BidOfferPrices;
import com.rubicell.model.dispatch.InstructionRequest;
import com.rubicell.model.dispatch.SystemPrice;
import com.rubicell.settlement.Money;
import com.rubicell.settlement.Ruleset;
import com.rubicell.settlement.statement.Statement;
import com.rubicell.vectors.BundleSigner;
import com.rubicell.vectors.SyntheticJournals;
import com.rubicell.vectors.SyntheticSettler;
import com.rubicell.vectors.WorkedExamples;
import com.rubicell.verifier.replay.SettledStatement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sums that exceed 64 bits stop no settler, and both verifiers reproduce them. */
class LargeSumsTest {
  private static final long START_MILLIS = PERIOD * 1_800_000;

  @TempDir private Path directory;

  @Test
  void settlesVolumesAbove64BitsExactly() throws IOException {
    Statement statement = settleCancelledBookings(12_000_000, 8_000_000);

    // 5,200 x 1.8 x 10^15 J are 2.6 x 10^9 MWh, at a spread of 40 GBP.
    assertEquals(
        "9360000000000000000",
        String.valueOf(statement.regions().getFirst().gbBalancing().offerJ()));
    assertEquals(10_400_000_000_000L, statement.netPence());
  }

  @Test
  void settlesANetWhoseTermsExceed64Bits() throws IOException {
    long price = 1000 * Money.MAX_PRICE;

    assertEquals(2_600_000, settleCancelledBookings(price + 1, price).netPence());
  }

  @Test
  void saturatesANetAbove64Bits() throws IOException {
    assertEquals(Long.MAX_VALUE, settleCancelledBookings(1000 * Money.MAX_PRICE, 0).netPence());
  }

  @Test
  void verifiersAgreeWhenOnlyAPartialSumExceeds64Bits() throws IOException {
    long price = 6_000_000_000_000_000_000L;
    Statement statement =
        settleAndVerify(
            new Ruleset.PayAsInstructed(2, 60, 10_000, 0, 30),
            journals -> {
              journals.appendBooking("first", START_MILLIS, 6_000_000_000L, 600, price);
              journals.appendBooking("second", START_MILLIS + 600_000, 6_000_000_000L, 600, price);
              journals.appendBooking(
                  "third", START_MILLIS + 1_200_000, 6_000_000_000L, 600, -price);
            });

    assertEquals(price, statement.netPence());
  }

  private Statement settleCancelledBookings(long offerPrice, long bidPrice) throws IOException {
    long watts = InstructionRequest.MAX_WATTS;
    return settleAndVerify(
        new Ruleset.GbBalancing(2, 0, 30),
        journals -> {
          journals.appendEntry(
              new BidOfferPrices(
                  CALLER,
                  PERIOD,
                  List.of(new BidOfferPrices.RegionPrices(0, offerPrice, bidPrice))));
          journals.appendEntry(new SystemPrice(CALLER, PERIOD, offerPrice));
          journals.appendEntry(
              new Baseline(
                  CALLER, PERIOD, List.of(new Baseline.Segment(0, 0, 1800, watts, watts))));
          for (int i = 0; i < 5200; i++) {
            String id = "booking-" + i;
            journals.appendCancellation(id, journals.appendBooking(id, START_MILLIS, 0, 1800, 0));
          }
        });
  }

  /** Settles and verifies two periods, and returns the statement of the first. */
  private Statement settleAndVerify(Ruleset ruleset, Consumer<SyntheticJournals> writer)
      throws IOException {
    var settler = new SyntheticSettler(directory.resolve("store"), 1);
    SyntheticJournals journals = WorkedExamples.startJournals(ruleset, settler::appendEntry);
    writer.accept(journals);
    journals.sealPeriods(PERIOD);
    journals.sealPeriods(PERIOD + 1);
    List<SettledStatement> statements = settler.settleNewSeals();
    Path bundles = directory.resolve("bundles");
    for (SettledStatement statement : statements) {
      settler.writeBundle(statement, bundles);
    }
    for (Verifier verifier : Verifier.values()) {
      verifier
          .verifyBundles(bundles, "--trust", BundleSigner.writeTrustFile(directory))
          .assertResult(0, "2 statements of 2 periods");
    }
    return statements.getFirst().statement();
  }
}
