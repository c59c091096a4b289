package com.rubicell.verifier.replay;

import com.rubicell.journal.EntryHeader;
import com.rubicell.journal.JournalIds;
import com.rubicell.model.dispatch.Cut;
import com.rubicell.model.dispatch.Fields;
import com.rubicell.model.dispatch.Seal;
import com.rubicell.model.reading.ReadingBatch;
import com.rubicell.protocol.Digest;
import com.rubicell.settlement.LondonCalendar;
import com.rubicell.settlement.period.MarketInputs;
import com.rubicell.settlement.statement.JournalRange;
import com.rubicell.verifier.bundle.SealFiles;
import com.rubicell.verifier.bundle.SealedFileReader;
import com.rubicell.verifier.bundle.VerificationException;
import com.rubicell.verifier.replay.SealEntries.SealEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * A seal that was checked against its predecessor, with the range that it fixes in each journal.
 */
public record SealedRanges(
    Seal seal, EntryHeader header, List<JournalRange> ranges, Optional<Seal> previousSeal) {
  private static final int FIRST_APPLICATION_TYPE = 16;
  private static final long MAX_INDEX = 1L << 53;

  static SealedRanges readSeal(SealEntries seals, long sealNumber) {
    SealEntry entry = seals.readSeal(sealNumber);
    Optional<SealEntry> previous =
        sealNumber > 1 ? Optional.of(seals.readSeal(sealNumber - 1)) : Optional.empty();
    previous.ifPresent(
        predecessor ->
            checkEntryHash(predecessor, entry.seal().previousSealHash(), "the next seal"));
    try {
      return new SealedRanges(
          entry.seal(),
          entry.header(),
          listRanges(entry.seal(), previous),
          previous.map(SealEntry::seal));
    } catch (IllegalArgumentException e) {
      throw createError(entry, String.valueOf(e.getMessage()));
    }
  }

  public boolean listsPeriod(long period) {
    return Arrays.stream(seal.periods()).anyMatch(listed -> listed == period);
  }

  public boolean closesPeriod(long period) {
    return period >= seal.firstClosedPeriod() && period <= seal.lastClosedPeriod();
  }

  /** Returns whether this seal revises the closed {@code period}, provided it has new inputs. */
  public boolean revisesPeriod(long period, int periodSeconds) {
    return revisesPeriod(seal, period, periodSeconds);
  }

  public static boolean revisesPeriod(Seal seal, long period, int periodSeconds) {
    return seal.reviseAll()
        || seal.lastClosedPeriod() - period <= LondonCalendar.SECONDS_PER_DAY / periodSeconds;
  }

  List<String> listHeaderPaths() {
    var paths = new ArrayList<String>();
    for (JournalRange range : ranges) {
      if (range.countEntries() > 0) {
        paths.add(SealFiles.getHeadersPath(range.seal(), range.journal()));
      }
    }
    return paths;
  }

  void checkEntryHash(Digest expectedHash, String sourceName) {
    checkEntryHash(new SealEntry(seal, header), expectedHash, sourceName);
  }

  private static void checkEntryHash(SealEntry entry, Digest expectedHash, String sourceName) {
    Digest hash = entry.header().computeHash();
    if (!hash.equals(expectedHash)) {
      throw createError(
          entry, "its hash is " + hash + ", but " + sourceName + " has " + expectedHash);
    }
  }

  /** Checks that no entry of the ranges is hidden from the period that it belongs to. */
  void checkPeriodList(List<List<EntryHeader>> headersByJournal) {
    var periods = new TreeSet<Long>();
    long[] listedPeriods = seal.periods().clone();
    Arrays.sort(listedPeriods);
    long previousPeriod = EntryHeader.NO_PERIOD;
    for (List<EntryHeader> headers : headersByJournal) {
      for (EntryHeader entry : headers) {
        checkTypeAndPeriod(entry);
        long period = entry.period();
        if (period != previousPeriod
            && period != EntryHeader.NO_PERIOD
            && periods.add(period)
            && Arrays.binarySearch(listedPeriods, period) < 0) {
          throw createError(
              "periods omits period " + period + " of " + SealedFileReader.describeEntry(entry));
        }
        previousPeriod = period;
      }
    }
    if (periods.size() != listedPeriods.length || !Arrays.equals(listedPeriods, seal.periods())) {
      throw createError("periods must be exactly the periods of the sealed entries, ascending");
    }
  }

  VerificationException createError(String problem) {
    return createError(new SealEntry(seal, header), problem);
  }

  private static VerificationException createError(SealEntry entry, String problem) {
    return new VerificationException(
        SealFiles.getSealPath(entry.seal().number()),
        "the seal in " + SealedFileReader.describeEntry(entry.header()) + ": " + problem);
  }

  private void checkTypeAndPeriod(EntryHeader entry) {
    boolean isDispatch = entry.journalId() == JournalIds.DISPATCH;
    boolean needsPeriod =
        isDispatch
            ? MarketInputs.includesType(entry.type())
            : entry.type() == ReadingBatch.ENTRY_TYPE;
    boolean isConsensusType = entry.type() >= 0 && entry.type() < FIRST_APPLICATION_TYPE;
    boolean isValid =
        needsPeriod
            ? entry.period() >= 0
            : entry.period() == EntryHeader.NO_PERIOD && (isDispatch || isConsensusType);
    if (!isValid) {
      throw new VerificationException(
          SealFiles.getHeadersPath(seal.number(), entry.journalId()),
          SealedFileReader.describeEntry(entry)
              + " cannot have type "
              + entry.type()
              + " with period "
              + entry.period());
    }
  }

  private static List<JournalRange> listRanges(Seal seal, Optional<SealEntry> previous) {
    Fields.requireRange("firstClosedPeriod", seal.firstClosedPeriod(), 0, seal.lastClosedPeriod());
    List<Cut> previousCuts = List.of();
    if (previous.isPresent()) {
      Seal previousSeal = previous.get().seal();
      previousCuts = previousSeal.cuts();
      Fields.requireEqual(
          "firstClosedPeriod", seal.firstClosedPeriod(), previousSeal.lastClosedPeriod() + 1);
      Fields.requireRange(
          "the dispatch cut",
          seal.cuts().getFirst().index(),
          previous.get().header().index(),
          MAX_INDEX);
    } else if (!seal.previousSealHash().equals(Digest.ZERO)) {
      throw new IllegalArgumentException(
          "previousSealHash must be zero, but was " + seal.previousSealHash());
    }
    Fields.requireRange(
        "the number of cuts", seal.cuts().size(), previousCuts.size(), Integer.MAX_VALUE);
    var ranges = new ArrayList<JournalRange>();
    for (Cut cut : seal.cuts()) {
      int journal = ranges.size();
      Fields.requireEqual("the next cut's journalId", cut.journalId(), journal);
      Cut start =
          journal < previousCuts.size()
              ? previousCuts.get(journal)
              : new Cut(journal, 0, Digest.ZERO);
      Fields.requireRange("the previous cut of journal " + journal, start.index(), 0, MAX_INDEX);
      Fields.requireRange("the cut of journal " + journal, cut.index(), start.index(), MAX_INDEX);
      ranges.add(
          new JournalRange(
              seal.number(), journal, start.index(), start.hash(), cut.index(), cut.hash()));
    }
    return ranges;
  }
}
