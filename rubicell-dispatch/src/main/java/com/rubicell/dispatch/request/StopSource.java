package com.rubicell.dispatch.request;

/**
 * The ceases or the cancellations of one identity. Each source has its own limits, so no other
 * requests can refuse its stops.
 */
public record StopSource(String caller, boolean isCease) {
  public static StopSource of(DispatchRequest.Submit stop) {
    return new StopSource(stop.caller(), stop.isCease());
  }
}
