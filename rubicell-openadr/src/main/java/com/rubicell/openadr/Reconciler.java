package com.rubicell.openadr;

import java.io.IOException;
import java.util.List;

/** Makes the cluster's state for one target equal to what the events request. */
interface Reconciler {
  /** Fetches the target's valid events from the server. */
  @FunctionalInterface
  interface EventSource {
    List<Event> fetchEvents() throws IOException, InterruptedException;
  }

  /**
   * Submits the difference, and returns what is not followed. It reads the cluster before {@code
   * source}, so that it never undoes what another instance did for a newer version of the events.
   * {@code acceptanceListener} runs after each change that the cluster accepts.
   */
  List<Refusal> reconcile(EventSource source, Runnable acceptanceListener)
      throws IOException, InterruptedException;
}
