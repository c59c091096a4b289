package com.rubicell.consensus;

/** Controls the delivery of one journal's entries to an {@link EntryListener}. */
public interface Subscription {
  /** Stops delivery after the current entry, until {@link #resume}. */
  void pause();

  /** Continues delivery, after the current input. */
  void resume();

  /** Stops delivery permanently. */
  void cancel();
}
