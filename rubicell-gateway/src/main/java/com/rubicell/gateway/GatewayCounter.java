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
  /** Messages that a hub must keep, because a battery in them is not enrolled to it. */
  MESSAGES_NOT_ENROLLED,
  PACKETS_RECEIVED,
  SOCKET_WRITES;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
