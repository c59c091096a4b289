package com.rubicell.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A hub whose MQTT library runs in an adapter process. It gives its batteries other slots on each
 * connection. Its outbox holds encoded payloads, and outlives the process.
 *
 * <p>The adapter's last arguments are a port and a credentials directory. It reads {@code ID
 * PAYLOAD}, where ID 0 means QoS 0. It writes {@code connected}, {@code message PAYLOAD} and {@code
 * answer ID CODE}, where 0x80 means that the library dropped the message. Reconnections and their
 * resends are the library's own.
 */
final class StockLibraryHub implements AutoCloseable {
  final String name;
  final boolean readsReasonCodes;

  private final List<String> command;
  private final int features;
  private final List<String> batteryIdsBySlot;
  private final Map<Integer, String> outbox = new TreeMap<>();
  private final Set<Integer> publishedIds = new HashSet<>();
  private final Set<Integer> reasonCodes = new HashSet<>();
  private Process process;
  private PrintStream input;
  private int lastMessageId;
  private int renumberingCount;
  private int attachedCount;
  private boolean awaitsTime;

  StockLibraryHub(String name, boolean readsReasonCodes, int features, Object... command) {
    this.name = name;
    this.readsReasonCodes = readsReasonCodes;
    this.features = features;
    this.command = List.of(command).stream().map(String::valueOf).toList();
    batteryIdsBySlot = new ArrayList<>(List.of(name + "-0", name + "-1", name + "-2"));
  }

  /** Kills the running adapter, if there is one, and starts another. */
  synchronized void restartAdapter(int port, Path credentials) throws IOException {
    close();
    List<String> arguments = new ArrayList<>(command);
    arguments.addAll(List.of(Integer.toString(port), credentials.toString()));
    Process started =
        new ProcessBuilder(arguments).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    process = started;
    input = new PrintStream(started.getOutputStream(), /* autoFlush= */ true, UTF_8);
    publishedIds.clear();
    Thread.ofPlatform()
        .daemon()
        .start(() -> started.inputReader(UTF_8).lines().forEach(line -> handleLine(started, line)));
  }

  synchronized void storeMessage(String payload) {
    outbox.put(++lastMessageId, payload);
  }

  /** Gives the library each stored message that it does not have. */
  synchronized void publishOutbox() {
    outbox.forEach(
        (messageId, payload) -> {
          if (publishedIds.add(messageId)) {
            input.println(messageId + " " + payload);
          }
        });
  }

  synchronized int countStoredMessages() {
    return outbox.size();
  }

  /** Returns the number of connections on which every slot was attached. */
  synchronized int getRenumberingCount() {
    return renumberingCount;
  }

  synchronized boolean hasStoredReading(int batteryNumber) {
    return outbox.values().stream()
        .anyMatch(json -> json.contains(name + "-" + batteryNumber + '"'));
  }

  synchronized Set<Integer> getReasonCodes() {
    return Set.copyOf(reasonCodes);
  }

  @Override
  public synchronized void close() {
    if (process != null) {
      // Unlike Process.destroy, this leaves the output open for its reader.
      process.toHandle().destroyForcibly();
      process.onExit().join();
    }
  }

  @Override
  public String toString() {
    return name;
  }

  private synchronized void handleLine(Process source, String line) {
    if (!source.equals(process)) {
      return;
    }
    String[] parts = line.split(" ", -1);
    if (line.equals("connected")) {
      awaitsTime = true;
    } else if (parts[0].equals("answer") && !parts[1].equals("0")) {
      int reasonCode = Integer.parseInt(parts[2]);
      reasonCodes.add(reasonCode);
      publishedIds.remove(Integer.valueOf(parts[1]));
      if (reasonCode == 0 || reasonCode == 0x10 || reasonCode == 0x83) {
        outbox.remove(Integer.valueOf(parts[1]));
      }
    } else if (awaitsTime && line.contains("\"type\":\"time\"")) {
      awaitsTime = false;
      renumberSlots();
    } else if (line.contains("\"type\":\"attached\"")) {
      attachedCount += line.split("\"attached\"", -1).length - 1;
      renumberingCount += attachedCount == batteryIdsBySlot.size() ? 1 : 0;
    }
  }

  private void renumberSlots() {
    Collections.rotate(batteryIdsBySlot, 1);
    attachedCount = 0;
    List<String> records = new ArrayList<>();
    for (int slot = 0; slot < batteryIdsBySlot.size(); slot++) {
      records.add(
          "{'type':'attach','slot':%d,'battery_id':'%s'}"
              .formatted(slot, batteryIdsBySlot.get(slot)));
    }
    records.add(
        "{'type':'extended_status','boot_id':1,'uptime_ms':1,'soc_wh':1,'max_charge_w':0,"
            + "'max_discharge_w':0,'features':%d}".formatted(features));
    input.println("0 " + records.toString().replace('\'', '"'));
  }
}
