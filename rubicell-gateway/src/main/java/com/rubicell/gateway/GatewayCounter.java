package com.rubicell.gateway;

import java.util.Locale;

/** The events that a gateway counts. */
public enum GatewayCounter {
  HANDSHAKES_FAILED,
  CONNECTIONS_OVER_LIMIT,
  CONNECTIONS_ACCEPTED,
  /** Connections that the gateway refused or ended. */
  CONNECTIONS_TERMINATED,
  MESSAGES_REJECTED,
  /** Messages with a reading of a battery that is not enrolled to their hub. */
  MESSAGES_NOT_ENROLLED,
  PACKETS_RECEIVED,
  SOCKET_WRITES;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
