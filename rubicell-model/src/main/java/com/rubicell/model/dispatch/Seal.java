package com.rubicell.model.dispatch;

import com.rubicell.protocol.Digest;
import java.util.List;

/**
 * Closes periods and fixes a range of every journal: the entries after the previous seal's cut, up
 * to and including this seal's.
 *
 * @param number 1 for the first seal
 * @param previousSealHash the entry hash of the previous seal, or zero
 * @param cuts one for each journal, at the position of its journal id
 * @param periods the distinct header periods in the ranges, ascending
 * @param reviseAll whether periods over a day old are revised too
 */
public record Seal(
    long number,
    Digest previousSealHash,
    long firstClosedPeriod,
    long lastClosedPeriod,
    List<Cut> cuts,
    long[] periods,
    boolean reviseAll,
    Digest carriedStateDigest)
    implements DispatchEntry {}
