package com.rubicell.benchmarks.fanout;

import com.rubicell.loadtest.fleet.FleetCredentials;
import java.io.Closeable;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;

/** A running system to which the batteries connect. */
interface FanOutServer extends Closeable {
  List<InetSocketAddress> getAddresses();

  /** Returns nothing for a plaintext server. */
  Optional<FleetCredentials> getCredentials();

  /** Returns the processes that serve the connections. */
  List<ProcessHandle> getProcesses();

  /** Starts sending a setpoint of {@code watts} to every battery. */
  void sendSetpoints(int round, int watts);
}
