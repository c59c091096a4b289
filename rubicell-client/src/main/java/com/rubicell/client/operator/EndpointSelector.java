package com.rubicell.client.operator;

import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Orders the api nodes for each submission: the one that last answered first, and then the others
 * in rotation. The two copies so find the fastest node without a probe. Thread-safe.
 */
final class EndpointSelector {
  private final List<URI> endpoints;
  private URI fastestEndpoint;
  private int rotation;

  EndpointSelector(List<URI> endpoints) {
    this.endpoints = endpoints;
    fastestEndpoint = endpoints.getFirst();
  }

  synchronized List<URI> selectOrder() {
    List<URI> order = new ArrayList<>(endpoints);
    order.remove(fastestEndpoint);
    Collections.rotate(order, rotation--);
    order.addFirst(fastestEndpoint);
    return order;
  }

  /** Records that {@code endpoint} was the first to accept a submission. */
  synchronized void recordFirstAnswer(URI endpoint) {
    fastestEndpoint = endpoint;
  }
}
