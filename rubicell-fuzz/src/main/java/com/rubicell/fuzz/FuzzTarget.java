package com.rubicell.fuzz;

import java.io.IOException;
import java.util.List;

/** A group of parsers, with the properties that must hold for every input. */
interface FuzzTarget {
  /** Returns valid inputs from which mutation starts. */
  List<byte[]> createSeeds() throws IOException;

  /**
   * Returns whether the parsers accept {@code input}. Any throwable is a finding: the parsers'
   * documented exceptions are caught here.
   */
  boolean checkInput(byte[] input) throws IOException;
}
