package com.rubicell.verifier.replay;

import com.rubicell.verifier.bundle.SealFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Decides which seals have a chain file, so that a late correction's bundle does not need a file
 * for each seal since its period. journal/corrections-and-bundle-size.md derives the constants.
 */
public final class SealChains {
  /** A seal whose number is a multiple of this has a chain file. */
  static final int INTERVAL = 32;

  /** Each chain file extends the previous one, until a multiple of this starts a new chain. */
  private static final int MAX_LENGTH = 2048;

  private SealChains() {}

  /** Returns the last seal up to {@code sealNumber} that may have a chain file, or 0. */
  public static long findLastChainSeal(long sealNumber) {
    return sealNumber - sealNumber % INTERVAL;
  }

  /** Returns the chain file that the first one after {@code sealNumber} extends. */
  static Optional<String> findOpenChain(long sealNumber, long firstChainedSeal) {
    long chainSeal = findLastChainSeal(sealNumber);
    return chainSeal >= firstChainedSeal && chainSeal % MAX_LENGTH != 0
        ? Optional.of(SealFiles.getChainPath(chainSeal))
        : Optional.empty();
  }

  /** Lists files that hold the seals from {@code firstSeal} to {@code lastSeal}. */
  static List<String> listSealPaths(long firstSeal, long lastSeal, long firstChainedSeal) {
    long lastChainSeal = findLastChainSeal(lastSeal);
    boolean usesChains = lastChainSeal - Math.max(firstSeal, firstChainedSeal) >= INTERVAL;
    var paths = new ArrayList<String>();
    for (long number = firstSeal; number <= lastSeal; number++) {
      if (!usesChains || number < firstChainedSeal || number > lastChainSeal) {
        paths.add(SealFiles.getSealPath(number));
      } else if (number % MAX_LENGTH == 0 || number == lastChainSeal) {
        paths.add(SealFiles.getChainPath(number));
      }
    }
    return paths;
  }
}
