#!/usr/bin/env python3
"""A simulated battery that follows docs/battery-protocol.md, on the Eclipse Paho MQTT client.

Real firmware replaces Battery.measure_energy with its meter, drives its inverter from
Battery.get_power_watts, and stores unacknowledged readings in flash.
"""

import argparse
import itertools
import json
import random
import secrets
import socket
import time
from pathlib import Path
from typing import Any, cast

import paho.mqtt.client as mqtt
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

Record = dict[str, Any]
Address = tuple[str, int]

MIN_RESPONSE_TIMEOUT_S = 6
MAX_RESPONSE_TIMEOUT_S = 24
PING_AFTER_SILENCE_MS = 3_250
PING_TIMEOUT_MS = 1_000
STABLE_AGE_MS = 30_000
MAX_BACKOFF_S = 30.0
MAX_REFUSAL_BACKOFF_S = 4.0
PORT_CHECK_TIMEOUT_S = 0.5
FAILOVER_FEATURE = 4
NO_POWER_LIMIT_W = 2**31 - 1
MAX_BACKWARD_STEP_MS = 75
MIN_BACKWARD_STEP_INTERVAL_MS = 1_100
MAX_UNACKNOWLEDGED_COUNT = (
    16  # Paho queues the QoS 1 messages beyond 20, with any status in them.
)
COMMITTED_REASON_CODES = (0x00, 0x83)


def get_uptime_ms() -> int:
    """Returns a monotonic clock that also advances during sleep."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1_000_000


def get_stop_ms(setpoint: Record) -> int:
    end_ms = setpoint["start_ms"] + setpoint["profile"][-1]["offset_ms"]
    return int(min(setpoint["hold_until_ms"], end_ms))


def get_position(command: Record) -> tuple[int, int]:
    return command["epoch"], command["setpoint_index"]


def create_confirmation(command: Record, deadline_key: str, result: str) -> Record:
    return {
        "type": "confirmation",
        "boot_id": command["boot_id"],
        "setpoint_index": command["setpoint_index"],
        "deadline_ms": command[deadline_key],
        "result": result,
    }


def is_listening(address: Address) -> bool:
    """A gateway that cannot serve batteries closes its port."""
    try:
        socket.create_connection(address, PORT_CHECK_TIMEOUT_S).close()
    except OSError:
        return False
    return True


class Battery:
    """The setpoint rules and the meter. Neither depends on a connection."""

    def __init__(self, charge_wh: int) -> None:
        self.boot_id = secrets.randbits(53)
        self.charge_j = charge_wh * 3600.0
        self.setpoint: Record | None = None
        self.unix_offset_ms: int | None = None
        self.next_backward_step_ms = 0
        self.backlog: list[Record] = []
        self.open_second = 0
        self.energy_j = 0.0
        self.instruction_index = 0
        self.measured_until_ms = get_uptime_ms()

    def get_active_setpoint(self, uptime_ms: int) -> Record | None:
        return (
            self.setpoint
            if self.setpoint and uptime_ms < get_stop_ms(self.setpoint)
            else None
        )

    def apply_setpoint(self, setpoint: Record) -> str:
        uptime_ms = get_uptime_ms()
        if (
            setpoint["boot_id"] != self.boot_id
            or uptime_ms > setpoint["apply_by_ms"]
            or uptime_ms >= get_stop_ms(setpoint)
        ):
            return "expired"
        if self.setpoint and get_position(setpoint) < get_position(self.setpoint):
            return "stale"
        self.measure_energy(uptime_ms)
        self.setpoint = setpoint
        return "applied"

    def renew_lease(self, renewal: Record) -> bool:
        setpoint = self.get_active_setpoint(get_uptime_ms())
        if not setpoint or renewal["boot_id"] != self.boot_id:
            return False
        if get_position(renewal) != get_position(setpoint):
            return False
        setpoint["hold_until_ms"] = renewal["hold_until_ms"]
        return True

    def get_power_watts(self, uptime_ms: int) -> float:
        setpoint = self.get_active_setpoint(uptime_ms)
        if setpoint:
            offset_ms = max(0, uptime_ms - setpoint["start_ms"])
            for left, right in itertools.pairwise(setpoint["profile"]):
                if offset_ms < right["offset_ms"]:
                    span_ms = right["offset_ms"] - left["offset_ms"]
                    slope = (right["power_w"] - left["power_w"]) / span_ms
                    return float(
                        left["power_w"] + slope * (offset_ms - left["offset_ms"])
                    )
        return 0.0

    def measure_energy(self, uptime_ms: int) -> None:
        setpoint = self.get_active_setpoint(self.measured_until_ms)
        if setpoint:
            elapsed_s = (uptime_ms - self.measured_until_ms) / 1000
            joules = self.get_power_watts(self.measured_until_ms) * elapsed_s
            self.energy_j += joules
            self.charge_j = max(0.0, self.charge_j - joules)
            self.instruction_index = setpoint["instruction_index"]
        self.measured_until_ms = uptime_ms

    def set_time(self, unix_ms: int) -> None:
        """Limits a backward step, which would put more than a second's energy in one reading."""
        uptime_ms = get_uptime_ms()
        offset_ms = unix_ms - uptime_ms
        if self.unix_offset_ms is None:
            self.open_second = unix_ms // 1000
        elif offset_ms < self.unix_offset_ms:
            if uptime_ms < self.next_backward_step_ms:
                return
            self.next_backward_step_ms = uptime_ms + MIN_BACKWARD_STEP_INTERVAL_MS
            offset_ms = max(offset_ms, self.unix_offset_ms - MAX_BACKWARD_STEP_MS)
        self.unix_offset_ms = offset_ms

    def take_reading(self) -> Record | None:
        """Returns the reading of the oldest second that has ended. No second is returned twice."""
        if self.unix_offset_ms is None:
            return None
        uptime_ms = get_uptime_ms()
        end_ms = (self.open_second + 1) * 1000 - self.unix_offset_ms
        self.measure_energy(min(uptime_ms, max(end_ms, self.measured_until_ms)))
        if uptime_ms < end_ms:
            return None
        reading = {
            "type": "reading",
            "second": self.open_second,
            "energy_j": round(self.energy_j),
            "instruction_index": self.instruction_index,
        }
        self.open_second, self.energy_j, self.instruction_index = (
            self.open_second + 1,
            0.0,
            0,
        )
        return reading

    def create_status(self) -> Record:
        return {
            "type": "extended_status",
            "boot_id": self.boot_id,
            "uptime_ms": get_uptime_ms(),
            "soc_wh": round(self.charge_j / 3600),
            "max_charge_w": NO_POWER_LIMIT_W,
            "max_discharge_w": NO_POWER_LIMIT_W,
            "features": FAILOVER_FEATURE,
        }


class ReasonCodeClient(mqtt.Client):
    """Exposes the PUBACK reason code and PINGREQ, which Paho 1.6 keeps private."""

    puback_reason_code = 0
    is_ping_pending = False
    _in_packet: Record

    def send_ping(self) -> None:
        self.is_ping_pending = True
        self._send_pingreq()  # type: ignore[attr-defined]

    def _handle_pingresp(self) -> Any:
        self.is_ping_pending = False
        return super()._handle_pingresp()  # type: ignore[misc]

    def _handle_pubackcomp(self, command_name: str) -> Any:
        packet = self._in_packet["packet"]
        self.puback_reason_code = packet[2] if len(packet) > 2 else 0
        return super()._handle_pubackcomp(command_name)  # type: ignore[misc]


class Session:
    """One connection to a gateway."""

    def __init__(
        self,
        battery: Battery,
        credentials_directory: Path | None,
        alternatives: list[Address],
    ) -> None:
        self.battery = battery
        self.alternatives = alternatives
        self.is_ready = False
        self.has_requested_credit = False
        self.was_refused = False
        self.started_ms = self.last_input_ms = self.last_ping_ms = get_uptime_ms()
        # A gateway that is cut off still sends time records and probes, which are no response.
        self.last_response_ms = self.started_ms
        self.readings_by_message_id: dict[int, list[Record]] = {}
        self.client = ReasonCodeClient(protocol=mqtt.MQTTv5)
        self.client.on_connect = lambda client, *_: client.subscribe("v1/json/#")
        self.client.on_message = lambda _client, _data, message: self.handle_message(
            message
        )
        self.client.on_publish = lambda _client, _data, message_id: self.handle_puback(
            message_id
        )
        if credentials_directory:
            self.client.tls_set(
                ca_certs=str(credentials_directory / "ca.pem"),
                certfile=str(credentials_directory / "certificate.pem"),
                keyfile=str(credentials_directory / "key.pem"),
            )

    def run_until_closed(
        self, host: str, port: int, battery_id: str, timeout_s: int
    ) -> None:
        self.client.username_pw_set(f"battery:{battery_id}")
        properties = Properties(PacketTypes.CONNECT)
        properties.RequestProblemInformation = 1
        try:
            # Paho also takes the keep-alive as the timeout of its TLS handshake.
            self.client.connect(host, port, timeout_s, properties=properties)
            self.last_response_ms = get_uptime_ms()
            connection = cast(socket.socket, self.client.socket())
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (
                self.client.loop(timeout=0.02) == mqtt.MQTT_ERR_SUCCESS
                and get_uptime_ms() - self.last_response_ms < timeout_s * 1000
                and self.check_liveness()
            ):
                self.send_reports()
        except OSError as error:
            self.was_refused = isinstance(error, ConnectionRefusedError)
            print(f"the connection to {host}:{port} failed: {error}", flush=True)
        self.client.disconnect()
        self.battery.backlog += itertools.chain(*self.readings_by_message_id.values())

    def check_liveness(self) -> bool:
        """Pings a silent gateway once, and returns False if its answer is overdue."""
        uptime_ms = get_uptime_ms()
        if self.last_ping_ms > self.last_input_ms:
            return (
                not self.client.is_ping_pending
                or uptime_ms - self.last_ping_ms < PING_TIMEOUT_MS
            )
        is_stable = uptime_ms - self.started_ms > STABLE_AGE_MS
        if is_stable and uptime_ms - self.last_input_ms > PING_AFTER_SILENCE_MS:
            self.last_ping_ms = uptime_ms
            self.client.send_ping()
        return True

    def send_reports(self) -> None:
        while reading := self.battery.take_reading():
            if not self.is_ready:
                self.battery.backlog.append(reading)
                continue
            if len(self.readings_by_message_id) >= MAX_UNACKNOWLEDGED_COUNT:
                self.battery.backlog.append(reading)
                self.publish_records("report", [self.battery.create_status()])
                continue
            records = [self.battery.create_status(), reading]
            backlog_size = len(self.battery.backlog)
            if backlog_size and not self.has_requested_credit:
                self.has_requested_credit = True
                records.append(
                    {"type": "credit_request", "reading_count": backlog_size}
                )
            self.publish_records("report", records)

    def publish_records(self, topic_name: str, records: list[Record]) -> None:
        readings = [record for record in records if record["type"] == "reading"]
        topic = f"v1/json/{topic_name}"
        message = self.client.publish(
            topic, json.dumps(records), qos=1 if readings else 0
        )
        if readings:
            self.readings_by_message_id[message.mid] = readings

    def handle_puback(self, message_id: int) -> None:
        readings = self.readings_by_message_id.pop(message_id, [])
        if readings:
            self.last_input_ms = self.last_response_ms = get_uptime_ms()
            if self.client.puback_reason_code not in COMMITTED_REASON_CODES:
                self.battery.backlog += readings

    def handle_message(self, message: Any) -> None:
        self.last_input_ms = get_uptime_ms()
        self.send_reports()  # Closes the seconds that ended before this message changes the power.
        answers = list(
            filter(None, map(self.handle_record, json.loads(message.payload)))
        )
        if answers:
            self.publish_records("report", answers)

    def handle_record(self, record: Record) -> Record | None:
        """Returns the record to answer with, if there is one."""
        battery, record_type = self.battery, record["type"]
        if record_type == "time":
            battery.set_time(record["unix_ms"])
            self.is_ready = True
            return battery.create_status()
        if record_type == "setpoint":
            self.last_response_ms = get_uptime_ms()
            result = battery.apply_setpoint(record)
            print(
                f"setpoint {record['setpoint_index']} {result}: {record['profile']}",
                flush=True,
            )
            return create_confirmation(record, "apply_by_ms", result)
        if record_type == "renewal":
            if not battery.renew_lease(record):
                return create_confirmation(record, "hold_until_ms", "expired")
            self.last_response_ms = get_uptime_ms()
        elif record_type == "failover":
            if any(map(is_listening, self.alternatives)):
                self.client.disconnect()
        elif record_type == "credit":
            self.has_requested_credit = False
            self.publish_records("backlog", battery.backlog[: record["reading_count"]])
            del battery.backlog[: record["reading_count"]]
        else:
            print(record, flush=True)
        return None


def main() -> None:
    parser = argparse.ArgumentParser(description="Run one simulated battery.")
    parser.add_argument("battery_id")
    parser.add_argument(
        "gateways", nargs="+", metavar="HOST:PORT", help="alternate the sites"
    )
    parser.add_argument(
        "--credentials", type=Path, help="omit only for a plaintext cluster"
    )
    parser.add_argument(
        "--charge-wh", type=int, default=7_000, help="initial state of charge"
    )
    arguments = parser.parse_args()

    gateways: list[Address] = []
    for gateway in arguments.gateways:
        host, _, port = gateway.rpartition(":")
        if not host or not port.isdigit():
            parser.error(f"a gateway must be HOST:PORT, but was {gateway!r}")
        gateways.append((host.removeprefix("[").removesuffix("]"), int(port)))

    battery = Battery(arguments.charge_wh)
    backoff_limit_s = 1.0
    timeout_s = MIN_RESPONSE_TIMEOUT_S
    for index, (host, port_number) in itertools.cycle(enumerate(gateways)):
        connect_at_ms = get_uptime_ms() + random.uniform(0, backoff_limit_s) * 1000
        while get_uptime_ms() < connect_at_ms:
            time.sleep(0.02)
            while reading := battery.take_reading():
                battery.backlog.append(reading)
        next_gateways = (gateways[index + 1 :] + gateways[:index])[:2]
        session = Session(battery, arguments.credentials, next_gateways)
        session.run_until_closed(host, port_number, arguments.battery_id, timeout_s)
        was_stable = session.last_response_ms - session.started_ms > STABLE_AGE_MS
        timeout_s = (
            MIN_RESPONSE_TIMEOUT_S
            if was_stable
            else min(2 * timeout_s, MAX_RESPONSE_TIMEOUT_S)
        )
        max_backoff_s = MAX_REFUSAL_BACKOFF_S if session.was_refused else MAX_BACKOFF_S
        backoff_limit_s = (
            1.0 if session.is_ready else min(2 * backoff_limit_s, max_backoff_s)
        )


if __name__ == "__main__":
    main()
