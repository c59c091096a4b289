package com.rubicell.settlement.period;

/**
 * What bounds each battery's energy in one period. Holders never modify the arrays, which are by
 * battery index.
 *
 * @param startSeconds the first second offset in which a reading is eligible
 * @param maxImportJoules 110% of the greatest rating in the period, like {@code maxExportJoules}
 */
public record EnergyLimits(int[] startSeconds, int[] maxImportJoules, int[] maxExportJoules) {}
