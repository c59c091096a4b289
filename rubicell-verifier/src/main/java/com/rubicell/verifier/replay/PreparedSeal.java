package com.rubicell.verifier.replay;

import com.rubicell.journal.EntryHeader;
import java.util.List;

/**
 * A checked seal, whose periods can now be settled.
 *
 * @param timeMillis the journal time of the seal's entry
 * @param files the store paths of the immutable files that were derived from its ranges
 * @param closedPeriods the periods that get revision 0, ascending
 * @param revisedPeriods the periods that get a correction, ascending
 */
public record PreparedSeal(
    long timeMillis,
    List<String> files,
    List<EntryHeader> dispatchHeaders,
    List<Long> closedPeriods,
    List<Long> revisedPeriods) {}
