package com.rubicell.simulation;

import com.rubicell.journal.Entry;
import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.protocol.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Checks each committed seal against the committed journals. */
final class SealChecker {
  private final RunContext context;
  private final CommittedJournals journals;
  private final List<Seal> seals = new ArrayList<>();
  private Digest lastSealHash = Digest.ZERO;
  private long nextPeriod;

  SealChecker(RunContext context, CommittedJournals journals) {
    this.context = context;
    this.journals = journals;
    this.nextPeriod =
        context.settings().settlementStartSecond() / context.settings().periodSeconds();
    journals.addDispatchListener(
        (header, payload) -> {
          if (payload instanceof Seal seal) {
            checkSeal(header, seal);
          }
        });
  }

  List<Seal> getSeals() {
    return seals;
  }

  /** Returns the entries of one journal between the previous seal's cut and {@code cut}. */
  List<Entry> getRange(Seal seal, Cut cut) {
    return journals
        .getEntries(cut.journalId())
        .subList(getPreviousIndex(seal, cut), (int) cut.index());
  }

  int getSealedIndex(int journalId) {
    return getCutIndex(seals.size(), journalId);
  }

  private int getPreviousIndex(Seal seal, Cut cut) {
    return getCutIndex((int) seal.number() - 1, cut.journalId());
  }

  private int getCutIndex(int sealNumber, int journalId) {
    List<Cut> cuts = sealNumber == 0 ? List.of() : seals.get(sealNumber - 1).cuts();
    return journalId < cuts.size() ? (int) cuts.get(journalId).index() : 0;
  }

  private void checkSeal(EntryHeader header, Seal seal) {
    Check.P4_SEAL.require(
        seal.number() == seals.size() + 1L
            && seal.previousSealHash().equals(lastSealHash)
            && seal.firstClosedPeriod() == nextPeriod
            && seal.lastClosedPeriod() >= nextPeriod,
        () -> "expected seal " + (seals.size() + 1) + " from period " + nextPeriod + ": " + seal);
    nextPeriod = seal.lastClosedPeriod() + 1;
    long endMillis = nextPeriod * context.settings().periodSeconds() * 1000;
    Check.P4_SEAL.require(
        header.timeMillis() >= endMillis + context.settings().closeGraceSeconds() * 1000L,
        () -> "seal " + seal.number() + " precedes the end of the grace period");
    Set<Long> expectedPeriods = new TreeSet<>();
    for (Cut cut : seal.cuts()) {
      Check.P4_SEAL.require(
          journals.containsEntry(cut.journalId(), cut.index(), cut.hash())
              && cut.index() >= getPreviousIndex(seal, cut),
          () -> cut + " is not committed, or is below the previous cut");
      getRange(seal, cut).forEach(entry -> expectedPeriods.add(entry.header().period()));
    }
    expectedPeriods.remove(EntryHeader.NO_PERIOD);
    Check.P4_SEAL.require(
        Arrays.stream(seal.periods()).boxed().toList().equals(List.copyOf(expectedPeriods)),
        () ->
            "expected the periods "
                + expectedPeriods
                + ", but seal "
                + seal.number()
                + " lists "
                + Arrays.toString(seal.periods()));
    EntryHeader firstUnsealed =
        journals.getEntries(JournalIds.DISPATCH).get((int) seal.cuts().getFirst().index()).header();
    Check.P4_SEAL.require(
        firstUnsealed.timeMillis() >= endMillis,
        () -> "seal " + seal.number() + " omits an entry of a closed period: " + firstUnsealed);
    seals.add(seal);
    lastSealHash = header.computeHash();
    context.statistics().incrementCount("seals");
  }
}
