package com.rubicell.verifier.payout;

import static com.rubicell.verifier.payout.ShareAccumulator.SHARES_PER_PENNY;

import com.rubicell.attestation.StatementClaim;
import com.rubicell.settlement.Registry;
import com.rubicell.settlement.Rounding;
import com.rubicell.verifier.replay.WorkerPool;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * The division of a span's latest revisions, by docs/spec/payout.md.
 *
 * @param penceByHousehold omits those with 0 pence
 * @param unassignedPence the shares that belong to no household
 * @param account the lines of the household that was asked for, by time and battery
 */
public record Payout(
    PayoutRule rule,
    List<StatementClaim> claims,
    int aggregatorShareBp,
    long netPence,
    SortedMap<String, Long> penceByHousehold,
    long unassignedPence,
    List<AccountLine> account) {
  public static final int MAX_SHARE_BP = 10_000;

  /** One battery's share of one period. {@code weightUnit} is joules or readings. */
  public record AccountLine(
      String periodStart,
      int revision,
      String batteryId,
      String regionId,
      long regionNetPence,
      String weightUnit,
      long weight,
      long regionWeight,
      BigDecimal pence) {}

  /**
   * Divides the result of {@link SignedRevision#selectLatest}.
   *
   * @throws ArithmeticException if an amount exceeds about 92,000,000 GBP
   */
  public static Payout divideRevisions(
      PayoutRule rule,
      List<SignedRevision> revisions,
      int aggregatorShareBp,
      Optional<String> tracedHouseholdId,
      WorkerPool workers) {
    SignedRevision newest =
        Collections.max(
            revisions, Comparator.comparingLong(revision -> revision.claim().sealNumber()));
    Registry registry = newest.readRegistry();
    var index = new HouseholdIndex(registry, newest.claim().period());
    int tracedHousehold = tracedHouseholdId.map(index::findHousehold).orElse(-1);
    if (tracedHouseholdId.isPresent() && tracedHousehold <= HouseholdIndex.UNASSIGNED) {
      throw new IllegalArgumentException(
          "no battery has had the household_id '" + tracedHouseholdId.get() + "'");
    }
    var nextPosition = new AtomicInteger();
    List<ShareAccumulator> parts =
        workers.mapInParallel(
            IntStream.range(0, Math.min(workers.threadCount(), revisions.size())).boxed().toList(),
            _ -> {
              var part =
                  new ShareAccumulator(rule, registry, index, aggregatorShareBp, tracedHousehold);
              for (int position = nextPosition.getAndIncrement();
                  position < revisions.size();
                  position = nextPosition.getAndIncrement()) {
                part.addRevision(revisions.get(position));
              }
              return part;
            });
    long[] shares = new long[index.getHouseholdIds().size()];
    for (ShareAccumulator part : parts) {
      Arrays.setAll(shares, number -> Math.addExact(shares[number], part.shareByHousehold[number]));
    }
    long[] pence = roundShares(shares);
    var penceByHousehold = new TreeMap<String, Long>();
    for (int number = HouseholdIndex.UNASSIGNED + 1; number < pence.length; number++) {
      if (pence[number] != 0) {
        penceByHousehold.put(index.getHouseholdIds().get(number), pence[number]);
      }
    }
    return new Payout(
        rule,
        revisions.stream().map(SignedRevision::claim).toList(),
        aggregatorShareBp,
        parts.stream().mapToLong(part -> part.netPence).reduce(0, Math::addExact),
        penceByHousehold,
        pence[HouseholdIndex.UNASSIGNED],
        parts.stream()
            .flatMap(part -> part.accountLines.stream())
            .sorted(Comparator.comparing(AccountLine::periodStart))
            .toList());
  }

  public long sumHouseholdPence() {
    return penceByHousehold.values().stream().reduce(0L, Math::addExact);
  }

  /** Rounds down, and gives the pence that this leaves to the largest remainders. */
  private static long[] roundShares(long[] shares) {
    long[] pence =
        Arrays.stream(shares).map(share -> Math.floorDiv(share, SHARES_PER_PENNY)).toArray();
    long[] remainders =
        Arrays.stream(shares).map(share -> Math.floorMod(share, SHARES_PER_PENNY)).toArray();
    int[] numbers = IntStream.range(0, shares.length).toArray();
    IntArrays.stableSort(
        numbers, (first, second) -> Long.compare(remainders[second], remainders[first]));
    long leftoverPence = Rounding.divideAndRound(Arrays.stream(remainders).sum(), SHARES_PER_PENNY);
    for (int rank = 0; rank < leftoverPence; rank++) {
      pence[numbers[rank]]++;
    }
    return pence;
  }
}
