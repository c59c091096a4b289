package com.rubicell.transport;

/** The HTTP headers that api nodes and their clients share. */
public final class ApiHeaders {
  /** The epoch of the api node that answers. */
  public static final String EPOCH = "rubicell-epoch";

  /** In an administrative request: a result of {@code GET /v1/change-version}. */
  public static final String EXPECTED_VERSION = "rubicell-expected-version";

  private ApiHeaders() {}
}
