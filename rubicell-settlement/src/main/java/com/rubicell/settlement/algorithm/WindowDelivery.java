package com.rubicell.settlement.algorithm;

import java.math.BigInteger;

/**
 * What a region delivered in the seconds of one window that have one direction. Energies are
 * measured from the baseline, and are positive in that direction. The two bounds differ only if
 * readings are missing.
 *
 * @param direction 1 above the baseline, and -1 below it
 * @param cappedJoules the readings' energy in that direction beyond the batteries' caps
 */
public record WindowDelivery(
    int startSecond,
    int direction,
    BigInteger minJoules,
    BigInteger maxJoules,
    long missingReadingCount,
    long cappedJoules) {}
