package com.rubicell.gateway.delivery;

/**
 * The recent share of a gateway's answers that came after their link's window. Probes count too, so
 * it stays current while the gateway gets no setpoints. See journal/stragglers.md.
 */
final class LateAnswers {
  /** This many timely answers are assumed, so that a few late packets mean nothing. */
  private static final int PRIOR_COUNT = 128;

  // Both counts lose a quarter in each second.
  private long answerCount;
  private long lateCount;
  private long second;

  void recordAnswer(boolean isLate) {
    answerCount++;
    lateCount += isLate ? 1 : 0;
  }

  int computePercent(long nowMillis) {
    if (nowMillis / 1000 != second) {
      second = nowMillis / 1000;
      answerCount = answerCount * 3 / 4;
      lateCount = lateCount * 3 / 4;
    }
    return (int) (100 * lateCount / (answerCount + PRIOR_COUNT));
  }
}
