package com.rubicell.dispatch.delivery.leader;

import com.rubicell.protocol.ClusterSettings;
import com.rubicell.protocol.Environment;
import java.util.concurrent.TimeUnit;

/**
 * Dates the last outage of a gateway, on every replica. A battery that the outage deprioritized
 * keeps its lease even if no roster lists it: the leader may be new, or the gateway may have
 * returned without it.
 */
final class LastOutage {
  private final Environment environment;
  private final ClusterSettings settings;
  private boolean hasOutage;
  private long deregistrationNanos;

  LastOutage(Environment environment, ClusterSettings settings) {
    this.environment = environment;
    this.settings = settings;
  }

  /** Further outages must not postpone the replacement of a battery without end. */
  void recordDeregistration() {
    if (getService().equals(Service.FAILED)) {
      hasOutage = true;
      deregistrationNanos = environment.getMonotonicNanos();
    }
  }

  Service getService() {
    long outageMillis =
        TimeUnit.NANOSECONDS.toMillis(environment.getMonotonicNanos() - deregistrationNanos)
            + OutageDetector.getTimeoutMillis(settings);
    return hasOutage
        ? Service.ofOutage(outageMillis, settings.holdTimeoutSeconds())
        : Service.FAILED;
  }
}
