package com.rubicell.node.restore;

import java.util.List;

/**
 * What a restore recovered, and what exists nowhere.
 *
 * @param lastSeal the last signed seal, or 0
 * @param lastPeriod the last period that it closed, or -1
 * @param idleFrom the journal time at which the restore ends every instruction
 * @param lostInstructionIds the instructions of receipts that no surviving copy holds, and those of
 *     {@code discardedEntries}
 * @param uncertainInstructionIds the instructions in the dispatch journal's uncertain tail
 * @param annulledSeals unsigned seals that were removed, because they cover lost entries
 * @param rehashedInstructionIds the instructions after the first gap or annulled seal. They are
 *     kept, but no longer have the entry hash of their receipts.
 * @param instructionIdsAfterGap the instructions after the first gap, which may have held their
 *     ruleset, prices or baseline
 * @param repeatedRestrictionCount the lost exclusions, restrictions and revocations that were
 *     journaled again
 * @param missingRestrictions the archive objects of those that have no intact copy
 * @param missingSeals signed seals whose entries are in no archive and on no disk
 * @param discardedEntries the dispatch entries that depend on a lost one
 * @param ignoredDisks the reason for each replica, and each history of the archive, that was not
 *     used
 * @param retiredAuthorities those that the restored nodes trust again
 * @param retiredReceiptKeys the api nodes that would sign with a key that has been replaced
 * @param damagedManifests the signed seals of whose manifest no intact copy exists
 */
public record RestoreReport(
    int epoch,
    long lastSeal,
    long lastPeriod,
    String idleFrom,
    List<Journal> journals,
    List<String> lostInstructionIds,
    List<String> uncertainInstructionIds,
    List<Long> annulledSeals,
    List<String> rehashedInstructionIds,
    List<String> instructionIdsAfterGap,
    int repeatedRestrictionCount,
    List<String> missingRestrictions,
    List<Long> missingSeals,
    List<DiscardedEntry> discardedEntries,
    List<String> ignoredDisks,
    List<String> retiredAuthorities,
    List<String> retiredReceiptKeys,
    List<Long> damagedManifests) {

  /** An intact dispatch entry that refers to something in a gap. */
  public record DiscardedEntry(long index, String type) {}

  /** Entries that no copy holds intact, although a later entry is known to be committed. */
  public record Gap(long firstIndex, long lastIndex) {}

  /**
   * One recovered journal.
   *
   * @param lastTime the time of entry {@code lastIndex}; empty if that is unknown
   * @param commitIndex the entries after this index are the uncertain tail. They are kept, because
   *     they may have been acknowledged.
   * @param complete whether enough replicas survived to show that no entry after {@code lastIndex}
   *     was acknowledged
   * @param snapshotIndex the index of the snapshot from which the journal was replayed, or 0
   * @param sources the directories and archives that supplied entries
   * @param discardedReadingCount readings of batteries whose enrolment exists nowhere
   */
  public record Journal(
      int journalId,
      long lastIndex,
      String lastTime,
      long commitIndex,
      boolean complete,
      long snapshotIndex,
      List<String> sources,
      List<Gap> gaps,
      long discardedReadingCount) {}
}
