package com.rubicell.dispatch.seal;

/** The applied dispatch state that a {@link SealCoordinator} reads. */
public interface SealContext {
  /** Returns whether the genesis entry and the first ruleset are applied. */
  boolean isInitialized();

  /** Returns the number of metering shards, added ones included. */
  int getShardCount();

  /** Returns the index up to which a journal is verified in the archive. */
  long getArchivedIndex(int journalId);
}
