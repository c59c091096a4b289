package com.rubicell.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.rubicell.dispatch.delivery.message.BatteryEnrolment;
import com.rubicell.gateway.delivery.BatterySession;
import com.rubicell.model.battery.ProtocolLimits;
import com.rubicell.mqtt.MqttProtocolException;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The batteries that one hub connection has named, each with a number that lasts as long as the
 * connection. An attached one has a session. Any other is looked up when a reading needs it.
 */
final class HubBatteries {
  /** The result of a lookup, which holds until the enrolments of the fleet change. */
  record Lookup(Optional<BatteryEnrolment> enrolment, long fleetChangeIndex, long answerMillis) {}

  private static final int MAX_BATTERY_COUNT = 4 * ProtocolLimits.MAX_SLOT_COUNT;

  /** Gateways are not told of new batteries, so an unknown one is looked up again. */
  private static final int UNKNOWN_BATTERY_TIMEOUT_MILLIS = 1000;

  private final Gateway gateway;
  private final BatteryIdTable ids = new BatteryIdTable();
  private final List<@Nullable BatterySession> sessions = new ArrayList<>();
  private final Int2ObjectMap<Lookup> lookups = new Int2ObjectOpenHashMap<>();
  private final BitSet pendingLookups = new BitSet();
  private final Int2IntMap numbersByBatteryIndex = new Int2IntOpenHashMap();

  HubBatteries(Gateway gateway) {
    this.gateway = gateway;
  }

  /** Returns the number of the battery whose id is in {@code bytes}. */
  int internId(byte[] bytes, int offset, int length) {
    int number = ids.internId(bytes, offset, offset + length);
    if (number == sessions.size()) {
      sessions.add(null);
      if (number == MAX_BATTERY_COUNT) {
        throw new MqttProtocolException(
            Disconnect.QUOTA_EXCEEDED,
            "a connection may name at most " + MAX_BATTERY_COUNT + " batteries");
      }
    }
    return number;
  }

  int internId(String batteryId) {
    return internId(batteryId.getBytes(US_ASCII), 0, batteryId.length());
  }

  String getId(int number) {
    return ids.getId(number);
  }

  /** Returns the id of a battery that has had a session or a successful lookup. */
  String getIdByBatteryIndex(int batteryIndex) {
    return getId(numbersByBatteryIndex.get(batteryIndex));
  }

  @Nullable BatterySession findSession(int number) {
    return sessions.get(number);
  }

  void addSession(String batteryId, BatterySession session) {
    int number = internId(batteryId);
    sessions.set(number, session);
    numbersByBatteryIndex.put(session.getEnrolment().batteryIndex(), number);
  }

  void removeSession(BatterySession session) {
    sessions.set(numbersByBatteryIndex.get(session.getEnrolment().batteryIndex()), null);
  }

  /** Returns the battery's current lookup. If it has none, requests one and returns null. */
  @Nullable Lookup fetchLookup(int number) {
    Lookup lookup = lookups.get(number);
    if (lookup != null
        && lookup.fleetChangeIndex() == gateway.delivery.getFleetChangeIndex()
        && (lookup.enrolment().isPresent()
            || gateway.getTickMillis() - lookup.answerMillis() < UNKNOWN_BATTERY_TIMEOUT_MILLIS)) {
      return lookup;
    }
    if (!pendingLookups.get(number)) {
      pendingLookups.set(
          number,
          gateway.delivery.lookUpBattery(getId(number), result -> completeLookup(number, result)));
    }
    return null;
  }

  private void completeLookup(int number, Optional<BatteryEnrolment> enrolment) {
    pendingLookups.clear(number);
    lookups.put(
        number,
        new Lookup(enrolment, gateway.delivery.getFleetChangeIndex(), gateway.getTickMillis()));
    enrolment.ifPresent(present -> numbersByBatteryIndex.put(present.batteryIndex(), number));
  }
}
