package com.rubicell.transport;

/** The HTTP headers that api nodes and their clients share. */
public final class ApiHeaders {
  /** The epoch of the api node that answers. */
  public static final String EPOCH = "rubicell-epoch";

  private ApiHeaders() {}
}
