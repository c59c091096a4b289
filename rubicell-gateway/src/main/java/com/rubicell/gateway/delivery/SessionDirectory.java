package com.rubicell.gateway.delivery;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A gateway's write groups and connection windows, and the session of each battery. */
final class SessionDirectory {
  private static final long NO_LOCATION = -1;

  private final Int2ObjectMap<WriteGroup> groups = new Int2ObjectOpenHashMap<>();

  private final Int2ObjectMap<ConnectionWindow> windows = new Int2ObjectOpenHashMap<>();

  /** The group's number in the high half, and the session's position in the low half. */
  private final Int2LongOpenHashMap locationByBattery = new Int2LongOpenHashMap();

  WriteGroup internGroup(int number) {
    return groups.computeIfAbsent(number, WriteGroup::new);
  }

  /** A window without sessions is replaced, because its number may be another connection's. */
  ConnectionWindow internWindow(int connectionNumber) {
    ConnectionWindow window = windows.get(connectionNumber);
    if (window == null || window.sessionCount == 0) {
      window = new ConnectionWindow();
      windows.put(connectionNumber, window);
    }
    return window;
  }

  void addSession(BatterySession session) {
    session.window.sessionCount++;
    locationByBattery.put(
        session.getEnrolment().batteryIndex(),
        (long) session.group.number << Integer.SIZE | session.position);
  }

  /** Does nothing if the session is already removed. */
  void removeSession(BatterySession session) {
    int batteryIndex = session.getEnrolment().batteryIndex();
    if (session.equals(findSession(batteryIndex))) {
      locationByBattery.remove(batteryIndex);
      session.group.removeMember(session.position);
      session.window.sessionCount--;
    }
  }

  @Nullable BatterySession findSession(int batteryIndex) {
    long location = locationByBattery.getOrDefault(batteryIndex, NO_LOCATION);
    return location == NO_LOCATION
        ? null
        : internGroup((int) (location >> Integer.SIZE)).sessions[(int) location];
  }

  /** Returns the batteries that have a session, in ascending order. */
  IntStream streamBatteryIndexes() {
    return IntStream.of(locationByBattery.keySet().toIntArray()).sorted();
  }
}
