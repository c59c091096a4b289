package com.rubicell.settlement.period;

/** Decides which counted readings of a period can be delivered energy. Immutable. */
public interface Eligibility {
  /** That of the version 1 algorithms. */
  Eligibility EVERY_READING =
      new Eligibility() {
        @Override
        public boolean isEligible(int battery, int secondOffset, long joules) {
          return true;
        }

        @Override
        public boolean areAlwaysEligible(int[] batteries, int[] energies, int start, int end) {
          return true;
        }
      };

  boolean isEligible(int battery, int secondOffset, long joules);

  /** Returns true only if the readings at {@code [start, end)} are eligible in any second. */
  boolean areAlwaysEligible(int[] batteries, int[] energies, int start, int end);
}
