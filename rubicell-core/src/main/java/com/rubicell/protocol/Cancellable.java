package com.rubicell.protocol;

/**
 * A scheduled task. After {@link #cancel} returns on the node thread, the task does not run again.
 */
@FunctionalInterface
public interface Cancellable {
  void cancel();
}
