"""Batteries and hubs, implemented from docs/battery-protocol.md."""

import asyncio
import gc
import math
import os
import pickle
import random
import ssl
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from .records import (
    CLOSE_GRACE_S,
    MAX_CLOCK_DRIFT,
    METER_STEP_J,
    PERIOD_S,
    Attachment,
    Enrolment,
    History,
    Json,
    PowerLimit,
    Reading,
    Setpoint,
    get_time,
)
from .transports import HOST, LinkProfile, MqttConnection, create_tls_context, open_fragmenting_socket

REGION_WEIGHTS = {"north": 30, "south": 16, "east": 10, "west": 8, "steady": 8, "ramp": 6, "isle": 3}
REGION_WEIGHTS |= {"booked-a": 12, "booked-b": 8, "booked-c": 5, "calm-a": 12, "calm-b": 8, "calm-c": 8}
LINK_PROFILES = {
    "lan": LinkProfile(0, 0.001, 0.0003, 0.001),
    "broadband": LinkProfile(0.004, 0.02, 0.004, 0.001),
    "cellular": LinkProfile(0.015, 0.05, 0.015, 0.005),
    "slow": LinkProfile(0.09, 0.15, 0.03, 0.005),
}
HUB_FEATURES = {"hub-0": None, "hub-1": 0b1101}
HOME_REGIONS = ("west", "booked-b", "calm-c")
ZONED_REGIONS = ("north", "south", "west", "steady", "booked-a", "calm-a")
CONTINUATION_FEATURE, REASON_CODE_FEATURE = 1, 8
LATE_BATTERY_COUNT = 6
MAX_BACKOFF_S = 4  # Every failed attempt on loopback is refused or times out without work for a gateway.
EARLY_READING_LEAD_S = 20
DRAIN_TIMEOUT_S = 90
UNREQUESTED_CONTINUATION = "a continuation for firmware without that feature"
UNREQUESTED_REASON_CODE = "a PUBACK for uncommitted readings, to a client that did not ask for reason codes"


@dataclass(frozen=True)
class Outage:
    started_at: float
    duration_s: float
    client_fraction: float


def create_enrolments(battery_count: int, generator: random.Random) -> dict[str, Enrolment]:
    region_ids = list(REGION_WEIGHTS) * 4
    region_ids += generator.choices(list(REGION_WEIGHTS), list(REGION_WEIGHTS.values()), k=battery_count)
    enrolments = {}
    for index, region_id in enumerate(region_ids[:battery_count]):
        is_enrolled_late = index >= battery_count - LATE_BATTERY_COUNT
        hub_id = generator.choice(list(HUB_FEATURES)) if index % 3 == 2 and not is_enrolled_late else ""
        features = HUB_FEATURES[hub_id] if hub_id else generator.choice((None, None, 0, 0b001, 0b011, 0b101, 0b1111))
        gain = generator.choices((1.0, generator.uniform(0.75, 0.95), 0.0), (74, 25, 1))[0]
        link_class = "broadband" if hub_id else generator.choices(list(LINK_PROFILES), [20, 35, 40, 5])[0]
        rating_w = generator.choice([3_600, 5_000, 11_000, 50_000, 250_000]) + index
        battery_id = f"b{index:04}"
        meter_step_j = generator.choices((1, 3600, METER_STEP_J), (7, 2, 1))[0]
        home_w = generator.randint(-300, 900) if region_id in HOME_REGIONS else 0
        # Two batteries of each region have no zone, so that restrictions cannot take all of its power.
        has_zone = region_id in ZONED_REGIONS and index >= 2 * len(REGION_WEIGHTS)
        zone_id = f"{region_id}-{index % 2}" if has_zone else ""
        household_id = f"home-{index // 2}" if index % 10 else ""
        behaviour = (link_class, features, gain, is_enrolled_late, meter_step_j, home_w, zone_id, household_id)
        enrolments[battery_id] = Enrolment(battery_id, region_id, rating_w, 3 * rating_w, hub_id, *behaviour)
    return enrolments


class Battery:
    def __init__(self, enrolment: Enrolment, history: History, generator: random.Random) -> None:
        self.enrolment = enrolment
        self.history = history
        self.generator = generator
        self.clock_rate = 1 + generator.uniform(-MAX_CLOCK_DRIFT, MAX_CLOCK_DRIFT)
        self.charge_j = enrolment.capacity_wh * 3600 * generator.uniform(0.3, 0.7)
        self.unmetered_setpoints: list[Setpoint] = []
        self.unreported_j = 0
        self.held_setpoint: Setpoint | None = None
        self.early_readings: dict[int, Reading] = {}
        self.limit_w = 2 * enrolment.rating_w
        self.restart_device(0)

    def restart_device(self, downtime_s: float) -> None:
        self.release_setpoint(get_time())
        self.boot_id = self.generator.getrandbits(64) - 2**63
        self.booted_at = get_time() + downtime_s
        self.history.reboots.append((self.enrolment.battery_id, get_time(), self.booted_at))
        self.last_applied_key = (0, 0)

    def release_setpoint(self, now: float) -> None:
        if self.held_setpoint:
            self.held_setpoint.followed_until = min(self.held_setpoint.followed_until, now)
        self.held_setpoint = None

    def get_uptime_ms(self, now: float) -> int:
        return int((now - self.booted_at) * 1000 * self.clock_rate)

    def convert_uptime(self, uptime_ms: int) -> float:
        return self.booted_at + uptime_ms / 1000 / self.clock_rate

    def create_status(self, slot: int) -> Json:
        fields: Json = {"uptime_ms": self.get_uptime_ms(get_time()), "soc_wh": int(self.charge_j / 3600)}
        if self.enrolment.features is not None:
            fields |= {"max_charge_w": self.limit_w, "max_discharge_w": self.limit_w}
            fields |= {"type": "extended_status", "features": self.enrolment.features}
        return {"type": "status", "slot": slot, "boot_id": self.boot_id} | fields

    def is_limited(self) -> bool:
        return self.limit_w < self.enrolment.rating_w

    def change_power_limit(self) -> None:
        self.limit_w = int(self.enrolment.rating_w * (2 if self.is_limited() else self.generator.choice((0, 0.1, 0.4))))
        self.history.power_limits.append(PowerLimit(self.enrolment.battery_id, get_time(), self.limit_w))

    def handle_setpoint(self, record: Json, gateway_index: int) -> str:
        now = get_time()
        uptime_ms = self.get_uptime_ms(now)
        profile = tuple((point["offset_ms"], point["power_w"]) for point in record["profile"])
        end_ms = record["start_ms"] + profile[-1][0]
        stop_ms = min(end_ms, record["hold_until_ms"])
        key = (record["epoch"], record["setpoint_index"])
        if record["boot_id"] != self.boot_id or uptime_ms > record["apply_by_ms"] or uptime_ms >= stop_ms:
            result = "expired"
        else:
            result = "stale" if key < self.last_applied_key else "applied"
        starts_at = self.convert_uptime(record["start_ms"])
        battery_id = self.enrolment.battery_id
        setpoint = Setpoint(battery_id, now, key[1], record["instruction_index"], starts_at, profile, result)
        setpoint.gateway_index = gateway_index
        self.history.setpoints.append(setpoint)
        if result == "applied":
            self.hold_setpoint(setpoint, key, end_ms, stop_ms)
        return result

    def hold_setpoint(self, setpoint: Setpoint, key: tuple[int, int], end_ms: int, stop_ms: int) -> None:
        self.release_setpoint(setpoint.received_at)
        setpoint.followed_until = max(setpoint.received_at, self.convert_uptime(stop_ms))
        self.held_setpoint, self.held_end_ms, self.last_applied_key = setpoint, end_ms, key
        self.unmetered_setpoints.append(setpoint)

    def get_named_setpoint(self, record: Json, now: float) -> Setpoint | None:
        """Returns the setpoint that the battery is following at now, if record names it."""
        held, key = self.held_setpoint, (record["epoch"], record["setpoint_index"])
        is_named = record["boot_id"] == self.boot_id and key == self.last_applied_key
        return held if held and is_named and now < held.followed_until else None

    def handle_continuation(self, record: Json, gateway_index: int) -> bool:
        """Returns whether the continuation was honoured."""
        now, next_index = get_time(), record["next_setpoint_index"]
        held = self.get_named_setpoint(record, now)
        powers_w = set()
        if held:
            for (_, first_w), (last_ms, last_w) in pairwise(held.profile):
                if held.starts_at + last_ms / 1000 > now:
                    powers_w |= {first_w, last_w}
        is_honoured: bool = len(powers_w) == 1 and next_index > record["setpoint_index"]
        duration_ms = max(1, record["end_ms"] - self.get_uptime_ms(now))
        profile = tuple((offset_ms, min(powers_w)) for offset_ms in (0, duration_ms)) if is_honoured else ()
        result = "continued" if is_honoured else "continuation_refused"
        battery_id = self.enrolment.battery_id
        setpoint = Setpoint(battery_id, now, next_index, record["instruction_index"], now, profile, result)
        setpoint.gateway_index, setpoint.previous_index = gateway_index, record["setpoint_index"]
        self.history.setpoints.append(setpoint)
        if is_honoured:
            stop_ms = min(record["end_ms"], record["hold_until_ms"])
            self.hold_setpoint(setpoint, (record["epoch"], next_index), record["end_ms"], stop_ms)
        return is_honoured

    def handle_renewal(self, record: Json) -> bool:
        """Returns whether the renewal was honoured."""
        now = get_time()
        held = self.get_named_setpoint(record, now)
        if not held:
            return False
        held.followed_until = max(now, self.convert_uptime(min(self.held_end_ms, record["hold_until_ms"])))
        return True

    def measure_second(self, second: int) -> Reading:
        """Integrates the followed power and the home's own use, with noise, in whole steps of the meter."""
        energy, followed_s, instruction_index = 0.0, 0.0, 0
        for setpoint in self.unmetered_setpoints:
            for (first_ms, first_w), (last_ms, last_w) in pairwise(setpoint.profile):
                origin = setpoint.starts_at + first_ms / 1000
                start = max(second, setpoint.received_at, origin)
                end = min(second + 1, setpoint.followed_until, setpoint.starts_at + last_ms / 1000)
                if end > start:
                    fraction = ((start + end) / 2 - origin) * 1000 / (last_ms - first_ms)
                    energy += (end - start) * (first_w + (last_w - first_w) * fraction)
                    followed_s += end - start
                    instruction_index = setpoint.instruction_index
        self.unmetered_setpoints = [item for item in self.unmetered_setpoints if item.followed_until > second + 1]
        energy = energy * self.enrolment.gain + (1 - followed_s) * self.enrolment.home_w
        self.unreported_j += round(energy) + self.generator.randint(-20, 20)
        energy_j = int(self.unreported_j / self.enrolment.meter_step_j) * self.enrolment.meter_step_j
        self.unreported_j -= energy_j
        self.charge_j -= energy_j
        return Reading(self.enrolment.battery_id, second, energy_j, instruction_index)


class Session(MqttConnection):
    def __init__(self, client: "FleetClient", gateway_index: int) -> None:
        enrolment = client.batteries[0].enrolment
        requests_problem_information = client.generator.random() < 0.5
        super().__init__(LINK_PROFILES[enrolment.link_class], client.generator, requests_problem_information)
        self.accepts_reason_codes = requests_problem_information or (enrolment.features or 0) & REASON_CODE_FEATURE
        self.client = client
        self.batteries = client.generator.sample(client.batteries, len(client.batteries))  # By slot.
        self.setup_finished = asyncio.Event()
        self.gateway_index = gateway_index
        self.attached_slots: dict[int, Attachment] = {}
        self.has_failover_advice = False
        self.unacknowledged: dict[int, tuple[float, list[Reading]]] = {}
        self.refusals: dict[tuple[str, int], str] = {}
        self.opened_at = self.progress_at = get_time()
        self.credit_requested_at = 0.0

    def handle_records(self, records: list[Json]) -> None:
        replies: list[Json] = []
        for record in records:
            slot = record.get("slot", 0)
            battery = self.batteries[slot]
            match record["type"]:
                case "time" if self.client.is_hub:
                    slots = set(range(len(self.client.batteries))) - self.attached_slots.keys()
                    replies += [self.create_attach(missing_slot) for missing_slot in slots]
                case "time" | "attached":
                    if slot not in self.attached_slots:
                        attachment = Attachment(battery.enrolment.battery_id, self.gateway_index, get_time())
                        self.attached_slots[slot] = attachment
                        self.client.history.attachments.append(attachment)
                    if len(self.attached_slots) == len(self.client.batteries):
                        self.setup_finished.set()
                    if get_time() >= battery.booted_at:
                        replies.append(battery.create_status(slot))
                case "detached":
                    error = (get_time(), battery.enrolment.battery_id, f"detached: {record['reason']}")
                    self.client.history.protocol_errors.append(error)
                    if slot in self.attached_slots:
                        self.attached_slots.pop(slot).ended_at = get_time()
                        replies.append(self.create_attach(slot))
                case "setpoint" if get_time() >= battery.booted_at:
                    self.progress_at = get_time()
                    result = battery.handle_setpoint(record, self.gateway_index)
                    replies.append(create_confirmation(record, record["apply_by_ms"], result))
                case "continuation" if not (battery.enrolment.features or 0) & CONTINUATION_FEATURE:
                    self.handle_error(UNREQUESTED_CONTINUATION)
                case "continuation" if get_time() >= battery.booted_at:
                    if battery.handle_continuation(record, self.gateway_index):
                        self.progress_at = get_time()
                    else:
                        renamed = record | {"setpoint_index": record["next_setpoint_index"]}
                        replies.append(create_confirmation(renamed, record["hold_until_ms"], "expired"))
                case "failover":
                    self.has_failover_advice = True
                case "renewal" if get_time() >= battery.booted_at:
                    if battery.handle_renewal(record):
                        self.progress_at = get_time()
                    else:
                        replies.append(create_confirmation(record, record["hold_until_ms"], "expired"))
                case "credit":
                    self.credit_requested_at = 0
                    self.send_backlog(record["reading_count"])
                case "reading_refused":
                    battery_id = record["battery_id"] if self.client.is_hub else battery.enrolment.battery_id
                    self.refusals[battery_id, record["second"]] = record["reason"]
                case "error":
                    self.handle_error(record["message"])
        if replies:
            self.publish_records("report", replies)

    def create_attach(self, slot: int) -> Json:
        return {"type": "attach", "slot": slot, "battery_id": self.batteries[slot].enrolment.battery_id}

    def send_backlog(self, credit_count: int) -> None:
        backlog = self.client.backlog
        self.client.generator.shuffle(backlog)
        while backlog and credit_count:
            count = min(credit_count, self.client.generator.randint(5, 1500 if self.client.is_hub else 60))
            self.send_readings("backlog", backlog[:count], [])
            del backlog[:count]
            credit_count -= count

    def send_readings(self, topic: str, readings: list[Reading], statuses: list[Json]) -> None:
        records = list(statuses)
        for reading in readings:
            # The first committed value must stand, so some resends of acknowledged readings have another value.
            is_conflicting = reading.acknowledged_at is not None and self.client.generator.random() < 0.5
            reading.conflicting_send_count += is_conflicting
            difference_j = (
                -101 if reading.energy_j > 0 else 101
            )  # Towards 0, so that the value stays within the rating.
            reading.send_count += 1
            reading.first_sent_at = reading.first_sent_at or get_time()
            records.append(
                {
                    "type": "reading",
                    "second": reading.second,
                    "energy_j": reading.energy_j + difference_j * is_conflicting,
                    "instruction_index": reading.instruction_index,
                }
                | ({"battery_id": reading.battery_id} if self.client.is_hub else {})
            )
        packet_id = self.publish_records(topic, records, qos=int(bool(readings)))
        if readings:
            self.unacknowledged[packet_id] = (get_time(), readings)

    def handle_puback(self, packet_id: int, reason_code: int) -> None:
        self.progress_at = get_time()
        _, readings = self.unacknowledged.pop(packet_id)
        if reason_code not in (0x00, 0x83):
            self.handle_error(f"PUBACK {reason_code=:#x}" if self.accepts_reason_codes else UNREQUESTED_REASON_CODE)
            self.client.backlog += readings
            return
        for reading in readings:
            reason = self.refusals.get((reading.battery_id, reading.second))
            if reason_code == 0x83 and reason:
                reading.refusal_reason = reason
            else:
                reading.acknowledged_at = reading.acknowledged_at or get_time()

    def handle_error(self, message: str) -> None:
        self.client.history.protocol_errors.append((get_time(), self.client.batteries[0].enrolment.battery_id, message))

    def handle_close(self) -> None:
        self.setup_finished.set()
        for attachment in self.attached_slots.values():
            attachment.ended_at = get_time()
        for _, readings in self.unacknowledged.values():
            self.client.backlog += readings
        self.unacknowledged.clear()

    def get_stall_s(self) -> float:
        oldest_sent_at = min((sent_at for sent_at, _ in self.unacknowledged.values()), default=get_time())
        return get_time() - max(oldest_sent_at, self.progress_at)


def create_confirmation(record: Json, deadline_ms: int, result: str) -> Json:
    fields = {name: record[name] for name in ("slot", "boot_id", "setpoint_index")}
    return {"type": "confirmation", "deadline_ms": deadline_ms, "result": result} | fields


class FleetClient:
    """One MQTT identity: a battery, or a hub with its batteries."""

    def __init__(
        self, enrolments: list[Enrolment], credentials_directory: Path, plan: "FleetProcess", history: History
    ) -> None:
        self.generator = random.Random(f"{plan.seed}-{credentials_directory.name}")
        self.plan = plan
        self.history = history
        self.batteries = [Battery(enrolment, history, self.generator) for enrolment in enrolments]
        self.is_hub = bool(enrolments[0].hub_id)
        self.context = create_tls_context(credentials_directory)
        self.transport_generator = random.Random(f"{plan.seed}-{credentials_directory.name}-transport")
        if self.transport_generator.random() < 0.2:
            self.context.maximum_version = ssl.TLSVersion.TLSv1_2
        self.ports = self.generator.sample(
            plan.gateway_ports, len(plan.gateway_ports)
        )  # ports[0] is the usual gateway.
        self.outage_generator = random.Random(self.generator.random())
        self.session: Session | None = None
        self.backlog: list[Reading] = []
        self.readings: list[Reading] = []
        self.withheld_readings: list[Reading] = []
        self.link_down_until = 0.0
        self.backoff_s = 1
        self.is_measuring = True
        self.is_enrolled = not enrolments[0].is_enrolled_late

    async def open_session(self, port_index: int) -> Session | None:
        session = Session(self, self.plan.gateway_ports.index(self.ports[port_index]))
        try:
            async with asyncio.timeout(6):
                loop = asyncio.get_running_loop()
                if self.transport_generator.random() < 0.25:
                    relayed = await open_fragmenting_socket(self.ports[port_index], self.transport_generator)
                    await loop.create_connection(lambda: session, sock=relayed, ssl=self.context, server_hostname=HOST)
                else:
                    await loop.create_connection(lambda: session, HOST, self.ports[port_index], ssl=self.context)
                await session.setup_finished.wait()
        except OSError:
            session.close_connection()
        if get_time() < self.link_down_until:
            session.close_connection()
        self.is_enrolled |= not session.is_closed
        return None if session.is_closed else session

    async def maintain_session(self) -> None:
        """Implements the Failure, Return and Backoff rules of the protocol."""
        port_index, stall_timeout_s = 0, 6
        while True:
            while get_time() < self.link_down_until:
                await asyncio.sleep(0.1)
            await asyncio.sleep(self.generator.uniform(0, self.backoff_s))
            self.session = session = await self.open_session(port_index)
            if session is None:
                self.backoff_s = min(MAX_BACKOFF_S, 2 * self.backoff_s)
            return_at = get_time() + self.generator.uniform(30, 60)
            while session and not session.is_closed:
                await asyncio.sleep(0.2)
                if get_time() - session.opened_at > 30:
                    self.backoff_s, stall_timeout_s = 1, 6
                if session.get_stall_s() > stall_timeout_s:
                    stall_timeout_s = min(24, 2 * stall_timeout_s)
                    session.close_connection()
                elif session.has_failover_advice or (port_index and get_time() > return_at):
                    return_at, session.has_failover_advice = get_time() + self.generator.uniform(30, 60), False
                    if replacement := await self.open_session(1 - port_index):
                        asyncio.get_running_loop().call_later(4, session.close_connection)
                        self.session = session = replacement
                        port_index = 1 - port_index
            port_index = (port_index + 1) % len(self.ports)

    def interrupt_link(self, duration_s: float) -> None:
        self.link_down_until = max(self.link_down_until, get_time() + duration_s)
        if self.session:
            self.session.close_connection(socket_delay_s=self.generator.choice((0, duration_s + 5)))

    async def inject_outages(self, outages: list[Outage]) -> None:
        for outage in outages:
            if self.outage_generator.random() < outage.client_fraction:
                await asyncio.sleep(outage.started_at - get_time())
                self.interrupt_link(outage.duration_s)
                await asyncio.sleep(outage.duration_s)
                self.repeat_readings(self.generator.sample(self.backlog, len(self.backlog) // 3))
                self.repeat_readings(self.generator.sample(self.readings, len(self.readings) // 5))

    def repeat_readings(self, readings: list[Reading]) -> None:
        """Omits early readings, because a repeat after their second would outrank them."""
        self.backlog += [reading for reading in readings if not reading.is_early]

    async def report_seconds(self) -> None:
        phase_s = self.generator.uniform(0.01, 0.9)
        second = int(get_time()) + 1
        while True:
            await asyncio.sleep(second + 1 + phase_s - get_time())
            session = self.session if self.session and not self.session.is_closed else None
            is_measuring = self.is_measuring and self.is_enrolled
            readings = self.create_readings(second, session is not None) if is_measuring else []
            self.readings += readings
            self.release_withheld_readings()
            second += 1
            if session is None:
                self.backlog += readings
                continue
            slots = [slot for slot in session.attached_slots if get_time() >= session.batteries[slot].booted_at]
            if slots or readings:
                session.send_readings(
                    "report", readings, [session.batteries[slot].create_status(slot) for slot in slots]
                )
            if readings and self.generator.random() < 0.05:
                self.repeat_readings(self.generator.choices(self.readings, k=3 * len(self.batteries)))
            if self.backlog and get_time() - session.credit_requested_at > 10:
                session.credit_requested_at = get_time()
                session.publish_records("report", [{"type": "credit_request", "reading_count": len(self.backlog)}])

    def create_readings(self, second: int, is_connected: bool) -> list[Reading]:
        readings = []
        for battery in self.batteries:
            if second < battery.booted_at:
                continue
            reading = battery.measure_second(second)
            if early_reading := battery.early_readings.pop(second, None):
                readings += self.correct_early_reading(early_reading, reading)
                continue
            reading.was_connected, reading.was_link_up = is_connected, second >= self.link_down_until
            readings.append(reading)
            draw = self.generator.random()
            if draw < 0.001:
                reading.is_valid, reading.energy_j = False, 2 * (battery.enrolment.rating_w + METER_STEP_J)
            elif draw < 0.002:
                readings.append(Reading(reading.battery_id, second + 86_400, 7, 0, is_valid=False))
            elif draw < 0.005:
                asyncio.get_running_loop().call_later(self.generator.random(), self.reboot_battery, battery)
            elif draw < 0.008 and second + EARLY_READING_LEAD_S < self.plan.early_readings_until:
                early_reading = Reading(reading.battery_id, second + EARLY_READING_LEAD_S, 3, 0, is_early=True)
                battery.early_readings[early_reading.second] = early_reading
                self.readings.append(early_reading)
                self.backlog.append(early_reading)
            elif draw < (0.02 if battery.is_limited() else 0.0115) and battery.enrolment.features is not None:
                battery.change_power_limit()
        return readings

    def correct_early_reading(self, early_reading: Reading, reading: Reading) -> list[Reading]:
        """Returns reading if it is to be sent live. It may instead be sent after its period's seal, or never."""
        variant = self.generator.choice(("live", "late", "never"))
        if variant == "never" or (early_reading.acknowledged_at or math.inf) > reading.second - CLOSE_GRACE_S:
            return []
        early_reading.is_displaced = True
        if variant == "live":
            return [reading]
        self.withheld_readings.append(reading)
        return []

    def release_withheld_readings(self) -> None:
        deadline = get_time() - PERIOD_S - 2 * CLOSE_GRACE_S if self.is_measuring else math.inf
        while self.withheld_readings and self.withheld_readings[0].second < deadline:
            self.readings.append(self.withheld_readings.pop(0))
            self.backlog.append(self.readings[-1])

    def reboot_battery(self, battery: Battery) -> None:
        downtime_s = self.generator.choice((0, 0, 1, 4))
        battery.restart_device(downtime_s)
        if not self.is_hub:
            self.backoff_s = 1
            self.interrupt_link(downtime_s)

    def is_drained(self) -> bool:
        has_unsent = self.backlog or self.withheld_readings
        return not has_unsent and all(item.acknowledged_at or item.refusal_reason for item in self.readings)


@dataclass(frozen=True)
class FleetProcess:
    """Runs clients until stop_path exists and their backlogs are drained, then writes a History to result_path."""

    enrolments_by_credentials: dict[Path, list[Enrolment]]
    gateway_ports: list[int]
    outages: list[Outage]
    seed: int
    early_readings_until: float
    stop_path: Path
    result_path: Path

    def run_process(self) -> None:
        gc.disable()
        asyncio.run(self.run_clients())

    async def run_clients(self) -> None:
        history = History(get_time(), {})
        clients = [
            FleetClient(enrolments, directory, self, history)
            for directory, enrolments in self.enrolments_by_credentials.items()
        ]
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(coroutine)
                for client in clients
                for coroutine in (
                    client.maintain_session(),
                    client.report_seconds(),
                    client.inject_outages(self.outages),
                )
            ]
            while not self.stop_path.exists():
                await asyncio.sleep(0.2)
            for client in clients:
                client.is_measuring = False
            deadline = get_time() + DRAIN_TIMEOUT_S
            while get_time() < deadline and not all(client.is_drained() for client in clients):
                await asyncio.sleep(0.5)
            for task in tasks:
                task.cancel()
        for attachment in history.attachments:
            attachment.ended_at = min(attachment.ended_at, get_time())
        history.readings = [reading for client in clients for reading in client.readings]
        self.result_path.write_bytes(pickle.dumps(history))
        # The event loop's shutdown would still confirm setpoints, which the written history lacks.
        os._exit(0)
