package com.rubicell.loadtest.fleet;

import com.rubicell.client.battery.BatteryClient;
import com.rubicell.client.battery.BatteryClientOptions;
import com.rubicell.client.battery.ReadingOutbox;
import com.rubicell.model.csv.FleetRow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One simulated battery with its own connection, or one hub with its batteries. */
final class SimulatedConnection {
  final FleetThread thread;

  private final List<SimulatedBattery> batteries;
  private final BatteryClient client;
  private int outageCount;

  SimulatedConnection(
      FleetThread thread,
      BatteryClientOptions options,
      List<FleetRow> rows,
      int firstRow,
      Consumer<String> failureListener) {
    this.thread = thread;
    batteries = new ArrayList<>(rows.size());
    for (int slot = 0; slot < rows.size(); slot++) {
      batteries.add(new SimulatedBattery(this, thread, rows.get(slot), firstRow + slot, slot));
    }
    client =
        new BatteryClient(
            thread.eventLoop, options, batteries, ReadingOutbox.useMemoryOnly(), failureListener);
  }

  BatteryClient getClient() {
    return client;
  }

  void connectUnlessInOutage() {
    if (outageCount == 0) {
      client.connect();
    }
  }

  void reconnect() {
    client.disconnect();
    connectUnlessInOutage();
  }

  void startOutage(Outage outage) {
    outageCount++;
    client.disconnect();
    batteries.forEach(battery -> battery.startOutage(outage));
    // The end of a very short outage can overtake its start.
    connectUnlessInOutage();
  }

  void endOutage() {
    outageCount--;
    connectUnlessInOutage();
  }
}
